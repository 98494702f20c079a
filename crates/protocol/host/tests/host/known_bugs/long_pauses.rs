//! A submission that has waited long in vain is slow to notice that it could go on.

use cordon_ledger::Time;

use super::world::*;

/// Every possible witness hears nothing for this long. Returns the time from then until the bug is confirmed.
fn after_witnesses_return(outage: Time) -> Time {
    let mut world = World::start(&genesis(72, HOUR), |_| true);
    let hosts = world.ordinary();
    world.deaf.extend(&hosts[1..]);
    world.detect(hosts[0], input(1, 1, 1000));
    world.run(outage);
    world.deaf.clear();
    world.wait_until_confirmed(1, ms(20_000))
}

#[test]
#[should_panic(expected = "K26: the stall outlasts its cause")]
fn a_submission_resumes_soon_after_its_witnesses_return() {
    assert!(after_witnesses_return(ms(500)) <= ms(2000), "the control");
    let took = after_witnesses_return(ms(20_000)).max(after_witnesses_return(ms(23_000)));
    assert!(took < ms(20_000), "the control, which is that it is confirmed at all");
    assert!(took <= ms(2000), "K26: the stall outlasts its cause by {took:?}");
}
