//! The copies of `depot` that some hosts really run, and the lab as their clients.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cordon_fixtures::depot;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::Mutex;

use super::{BOOT_PATIENCE, Fleet, processes::Processes};
use crate::history::HostId;

/// A server that takes longer than this over one request counts as broken.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Servers {
    pub processes: Processes,
    /// A server is taken out once an attack has got through, since its memory is then corrupt.
    clients: OnceLock<BTreeMap<HostId, Mutex<Option<Clients>>>>,
}

struct Clients {
    port: u16,
    /// This client stays connected through every attack.
    bystander: BufReader<TcpStream>,
}

/// What a server did with a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Served {
    Answered,
    /// It ended that connection, and went on serving the bystander.
    Dropped,
    /// It stopped serving the bystander.
    Broke,
}

impl Servers {
    pub fn new() -> Result<Self> {
        Ok(Self { processes: Processes::new(false)?, clients: OnceLock::new() })
    }

    /// Starts `program` on each of `hosts`, and waits until their agents know of it.
    pub async fn start(
        &self,
        fleet: &Fleet,
        program: &Path,
        hosts: &[HostId],
        detectors: &HashSet<HostId>,
    ) -> Result<()> {
        let log = |host| fleet.layout.home(host).join("server.log");
        let command = |host| {
            let detect = if detectors.contains(&host) { "always" } else { "never" };
            let paths = [&fleet.program, &fleet.api.socket(host), program];
            let [cordon, api, program] = paths.map(|path| path.to_string_lossy());
            // The kernel ends the server if the lab is killed.
            let run = ["setpriv", "--pdeathsig=KILL", &cordon, "run", depot::SERVICE.name];
            let options = ["--api", &api, "--detect", detect, "--", &program, "0"];
            Ok((
                run.into_iter().chain(options).map(String::from).collect(),
                File::create(log(host))?,
            ))
        };
        crate::blocking(|| self.processes.start(hosts, command)).await?;
        let mut clients = BTreeMap::new();
        for &host in hosts {
            let since = Instant::now();
            let port = loop {
                let has_ended = self.processes.pid(host).is_none();
                let said = fs::read_to_string(log(host))?;
                let is_known =
                    fleet.api.status(host).await.is_some_and(|it| !it.servers.is_empty());
                if let Some(port) = said.lines().find_map(|it| it.parse().ok()).filter(|_| is_known)
                {
                    break port;
                }
                ensure!(
                    !has_ended && since.elapsed() < BOOT_PATIENCE,
                    "host {host}'s server did not start: {said}"
                );
                tokio::time::sleep(Duration::from_millis(25)).await;
                self.processes.reap();
            };
            let bystander = BufReader::new(TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?);
            clients.insert(host, Mutex::new(Some(Clients { port, bystander })));
        }
        _ = self.clients.set(clients);
        Ok(())
    }

    /// Sends a request on a connection of its own. Returns `None` if the host runs no server.
    pub async fn send(&self, host: HostId, request: &[u8], is_attack: bool) -> Option<Served> {
        let mut slot = self.clients.get()?.get(&host)?.lock().await;
        let exchange = tokio::time::timeout(PATIENCE, slot.as_mut()?.exchange(request)).await;
        let served = exchange.ok().and_then(Result::ok).unwrap_or(Served::Broke);
        if served == Served::Broke || (is_attack && served == Served::Answered) {
            *slot = None;
            self.processes.kill(&[host]);
        }
        Some(served)
    }
}

impl Clients {
    async fn exchange(&mut self, request: &[u8]) -> io::Result<Served> {
        let mut client = TcpStream::connect((Ipv4Addr::LOCALHOST, self.port)).await?;
        let (mut replies, mut banner) = (Vec::new(), String::new());
        client.write_all(request).await?;
        // These fail if the server has reset the connection.
        _ = client.shutdown().await;
        _ = client.read_to_end(&mut replies).await;
        self.bystander.write_all(b"BANNER\n").await?;
        self.bystander.read_line(&mut banner).await?;
        let lines = |text: &[u8]| text.iter().filter(|&&byte| byte == b'\n').count();
        Ok(match lines(&replies) == lines(request) {
            _ if banner != "depot\n" => Served::Broke,
            true => Served::Answered,
            false => Served::Dropped,
        })
    }
}
