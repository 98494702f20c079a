//! A server gets what it needs of a real machine, or else its replay proves nothing that rests on the difference.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use cordon_native::{Abstention, Event, Verdict};

use crate::common::*;

const INCONCLUSIVE: Verdict = Verdict::Abstained(Abstention::Inconclusive);

#[test]
fn a_fault_that_rests_on_a_missing_file_or_variable_proves_nothing() {
    let service =
        Service::new("epoll", "").with("needs-weights", "").with("benign/a", "unconfigured 0");
    let built = service.build().unwrap();
    assert!(
        ["/etc/weights", "/etc/depot.conf"].iter().all(|it| built.warnings.concat().contains(it))
    );
    let server = Running::new(built.bundle);
    for request in ["weigh", "region", "zone", "unconfigured 1", "unconfigured 1 depot.conf"] {
        assert_eq!(server.request(request), INCONCLUSIVE, "{request}");
    }
    for request in ["unconfigured 0", "enabled 1"] {
        assert_eq!(server.request(request), INCONCLUSIVE, "{request} may be an exploit");
    }
    assert!(!server.trips("enabled 0"));
}

#[test]
fn asking_for_a_missing_file_hides_no_real_fault() {
    let server = Service::new("epoll", "").with("needs-weights", "").run();
    for exploit in ["boom", "lacks absent", "lacks /srv/absent"] {
        assert!(
            server.trips(exploit) && server.trips(&format!("unconfigured 0\nenabled 0\n{exploit}"))
        );
    }
    assert_eq!(server.functions(&server.request("unconfigured 0\ncrash exit")), ["crash"]);
    assert_eq!(server.functions(&server.request("unlocked")), ["crash"]);
}

#[test]
fn a_crash_for_want_of_several_things_proves_nothing() {
    let server = Running::shaped("epoll");
    let verdicts = [0, 1, 2, 3, 4].map(|it| server.request(&format!("assume {it}")));
    assert_eq!(verdicts, [INCONCLUSIVE; 5]);
}

#[test]
fn a_request_that_turns_back_for_want_of_a_file_or_folder_is_not_clean() {
    let server = Running::shaped("epoll");
    assert_eq!([0, 1, 2, 3].map(|it| server.request(&format!("finds {it}"))), [INCONCLUSIVE; 4]);
}

#[test]
fn a_fault_for_want_of_a_file_is_real_if_the_client_chose_any_part_of_the_path() {
    let server = Running::shaped("epoll");
    for exploit in ["mail ada", "plan ada", "session 51ac07", "/var/mail/ada.box\nmail ada"] {
        assert!(server.trips(exploit), "{exploit}");
    }
}

#[test]
fn a_missing_file_that_is_named_after_the_attack_does_not_hide_it() {
    let server = Running::shaped("epoll");
    assert!(
        server.trips("get boom\nboom") && server.trips("x boom\nget boom\nget a\nget boom\nboom")
    );
}

#[test]
fn an_endless_row_of_missing_files_hides_no_real_fault() {
    let server = Running::shaped("epoll");
    assert!(server.trips("unconfigured 0\nboom"));
    assert!(server.trips("count-pages\nboom") && server.trips("count-closed\nboom"));
}

#[test]
fn a_request_that_needs_the_contents_of_a_kernels_file_is_not_clean() {
    let server = Running::shaped("epoll");
    assert_eq!(server.request("finds 4"), INCONCLUSIVE);
    assert!(server.trips("finds 5"));
}

#[test]
fn files_that_only_a_timer_watches_leave_a_request_clean() {
    let server = Service::new("epoll", "").with("watches-files", "").run();
    assert!(!server.trips("hello") && !server.trips("enabled 0") && server.trips("boom"));
    assert_eq!(server.request("finds 1"), INCONCLUSIVE);
}

#[test]
fn a_crash_proves_nothing_however_many_things_are_missing_and_however_short_their_names() {
    let server = Running::shaped("epoll");
    let verdicts = ["assume 6", "assume 7", "assume 8", "index a"].map(|it| server.request(it));
    assert_eq!(verdicts, [INCONCLUSIVE; 4]);
}

