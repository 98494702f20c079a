//! A pointer that has left a named object is followed to the named site, but only for its own client.

use std::path::PathBuf;
use std::sync::LazyLock;

use cordon_compiler::Language;

use crate::rig::{How, Server, build};

static STRAYS: LazyLock<PathBuf> =
    LazyLock::new(|| build("strays", Language::C, &["strays.c", "-O2"]));
const REWOUND: (String, How) = (String::new(), How::Rewound);

fn signed() -> Server {
    let mut server = Server::start(&STRAYS, &[]);
    assert_eq!(server.attack("n").1, How::RanOn);
    server
}

#[test]
fn an_attack_that_aims_at_an_object_does_not_block_its_next_user() {
    let mut server = signed();
    assert_eq!(server.attack("f"), REWOUND);
    assert_eq!(server.connect().ask("c"), "1");
    assert_eq!(server.connect().ask("s"), "1");
    assert_eq!(server.connect().ask("c"), "2");
    assert_eq!(server.connect().ask("w"), "3");
}

#[test]
fn a_far_jump_is_stopped_in_a_worker() {
    assert_eq!(signed().attack("a").0, "");
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "sandbox-41: a jump takes effect in a later request")]
    fn a_far_jump_is_stopped_in_a_later_request() {
        let mut server = signed();
        let mut attacker = server.connect();
        assert_eq!(attacker.ask("s"), "0");
        attacker.send("u");
        drop(attacker);
        let counter = server.connect().ask("-");
        assert!(counter == "0", "sandbox-41: a jump takes effect in a later request");
        assert_eq!(server.contained(), How::Rewound);
    }
}
