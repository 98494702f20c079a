//! Two correct members prevote for a command in time. A traitor withholds the third prevote until the
//! command has expired and its operator has given up. No block has been added meanwhile.

use crate::expiry::{EXPIRES, prevote, reaction, retirement};
use crate::*;

#[test]
#[should_panic(expected = "operator-9: a traitor revives the command")]
fn a_withheld_prevote_does_not_revive_an_expired_command() {
    let ([_, others @ ..], entry) = (members::<4>(), retirement());
    let prevotes = others.map(|from| prevote(from, 0, Some(&entry)));
    let votes_after = |count: usize| reaction(EXPIRES, &[], &entry, prevotes[..count].into()).0;
    assert!(!votes_after(2), "the control, in which the traitor stays silent");
    assert!(!votes_after(3), "operator-9: a traitor revives the command");
}