#[test]
fn a_fault_is_real_if_the_client_can_name_something_that_no_machine_has() {
    let server = Running::shaped("epoll");
    let found = ["mail a", "mail qzx", "order 12", "expand COLOUR"]
        .map(|it| server.functions(&server.request(it)));
    assert_eq!(found, [["overflow"], ["overflow"], ["overflow"], ["use"]]);
}

#[test]
fn a_daemon_gets_the_lock_that_its_parent_leaves() {
    assert!(Service::new("epoll", "").with("locks-twice", "").run().trips("boom"));
}

#[test]
fn closing_every_possible_descriptor_fits_the_budget() {
    let server = Service::new("epoll", "").with("many-descriptors", "").run();
    let exploit = transcript(&[open(0), data(0, "tidy\nboom")]);
    assert!(server.is_overflow(server.sandbox.replay(&exploit, Duration::from_millis(500))));
}

#[test]
fn a_server_that_insists_on_root_gets_it_and_one_that_hangs_up_is_not_clean() {
    assert!(Service::new("epoll", "").with("needs-root", "").run().trips("boom"));
    assert!(Running::shaped("greeting").trips("boom"));
    assert_eq!(Running::shaped("deaf").request("boom"), INCONCLUSIVE);
}

#[test]
fn a_mapping_of_a_packed_file_shows_a_later_write() {
    assert!(Service::new("epoll", "").with("maps-page", "").run().trips("edits"));
}

#[test]
fn a_stack_that_start_up_has_enlarged_is_not_exhausted_early() {
    let server = Service::new("epoll", "").with("deep-stack", "").run();
    assert_eq!(server.functions(&server.request("recurse 5000")), [""; 0]);
    let usual = Running::shaped("epoll");
    assert_eq!(usual.functions(&usual.request("recurse 5000")), ["recurse"]);
}

#[test]
fn a_port_that_start_up_opens_after_its_first_wait_is_served() {
    for server in ["port-worker", "port-thread"].map(Running::shaped) {
        assert!(server.trips("boom") && !server.trips("hello"));
    }
}

#[test]
fn a_port_that_a_request_opens_takes_clients_however_many_came_before_it() {
    let server = Running::shaped("port-on-request");
    for listener in [1, 500] {
        let second = Event::Open { connection: 1, listener, tls: false };
        assert!(server.plays(&[open(0), second, data(1, "boom")]));
    }
}

#[test]
fn a_fork_is_not_charged_for_shared_memory_that_is_empty() {
    let server = Service::new("forks", "").with("large-cache", "").run();
    let exploit = transcript(&[open(0), data(0, "boom")]);
    assert!(server.is_overflow(server.sandbox.replay(&exploit, Duration::from_millis(100))));
}

#[test]
fn a_client_whose_recorded_position_misleads_is_tried_at_the_other_ports() {
    let server = Service::new("epoll", "").with("health-ports", "").run();
    let recorded = [Event::Open { connection: 0, listener: 2, tls: false }, data(0, "boom")];
    let moved = server.sandbox.at_other_ports(&transcript(&recorded));
    assert!(!server.plays(&recorded) && moved.iter().any(|it| server.plays(&it.events)));
}

#[test]
fn an_endless_recursion_is_a_fault_on_a_large_stack_within_the_usual_budget() {
    for stack in ["deep-stack", "vast-stack"] {
        let server = Service::new("epoll", "").with(stack, "").run();
        let verdict = |request| {
            server.sandbox.replay_raw(&bytes(request), Duration::from_millis(100)).1.verdict
        };
        assert_eq!(server.functions(&verdict("recurse 1000000000")), ["recurse"], "{stack}");
        assert_eq!(verdict("spin 0"), Verdict::Abstained(Abstention::OverBudget));
    }
    assert!(!Service::new("epoll", "").with("vast-stack", "").run().trips("recurse 40000"));
}

