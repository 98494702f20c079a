//! A search plays its trials in a snapshot of the session's own process, and finds what it would in the whole server.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use cordon_native::{Event, Verdict};
use cordon_replay::{Clients, Keep, minimise};

use crate::common::*;

fn accounts(argument: &str) -> Running {
    let service = Service::new(argument, "logins = ['login']").with("login", "user throwaway\n");
    fs::remove_file(service.path().join("server")).unwrap();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/servers/accounts.c");
    compile(service.path(), &[source, "-o", "server"]);
    service.run()
}

/// The evidence for a real user's request, as text, and how many trials a later search rewinds. None does if
/// a trial of the first has differed from the whole server.
fn evidence(way: &str, request: &str) -> (String, u64) {
    let server = accounts(way);
    let rehearsed = [open(1), Event::new_note(Event::LOGIN_NOTE, &[0]), data(1, request)];
    let verdict = server.sandbox.replay(&transcript(&rehearsed), CPU);
    let Verdict::Faulted(faults) = verdict else { panic!("{verdict:?}") };
    let [(found, before), (_, after)] = [1, 2].map(|client| {
        let attack = [open(client), data(client, "user ada hunter2\n"), data(client, request)];
        let (name, deadline) = (faults[0].name, Instant::now() + Duration::from_secs(3600));
        let found = minimise(&server.sandbox, &transcript(&attack), name, Clients::Any, deadline);
        (found.unwrap(), server.sandbox.forks_and_rewound()[1])
    });
    assert!(server.plays(&found.events));
    (found.encode().escape_ascii().to_string(), after - before)
}

#[test]
fn trials_behind_a_login_are_rewound() {
    let (found, rewound) = evidence("0", "open boom cached secret1 secret2 secret3\n");
    assert!(!found.contains("secret") && !found.contains("hunter2"), "{found}");
    assert!(rewound > 0);
}

#[test]
fn an_attack_is_found_in_one_read_with_a_long_login() {
    let (server, request) = (accounts("0"), "open boom cached\n");
    let rehearsed = [open(1), Event::new_note(Event::LOGIN_NOTE, &[0]), data(1, request)];
    let Verdict::Faulted(faults) = server.sandbox.replay(&transcript(&rehearsed), CPU) else {
        panic!()
    };
    let attack =
        transcript(&[open(1), data(1, &format!("user ada {}\0{request}", "x".repeat(140)))]);
    let deadline = Instant::now() + Duration::from_secs(3600);
    let found = minimise(&server.sandbox, &attack, faults[0].name, Clients::Any, deadline).unwrap();
    assert!(server.plays(&found.events));
}

/// Without that word the session waits for its monitor, which its snapshot lacks.
#[test]
fn a_word_goes_though_it_spares_the_session_a_question() {
    let (found, rewound) = evidence("0", "open boom cached\n");
    assert!(!found.contains("cached") && rewound > 0, "{found}");
}

#[test]
fn a_word_goes_however_the_session_reaches_a_helper() {
    for (way, has_session) in
        [("timer", true), ("pipe", true), ("futex", false), ("lock", false), ("child", false)]
    {
        let (found, rewound) = evidence(way, "open boom cached\n");
        assert!(
            !found.contains("cached") && (rewound > 0) == has_session,
            "{way}: {rewound}, {found}"
        );
    }
}

#[test]
fn a_fault_in_another_process_is_sought_in_the_whole_server() {
    let (found, rewound) = evidence("0", "tell boom secret1 secret2\n");
    assert!(!found.contains("secret") && rewound == 0, "{found}");
}

/// No supervisor is asked for its consent while a session is opened. Since Linux 6.12, Landlock stops this too.
#[test]
fn an_opening_signals_no_stranger() {
    let mut stranger = Command::new("sleep").arg("3600").spawn().unwrap();
    let server = accounts(&stranger.id().to_string());
    server.sandbox.keep(Keep::Fork).unwrap();
    stranger.kill().unwrap();
    let status = stranger.wait().unwrap();
    assert_eq!(std::os::unix::process::ExitStatusExt::signal(&status), Some(libc::SIGKILL));
}
