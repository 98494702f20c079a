//! What the guard costs for nginx, against the same harness compiled natively, and what it costs a host
//! to get ready. Each argument is a service that `examples/run` has made.
//!
//!     examples/run build nginx WORK --sites 2000
//!     cargo bench -p cordon-sandbox --bench nginx -- WORK/nginx/service

#[path = "../tests/common/mod.rs"]
mod common;

use std::fs;
use std::path::Path;

use common::{Native, microseconds, percentile};
use cordon_sandbox::{Config, Outcome, Program};

const ROUNDS: usize = 5;

fn native(service: &Path) -> Native {
    let config = Config::read(service).unwrap();
    let includes = config.include.iter().map(|folder| format!("-I{folder}"));
    let sources = config
        .sources
        .iter()
        .filter_map(|source| source.strip_prefix("nginx/")?.strip_suffix(".c"));
    let objects = sources.map(|name| format!("nginx/objs/{}.o", name.trim_start_matches("objs/")));
    let root = format!("-DROOT=\"{}/root/\"", service.canonicalize().unwrap().display());
    let harness = concat!(env!("CARGO_MANIFEST_DIR"), "/benches/nginx.c");
    let rest = ["-I.", &root, harness, "pcre2/.libs/libpcre2-8.a", "-lcrypt"].map(String::from);
    Native::linked(service, &includes.chain(objects).chain(rest).collect::<Vec<_>>())
}

fn measure(service: &Path) {
    let benign = fs::read_dir(service.join("benign")).unwrap();
    let requests: Vec<_> = benign.map(|entry| fs::read(entry.unwrap().path()).unwrap()).collect();
    let sites =
        fs::read_to_string(service.join("root/sites.conf")).unwrap().matches("server_name").count();
    let (module, cache) =
        (cordon_sandbox::build(service).unwrap().path, tempfile::tempdir().unwrap());
    let (compile, _) = microseconds(|| Program::load(&module, cache.path()).unwrap());
    let (load, program) = microseconds(|| Program::load(&module, cache.path()).unwrap());
    let time = |request: &Vec<u8>| {
        let (time, outcome) = microseconds(|| program.screen(request).unwrap());
        assert_eq!(outcome, Outcome::default());
        time
    };
    let first = time(&requests[0]);

    // The native driver gives each request's best of five in a row, so the sandbox is timed in that
    // way too. It is also timed with the requests in turn, which is how a guard meets them.
    let native = native(service).nanoseconds(&requests);
    let mut native: Vec<_> = native.iter().map(|ns| *ns as f64 / 1e3).collect();
    assert_eq!(native.len(), requests.len());
    let best = |request| (0..ROUNDS).map(|_| time(request)).fold(f64::MAX, f64::min);
    let mut best: Vec<_> = requests.iter().map(best).collect();
    let within =
        best.iter().zip(&native).filter(|(best, native)| **best <= 3.0 * **native + 25.0).count();
    let mut in_turn: Vec<_> =
        requests.iter().cycle().take(500 * requests.len()).map(time).collect();

    let (native, best) = (percentile(&mut native, 50), percentile(&mut best, 50));
    let [p50, p99] = [50, 99].map(|percent| percentile(&mut in_turn, percent));
    let (aim, count) = (3.0 * native + 25.0, requests.len());
    let (megabytes, compile, load) =
        (fs::metadata(&module).unwrap().len() as f64 / 1e6, compile / 1e6, load / 1e3);
    println!(
        "| {sites} | {native:.1} | {aim:.1} | {best:.1} | {within} of {count} | {p50:.1} | {p99:.1} \
         | {megabytes:.1} | {compile:.1} | {load:.0} | {first:.0} |"
    );
}

fn main() {
    println!(
        "| Sites | Native, µs | Aim | Sandbox | Requests within their aim | In turn: p50 | p99 \
         | Module, MB | Compile and start up, s | Load again, ms | First request, µs |\n{}|",
        "|---".repeat(11)
    );
    let services = std::env::args().skip(1).filter(|argument| argument != "--bench");
    services.for_each(|service| measure(service.as_ref()));
}
