//! The last step of `cordon join`, which runs the engine just long enough to fetch and check the
//! log.

use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cordon_host::{Action, Host, Input, Protocol};
use cordon_ledger::{LogIndex, Time};
use serde::Deserialize;

use crate::api::threads;
use crate::files::config::Config;
use crate::files::key_folder::KeyFolder;
use crate::hooks::Hooks;
use crate::limits::{OWN_STATUS_INTERVAL, OWN_STATUS_TIMEOUT};
use crate::start::assemble;

/// A host that never loads a module. The run ends too soon for compiling one to be of use. A host
/// that has not looked for its modules is also never ready, so it cannot accept a seat just before it stops.
struct WithoutModules(Host);

impl Protocol for WithoutModules {
    fn step(&mut self, now: Time, input: Input, out: &mut Vec<Action>) {
        self.0.step(now, input, out);
        out.retain(|action| !matches!(action, Action::LoadModule { .. }));
    }

    fn next_tick(&self) -> Time {
        self.0.next_tick()
    }

    fn host(&self) -> &Host {
        &self.0
    }
}

/// Runs a new host, without its API, until its own log shows that it is enrolled. Returns whether
/// that happened within `timeout`. The log that it fetched stays in its data folder.
pub fn catch_up(config: &Config, timeout: Duration) -> Result<bool> {
    let identity = KeyFolder::at(&config.keys).identity()?.signing().public();
    let (mut is_enrolled, deadline) = (false, Instant::now() + timeout);
    run_until(config, None, |host| {
        let fleet = host.installed_chain().fleet();
        is_enrolled = fleet.get(host.id()).is_some_and(|it| it.identity() == identity);
        is_enrolled || deadline < Instant::now()
    })?;
    Ok(is_enrolled)
}

/// What a host's own log says about it. The fields are those of `/v1/status`.
#[derive(Deserialize)]
pub struct OwnRecord {
    /// The last entry of that log.
    pub height: LogIndex,
    pub address: Option<SocketAddr>,
    pub record_changed_at: LogIndex,
    not_ready_because: Option<String>,
}

impl OwnRecord {
    /// Whether the log gives the host this address, and the committee has shown it to be current.
    pub fn is_at(&self, address: SocketAddr) -> bool {
        self.address == Some(address)
            && self.not_ready_because.as_deref().is_none_or(|why| why == "no_module")
    }

    /// Follows the log of a host that has joined, until `is_done` holds or `timeout` has passed. If
    /// the host's agent is running, this asks it. Otherwise it runs the host itself, at `listen`.
    pub fn follow(
        config: &Config,
        listen: SocketAddr,
        timeout: Duration,
        is_done: impl Fn(&Self) -> bool,
    ) -> Result<Self> {
        let deadline = Instant::now() + timeout;
        let may_stop = |record: &Self| is_done(record) || deadline < Instant::now();
        while let Ok(api) = UnixStream::connect(&config.api) {
            let record = Self::ask(api).context("this host's agent does not answer; stop it")?;
            if may_stop(&record) {
                return Ok(record);
            }
            std::thread::sleep(OWN_STATUS_INTERVAL);
        }
        let mut last = None;
        run_until(config, Some(listen), |host| {
            let chain = host.installed_chain();
            may_stop(last.insert(Self {
                height: chain.last().0,
                address: chain.fleet().get(host.id()).map(|it| it.address()),
                record_changed_at: chain.fleet().changed_at(host.id()),
                not_ready_because: (!host.has_current_log()).then(|| "catching_up".into()),
            }))
        })?;
        last.context("the host stopped before it had read its log")
    }

    fn ask(mut api: UnixStream) -> Result<Self> {
        api.set_read_timeout(Some(OWN_STATUS_TIMEOUT))?;
        api.write_all(b"GET /v1/status HTTP/1.1\r\nHost: cordon\r\nConnection: close\r\n\r\n")?;
        let reply = std::io::read_to_string(api)?;
        Ok(serde_json::from_str(reply.split_once("\r\n\r\n").unwrap_or_default().1)?)
    }
}

fn run_until(
    config: &Config,
    listen: Option<SocketAddr>,
    is_done: impl FnMut(&Host) -> bool,
) -> Result<()> {
    let runtime = threads::runtime()?;
    let hooks = Hooks {
        protocol: Some(Box::new(|host, _| Box::new(WithoutModules(host)))),
        listen,
        ..Hooks::default()
    };
    assemble(config, hooks, Some(runtime.handle().clone()))?.run(is_done)?;
    runtime.shutdown_background();
    Ok(())
}
