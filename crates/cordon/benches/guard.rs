//! What the guard adds to a request of 1 KB, through the API of a real host.
//!
//! `cargo bench -p cordon --bench guard`. One client on one connection, one request at a time.
//! "Added" is over the same call before there is a signature, when the guard runs nothing.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use cordon_stock::{SERVICES, Service, fresh};
use serde_json::Value;

const REQUESTS: usize = 50_000;
const MANY: u32 = 10_000;

struct Fleet<'a>(&'a Path);

impl Fleet<'_> {
    fn cordon(&self, arguments: &[&str]) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_cordon"));
        let output = command.args(arguments).current_dir(self.0).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    fn connect(&self) -> Host {
        let listed = std::fs::read(self.0.join("fleet/fleet.json")).unwrap();
        let listed: Value = serde_json::from_slice(&listed).unwrap();
        let socket = listed["hosts"][0]["api"].as_str().unwrap();
        Host(BufReader::new(UnixStream::connect(socket).unwrap()))
    }
}

impl Drop for Fleet<'_> {
    fn drop(&mut self) {
        self.cordon(&["lab", "down", "--dir", "fleet"]);
    }
}

struct Host(BufReader<UnixStream>);

impl Host {
    /// As little client as can be, so that the figures are the host's.
    fn post(&mut self, service: &str, call: &str, body: &[u8]) -> String {
        let length = body.len();
        let head = format!(
            "POST /v1/services/{service}/{call} HTTP/1.1\r\nContent-Length: {length}\r\n\r\n"
        );
        self.0.get_mut().write_all(&[head.as_bytes(), body].concat()).unwrap();
        let head = (&mut self.0).lines().map(Result::unwrap).take_while(|line| !line.is_empty());
        let length =
            head.filter_map(|line| line.strip_prefix("content-length: ")?.parse().ok()).max();
        std::io::read_to_string((&mut self.0).take(length.unwrap())).unwrap()
    }

    fn certify(&mut self, service: &str, mut inputs: Vec<Vec<u8>>) {
        while !inputs.is_empty() {
            inputs.retain(|input| !self.post(service, "detections", input).contains("covered"));
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    /// The median and the 99th percentile, in microseconds.
    fn time(&mut self, service: &Service) -> [f64; 2] {
        let requests: Vec<_> = (0..1000).map(|seed| service.legit(seed)).collect();
        let time = |request: &Vec<u8>| {
            let started = Instant::now();
            assert_eq!(self.post(service.name, "check", request), r#"{"verdict":"allow"}"#);
            started.elapsed()
        };
        let mut times: Vec<_> = requests.iter().cycle().take(REQUESTS).map(time).collect();
        times.sort();
        [50, 99].map(|percent| times[REQUESTS * percent / 100].as_secs_f64() * 1e6)
    }
}

fn main() {
    let folder = tempfile::tempdir().unwrap();
    cordon_stock::unpack(folder.path()).unwrap();
    let fleet = Fleet(folder.path());
    let mut up = vec!["lab", "up", "--dir", "fleet", "--hosts", "8", "--committee", "4"];
    up.extend(SERVICES.iter().flat_map(|service| ["--service", service.name]));
    fleet.cordon(&up);
    let mut host = fleet.connect();

    println!("service    signatures   p50 µs   p99 µs   added p50   added p99");
    for service in SERVICES {
        let bugs = |count| (0..count).map(|bug| fresh::variant(bug, 0)).collect();
        let steps: Vec<Vec<Vec<u8>>> = match service.name {
            fresh::NAME => vec![bugs(1), bugs(MANY)],
            _ => vec![service.bugs.iter().map(|bug| service.attack(bug, 0)).collect()],
        };
        let bare = host.time(service);
        println!("{:10} {:10} {:8.1} {:8.1}", service.name, 0, bare[0], bare[1]);
        for inputs in steps {
            let signatures = inputs.len();
            host.certify(service.name, inputs);
            let [p50, p99] = host.time(service);
            let added = [p50 - bare[0], p99 - bare[1]];
            let name = service.name;
            println!(
                "{name:10} {signatures:10} {p50:8.1} {p99:8.1} {:11.1} {:11.1}",
                added[0], added[1]
            );
        }
    }
}