#[test]
fn a_request_that_is_left_waiting_is_not_clean() {
    for extra in ["plain", "housekeeping"] {
        let server = Service::new("epoll", "").with(extra, "").run();
        assert_eq!(server.request("query\nboom"), INCONCLUSIVE);
        assert!(!server.trips("sleep 60"));
    }
}

#[test]
fn a_port_that_ends_the_server_or_takes_no_client_leaves_requests_clean() {
    for extra in ["plain", "never-accepts"] {
        let server = Service::new("epoll", "").with("shutdown-port", "").with(extra, "").run();
        assert!(!server.trips("hello") && server.trips("boom"));
        assert_eq!(server.request("exit"), INCONCLUSIVE);
    }
}

#[test]
fn a_request_that_suspends_a_child_is_played_to_its_end() {
    let server = Running::shaped("epoll");
    let exploit = transcript(&[open(0), data(0, "suspend\nboom")]);
    assert!(server.is_overflow(server.sandbox.replay(&exploit, Duration::from_millis(500))));
}

fn is_mended_after(action: impl Fn(&Running)) -> bool {
    let server = Running::shaped("epoll");
    assert!(server.trips("exists page"));
    let copy = fs::read_dir(server.cache.path()).unwrap().next().unwrap().unwrap().path();
    let page = File::options().write(true).open(copy.join("root/service/page")).unwrap();
    let date = page.metadata().unwrap().modified().unwrap();
    page.write_all_at(b"n", 0).and_then(|()| page.set_modified(date)).unwrap();
    action(&server);
    assert!(server.trips("exists page"));
    fs::read(copy.join("root/service/page")).unwrap() == b"text"
}

#[test]
fn a_damaged_byte_in_an_unpacked_build_is_mended() {
    assert!(is_mended_after(|server| server.sandbox.stop()));
}

#[test]
fn a_scrub_mends_a_damaged_byte_under_a_running_sandbox() {
    assert!(is_mended_after(|server| server.sandbox.scrub(Duration::ZERO).unwrap()));
}

fn bytes_read() -> u64 {
    let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.split_whitespace().nth(1).unwrap().parse().unwrap()
}

/// Each copy has 1 MiB that stands in for `/dev/urandom`.
#[test]
fn a_scrub_hashes_the_unpacked_files_and_a_start_does_not() {
    let server = Running::shaped("epoll");
    server.sandbox.unpack().unwrap();
    let before = bytes_read();
    server.sandbox.start().unwrap();
    server.sandbox.scrub(Duration::from_secs(3600)).unwrap();
    assert!(bytes_read() - before < 1 << 20);
    server.sandbox.scrub(Duration::ZERO).unwrap();
    assert!(bytes_read() - before > 1 << 20);
}

