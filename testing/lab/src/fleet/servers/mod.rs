//! The real servers that some hosts run, and what each does with the lab's requests.

mod client;
mod counts;
mod launch;
mod tls;

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::{Fleet, processes::Processes};
use crate::history::{HostId, LostServer};
use crate::inputs::{Input, Recipe};
use client::{Client, Conversation};
use counts::{BETWEEN_ATTACKS, Counts, SETTLED_AFTER};
use launch::{Launch, Port};

/// A server that takes longer than this over its start or over one input counts as broken.
const PATIENCE: Duration = Duration::from_secs(60);
const STARTED_AT_ONCE: usize = 16;
/// Another program may take a port before its server has bound it.
const STARTS_MAX: u32 = 3;

pub struct Servers {
    pub processes: Processes,
    /// By service and host.
    all: BTreeMap<String, BTreeMap<HostId, Server>>,
    lost: parking_lot::Mutex<Vec<LostServer>>,
}

struct Server {
    service: String,
    host: HostId,
    recipe: Arc<Recipe>,
    is_detector: bool,
    /// Its number among `processes`. Its back end has the next.
    number: u32,
    /// It gets one input at a time, so that every stop can be put down to one. It is taken out once
    /// an attack has got through, since its memory is then corrupt.
    running: Mutex<Option<Running>>,
}

struct Running {
    port: u16,
    bystander: Option<Client>,
    counts: Counts,
    /// When it last finished with an attack.
    attacked: Option<Instant>,
}

/// What a server did with an input.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Served {
    Answered,
    /// It stopped the request, and went on serving the bystander.
    Dropped,
    /// It made the fault harmless, but could not undo the request.
    RanOn,
    /// It stopped serving the bystander.
    Broke,
}

impl Servers {
    /// `wanted` has each server's service and host, and whether it is a detector.
    pub fn new(wanted: Vec<(&str, &Arc<Recipe>, HostId, bool)>) -> Result<Self> {
        let mut all = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (number, (service, recipe, host, is_detector)) in (0..).step_by(2).zip(wanted) {
            let (service, recipe, running) = (service.to_owned(), recipe.clone(), Mutex::default());
            let hosts = all.entry(service.clone()).or_default();
            hosts.insert(host, Server { service, host, recipe, is_detector, number, running });
        }
        Ok(Self { processes: Processes::with_workers()?, all, lost: Default::default() })
    }

    /// Starts them all, and waits until each answers and its agent knows of it, or it is lost.
    pub async fn start(&self, fleet: &Fleet) {
        let mut starts = Vec::new();
        for server in self.all.values().flat_map(BTreeMap::values) {
            starts.push(
                async move { *server.running.lock().await = self.launch(fleet, server).await },
            );
        }
        stream::iter(starts).buffer_unordered(STARTED_AT_ONCE).collect().await
    }

    async fn launch(&self, fleet: &Fleet, server: &Server) -> Option<Running> {
        let mut why = String::new();
        for _ in 0..STARTS_MAX {
            match server.start(fleet, &self.processes).await {
                Ok(running) => return Some(running),
                Err(error) => why = format!("did not start: {error:#}"),
            }
            self.processes.kill(&[server.number, server.number + 1]);
        }
        self.lose(server, why);
        None
    }

    fn lose(&self, server: &Server, why: String) {
        self.lost.lock().push(LostServer {
            service: server.service.clone(),
            host: server.host,
            why,
        });
    }

    /// The servers that have broken, or have failed to start, since the last call.
    pub fn take_lost(&self) -> Vec<LostServer> {
        std::mem::take(&mut self.lost.lock())
    }

    /// The hosts that were given a server of `service`.
    pub fn hosts(&self, service: &str) -> Vec<HostId> {
        self.all.get(service).into_iter().flat_map(BTreeMap::keys).copied().collect()
    }

    pub fn has(&self, service: &str, host: HostId) -> bool {
        self.get(service, host).is_some()
    }

    pub fn is_running(&self, service: &str, host: HostId) -> bool {
        let is_running = |it: &Server| it.running.try_lock().map_or(true, |it| it.is_some());
        self.get(service, host).is_some_and(is_running)
    }

    pub fn is_free(&self, service: &str, host: HostId) -> bool {
        self.get(service, host).is_some_and(|it| it.running.try_lock().is_ok_and(|it| it.is_some()))
    }

    fn get(&self, service: &str, host: HostId) -> Option<&Server> {
        self.all.get(service)?.get(&host)
    }

    /// Returns the wall time at which the input's last message was sent, and what became of it. It is
    /// `None` if the host runs no such server. `on_sent` is given that time at once.
    pub async fn send(
        &self,
        fleet: &Fleet,
        host: HostId,
        input: &Input,
        is_attack: bool,
        on_sent: impl Fn(i64),
    ) -> Option<(i64, Served)> {
        let server = self.get(input.service(), host)?;
        let mut slot = server.running.lock().await;
        let mut sent = crate::wall_us();
        let before_last = || {
            sent = crate::wall_us();
            on_sent(sent);
        };
        let exchange = server.exchange(fleet, slot.as_mut()?, input, is_attack, before_last);
        let served = timeout(PATIENCE, exchange).await.ok().and_then(Result::ok);
        let served = served.unwrap_or(Served::Broke);
        let is_corrupt = is_attack && served == Served::Answered && !server.is_detector;
        if served == Served::Broke || is_corrupt {
            *slot = None;
            self.processes.kill(&[server.number, server.number + 1]);
            // Later outbreaks need their detector, so it is started again, as its supervisor would do.
            if server.is_detector {
                *slot = self.launch(fleet, server).await;
            } else if served == Served::Broke {
                self.lose(server, format!("stopped answering at {}", input.name));
            }
        }
        Some((sent, served))
    }

