//! An overrun that cannot be undone ends in its object's padding, and the worker lives.

use std::path::PathBuf;
use std::sync::LazyLock;

use cordon_compiler::Language;

use crate::rig::{How, Server, build};

static SPILLS: LazyLock<PathBuf> =
    LazyLock::new(|| build("spills", Language::C, &["spills.c", "-O2"]));
const ABSORBED: (String, How) = (String::new(), How::RanOn);

#[test]
fn other_clients_may_read_what_an_attack_left_after_a_global_and_later_attacks_are_stopped() {
    let mut server = Server::start(&SPILLS, &[]);
    assert_eq!(server.connect().ask("t 23"), "1 23");
    assert_eq!(server.attack("t 30000"), ABSORBED);
    assert_eq!(server.connect().ask("- 0"), "3 30000");
    for attack in ["r 30001", "t 30000", "t 24"] {
        assert_eq!(server.attack(attack), ABSORBED, "{attack}");
    }
    assert_eq!(server.connect().ask("t 5"), "7 5");
}

#[test]
fn an_object_with_no_room_absorbs_only_what_fits_its_padding() {
    for (way, padded) in [("m", 64), ("c", 64), ("h", 32)] {
        let mut server = Server::start(&SPILLS, &[]);
        assert_eq!(server.attack(&format!("{way} {}", padded - 1)), ABSORBED, "{way}");
        assert_eq!(server.connect().ask(&format!("{way} 24")), "2 0");
        assert_ne!(server.attack(&format!("{way} {padded}")).1, How::RanOn, "{way}");
    }
}

#[test]
fn a_blocks_padding_shows_what_the_attack_wrote_and_nothing_of_an_earlier_block() {
    let mut server = Server::start(&SPILLS, &[]);
    for attack in ["s 24", "s 26", "p 30"] {
        assert_eq!(server.attack(attack), ABSORBED, "{attack}");
    }
    assert_eq!(server.connect().ask("o 29"), "4 0");
    server.connect().ask("n 1");
    assert_eq!(server.attack("p 30"), ABSORBED);
    server.connect().ask("n 1000000");
    assert_eq!(server.attack("o 29").1, How::WorkerEnded, "the slot's next block is checked again");
}

/// Any room has an end. `journal/bugs/stopped-attack-ends-worker.md` says why nothing else is then safe.
#[test]
fn a_worker_survives_an_overrun_of_its_whole_room_and_ends_beyond_it() {
    let mut server = Server::start(&SPILLS, &[]);
    let longest = 23 + (32 << 10);
    assert_eq!(server.attack(&format!("t {longest}")), ABSORBED);
    assert_eq!(server.connect().ask("t 5"), "2 5");
    assert_eq!(server.attack(&format!("t {}", longest + 1)), (String::new(), How::WorkerEnded));
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "contain-1: the worker ends")]
    fn a_worker_survives_an_overrun_that_passes_the_room() {
        let how = Server::start(&SPILLS, &[]).attack("t 40000").1;
        assert_ne!(how, How::WorkerEnded, "contain-1: the worker ends");
    }
}
