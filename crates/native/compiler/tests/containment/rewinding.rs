//! A stopped fault costs only its own request, and never undoes what someone may have seen.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use cordon_compiler::Language;

use crate::rig::{CATALOGUE, How, LEDGER, SHARED_LEDGER, Server, TLS_LEDGER, UNOPTIMISED_LEDGER};
use crate::rig::{build, compile};

const ENDED: Option<i32> = Some(86);

fn state(added: u32) -> String {
    format!("total={added} entries={added} journal={added} counter={added} signals=0 shared=0")
}

fn dropped(how: How) -> (String, How) {
    (String::new(), how)
}

#[test]
fn a_faulting_request_is_undone_and_other_clients_carry_on() {
    for program in [&*LEDGER, &*UNOPTIMISED_LEDGER, &*SHARED_LEDGER] {
        for mode in ["loop", "threads", "streams"] {
            let mut server = Server::start(program, &[mode]);
            let mut bystander = server.connect();
            bystander.ask("add add ok");
            for fault in ["overrun", "overrun-new", "stale"] {
                let request = format!("pop add add pop pop log peer jump add {fault} ok");
                assert_eq!(server.attack(&request), dropped(How::Rewound), "{mode} {fault}");
                assert_eq!(bystander.state(), state(2), "{mode} {fault}");
            }
            assert_eq!(bystander.ask("pop pop ok"), "ok");
        }
    }
}

#[test]
fn a_forked_worker_is_rewound_too() {
    let mut server = Server::ledger("forks");
    let mut bystander = server.connect();
    assert_eq!(server.attack("add overrun ok"), dropped(How::Rewound));
    assert_eq!(bystander.state(), state(0));
}

#[test]
fn only_the_faulting_datagram_is_dropped() {
    for mode in ["udp", "udp-batches"] {
        let mut server = Server::ledger(mode);
        let socket = server.datagrams();
        for request in ["add", "add add overrun ok", "add", "get"] {
            socket.send(request.as_bytes()).unwrap();
        }
        let mut reply = [0; 200];
        socket.recv(&mut reply).unwrap();
        assert!(reply.starts_with(state(2).as_bytes()), "{mode}");
        assert_eq!(server.contained(), How::Rewound);
    }
}

#[test]
fn a_connection_under_tls_is_dropped() {
    attack_under_tls(Server::start(&TLS_LEDGER, &["loop"]));
}

#[test]
fn a_module_may_bring_an_openssl_that_the_program_cannot_see() {
    let host = build("host", Language::C, &["host.c", "-O1"]);
    let module = concat!(env!("CARGO_TARGET_TMPDIR"), "/containment-tls-ledger.so");
    let hidden = ["-l:libssl.a", "-l:libcrypto.a", "-Wl,--exclude-libs=ALL"];
    let counting = [&hidden[..], &["-DCOUNTS"]].concat();
    for flags in [&["-lssl"][..], &hidden, &["-lssl", "-DCOUNTS"], &counting] {
        compile(
            Language::C,
            &[&["ledger.c", "-O1", "-DTLS", "-fPIC", "-shared", "-o", module], flags].concat(),
        );
        attack_under_tls(Server::start(&host, &[module, "loop"]));
    }
}

fn attack_under_tls(mut server: Server) {
    let port = server.port;
    let exchange = |request: &str| {
        let mut client = Command::new("openssl")
            .args(["s_client", "-quiet", "-tls1_2", "-cipher", "aNULL:@SECLEVEL=0", "-connect"])
            .arg(format!("127.0.0.1:{port}"))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        writeln!(client.stdin.as_ref().unwrap(), "{request}").unwrap();
        let mut reply = String::new();
        BufReader::new(client.stdout.take().unwrap()).read_line(&mut reply).unwrap();
        client.kill().unwrap();
        client.wait().unwrap();
        reply
    };
    assert_eq!(exchange("add overrun ok"), "");
    assert_eq!(server.contained(), How::Rewound);
    assert_eq!(exchange("ok-overrun"), "ok\n");
    assert_eq!(server.contained(), How::Rewound);
    assert!(exchange("add get").starts_with(&state(1)));
    assert_eq!(exchange("add ok\nadd overrun"), "ok\n");
    assert_eq!(server.contained(), How::Rewound);
    assert!(exchange("get").starts_with(&state(2)));
    // A store that follows a reply may be acknowledged work, which no rewind may undo.
    assert_eq!(exchange("save ok\nadd overrun"), "ok\n");
    assert_eq!(server.contained(), How::WorkerEnded);
}

#[test]
fn a_rewind_closes_what_was_opened_and_restores_what_was_watched() {
    let mut server = Server::ledger("loop");
    let mut bystander = server.connect();
    let before = bystander.ask("remember-me get");
    assert_eq!(server.attack("open open unwatch-other overrun"), dropped(How::Rewound));
    assert_eq!(server.attack("open overrun"), dropped(How::Rewound));
    assert_eq!(bystander.ask("get"), before);
}

#[test]
fn work_that_was_acknowledged_stays_done() {
    let mut server = Server::ledger("loop");
    assert_eq!(server.attack("add ok\nadd ok\nadd overrun"), ("ok\nok\n".into(), How::Rewound));
    assert_eq!(server.connect().state(), state(2));
}

