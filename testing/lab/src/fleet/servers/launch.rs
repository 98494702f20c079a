//! Starts one real server under `cordon run`, in a folder and on a port of its own.

use std::fs::{self, File};
use std::io::Read;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::inputs::{LIBRARIES, Recipe, copy_folder};

/// These are below the hosts' ports, and below those that any usual system gives to clients.
const PORTS: std::ops::Range<u16> = 1100..3990;
const NOT_FOR_THE_SERVER: [&str; 4] = ["attack", "benign", "build", "legit"];

/// A free port. Other labs leave it alone while this lasts.
pub struct Port {
    pub number: u16,
    _claim: UnixDatagram,
}

impl Port {
    pub fn claim() -> Result<Self> {
        let range =
            fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
        let first_for_clients = range.split_whitespace().next().and_then(|it| it.parse().ok());
        let end = first_for_clients
            .filter(|&it| it > PORTS.start + 500)
            .unwrap_or(u16::MAX)
            .min(PORTS.end);
        let claim = |number| {
            let name = SocketAddr::from_abstract_name(format!("cordon lab port {number}")).ok()?;
            let _claim = UnixDatagram::bind_addr(&name).ok()?;
            TcpListener::bind((Ipv4Addr::UNSPECIFIED, number)).ok()?;
            UdpSocket::bind((Ipv4Addr::UNSPECIFIED, number)).ok()?;
            Some(Self { number, _claim })
        };
        let first = rand::random_range(PORTS.start..end);
        (first..end).chain(PORTS.start..first).find_map(claim).context("no port is free")
    }
}

pub struct Launch<'a> {
    pub recipe: &'a Recipe,
    pub folder: PathBuf,
    pub port: u16,
}

impl Launch<'_> {
    /// Makes the server's folder afresh, without hidden files. Programs and libraries stay behind, so that all servers share their pages.
    pub fn furnish(&self) -> Result<()> {
        let Recipe { dir, port_in, writable, .. } = self.recipe;
        let is_wanted = |path: &Path| {
            let is_hidden = path.file_name().is_some_and(|it| it.as_encoded_bytes()[0] == b'.');
            !NOT_FOR_THE_SERVER.iter().any(|it| path == dir.join(it)) && !is_hidden && !is_elf(path)
        };
        _ = fs::remove_dir_all(&self.folder);
        copy_folder(dir, &self.folder, &is_wanted)?;
        for file in port_in.iter().map(|it| self.folder.join(it)) {
            let text = fs::read_to_string(&file);
            let text = text.with_context(|| format!("`port_in` names {}", file.display()))?;
            fs::write(file, self.with_port(&text))?;
        }
        for folder in writable.iter().map(|it| self.folder.join(it)) {
            fs::create_dir_all(&folder)?;
            fs::set_permissions(folder, PermissionsExt::from_mode(0o777))?;
        }
        Ok(())
    }

    /// `run` is the command line up to the server's own.
    pub fn server(&self, run: Vec<String>) -> Vec<String> {
        let libraries = format!("LD_LIBRARY_PATH={}", self.recipe.dir.join(LIBRARIES).display());
        let program = self.recipe.program().to_string_lossy().into();
        let words = ["env".into(), libraries].into_iter().chain(run).chain([program]);
        self.command(words.collect(), &self.recipe.command[1..])
    }

    /// The line that runs `fixed` and then `words` in the server's folder, with its port in those.
    pub fn command(&self, fixed: Vec<String>, words: &[String]) -> Vec<String> {
        // The kernel ends the program if the lab is killed.
        let prefix = ["setpriv", "--pdeathsig=KILL", "env", "-C", &self.folder.to_string_lossy()];
        let words = words.iter().map(|it| self.with_port(it));
        prefix.map(String::from).into_iter().chain(fixed).chain(words).collect()
    }

    pub fn log(&self) -> PathBuf {
        self.folder.with_added_extension("log")
    }

    fn with_port(&self, text: &str) -> String {
        text.replace(&self.recipe.port.to_string(), &self.port.to_string())
    }
}

fn is_elf(path: &Path) -> bool {
    let mut head = [0; 4];
    File::open(path).and_then(|mut it| it.read_exact(&mut head)).is_ok() && head == *b"\x7fELF"
}
