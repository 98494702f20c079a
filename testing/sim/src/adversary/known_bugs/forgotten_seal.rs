//! A member seals a list that no other member has sealed, and loses its disk. Others seal that list only
//! after it has recovered, and then one of them loses its disk too.

use crate::adversary::forgotten_rival::wipe_two_signers;

#[test]
#[should_panic(expected = "committee-21: a later certificate lacks a confirmed signature")]
fn a_seal_from_before_a_lost_disk_makes_no_certificate_that_later_ones_leave_out() {
    assert!(wipe_two_signers(true).unwrap(), "the control");
    let has_it = wipe_two_signers(false).unwrap();
    assert!(has_it, "committee-21: a later certificate lacks a confirmed signature");
}