    /// The servers that have stopped a legitimate input since it was judged, by service and host.
    pub async fn with_late_stops(&self, fleet: &Fleet) -> Vec<(&str, HostId)> {
        let mut found = Vec::new();
        for server in self.all.values().flat_map(BTreeMap::values) {
            if let Some(running) = &mut *server.running.lock().await
                && !server.recipe.answers_each_line
                && !running.may_owe_counts()
                && running.counts.look(fleet).await.stopped
            {
                found.push((&server.service[..], server.host));
            }
        }
        found
    }
}

impl Running {
    /// An attack may be stopped again as its connection is closed, and that may be counted late.
    fn may_owe_counts(&self) -> bool {
        self.attacked.is_some_and(|at| at.elapsed() < SETTLED_AFTER)
    }
}

impl Server {
    async fn start(&self, fleet: &Fleet, processes: &Processes) -> Result<Running> {
        let port = Port::claim()?;
        let folder = fleet.layout.home(self.host).join("servers").join(&self.service);
        let launch = Launch { recipe: &self.recipe, folder, port: port.number };
        crate::blocking(|| self.spawn(fleet, processes, &launch)).await?;
        let since = Instant::now();
        loop {
            if let Ok(Some(running)) = timeout(PATIENCE, self.meet(fleet, port.number)).await {
                return Ok(running);
            }
            processes.reap();
            let count = 1 + u32::from(self.recipe.back_end.is_some());
            let has_ended = (0..count).any(|it| processes.pid(self.number + it).is_none());
            let said = fs::read_to_string(launch.log())?;
            let said = said.lines().next_back().unwrap_or("(nothing)");
            ensure!(!has_ended && since.elapsed() < PATIENCE, "its log ends with: {said}");
            sleep(Duration::from_millis(25)).await;
        }
    }

    fn spawn(&self, fleet: &Fleet, processes: &Processes, launch: &Launch) -> Result<()> {
        launch.furnish()?;
        let paths = [&fleet.program, &fleet.api.socket(self.host)];
        let [cordon, api] = paths.map(|path| path.to_string_lossy());
        let detect = if self.is_detector { "always" } else { "never" };
        let run = [&cordon, "run", &self.service, "--api", &api, "--detect", detect, "--"];
        let server = launch.server(run.map(String::from).into());
        let back_end =
            self.recipe.back_end.iter().map(|it| launch.command(Vec::new(), &it.command));
        for (number, command) in (self.number..).zip([server].into_iter().chain(back_end)) {
            let log = || OpenOptions::new().create(true).append(true).open(launch.log());
            processes.start(&[number], |_| Ok((command.clone(), log()?)))?;
        }
        Ok(())
    }

    /// Returns `None` until the server answers, its back end listens and its agent knows of it.
    async fn meet(&self, fleet: &Fleet, port: u16) -> Option<Running> {
        let status = fleet.api.status(self.host).await?;
        let view = status.servers.iter().find(|it| it.service == self.service)?;
        (view.detector == self.is_detector).then_some(())?;
        if let Some(back_end) = &self.recipe.back_end {
            TcpStream::connect((back_end.address, port)).await.ok()?;
        }
        let counts = Counts::from_now(fleet, self.host, &self.service).await;
        let mut running = Running { port, bystander: None, counts, attacked: None };
        self.ask_others(&mut running).await.ok().map(|()| running)
    }

    async fn exchange(
        &self,
        fleet: &Fleet,
        running: &mut Running,
        input: &Input,
        is_attack: bool,
        before_last: impl FnMut(),
    ) -> io::Result<Served> {
        if let Some(attacked) = running.attacked.filter(|_| is_attack) {
            sleep(BETWEEN_ATTACKS.saturating_sub(attacked.elapsed())).await;
        }
        let first = self.play(running, input, before_last).await?;
        let lines = |text: &[u8]| text.iter().filter(|&&byte| byte == b'\n').count();
        let is_stopped = if self.recipe.answers_each_line {
            lines(&first.replies) != lines(&input.bytes)
        } else if is_attack {
            let news = running.counts.await_news(fleet).await;
            if news.went_ahead {
                running.counts.settle(fleet).await;
            }
            running.attacked = Some(Instant::now());
            if news.ran_on && !news.went_ahead {
                return Ok(Served::RanOn);
            }
            news.stopped && !news.went_ahead
        } else if !running.counts.look_after(fleet, &first).await.stopped {
            false
        } else if running.may_owe_counts() {
            // The stop may be the last attack's, so the input is sent again by itself.
            running.counts.settle(fleet).await;
            let second = self.play(running, input, || {}).await?;
            running.counts.settle(fleet).await.stopped || (first.was_cut_off && !second.was_cut_off)
        } else {
            true
        };
        Ok(if is_stopped { Served::Dropped } else { Served::Answered })
    }

    async fn play(
        &self,
        running: &mut Running,
        input: &Input,
        before_last: impl FnMut(),
    ) -> io::Result<Conversation> {
        let messages = input.messages();
        let conversation =
            client::converse(&self.recipe, running.port, &messages, before_last).await?;
        self.ask_others(running).await.map(|()| conversation)
    }

    /// Sends the probe, and the bystander's request.
    async fn ask_others(&self, running: &mut Running) -> io::Result<()> {
        let Recipe { transport, probe, bystander, .. } = &*self.recipe;
        if !probe.is_empty() {
            Client::connect(*transport, running.port).await?.ask(probe, &[]).await?;
        }
        let mut client = match running.bystander.take() {
            Some(client) => client,
            None => Client::connect(bystander.transport, running.port).await?,
        };
        client.ask(&bystander.request, &bystander.ending).await?;
        running.bystander = bystander.stays.then_some(client);
        Ok(())
    }
}
