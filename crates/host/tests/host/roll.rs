//! A member with an empty disk reads its way through a handover, and back to its seat.

use cordon_host::Waiting;

use super::*;

#[test]
fn a_retired_committee_cannot_vouch_for_a_seat_in_a_later_one() {
    let (first, mut chain) = (genesis(), genesis());
    let blocks = rotate(&mut chain, |host| term_key(Epoch(1), host).public());
    let me = chain.committee().hosts().find(|&host| !first.committee().has(host)).unwrap();
    let from = first.committee().members()[0].host;
    let (mut host, mut now) = (start(first, me, Epoch(1)), Time::ZERO);

    // The first committee lies that nothing has happened, and then shows the handover.
    answer_a_call(&mut host, &mut now, Height(0), 1);
    assert!(host.is_ready());
    step(&mut host, now, first_blocks(from, blocks));
    assert_eq!(host.chain().height(), Height(2));
    assert_eq!(host.status().waiting, Some(Waiting::RollCall));

    // Its own committee will do, once each member has answered twice without a restart.
    for (run, waiting) in [(2, Some(Waiting::RollCall)), (3, Some(Waiting::RollCall)), (3, None)] {
        answer_a_call(&mut host, &mut now, Height(2), run);
        assert_eq!(host.status().waiting, waiting);
    }
}
