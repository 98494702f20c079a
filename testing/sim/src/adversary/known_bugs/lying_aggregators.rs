//! A lone detector's aggregators say that it is one of a storm, which leaves it no time for a second delay.

use crate::adversary::racy_input::{fleet, lone_detection, outbreak};
use crate::ms;

#[test]
#[should_panic(expected = "network-42: it is confirmed late")]
fn a_staged_input_that_gets_no_voucher_does_not_make_it_late() {
    assert!(outbreak(0, ms(200), true).unwrap() <= ms(1000), "the control, with none staged");
    let took = outbreak(4, ms(200), true).unwrap();
    assert!(took <= ms(1000), "network-42: it is confirmed late, after {took:?}");
}

#[test]
#[should_panic(expected = "network-42: the log is late")]
fn a_stream_of_other_bugs_does_not_make_its_entry_late() {
    let took = |aggregators_lie, moment: u32| {
        let (mut world, mut steps) = (fleet().unwrap(), 0..);
        let mut stream = |world: &mut crate::World| {
            if steps.next().is_some_and(|step| step % 5 == 0) {
                world.release_bug(&world.members());
            }
            world.is_certified(1)
        };
        for _ in 0..100 + 3 * moment {
            stream(&mut world);
            world.run_for(ms(20)).unwrap();
        }
        lone_detection(&mut world, aggregators_lie, stream).unwrap()
    };
    let worst = |aggregators_lie| (0..8).map(|moment| took(aggregators_lie, moment)).max().unwrap();
    assert!(worst(false) <= ms(1000), "the control, with silent aggregators");
    let took = worst(true);
    assert!(took <= ms(1200), "the bound, at {took:?}");
    assert!(took <= ms(1000), "network-42: the log is late, at {took:?}");
}
