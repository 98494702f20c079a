//! What a build packs, refuses and tolerates.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

use cordon_native::{Abstention, Verdict};
use cordon_replay::{BUNDLE_FORMAT, Bundle};

use crate::common::*;

#[track_caller]
pub fn assert_refused(service: &Service, words: &str) {
    let error = service.build().map(drop).unwrap_err().to_string();
    assert!(error.contains(words), "{error}");
}

fn make_key(service: &Service, name: &str, form: &str) {
    let mut openssl = Command::new("openssl");
    openssl.args(["genpkey", "-algorithm", "ed25519", "-outform", form, "-out", name]);
    assert!(openssl.current_dir(service.path()).status().unwrap().success());
}

#[test]
fn the_same_inputs_give_the_same_bytes_anywhere() {
    let service = || Service::new("pool", "").with("benign/a", "peek 2");
    let other = service().with("attack/bug/a", "boom").with("legit/a", "x").with("build/a", "x");
    let bundle = service().build().unwrap().bundle;
    assert!(bundle.starts_with(BUNDLE_FORMAT) && bundle == other.build().unwrap().bundle);
    let bundle = Bundle::open(bundle.into()).unwrap();
    assert_eq!((bundle.name(), bundle.max_request_bytes()), ("depot", 1 << 20));
    assert_eq!(blake3::hash(&fs::read(&*SERVER).unwrap()), bundle.program());
}

#[test]
fn the_folder_is_packed_without_sources_hidden_files_or_ground_truth() {
    let outside = Service(tempfile::tempdir().unwrap()).with("named", "").with("unnamed", "");
    let [named, unnamed] =
        ["named", "unnamed"].map(|it| outside.path().join(it).display().to_string());
    let files = format!("[files]\n'/etc/app' = 'src'\n'{named}' = '{named}'\n");
    let mut service = Service::new(&format!("epoll', '--config={named}"), &files);
    for name in [
        "html/deep/a",
        "html/.htpasswd",
        ".env",
        "src/a.c",
        "attack/a",
        "legit/a",
        "build/a",
        "benign/a",
    ] {
        service = service.with(name, "");
    }
    symlink("../attack", service.path().join("html/link")).unwrap();
    symlink("..", service.path().join("html/loop")).unwrap();
    let server = service.run();
    for path in ["html/deep/a", "html/.htpasswd", "html/../config", "/etc/app/a.c", "/tmp", &named]
    {
        assert!(server.trips(&format!("exists {path}")), "{path}");
    }
    for path in [".env", "src/a.c", "attack", "legit", "build", "benign", "html/link/a"] {
        assert!(!server.trips(&format!("exists {path}")), "{path}");
    }
    // A real machine may have these, so the request is not clean, although it finds neither.
    for path in ["/etc/shadow", &unnamed] {
        assert_eq!(
            server.request(&format!("exists {path}")),
            Verdict::Abstained(Abstention::Inconclusive),
            "{path}"
        );
    }
}

#[test]
fn a_configuration_may_name_the_folder_by_its_real_path() {
    let service = Service::new("epoll", "");
    let page = service.path().join("page").display().to_string();
    assert!(service.with("config", &page).run().trips(&format!("exists {page}")));
}

