//! A puppet under `cordon run`, and the agent's end of its sidecar's socket.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use cordon_native::link::{self, Armed, Count, Hello, ToAgent, ToSidecar};
use cordon_native::{Fault, Table};
use tempfile::TempDir;

/// A test that waits this long for a message has failed.
pub const PATIENCE: Duration = Duration::from_secs(120);

fn puppet() -> &'static Path {
    static PROGRAM: OnceLock<PathBuf> = OnceLock::new();
    PROGRAM.get_or_init(|| {
        let root = Path::new(env!("CARGO_MANIFEST_DIR"));
        let runtime = root.join("../../native/runtime");
        let built = tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let built = built.into_temp_path();
        let mut compile = Command::new("cc");
        compile.args(["-O2", "-D_GNU_SOURCE", "-s", "-Wl,--gc-sections,--wrap=cordon_count", "-I"]);
        compile.arg(runtime.join("include")).arg(root.join("tests/sidecar/puppet.c"));
        let sources = "live/inheritance.c live/relink.c live/table.c contain/stops.c judge/judge.c \
                       judge/mailbox.c base/kept.c base/next.c";
        compile.args(sources.split(' ').map(|it| runtime.join(it)));
        assert!(compile.arg("-o").arg(&built).status().unwrap().success());
        let program = Path::new(env!("CARGO_TARGET_TMPDIR")).join("puppet");
        built.persist(&program).unwrap();
        program
    })
}

pub type Processes = BTreeMap<String, String>;

pub struct Host(pub TempDir);

impl Host {
    pub fn new() -> Self {
        // A test that waits for a sidecar would hang if the puppet failed to compile on another thread.
        puppet();
        let host = Self(tempfile::tempdir().unwrap());
        fs::create_dir(host.0.path().join("empty")).unwrap();
        host
    }

    /// Its folder does not exist until there is an agent.
    pub fn api(&self) -> PathBuf {
        self.0.path().join("run/api.sock")
    }

    /// Makes the agent's folder anew, as systemd does.
    pub fn listen(&self) -> UnixListener {
        fs::remove_dir_all(self.0.path().join("run")).ok();
        fs::create_dir(self.0.path().join("run")).unwrap();
        UnixListener::bind(link::socket_path(&self.api())).unwrap()
    }

    pub fn start(&self, options: &str) -> Server {
        let mut server = self.start_under("exec \"$@\"", options);
        assert_eq!(server.line(), server.child.id().to_string());
        server
    }

    /// Has a shell's `script` start the server, with `cordon run` and its arguments in `$@`.
    pub fn start_under(&self, script: &str, options: &str) -> Server {
        let mut command = Command::new("bash");
        command.args(["-c", script]).arg(puppet()).arg(env!("CARGO_BIN_EXE_cordon"));
        command.args(["run", "depot", "--api", "run/api.sock"]).args(options.split_whitespace());
        command.arg("--").arg(puppet()).current_dir(&self.0).env("TEST_HOST", self.api());
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        Server { child, output }
    }

    /// Starts a server, and then an agent that gives it this table.
    pub fn linked(&self, options: &str, table: &Table) -> (Server, Agent) {
        let server = self.start(options);
        let mut agent = Agent::accept(&self.listen());
        agent.publish(table, false);
        agent.armed();
        (server, agent)
    }

    /// Returns the ids and names of this host's sidecars and standbys, once they are as wanted.
    pub fn wait_for_processes(&self, is_wanted: impl Fn(&Processes) -> bool) -> Processes {
        let (api, since) = (format!("TEST_HOST={}\0", self.api().display()), Instant::now());
        let describe = |process: fs::DirEntry| {
            let read = |file| fs::read_to_string(process.path().join(file)).ok();
            read("environ").filter(|it| it.contains(&api))?;
            fs::read_link(process.path().join("exe")).ok().filter(|it| it.ends_with("cordon"))?;
            Some((process.file_name().into_string().ok()?, read("comm")?.trim().to_owned()))
        };
        let list = || fs::read_dir("/proc").unwrap().flatten().filter_map(describe).collect();
        let mut lists = std::iter::repeat_with(list).take_while(|_| since.elapsed() < PATIENCE);
        lists.find(is_wanted).expect("the processes never were as wanted")
    }

    pub fn pair(&self) -> Processes {
        let names = ["cordon-sidecar", "table-standby"];
        let is_pair = |all: &Processes| names.iter().all(|name| all.values().any(|it| it == name));
        // One look may see a standby before it takes over, and its child before that has its name.
        loop {
            let pair = self.wait_for_processes(is_pair);
            if pair == self.wait_for_processes(is_pair) {
                return pair;
            }
        }
    }

