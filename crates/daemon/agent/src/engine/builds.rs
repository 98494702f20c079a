//! Looks after the builds' files, and carries the notices by which a detector has others start their sandboxes.
//!
//! The protocol itself never sees those notices, and nothing but time depends on them.

use std::sync::{Arc, Mutex};

use cordon_host::intake::{aggregators, first_wave};
use cordon_host::{Host, Input, Message};
use cordon_ledger::{HostId, RateLimiter, Signature, Time};

use crate::clock::wall_clock;
use crate::engine::{Engine, log_failure};
use crate::files::old_modules::OldModules;
use crate::limits::{
    BUILDS_ALWAYS_WARM_ON_MEMBERS, MEMBER_STANDBY_BURST, OLD_MODULES_SWEPT_EVERY, STANDBY_BURST,
    STANDBY_COST_FACTOR, STANDBY_COST_MIN, STANDBY_FOR,
};
use crate::locks::lock_mutex;
use crate::shared::EngineEvent;

pub(crate) struct Builds {
    old_modules: Arc<Mutex<OldModules>>,
    sweep_at: Time,
    /// What other hosts' notices may still cost an ordinary host, and a member.
    starts: [Allowance; 2],
}

/// Limits the starts for notices that may be false. Otherwise one burst of true outbreaks would leave none for the next.
struct Allowance {
    limiter: RateLimiter,
    /// Each recent start's time, signature and charge. The limiter bounds their number.
    unproven: Vec<(Time, Signature, Time)>,
}

impl Allowance {
    fn new(burst: Time) -> Self {
        Self { limiter: RateLimiter::new(burst), unproven: Vec::new() }
    }

    /// This first takes back the charge of each start whose signature `has_come`.
    fn has_room(&mut self, now: Time, has_come: impl Fn(Signature) -> bool) -> bool {
        self.unproven.retain(|it| now < it.0 + MEMBER_STANDBY_BURST);
        for (.., cost) in self.unproven.extract_if(.., |it| has_come(it.1)) {
            self.limiter.refund(cost);
        }
        now >= self.limiter.allowed_from()
    }

    fn charge(&mut self, now: Time, signature: Signature, cost: Time) {
        self.limiter.charge(now, cost);
        self.unproven.push((now, signature, cost));
    }
}

impl Default for Builds {
    fn default() -> Self {
        let starts = [STANDBY_BURST, MEMBER_STANDBY_BURST].map(Allowance::new);
        Self { old_modules: Arc::default(), sweep_at: OLD_MODULES_SWEPT_EVERY, starts }
    }
}

impl Engine {
    pub(super) fn sweep_modules(&mut self, host: &Host) {
        let now = self.now();
        if now < self.state.builds.sweep_at {
            return;
        }
        self.state.builds.sweep_at = now + OLD_MODULES_SWEPT_EVERY;
        let (agent, running) = (self.agent.clone(), self.agent.servers.services());
        let on_unused = |service| agent.post(EngineEvent::Input(Input::Unused(service)));
        if agent.used_services.review(wall_clock(), &running, on_unused) {
            self.agent.workers.spawn(move || agent.used_services.save());
        }
        let abandoned = self.agent.programs.arrivals.sweep();
        if !abandoned.is_empty() {
            self.agent.workers.spawn(move || drop(abandoned));
        }
        let Some(keep) = host.modules_to_keep() else { return };
        let (old, folder) =
            (self.state.builds.old_modules.clone(), self.agent.config.data.join("modules"));
        self.agent.workers.spawn(move || {
            // A disk that hangs must not take one worker after another.
            let mut old = old.try_lock().ok()?;
            log_failure("delete a retired build", old.sweep(now, &folder, &keep))
        });
    }

    /// A server of this host has had a fault, and the agent has begun to make evidence of it.
    pub(super) fn on_searching(&mut self, host: &Host, signature: Signature) {
        let chain = host.chain();
        let mut to = first_wave(chain, host.id(), signature.build);
        to.extend(aggregators(chain, host.id(), signature));
        // In a storm, every detector's notice would reach each member just when it is busiest.
        if chain.services().live().count() > BUILDS_ALWAYS_WARM_ON_MEMBERS {
            to.extend(chain.committee().others(host.id()));
        }
        to.sort();
        to.dedup();
        self.net.send(self.now(), chain.fleet(), &to, &Message::Standby(signature));
    }

    /// Anyone may lie about this. So it fetches nothing, stops no other sandbox, and has a small share of one core.
    pub(super) fn on_standby(&mut self, host: &Host, from: HostId, signature: Signature) {
        let (chain, me, now) = (host.chain(), host.id(), self.now());
        let build = chain.services().live_build(signature.build);
        let Some(program) = build.and_then(|it| self.agent.programs.get(it.module.digest)) else {
            return;
        };
        let Some(kept) = program.native().map(|it| it.kept_lately()) else { return };
        let is_member = chain.committee().has(me);
        let is_assigned = || {
            first_wave(chain, from, signature.build).contains(&me)
                || aggregators(chain, from, signature).contains(&me)
        };
        let cost = (kept.cost.unwrap_or_default().start_up * STANDBY_COST_FACTOR)
            .clamp(STANDBY_COST_MIN, STANDBY_BURST);
        let starts = &mut self.state.builds.starts[usize::from(is_member)];
        let has_come = |it| host.context().enforces(it) || !chain.takes_reports(it);
        if kept.is_running
            || has_come(signature)
            || !starts.has_room(now, has_come)
            || !(is_member || is_assigned())
        {
            return;
        }
        starts.charge(now, signature, cost);
        let (agent, digest) = (self.agent.clone(), cordon_ledger::Digest(program.digest()));
        self.tasks.spawn(async move {
            let start = move || program.native().map(|it| it.expect_replay(STANDBY_FOR));
            if let Some(Some(Err(_))) = agent.standby_starts.turn().await.run(start).await {
                lock_mutex(&agent.failed_replays).insert(digest);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use cordon_ledger::BuildId;

    use super::*;

    #[test]
    fn only_starts_whose_signatures_never_come_use_up_the_allowance() {
        let mut allowance = Allowance::new(STANDBY_BURST);
        let mut burst = |has_come: fn(Signature) -> bool| {
            let mut started = 0;
            while allowance.has_room(STANDBY_FOR, |it| started == 0 && has_come(it)) {
                let signature = Signature { build: BuildId(started), bug: Default::default() };
                allowance.charge(STANDBY_FOR, signature, STANDBY_COST_MIN);
                started += 1;
            }
            started
        };
        assert_eq!([burst(|_| false), burst(|_| false), burst(|_| true)], [5, 0, 5]);
        assert_eq!([burst(|it| it.build.0 < 2), burst(|_| false)], [2, 0]);
    }
}
