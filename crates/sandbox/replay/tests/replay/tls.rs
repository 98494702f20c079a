//! The supervisor's handshakes with a server's own TLS library.

use cordon_native::{Abstention, Event, Verdict};

use crate::common::*;

const INCONCLUSIVE: Verdict = Verdict::Abstained(Abstention::Inconclusive);

fn note(kind: u8, contents: &[u8]) -> Event {
    let length = (contents.len() as u16).to_le_bytes();
    Event::Random { bytes: [b"cordon note 1", &[kind][..], &length, contents].concat().into() }
}

fn verdict(server: &Running, notes: &[Event], text: &str) -> Verdict {
    let open = Event::Open { connection: 0, listener: 0, tls: true };
    server.sandbox.replay(&transcript(&[&[open], notes, &[data(0, text)]].concat()), CPU)
}

#[test]
fn a_handshake_agrees_on_the_same_key_in_every_sandbox() {
    for curves in ["any-curve", "one-curve"] {
        let service = Service::new("tls", "").with("shows-key", "").with(curves, "");
        let bundle = service.build().unwrap().bundle;
        let first = verdict(&Running::new(bundle.clone()), &[], "hello");
        assert!(matches!(first, Verdict::Faulted(_)), "{first:?}");
        let server = Running::new(bundle);
        assert!((0..10).all(|_| verdict(&server, &[], "hello") == first));
    }
}

#[test]
fn a_client_may_ask_for_a_server_by_any_bytes() {
    for curves in ["any-curve", "one-curve"] {
        let server = Service::new("tls", "").with(curves, "").run();
        for name in [&b"app.example"[..], b"a.", b"10.0.0.1", b"\xff %s", &[b'A'; 255]] {
            for version in [None, Some(note(Event::VERSION_NOTE, &[0]))] {
                let notes =
                    Vec::from_iter(version.into_iter().chain([note(Event::NAME_NOTE, name)]));
                assert!(server.is_overflow(verdict(&server, &notes, "boom")), "{name:?}");
            }
        }
    }
}

#[test]
fn a_request_is_not_clean_if_its_handshake_fails() {
    let server = Service::new("tls", "").with("no-cipher", "").run();
    assert_eq!(verdict(&server, &[], "boom"), INCONCLUSIVE);
}

#[test]
fn a_stand_in_for_a_demanded_certificate_finds_faults_and_vouches_for_nothing() {
    let server = Service::new("tls", "").with("mutual", "").run();
    for notes in [&[][..], &[note(Event::VERSION_NOTE, &[0])], &[note(b'c', b"no certificate")]] {
        assert!(server.is_overflow(verdict(&server, notes, "boom")));
        assert_eq!(verdict(&server, notes, "hello"), INCONCLUSIVE);
    }
}

#[test]
fn plain_text_that_has_lost_its_starttls_is_sent_as_it_is() {
    let server = Running::shaped("epoll");
    assert!(server.is_overflow(verdict(&server, &[note(Event::NAME_NOTE, b"app")], "boom")));
    assert_eq!(verdict(&server, &[], "hello"), Verdict::Clean);
}

#[test]
fn a_handshake_after_the_server_has_hung_up_is_no_new_client() {
    let server = Running::shaped("tls");
    let greet = |connection| Event::Open { connection, listener: 0, tls: true };
    let faults = |second| {
        let events = [open(1), data(1, "plain"), greet(second), data(second, "poke 1")];
        server.functions(&server.sandbox.replay(&transcript(&events), CPU)).len()
    };
    assert_eq!([faults(1), faults(2)], [0, 1]);
}