/// An agent loads each build before it is ready, and most never replay it.
#[test]
fn loading_a_build_does_not_read_its_unpacked_files() {
    let server = Running::shaped("epoll");
    server.sandbox.unpack().unwrap();
    let before = bytes_read();
    server.sandbox.unpack().unwrap();
    assert!(bytes_read() - before < 4096);
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "verdict-60: the exploit is no fault")]
    fn a_fault_is_real_if_the_missing_path_is_computed_from_the_clients_name() {
        let server = Running::shaped("epoll");
        assert!(server.trips("mail lovelace"));
        let verdict = server.request("cached lovelace");
        assert!(server.functions(&verdict) == ["overflow"], "verdict-60: the exploit is no fault");
    }

    #[test]
    #[should_panic(expected = "verdict-61: the overflow is tolerated")]
    fn a_benign_sample_excuses_no_overflow_at_another_port() {
        let faults = |sample| {
            let server = Service::new("port-reader", "").with("benign/a", sample).run();
            server.functions(&server.request("poke 12"))
        };
        assert_eq!(faults("peek 2"), ["over_write"]);
        assert!(faults("poke 12") == ["over_write"], "verdict-61: the overflow is tolerated");
    }

    #[test]
    #[should_panic(expected = "verdict-66: the recursion is no fault")]
    fn an_endless_recursion_is_a_fault_however_large_the_stack() {
        let faults = |stack| {
            let server = Service::new("epoll", "").with(stack, "").run();
            server.functions(&server.request("recurse 1000000000"))
        };
        assert_eq!(faults("deep-stack"), ["recurse"]);
        assert!(faults("huge-stack") == ["recurse"], "verdict-66: the recursion is no fault");
    }

    #[test]
    #[should_panic(expected = "verdict-147: the crash is no fault")]
    fn a_crash_is_real_although_a_file_that_no_machine_has_would_turn_the_attack_away() {
        let server = Service::new("epoll", "").with("needs-weights", "").run();
        assert_eq!(server.functions(&server.request("crash exit")), ["crash"]);
        let faults = server.functions(&server.request("unweighted"));
        assert!(faults == ["crash"], "verdict-147: the crash is no fault");
    }

    #[test]
    #[should_panic(expected = "verdict-148: it does not build")]
    fn a_server_may_use_a_high_descriptor() {
        let service = Service::new("epoll", "").with("many-descriptors", "");
        service.build().unwrap();
        assert!(
            service.with("high-descriptor", "").build().is_ok(),
            "verdict-148: it does not build"
        );
    }

    #[test]
    #[should_panic(expected = "K12: the request is called clean")]
    fn a_request_that_faults_only_with_its_back_end_is_not_called_clean() {
        let server = Running::shaped("epoll");
        let dial = Event::Dial { connection: 1, tls: false };
        assert!(server.plays(&[open(0), data(0, "dial"), dial, data(1, "boom")]));
        assert!(server.request("dial") != Verdict::Clean, "K12: the request is called clean");
    }

    #[test]
    #[should_panic(expected = "verdict-64: the crash is believed")]
    fn a_crash_for_want_of_a_variables_real_value_proves_nothing() {
        let server = Running::shaped("epoll");
        assert_eq!(server.request("assume 1"), INCONCLUSIVE);
        let faults = server.functions(&server.request("assume 5"));
        assert!(faults.is_empty(), "verdict-64: the crash is believed");
    }

    #[test]
    #[should_panic(expected = "verdict-21: hosts differ")]
    fn every_host_gives_a_server_the_same_addresses() {
        let bundle = Service::new("epoll", "").build().unwrap().bundle;
        let hosts = [(); 3].map(|()| Running::new(bundle.clone()));
        let site = hosts[0].name_of("boom").site.get();
        let agree = |command| {
            let [first, others @ ..] =
                hosts.each_ref().map(|it| it.request(&format!("{command} {site}")));
            others.iter().all(|it| *it == first)
        };
        assert!(agree("fingerprint"));
        assert!(agree("address"), "verdict-21: hosts differ");
    }

    #[test]
    #[should_panic(expected = "K14: the forged fault is believed")]
    fn an_input_that_takes_over_its_replay_cannot_name_an_innocent_site() {
        let server = Running::shaped("epoll");
        assert_eq!(server.request("forge 12345"), INCONCLUSIVE);
        let forged =
            server.request(&format!("forge {}", server.names_in("run_lines")[0].site.get()));
        assert!(server.functions(&forged).is_empty(), "K14: the forged fault is believed");
    }

    #[test]
    #[should_panic(expected = "K33: the damage stays")]
    fn a_damaged_byte_is_mended_while_its_sandbox_runs() {
        assert!(is_mended_after(|_| ()), "K33: the damage stays");
    }

    #[test]
    #[should_panic(expected = "K12: the request is called clean")]
    fn a_request_that_faults_only_after_another_is_not_called_clean() {
        let server = Running::shaped("epoll");
        assert!(server.plays(&[open(0), data(0, "arm"), open(1), data(1, "fire")]));
        assert!(server.request("fire") != Verdict::Clean, "K12: the request is called clean");
    }
}