#[test]
fn libraries_and_modules_are_packed_with_their_sites() {
    let bug = |name| {
        format!(
            "#include <stdlib.h>\nvoid {name}(int at) {{ volatile char *it = malloc(8); it[at] = 1; }}"
        )
    };
    let main = "#include \"server.h\"
        void linked(int);
        int main(void) {
            struct sockaddr_in address = loopback(7000);
            int listener = socket(AF_INET, SOCK_DGRAM, 0);
            bind(listener, (void *)&address, sizeof address);
            for (char byte; recv(listener, &byte, 1, 0) == 1;)
                (byte == 'l' ? linked : (void (*)(int))dlsym(dlopen(\"./module.so\", RTLD_NOW), \"loaded\"))(8);
        }";
    let service = Service::new("", "")
        .with("a.c", bug("linked"))
        .with("b.c", bug("loaded"))
        .with("main.c", main);
    let outside = tempfile::tempdir().unwrap();
    let library = outside.path().join("liblinked.so").display().to_string();
    let include = concat!("-I", env!("CARGO_MANIFEST_DIR"), "/tests/servers");
    fs::remove_file(service.path().join("server")).unwrap();
    compile(service.path(), &["-shared", "-fPIC", "a.c", "-o", &library]);
    compile(service.path(), &["-shared", "-fPIC", "b.c", "-o", "module.so"]);
    compile(service.path(), &[include, "main.c", &library, "-o", "server"]);
    let server = service.run();
    drop(outside);
    assert_eq!(server.functions(&server.request("l")), ["linked"]);
    assert_eq!(server.functions(&server.request("m")), ["loaded"]);
    assert_refused(&service, "liblinked.so");
}

#[test]
fn faults_of_start_up_and_of_benign_requests_are_tolerated_in_their_extent() {
    let recorded = transcript(&[open(1), data(1, "other\npeek 3")]).encode();
    let built = Service::new("epoll", "").with("benign/a.transcript", recorded).build().unwrap();
    assert_eq!(built.warnings.len(), 2, "{:?}", built.warnings);
    assert!(
        built
            .warnings
            .iter()
            .any(|it| it.contains("benign/a.transcript") && it.contains("over_read"))
    );
    let server = Running::new(built.bundle);
    assert!(!server.trips("other\npeek 3") && server.trips("other\npeek 1\nboom"));
    assert_eq!(server.functions(&server.request("peek 4")), ["over_read"]);

    let built = Service::new("epoll", "").with("over-read-at-start", "").build().unwrap();
    assert!(
        built.warnings[0].contains("benign/ has no requests")
            && built.warnings[1].starts_with("start-up")
    );
    assert!(!Running::new(built.bundle).trips("peek 2"));
}

#[test]
fn a_tolerated_read_excuses_none_on_the_other_side_of_its_object() {
    let (three_after, one_before, two_before) = ("peek 3", "peek -16", "peek -17");
    let service = Service::new("epoll", "").with("benign/a", three_after);
    let server = service.run();
    assert!(!server.trips(three_after));
    assert_eq!(server.functions(&server.request(one_before)), ["over_read"]);

    let server = service.with("benign/a", format!("{three_after}\n{one_before}")).run();
    assert!(!server.trips(three_after) && !server.trips(one_before));
    assert_eq!(server.functions(&server.request(two_before)), ["over_read"]);
}

#[test]
fn a_forged_name_cannot_turn_a_working_far_access_into_a_fault() {
    for (file, text) in [("benign/a", "far 0"), ("far-at-start", "")] {
        let server = Service::new("epoll", "").with(file, text).run();
        assert!(matches!(server.sandbox.bundle().tolerated(), [only] if only.0.far));
        server.sandbox.arm(&server.names_in("far_write"));
        assert!(!server.trips("far 0\nfar 100"));
    }
}

#[test]
fn private_keys_are_refused_unless_they_are_listed() {
    for form in ["PEM", "DER"] {
        let service = Service::new("epoll", "").with("conf/other", "");
        make_key(&service, "conf/key", form);
        assert_refused(&service, "conf/key: it holds a private key");
        let settings = fs::read_to_string(service.path().join("service.toml")).unwrap();
        let service = service.with("service.toml", settings + "throwaway_keys = ['./conf/key']");
        assert!(service.run().trips("exists conf/key"));
    }
}

#[test]
fn mistakes_get_clear_errors() {
    let with = |settings| Service::new("epoll", settings);
    let running = |word| with("").with("service.toml", format!("name = 'a'\ncommand = [{word}]"));
    assert_refused(&with("sources = []"), "unknown field `sources`");
    assert_refused(&with("max_request_bytes = 0"), "max_request_bytes must be");
    assert_refused(
        &with("max_request_bytes = 2").with("benign/a", "abc"),
        "benign/a: it is larger",
    );
    assert_refused(&with("").with("benign/a.transcript", "abc"), "does not begin with");
    assert_refused(&with("files = { a = 'legit/a' }").with("legit/a", ""), "no file in attack/");
    assert_refused(&with("files = { a = 'missing' }"), "missing: No such file");
    assert_refused(
        &with("allocators = [{ function = 'pool', size = 1 }]"),
        "pool is in `allocators`",
    );
    assert_refused(&running(""), "must list the program");
    assert_refused(&running("'./missing'"), "does not exist");
    assert_refused(&running("'./page'"), "not built with `cordon cc`");
    assert_refused(&running("'cat'"), "not built with `cordon cc`");
    assert_refused(&Service::new("sleeper", ""), "never waits for a client");
    assert_refused(
        &Service::new("quitter", ""),
        "(exit status: 3). It printed:\n  no such setting",
    );
}

#[test]
fn a_start_up_that_fails_says_briefly_what_it_has_missed() {
    let source = "#include <dlfcn.h>\n#include <fcntl.h>
        int main(void) { return open(\"/etc/depot.conf\", 0) < 0 && !dlopen(\"libabsent.so\", RTLD_NOW); }";
    let service = Service::new("", "").with("main.c", source);
    fs::remove_file(service.path().join("server")).unwrap();
    compile(service.path(), &["main.c", "-o", "server"]);
    let error = service.build().err().unwrap().to_string();
    let listed = "It found nothing at /etc/depot.conf and libabsent.so (in ";
    assert!(
        error.contains(listed) && error.contains(" folders), which `files` can add"),
        "{error}"
    );
}

#[test]
fn a_server_that_leaves_a_port_to_another_program_is_refused() {
    let source = "#include \"server.h\"
        int main(int count, char **words) {
            struct pollfd ports[2];
            const char way = words[1][0];
            for (int at = 0; at < 2; at++) {
                struct sockaddr_in address = loopback(7000 + at);
                const int type = at && way == 'd' ? SOCK_DGRAM : SOCK_STREAM;
                ports[at] = (struct pollfd){socket(AF_INET, type, 0), POLLIN};
                bind(ports[at].fd, (void *)&address, sizeof address), listen(ports[at].fd, 1);
            }
            for (char byte; poll(ports, 2, -1) > 0;) {
                const int at = !ports[0].revents;
                const int client = at && strchr(\"ld\", way) ? -1 : accept(ports[at].fd, 0, 0);
                if (way == 'w') poll(&(struct pollfd){client, POLLIN}, 1, -1);
                if (at && !fork()) execl(\"/bin/worker\", \"worker\", NULL), _exit(1);
                if (!at || way == 'r') read(client, &byte, 1);
                close(client), wait(NULL), sleep(client < 0);
            }
        }";
    let service = Service::new("", "").with("main.c", source);
    let include = concat!("-I", env!("CARGO_MANIFEST_DIR"), "/tests/servers");
    fs::remove_file(service.path().join("server")).unwrap();
    let headers = ["-include", "poll.h", "-include", "sys/wait.h"];
    compile(service.path(), &[&headers[..], &[include, "-w", "main.c", "-o", "server"]].concat());
    let settings = |way| format!("name = 'a'\ncommand = ['./server', '{way}']");
    let mut service = service;
    for way in ["listener", "datagrams", "accepted", "waited for"] {
        service = service.with("service.toml", settings(way));
        assert_refused(&service, "before it reads a client, it needs another program");
    }
    service.with("service.toml", settings("reads beside a helper")).build().unwrap();
}

#[test]
fn a_damaged_bundle_is_refused() {
    let bundle = Service::new("epoll", "").build().unwrap().bundle;
    let whole = Bundle::open(bundle.clone().into()).unwrap();
    for at in 0..200 {
        let mut damaged = bundle[..bundle.len().min(1 << 16)].to_vec();
        assert!(Bundle::open(damaged[..at].to_vec().into()).is_err());
        damaged[at] ^= 0x80;
        // Compressed data has a few bits that do not affect what it holds.
        let is_same = |it: Bundle| it.sites() == whole.sites() && it.program() == whole.program();
        assert!(Bundle::open(damaged.into()).ok().is_none_or(is_same), "{at}");
    }
    let server = Running::new(bundle[..bundle.len() - 1].to_vec());
    assert_eq!(server.request("boom"), Verdict::Abstained(Abstention::Unavailable));
    assert!(server.sandbox.start().unwrap_err().to_string().contains("its files are damaged"));
}
