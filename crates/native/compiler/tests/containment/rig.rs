//! Builds the test servers once, starts them, and talks to them.

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::LazyLock;
use std::time::Duration;

use cordon_compiler::Language;
use cordon_native::Transcript;

const SOURCES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/containment");
/// Only a test that has failed waits this long.
const TIMEOUT: Duration = Duration::from_secs(120);

pub static LEDGER: LazyLock<PathBuf> =
    LazyLock::new(|| build("ledger", Language::C, &["ledger.c", "-O2"]));
pub static UNOPTIMISED_LEDGER: LazyLock<PathBuf> =
    LazyLock::new(|| build("unoptimised-ledger", Language::C, &["ledger.c", "-O0"]));
/// The whole server, `main` included, is in a shared library.
pub static SHARED_LEDGER: LazyLock<PathBuf> = LazyLock::new(|| {
    let library = concat!(env!("CARGO_TARGET_TMPDIR"), "/containment-ledger.so");
    compile(Language::C, &["ledger.c", "-O2", "-shared", "-fPIC", "-o", library]);
    build("shared-ledger", Language::C, &[library, "-no-pie", "-Wl,--gc-sections"])
});
pub static TLS_LEDGER: LazyLock<PathBuf> =
    LazyLock::new(|| build("tls-ledger", Language::C, &["ledger.c", "-O2", "-DTLS", "-lssl"]));
pub static NEIGHBOURS: LazyLock<PathBuf> =
    LazyLock::new(|| build("neighbours", Language::C, &["neighbours.c", "-O2"]));
pub static CATALOGUE: LazyLock<PathBuf> =
    LazyLock::new(|| build("catalogue", Language::Cxx, &["catalogue.cpp", "-O2", "-x", "c"]));

/// The values of `enum cordon_containment`.
#[derive(Debug, PartialEq)]
pub enum How {
    Rewound,
    Recovered,
    RanOn,
    WorkerEnded,
}

pub fn compile(language: Language, arguments: &[&str]) {
    compile_in(".", language, arguments);
}

fn compile_in(folder: &str, language: Language, arguments: &[&str]) {
    let include = concat!("-I", env!("CARGO_MANIFEST_DIR"), "/../runtime/include");
    let arguments = [arguments, &["-D_GNU_SOURCE=1", include]].concat();
    let folder = Path::new(SOURCES).join(folder);
    let status = cordon_compiler::command(language, &folder, &arguments).unwrap().status();
    assert!(status.unwrap().success());
}

pub fn build(name: &str, language: Language, arguments: &[&str]) -> PathBuf {
    build_in(".", name, language, arguments)
}

/// The same in a folder below this file's, which may have a `service.toml`.
pub fn build_in(folder: &str, name: &str, language: Language, arguments: &[&str]) -> PathBuf {
    let program = format!("{}/containment-{name}", env!("CARGO_TARGET_TMPDIR"));
    let rig = "-Wl,--defsym=cordon_judge=rig_judge,--defsym=cordon_note_containment=rig_contained";
    let source = format!("{SOURCES}/rig.c");
    compile_in(folder, language, &[arguments, &[&source, rig, "-o", &program]].concat());
    program.into()
}

/// Builds a server's C file without Cordon.
pub fn build_plain(name: &str) -> PathBuf {
    let program = format!("{}/containment-{name}.plain", env!("CARGO_TARGET_TMPDIR"));
    let mut cc = Command::new("cc");
    cc.current_dir(SOURCES);
    cc.args([&format!("{name}.c"), "-w", "-DPLAIN", "-D_GNU_SOURCE", "-I../../../runtime/include"]);
    assert!(cc.args(["-o", &program]).status().unwrap().success());
    program.into()
}

pub struct Server {
    child: Child,
    output: BufReader<ChildStdout>,
    pub port: u16,
}

impl Server {
    pub fn start(program: &Path, arguments: &[&str]) -> Self {
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut child = command.spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        let mut server = Self { child, output, port: 0 };
        server.port = server.line().parse().unwrap();
        server
    }

    pub fn ledger(mode: &str) -> Self {
        Self::start(&LEDGER, &[mode])
    }

    pub fn line(&mut self) -> String {
        (&mut self.output).lines().next().expect("the server has ended").unwrap()
    }

    /// Lets a server go on that waits for its standard input.
    pub fn resume(&self) {
        self.child.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
    }

    pub fn connect(&self) -> Client {
        let stream = TcpStream::connect(("127.0.0.1", self.port)).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.set_nodelay(true).unwrap();
        Client(BufReader::new(stream))
    }

    pub fn datagrams(&self) -> UdpSocket {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(("127.0.0.1", self.port)).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket
    }

    /// How the next fault was contained.
    pub fn contained(&mut self) -> How {
        match self.line().as_str() {
            "1" => How::Rewound,
            "2" => How::Recovered,
            "3" => How::RanOn,
            "4" => How::WorkerEnded,
            other => panic!("the server printed {other}"),
        }
    }

    /// Sends a request on a new connection. It returns all that came back, and how the fault was contained.
    pub fn attack(&mut self, request: &str) -> (String, How) {
        let mut attacker = self.connect();
        attacker.send(request);
        (attacker.rest(), self.contained())
    }

    pub fn exit_code(&mut self) -> Option<i32> {
        self.child.wait().unwrap().code()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

pub struct Client(pub BufReader<TcpStream>);

impl Client {
    pub fn send(&mut self, request: &str) {
        self.0.get_mut().write_all(format!("{request}\n").as_bytes()).unwrap();
    }

    pub fn ask(&mut self, request: &str) -> String {
        self.send(request);
        self.line()
    }

    pub fn line(&mut self) -> String {
        (&mut self.0).lines().next().expect("the connection was dropped").unwrap()
    }

    /// The ledger's state, without its lowest free descriptor.
    pub fn state(&mut self) -> String {
        self.ask("get").split(" free=").next().unwrap().to_owned()
    }

    /// Waits until the server drops the connection.
    pub fn rest(&mut self) -> String {
        let mut rest = Vec::new();
        if let Err(error) = self.0.read_to_end(&mut rest) {
            assert_eq!(error.kind(), ErrorKind::ConnectionReset);
        }
        String::from_utf8(rest).unwrap()
    }

    pub fn transcript(&mut self) -> Transcript {
        self.send("record");
        let mut length = [0; 8];
        self.0.read_exact(&mut length).unwrap();
        let mut bytes = vec![0; u64::from_le_bytes(length) as usize];
        self.0.read_exact(&mut bytes).unwrap();
        Transcript::decode(bytes.into()).unwrap()
    }
}