#[test]
fn answered_requests_in_the_same_read_are_done_again_exactly() {
    for mode in ["loop", "threads"] {
        let mut server = Server::ledger(mode);
        if mode == "threads" {
            // Another thread could see an atomic counter go back.
            server.connect().ask("count-plainly ok");
        }
        let answered = "lock add unlock careless-ok\nadd careless-ok";
        let attack = format!("{answered}\nadd overrun\nadd ok\nadd ok\nadd ok");
        assert_eq!(server.attack(&attack), ("ok\nok\n".into(), How::Rewound), "{mode}");
        assert_eq!(server.connect().state(), state(2));
        // No prefix helps if the request that was answered is the one that faults.
        assert_eq!(server.attack("add ok-overrun"), ("ok\n".into(), How::Rewound));
        // What it has stored since its reply may be acknowledged work, which no rewind may undo.
        let acts_late = Server::ledger(mode).attack("add ok add overrun");
        assert_eq!(acts_late, ("ok\n".into(), How::WorkerEnded));
        assert_eq!(server.connect().state(), state(3));
        assert_eq!(server.attack("roll roll roll\noverrun").1, How::Rewound);
        // This reply cannot be made true again.
        assert_eq!(server.attack("tick\noverrun").1, How::WorkerEnded);
    }
}

#[test]
fn the_worker_ends_when_nothing_else_is_safe() {
    for before in ["save", "fill", "signal", "disarm arm", "later"] {
        let mut server = Server::ledger("loop");
        let request = format!("add {before} overrun ok");
        assert_eq!(server.attack(&request), dropped(How::WorkerEnded), "{before}");
        assert_eq!(server.exit_code(), ENDED);
    }
}

#[test]
fn with_no_read_to_go_back_to_the_overrun_block_is_enlarged() {
    let mut server = Server::ledger("loop");
    assert_eq!(server.attack("save add overrun-new ok"), dropped(How::RanOn));
    // In a later turn there is nobody to blame, so the request is served.
    assert_eq!(server.connect().ask("later overrun-far add ok"), "ok");
    assert_eq!([server.contained(), server.contained()], [How::RanOn, How::RanOn]);
    assert_eq!(server.connect().state(), state(2));
}

#[test]
fn a_repeated_run_gets_the_same_variable_arguments() {
    let mut server = Server::ledger("loop");
    assert_eq!(server.attack("save overrun-formatted"), dropped(How::RanOn));
    assert!(server.connect().state().starts_with("total=7 "));
}

#[test]
fn a_failed_allocation_is_the_last_chance() {
    let mut server = Server::ledger("loop");
    assert_eq!(server.attack("add later allocate overrun ok"), dropped(How::RanOn));
    assert_eq!(server.connect().state(), state(1));
    for step in ["allocate-or-abort", "allocate-blindly"] {
        let mut server = Server::ledger("loop");
        assert_eq!(server.attack(&format!("later {step} overrun ok")), dropped(How::RanOn));
        assert_eq!((server.contained(), server.exit_code()), (How::WorkerEnded, ENDED), "{step}");
    }
}

#[test]
fn with_no_read_to_go_back_to_a_quarantined_block_is_used() {
    let mut server = Server::ledger("loop");
    assert_eq!(server.attack("add save stale ok"), dropped(How::RanOn));
    assert_eq!(server.connect().state(), state(1));
}

#[test]
fn the_hook_recovers_in_a_later_turn() {
    let mut server = Server::ledger("loop");
    assert_eq!(server.attack("later add hook add overrun"), ("undone\n".into(), How::Recovered));
    assert_eq!(server.connect().state(), state(1));
    assert_eq!(server.attack("hook add save overrun"), ("abandoned\n".into(), How::Recovered));
    assert_eq!(server.attack("hook save hook add overrun"), ("undone\n".into(), How::Recovered));
    assert_eq!(server.connect().state(), state(2));
    assert_eq!(server.attack("hook lock save overrun"), dropped(How::WorkerEnded));
}

#[test]
fn a_rewind_releases_locks_and_crosses_those_that_nobody_else_took() {
    let mut server = Server::ledger("threads");
    let mut bystander = server.connect();
    bystander.ask("start-visitor ok");
    for steps in [
        "lock add",
        "read-lock",
        "write-lock add",
        "lock add unlock",
        "lock add unlock lock add unlock write-lock add rw-unlock",
        "add glance visit-lock",
    ] {
        assert_eq!(server.attack(&format!("{steps} overrun")), dropped(How::Rewound), "{steps}");
        bystander.ask("lock unlock write-lock rw-unlock ok");
        assert_eq!(bystander.state(), state(0), "{steps}");
    }
    assert_eq!(server.attack("lock add unlock visit-lock overrun"), dropped(How::WorkerEnded));
}

