//! A lab fleet with `services/depot` enrolled, and copies of that server under `cordon run`.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use cordon_native::{Table, link};
use serde_json::Value;

use crate::common::{LabFleet, cordon, signal};

/// A test that waits this long for anything has failed.
const PATIENCE: Duration = Duration::from_secs(120);

#[track_caller]
pub fn eventually(mut done: impl FnMut() -> bool) {
    let since = Instant::now();
    while !done() {
        assert!(since.elapsed() < PATIENCE);
    }
}

fn depot_folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../services/depot")
}

/// The files in one of the service's folders, in the order of their names.
pub fn inputs(folder: &str) -> Vec<Vec<u8>> {
    let files = fs::read_dir(depot_folder().join(folder)).unwrap();
    let mut paths: Vec<_> = files.map(|file| file.unwrap().path()).collect();
    paths.sort();
    paths.into_iter().map(|path| fs::read(path).unwrap()).collect()
}

fn succeeds(command: &mut Command) -> std::process::Output {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    output
}

/// A folder with a compiled copy of the service in it.
pub fn compile_depot() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    succeeds(Command::new("cp").arg("-r").arg(depot_folder()).arg(dir.path()));
    make(&dir.path().join("depot"));
    dir
}

pub fn make(folder: &Path) {
    let compiler = format!("CC={} cc", env!("CARGO_BIN_EXE_cordon"));
    succeeds(Command::new("make").args(["-B", &compiler]).current_dir(folder));
}

/// An agent that the lab did not start, and so will not end.
pub struct Agent(pub Child);

impl Drop for Agent {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

pub struct Fleet {
    pub lab: LabFleet,
    /// The hosts that have no seat.
    pub ordinary: Vec<usize>,
}

impl Fleet {
    /// Builds and enrols the server as its owner would.
    pub fn up() -> Self {
        Self::with("")
    }

    /// `options` are further ones for `lab up`.
    pub fn with(options: &str) -> Self {
        let dir = compile_depot();
        succeeds(&mut cordon(dir.path(), "service build depot"));
        let lab = LabFleet::up(dir, &format!("--hosts 8 --service depot {options}"));
        let mut fleet = Self { lab, ordinary: Vec::new() };
        let members = fleet.status(0)["committee"].take();
        let members: Vec<usize> = serde_json::from_value(members).unwrap();
        fleet.ordinary = (0..8).filter(|host| !members.contains(host)).collect();
        fleet
    }

    pub fn operate(&self, command: &str) {
        self.output_of(command);
    }

    pub fn output_of(&self, command: &str) -> String {
        let command = format!("{command} --config fleet/operator.toml");
        String::from_utf8(succeeds(&mut cordon(self.lab.dir(), &command)).stdout).unwrap()
    }

    /// The body of the reply, or nothing if the agent is down.
    pub fn get(&self, host: usize, path: &str) -> String {
        self.call(host, &format!("GET {path}"), b"")
    }

    /// `call` is `check` or `detections`.
    pub fn post(&self, host: usize, call: &str, request: &[u8]) -> Value {
        self.call(host, &format!("POST /v1/services/depot/{call}"), request).parse().unwrap()
    }

    fn call(&self, host: usize, start: &str, body: &[u8]) -> String {
        let ask = || {
            let (mut api, mut reply) =
                (UnixStream::connect(self.lab.api(host)).ok()?, String::new());
            api.set_read_timeout(Some(PATIENCE)).unwrap();
            let head = format!(
                "{start} HTTP/1.1\r\nHost: x\r\nConnection: close\r\nContent-Length: {}\r\n\r\n",
                body.len()
            );
            api.write_all(&[head.as_bytes(), body].concat()).ok()?;
            api.read_to_string(&mut reply).ok()?;
            Some(reply.split_once("\r\n\r\n")?.1.to_owned())
        };
        ask().unwrap_or_default()
    }

    pub fn status(&self, host: usize) -> Value {
        self.get(host, "/v1/status").parse().unwrap_or_default()
    }

    /// How many faults of the host's servers have had this outcome.
    pub fn faults(&self, host: usize, outcome: &str) -> u64 {
        let name =
            format!("cordon_server_faults_total{{service=\"depot\",outcome=\"{outcome}\"}} ");
        let metrics = self.get(host, "/metrics");
        metrics
            .lines()
            .find_map(|line| line.strip_prefix(&name))
            .map_or(0, |it| it.parse().unwrap())
    }

