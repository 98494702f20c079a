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
    assert_eq!(server.attack("n").1, How::Quarantined);
    server
}

#[test]
fn a_far_jump_is_stopped_in_a_later_request_and_in_a_worker() {
    let mut server = signed();
    let mut attacker = server.connect();
    assert_eq!(attacker.ask("s"), "0");
    attacker.send("u");
    assert_eq!((attacker.rest(), server.contained()), REWOUND);
    assert_eq!(server.attack("a").0, "");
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
