//! The last step of `cordon join`, which runs the engine just long enough to fetch and check the
//! log.

use std::time::{Duration, Instant};

use anyhow::Result;
use cordon_host::{Action, Host, Input, Protocol};
use cordon_ledger::Time;

use crate::api::threads;
use crate::files::config::Config;
use crate::files::key_folder::KeyFolder;
use crate::hooks::Hooks;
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
    let (runtime, deadline) = (threads::runtime()?, Instant::now() + timeout);
    let mut is_enrolled = false;
    let hooks = Hooks {
        protocol: Some(Box::new(|host, _| Box::new(WithoutModules(host)))),
        ..Hooks::default()
    };
    let engine = assemble(config, hooks, Some(runtime.handle().clone()))?;
    engine.run(|host| {
        is_enrolled =
            host.chain().fleet().get(host.id()).is_some_and(|it| it.identity() == identity);
        is_enrolled || deadline < Instant::now()
    })?;
    runtime.shutdown_background();
    Ok(is_enrolled)
}