#[test]
fn a_rewind_keeps_what_another_thread_wrote_on_this_stack() {
    let mut server = Server::ledger("udp");
    let socket = server.datagrams();
    for request in ["start-visitor", "add visit-stack overrun", "get"] {
        socket.send(request.as_bytes()).unwrap();
    }
    let mut reply = [0; 200];
    socket.recv(&mut reply).unwrap();
    assert!(reply.starts_with(state(0).replace("shared=0", "shared=1").as_bytes()));
    assert_eq!(server.contained(), How::Rewound);
}

#[test]
fn older_frames_are_still_checked_after_a_rewind() {
    let mut server = Server::ledger("loop");
    for _ in 0..2 {
        assert_eq!(server.attack("overrun-main ok"), dropped(How::Rewound));
    }
}

#[test]
fn arming_and_disarming_in_mid_request_change_nothing() {
    let mut server = Server::start(&LEDGER, &["threads", "dormant"]);
    let mut early = server.connect();
    early.ask("ok");
    let mut client = server.connect();
    client.ask("add lock arm add unlock ok");
    client.ask("add pop lock add disarm unlock pop add arm ok");
    assert_eq!(client.state(), "total=5 entries=3 journal=5 counter=5 signals=0 shared=0");
    // This thread has been waiting in its read since the program was dormant.
    early.send("pop overrun ok");
    assert_eq!((early.rest(), server.contained()), dropped(How::Rewound));
    assert_eq!(client.state(), "total=5 entries=3 journal=5 counter=5 signals=0 shared=0");
}

#[test]
fn the_standard_containers_are_put_back_exactly() {
    let (mut server, control) = (Server::start(&CATALOGUE, &[]), Server::start(&CATALOGUE, &[]));
    let (mut client, mut unattacked) = (server.connect(), control.connect());
    for round in 1..40 {
        for attack in [format!("add {} !", round * 5), format!("remove {} !", round * 7)] {
            assert_eq!(server.attack(&attack), dropped(How::Rewound), "{attack}");
        }
        for request in [format!("add {}", round * 3), format!("remove {}", round * 2)] {
            assert_eq!(client.ask(&request), unattacked.ask(&request));
        }
    }
}

#[test]
fn a_rewind_crosses_log_lines_and_reads_of_files_but_not_a_journal() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::create_dir_all(folder.path().join("var/log")).unwrap();
    std::fs::write(folder.path().join("page"), b"\x01\0\x02\x03").unwrap();
    let program = crate::rig::build("chores", cordon_compiler::Language::C, &["chores.c", "-O2"]);
    let mut server = Server::start(&program, &[folder.path().to_str().unwrap()]);
    let chores = ["log", "write", "reopen", "page", "address", "time", "text", "option"];
    for (count, chore) in (1..).zip(chores) {
        assert_eq!(server.attack(&format!("!{chore}")), (String::new(), How::Rewound), "{chore}");
        assert_eq!(server.connect().ask(" none"), format!("{count} 1 (nil)"), "{chore}");
    }
    assert_eq!(server.connect().ask(" page"), "9 1 0x302000001");
    assert_eq!(std::fs::read(folder.path().join("var/log/server")).unwrap(), b"1\n1\nline\n3\n");
    assert_eq!(server.attack("!journal").1, How::WorkerEnded);
}

#[test]
fn a_rewind_leaves_the_c_library_the_tables_that_it_makes_at_their_first_use() {
    let folder = tempfile::tempdir().unwrap();
    let flags = ["chores.c", "-O2", "-D_FORTIFY_SOURCE=2", "-Wno-unused-result"];
    let program = crate::rig::build("fortified-chores", cordon_compiler::Language::C, &flags);
    for (chore, result) in [("match", 1), ("wide", 2), ("new-wide", 2), ("message", 2)] {
        let mut server = Server::start(&program, &[folder.path().to_str().unwrap()]);
        server.connect().ask(" locale");
        assert_eq!(server.attack(&format!("!{chore}")).1, How::Rewound, "{chore}");
        server.connect().ask(" churn");
        assert_eq!(server.connect().ask(&format!(" {chore}")), format!("3 1 0x{result}"));
    }
}

static TOKENS: std::sync::LazyLock<std::path::PathBuf> = std::sync::LazyLock::new(|| {
    crate::rig::build("tokens", cordon_compiler::Language::C, &["tokens.c", "-O2"])
});

#[test]
fn a_reply_from_a_file_that_changes_is_neither_repeated_nor_failed() {
    for requests in ["fw", "ow", "sfw", "fsw"] {
        let (replies, how) = Server::start(&TOKENS, &[]).attack(requests);
        let expected = (8 * (requests.len() - 1), How::WorkerEnded);
        assert_eq!((replies.len(), how), expected, "{requests}");
    }
}

#[test]
fn an_attack_is_undone_behind_a_reply_with_a_random_number() {
    let mut server = Server::start(&TOKENS, &[]);
    assert_eq!(server.attack("s\nw"), ("the same".repeat(2), How::Rewound));
    assert_eq!(server.attack("r\nw").1, How::Rewound);
    // Nothing shows where a request ends within a line.
    for requests in ["sw", "rw"] {
        let (reply, how) = Server::start(&TOKENS, &[]).attack(requests);
        assert_eq!((reply.len(), how), (8, How::WorkerEnded));
    }
}
