//! A server gets what it needs of a real machine, or else its replay proves nothing that rests on the difference.

use cordon_native::{Abstention, Verdict};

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
    for request in ["weigh", "region", "unconfigured 1", "unconfigured 1 depot.conf"] {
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