    pub fn home(&self, host: usize) -> PathBuf {
        Path::new(self.lab.host(host)["data"].as_str().unwrap()).parent().unwrap().into()
    }

    /// The lines of the host's log that are about this kind of event.
    pub fn events(&self, host: usize, event: &str) -> Vec<Value> {
        let log = fs::read_to_string(self.home(host).join("agent.log")).unwrap();
        let lines = log.lines().filter_map(|line| line.parse::<Value>().ok());
        lines.filter(|line| line["event"] == event).collect()
    }

    pub fn signal(&self, name: &str, hosts: impl IntoIterator<Item = usize>) {
        hosts.into_iter().for_each(|host| signal(name, &self.lab.host(host)["pid"]));
    }

    pub fn start_agent(&self, host: usize) -> Agent {
        Agent(self.lab.command(host).stderr(Stdio::null()).spawn().unwrap())
    }

    /// Each of its writes to a file fails.
    pub fn start_agent_on_full_disk(&self, host: usize) -> Agent {
        let (agent, mut limited) = (self.lab.command(host), Command::new("env"));
        limited.args(["--ignore-signal=XFSZ", "prlimit", "--fsize=0"]);
        limited.arg(agent.get_program()).args(agent.get_args());
        Agent(limited.stderr(Stdio::null()).spawn().unwrap())
    }

    /// Waits until the table in the agent's folder is as wanted.
    pub fn saved_table(&self, host: usize, is_wanted: impl Fn(&Table) -> bool) -> Table {
        let (file, mut table) = (link::tables_path(&self.lab.api(host)).join("depot"), None);
        eventually(|| {
            table = fs::read(&file).ok().and_then(|it| Table::decode(&it)).filter(&is_wanted);
            table.is_some()
        });
        table.unwrap()
    }

    /// `arguments` are those of `cordon run` after the socket.
    pub fn run(&self, host: usize, arguments: &str) -> Depot {
        let api = self.lab.api(host);
        let mut command =
            cordon(self.lab.dir(), &format!("run depot --api {} {arguments}", api.display()));
        let mut child = command.stderr(Stdio::inherit()).spawn().unwrap();
        let port = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let mut depot =
            Depot { child, host, port: port.parse().unwrap(), bystander: None, turns: 0 };
        depot.bystander = Some(BufReader::new(depot.connect()));
        depot
    }

    /// The server's element of `servers` in its host's status.
    pub fn view(&self, depot: &Depot) -> Value {
        let servers = self.status(depot.host)["servers"].take();
        let mut servers = servers.as_array().into_iter().flatten();
        servers.find(|server| server["pid"] == depot.child.id()).cloned().unwrap_or_default()
    }

    #[track_caller]
    pub fn wait_until_armed(&self, depot: &Depot, signatures: usize) {
        eventually(|| self.view(depot)["signatures"] == signatures);
    }
}

pub struct Depot {
    child: Child,
    pub host: usize,
    port: u16,
    /// A client that stays connected through every attack.
    bystander: Option<BufReader<TcpStream>>,
    turns: u32,
}

impl Depot {
    fn connect(&self) -> TcpStream {
        let client = TcpStream::connect(("127.0.0.1", self.port)).unwrap();
        client.set_read_timeout(Some(PATIENCE)).unwrap();
        client
    }

    /// Sends the lines on a connection of their own, and returns whether each had a reply.
    pub fn answers(&self, lines: &[u8]) -> bool {
        let (mut client, mut replies) = (self.connect(), Vec::new());
        client.write_all(lines).unwrap();
        client.shutdown(Shutdown::Write).ok();
        client.read_to_end(&mut replies).ok();
        let count = |text: &[u8]| text.iter().filter(|&&byte| byte == b'\n').count();
        count(&replies) == count(lines)
    }

    /// Checks that the bystander has lost neither its connection nor what it stored last time.
    #[track_caller]
    pub fn carries_on(&mut self) {
        let client = self.bystander.as_mut().unwrap();
        let lines = format!("GET bystander\nPUT bystander private-{}\n", self.turns + 1);
        client.get_mut().write_all(lines.as_bytes()).unwrap();
        let replies: Vec<_> = client.lines().take(2).map(Result::unwrap).collect();
        let stored =
            if self.turns == 0 { "MISSING".into() } else { format!("private-{}", self.turns) };
        assert_eq!(replies, [&stored, "OK"]);
        self.turns += 1;
        assert!(inputs("legit").iter().all(|request| self.answers(request)));
    }
}

impl Drop for Depot {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}