    pub fn kill_both(&self) {
        let pair = self.pair();
        let wait_for = |id, states: &str| {
            let state = || fs::read_to_string(format!("/proc/{id}/stat"));
            while state().is_ok_and(|it| !states.contains(it.split(' ').nth(2).unwrap())) {}
        };
        for (name, states) in [("STOP", "T"), ("KILL", "ZX")] {
            pair.keys().for_each(|id| signal(name, id));
            pair.keys().for_each(|id| wait_for(id, states));
        }
    }

    /// Kills the sidecar or the standby, once there is one of each.
    pub fn kill(&self, name: &str) {
        let (id, _) = self.pair().into_iter().find(|(_, it)| it == name).unwrap();
        signal("KILL", &id);
        self.wait_for_processes(|all| !all.contains_key(&id));
    }
}

fn signal(name: &str, id: &str) {
    let kill = Command::new("sh").args(["-c", &format!("kill -{name} {id}")]).status();
    assert!(kill.unwrap().success());
}

pub struct Server {
    pub child: Child,
    output: BufReader<ChildStdout>,
}

impl Server {
    pub fn tell(&mut self, line: &str) {
        writeln!(self.child.stdin.as_ref().unwrap(), "{line}").unwrap();
    }

    pub fn line(&mut self) -> String {
        (&mut self.output).lines().next().expect("the server has ended").unwrap()
    }

    pub fn ask(&mut self, line: &str) -> String {
        self.tell(line);
        self.line()
    }

    pub fn trip(&mut self, Fault { name, write, extent, far, .. }: Fault) {
        let (class, site, object) = (name.class as u8, name.site.get(), name.object.get());
        self.tell(&format!("judge {class} {site} {object} {} {extent} {}", write as u8, far as u8));
    }

    pub fn stops(&mut self, fault: Fault) -> bool {
        self.trip(fault);
        self.line() == "stop"
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // This closes the puppet's input first, which ends it.
        self.child.wait().unwrap();
    }
}

pub struct Agent(pub UnixStream);

impl Agent {
    pub fn accept(listener: &UnixListener) -> Self {
        let mut agent = Self(listener.accept().unwrap().0);
        agent.0.set_read_timeout(Some(PATIENCE)).unwrap();
        let Hello::V1 { service, .. } = link::parse(&agent.frame().unwrap()).unwrap();
        assert_eq!(service, "depot");
        agent
    }

    fn frame(&mut self) -> Option<Vec<u8>> {
        let mut length = [0; 4];
        match self.0.read_exact(&mut length[..1]) {
            Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => return None,
            outcome => outcome.unwrap(),
        }
        self.0.read_exact(&mut length[1..]).unwrap();
        let mut body = vec![0; u32::from_le_bytes(length) as usize];
        self.0.read_exact(&mut body).unwrap();
        Some(body)
    }

    /// Returns `None` once the sidecar has ended.
    pub fn receive(&mut self) -> Option<ToAgent> {
        Some(link::parse(&self.frame()?).unwrap())
    }

    pub fn send(&mut self, message: &ToSidecar) {
        self.0.write_all(&link::frame(message)).unwrap();
    }

    pub fn publish(&mut self, table: &Table, chosen: bool) {
        self.send(&ToSidecar::Table { table: table.clone(), chosen });
    }

    /// Skips messages until `pick` takes one.
    pub fn wait_for<T>(&mut self, pick: impl FnMut(ToAgent) -> Option<T>) -> T {
        let since = Instant::now();
        // Signs of life keep a read from timing out.
        std::iter::from_fn(|| self.receive())
            .inspect(|_| assert!(since.elapsed() < PATIENCE, "the message never came"))
            .find_map(pick)
            .expect("the sidecar has ended")
    }

    pub fn armed(&mut self) -> Armed {
        self.wait_for(|it| if let ToAgent::Armed(armed) = it { Some(armed) } else { None })
    }

    pub fn counts(&mut self) -> Vec<Count> {
        self.wait_for(|it| match it {
            ToAgent::Counts(counts) if !counts.is_empty() => Some(counts),
            _ => None,
        })
    }

    /// Reads up to the first counts, and leaves most of their message unread.
    pub fn stick_in_counts(&mut self) {
        loop {
            let mut start = [0; 6];
            self.0.read_exact(&mut start).unwrap();
            if start[4] == link::frame(&ToAgent::Counts(Vec::new()))[4] && start[5] > 0 {
                return;
            }
            let length = u32::from_le_bytes(*start.first_chunk().unwrap());
            self.0.read_exact(&mut vec![0; length as usize - 2]).unwrap();
        }
    }

    pub fn report(&mut self) -> (Fault, Vec<u8>) {
        let fault = self.wait_for(|it| if let ToAgent::Report(it) = it { Some(it) } else { None });
        self.send(&ToSidecar::WantTranscript);
        let bytes =
            self.wait_for(|it| if let ToAgent::Transcript(it) = it { Some(it) } else { None });
        (fault, bytes.into())
    }
}
