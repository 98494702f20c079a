//! The hooks that the lab puts into a host that is started as `cordon agent --lab DIR`.
//!
//! The agent is the production one, with two wrappers. A [`Wire`] around its socket delays, loses
//! and cuts packets as the control block says, because the kernel's network emulation needs
//! privileges and is often absent. A [`Liar`] around its protocol is honest until the control block
//! gives it a role.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context, Result, ensure};
use cordon_agent::{Conditions, Config, Datagram, Hooks, Wire};
use cordon_control_block::{Arrivals, ControlBlock, Counter};
use cordon_ledger::{HostId, Time};
use cordon_liars::Liar;
use nix::sys::signal::Signal;

use crate::fleet::processes::NICENESS;
use crate::liar_environment::LabEnvironment;
use crate::trace::Trace;

/// The most delayed packets that a host holds: about 90 MB, or 18 Gbit/s at 80 ms. Further ones are
/// dropped.
const HELD_MAX: usize = 1 << 16;

/// The hooks that put the host of `config` under the lab in `dir`.
pub fn hooks(config: &Config, dir: &Path) -> Result<Hooks> {
    let control_block =
        ControlBlock::open(dir).with_context(|| format!("no lab in {}", dir.display()))?;
    let me = config.host.filter(|host| *host < control_block.fleet().hosts);
    let me = me.context("`--lab` is only for hosts that the lab has set up")?;
    if let Some(lab) = control_block.fleet().lab_pid {
        // Set the signal before checking the parent, so that no death of the lab is missed.
        nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
        ensure!(std::os::unix::process::parent_id() == lab, "the lab has gone");
    }
    if let Ok(niceness) = std::env::var(NICENESS) {
        rustix::process::setpriority_process(None, niceness.parse()?)?;
    }
    let control_block = Arc::new(control_block);
    let trace = Trace::new(me, Arrivals::open(dir)?);
    let wire = Wan {
        control_block: control_block.clone(),
        trace: trace.clone(),
        me,
        held: BTreeMap::new(),
        sent: 0,
    };
    let environment = Box::new(LabEnvironment::new(control_block.clone(), me, config, dir));
    let post = |counter| {
        let control_block = control_block.clone();
        move |value| control_block.counter(me, counter).store(value, SeqCst)
    };
    let on_logged = post(Counter::Logged);
    Ok(Hooks {
        listen: None,
        wire: Some(Box::new(wire)),
        protocol: Some(Box::new(|host, setup| {
            trace.wrap(Box::new(Liar::new(host, setup, environment)))
        })),
        synced: Some(Box::new(post(Counter::SyncedBytes))),
        on_logged: Some(Box::new(move |index| on_logged(index.0))),
    })
}

struct Wan {
    control_block: Arc<ControlBlock>,
    trace: Trace,
    me: u32,
    /// Delayed packets, by their time of arrival and then in the order sent.
    held: BTreeMap<(Time, u64), Datagram>,
    sent: u64,
}

/// How long a datagram takes, unless it is lost.
fn delay(control_block: &ControlBlock, me: u32, HostId(to): HostId) -> Option<Time> {
    let loss = control_block.loss();
    if !control_block.reaches(me, to) || (loss > 0.0 && rand::random_bool(loss)) {
        return None;
    }
    // The operator is in no datacenter.
    Some(if to < control_block.fleet().hosts { control_block.delay(me, to) } else { Time::ZERO })
}

impl Wire for Wan {
    fn outgoing(&mut self, now: Time, datagram: Datagram) -> Option<Datagram> {
        let delay = delay(&self.control_block, self.me, datagram.to)?;
        if delay.is_zero() {
            return Some(datagram);
        }
        if self.held.len() < HELD_MAX {
            self.sent += 1;
            self.held.insert((now + delay, self.sent), datagram);
        }
        None
    }

    /// The engine calls this at the end of each turn.
    fn release(&mut self, now: Time) -> Option<Datagram> {
        self.trace.write();
        Some(self.held.first_entry().filter(|first| first.key().0 <= now)?.remove())
    }

    fn next_release(&self) -> Option<Time> {
        self.held.first_key_value().map(|((at, _), _)| *at)
    }

    fn receive(
        &mut self,
        socket: BorrowedFd,
        buffer: &mut [u8],
    ) -> io::Result<(usize, SocketAddr)> {
        self.trace.receive(socket, buffer)
    }

    /// A cut also drops the packets that were already in flight.
    fn admits(&mut self, HostId(from): HostId) -> bool {
        self.control_block.reaches(from, self.me)
    }

    fn conditions(&self, peer: HostId) -> Option<Conditions> {
        let (control_block, me) = (self.control_block.clone(), self.me);
        Some(Box::new(move || delay(&control_block, me, peer)))
    }
}
