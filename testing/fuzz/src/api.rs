//! The HTTP API of a whole agent, in a fleet of two that runs inside this process.

use std::io::{self, Read, Write};
use std::net::{Shutdown, UdpSocket};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::LazyLock;

use cordon_agent::{Config, Hooks, KeyFolder};
use cordon_ledger::{Digest, Module};
use tempfile::TempDir;

use crate::fleet;

const SERVICE: &str = "namecache";

/// The agents' folder, and the path of their service's module in it.
static FIXTURE: LazyLock<(TempDir, PathBuf)> = LazyLock::new(|| {
    let dir = tempfile::tempdir().expect("a temporary folder");
    cordon_fixtures::unpack(dir.path()).expect("a writable folder");
    let built = cordon_sandbox::build(&dir.path().join(SERVICE)).expect("the fixture builds");
    (dir, built.path)
});

static SOCKET: LazyLock<PathBuf> = LazyLock::new(|| start().expect("two agents start"));

fn start() -> io::Result<PathBuf> {
    let (dir, module) = (FIXTURE.0.path(), std::fs::read(&FIXTURE.1)?);
    // An address of its own, so that no other test takes a port before the agent does.
    let [_, a, b, c] = std::process::id().to_be_bytes();
    let sockets = [0, 1].map(|_| UdpSocket::bind((std::net::Ipv4Addr::new(127, 192 | a, b, c), 0)));
    let addresses = sockets.map(|socket| socket?.local_addr());
    let addresses = addresses.into_iter().collect::<io::Result<Vec<_>>>()?;
    let (digest, bytes) = (Digest::of_bytes(&module), module.len() as u32);
    let roster = fleet::roster(&addresses, 1, Module { name: SERVICE.into(), digest, bytes });
    std::fs::write(dir.join("roster"), roster.to_bytes())?;
    for host in [0, 1] {
        let config = Config {
            fleet: roster.id().to_string(),
            roster: dir.join("roster"),
            keys: dir.join(format!("keys-{host}")),
            data: dir.join(format!("data-{host}")),
            api: dir.join(format!("api-{host}")),
            modules: FIXTURE.1.parent().map(PathBuf::from).into_iter().collect(),
            ..Config::default()
        };
        let keys = KeyFolder::at(&config.keys);
        keys.create(&fleet::secret(host), fleet::first_term(host)).map_err(io::Error::other)?;
        std::thread::spawn(move || cordon_agent::run(&config, Hooks::default()).expect("it runs"));
    }
    Ok(dir.join("api-1"))
}

fn exchange(request: &[u8]) -> io::Result<Vec<u8>> {
    let (mut stream, mut reply) = (UnixStream::connect(&*SOCKET)?, Vec::new());
    // The agent may hang up on a bad request before it has all been sent.
    stream.write_all(request).and_then(|()| stream.shutdown(Shutdown::Write)).ok();
    stream.read_to_end(&mut reply).ok();
    Ok(reply)
}

pub fn requests() -> Vec<Vec<u8>> {
    let service = cordon_fixtures::service(SERVICE).expect("it is a fixture");
    let attack = service.request(Some(service.bugs[0]), 0, 50);
    let get = |path| format!("GET {path} HTTP/1.1\r\nHost: x\r\n\r\n").into_bytes();
    let post = |call, header: &str, body: &[u8]| {
        let head = format!("POST /v1/services/{SERVICE}/{call} HTTP/1.1\r\n{header}\r\n\r\n");
        [head.as_bytes(), body].concat()
    };
    let length = format!("Content-Length: {}", attack.len());
    let check = post("check", &length, &attack);
    let detection = post("detections", &length, &attack);
    // From here on the agent is ready, and its guard has a signature.
    let says = |request, words: &str| {
        exchange(request).is_ok_and(|reply| String::from_utf8_lossy(&reply).contains(words))
    };
    while !(says(&detection, "covered") && says(&check, "block")) {
        std::thread::yield_now();
    }
    let chunked = "Transfer-Encoding: chunked\r\nExpect: 100-continue";
    let chunked = post("check", chunked, b"2\r\nab\r\n0\r\n\r\n");
    vec![get("/v1/status"), get("/v1/log?from=1"), get("/metrics"), check, detection, chunked]
}

pub fn request(input: &[u8]) {
    let reply = exchange(input).expect("the agent still listens");
    assert!(!reply.starts_with(b"HTTP/1.1 500"), "{}", String::from_utf8_lossy(&reply));
}
