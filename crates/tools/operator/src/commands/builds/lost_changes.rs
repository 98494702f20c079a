//! What a lost end of this fleet's own log did to its operators, tokens, hosts and builds.
//!
//! Whatever shut a key or a host out is given again. Every other change is only named, since it would let a key in or
//! could lock the operators out, and the export need not be the last word. No operator or record that has changed
//! since the loss is overwritten.

use std::collections::BTreeSet;

use anyhow::Result;
use cordon_ledger::{Chain, Command, Fleet, HostId, HostRecord, Module, Operator, Services, Time};

use crate::client::history::History;
use crate::client::session::Session;
use crate::commands::safely::submit_safely;
use crate::commands::submit::AwaitsApproval;
use crate::commands::tokens::token_id;
use crate::monitoring::log::describe_command;

/// Returns a line for each change that this fleet still lacks. It does nothing for another fleet's log.
/// If this is interrupted, running it again carries on where it stopped.
pub(crate) fn restore(session: &mut Session, theirs: &History) -> Result<Vec<String>> {
    let Some(shared) = shared_blocks(session.history(), theirs) else { return Ok(Vec::new()) };
    let end = LostEnd { base: state_after(theirs, shared)?, theirs };
    let describe = |session: &Session, it: &Command| {
        format!("{}: {}", it.kind(), describe_command(session, it))
    };
    let (mut due, mut lacking) =
        (end.shut_outs(session.history()), end.operators(session.history()));
    if session.chain().fleet().operators().needed() > 1 {
        // Only the operators know whether enough of the keys that would be left are at hand.
        let left_out = due.extract_if(.., |it| matches!(it, Command::Operator { .. }));
        let advice = "do that again, once enough other operators can approve commands";
        lacking.extend(left_out.map(|it| format!("{}; {advice}", describe(session, &it))));
        // A run that awaits an approval prints no report.
        lacking.iter().for_each(|it| eprintln!("warning: in the lost end of the log, {it}"));
    }
    for command in due {
        let what = describe(session, &command);
        if let Command::Operator { name, .. } = &command
            && session.chain().fleet().operators().named(name) == Some(session.signer()?)
        {
            lacking.push(format!("{what}; have another operator run the import"));
            continue;
        }
        match submit_safely(session, command, false) {
            Ok(entry) => eprintln!("given again, as entry {entry}: {what}"),
            Err(error) if error.is::<AwaitsApproval>() => return Err(error),
            Err(error) => lacking.push(format!("{what}; {error:#}")),
        }
    }
    let (date, log) = (session.date()?, session.history());
    lacking.extend(end.tokens(log, date));
    lacking.extend(end.hosts(log));
    lacking.extend(end.builds(log));
    Ok(lacking)
}

/// How many blocks the logs share, if `theirs` is this fleet's and has others after those.
fn shared_blocks(log: &History, theirs: &History) -> Option<usize> {
    let pairs = log.blocks.iter().zip(&theirs.blocks);
    let shared = pairs.take_while(|it| it.0.block.batch == it.1.block.batch).count();
    let is_own = log.chain.fleet().id() == theirs.chain.fleet().id();
    (is_own && shared < theirs.blocks.len()).then_some(shared)
}

/// The state of `log` after `count` blocks, which must be fewer than it has. Those cannot be added alone, since the
/// last may rely on a later block's certificate.
fn state_after(log: &History, count: usize) -> Result<Chain> {
    let mut copy = History::new(log.chain.fleet().roster().clone());
    let mut state = copy.chain.clone();
    copy.add(&log.bare_blocks(), true, |chain, _| {
        if chain.height().0 == count as u64 {
            state = chain.clone();
        }
    })?;
    Ok(state)
}

struct LostEnd<'a> {
    /// The state after the last block that both logs have.
    base: Chain,
    theirs: &'a History,
}

impl LostEnd<'_> {
    /// The commands of either log that follow the shared blocks.
    fn since<'a>(&self, log: &'a History) -> impl Iterator<Item = &'a Command> {
        log.commands().filter(|it| it.0 > self.base.last().0).map(|it| it.1)
    }

    fn fleets<'a>(&'a self, log: &'a History) -> [&'a Fleet; 3] {
        [&self.base, &self.theirs.chain, &log.chain].map(|it| it.fleet())
    }

    /// The keys that the commands since the shared blocks gave an operator.
    fn keys_given(&self, log: &History, operator: &str) -> Vec<Option<Operator>> {
        let keys = |command: &Command| match command {
            Command::Operator { name, keys } if name == operator => Some(*keys),
            _ => None,
        };
        self.since(log).filter_map(keys).collect()
    }

    /// The records that those commands gave a host, and then its present one.
    fn records(&self, log: &History, id: HostId) -> Vec<HostRecord> {
        let update = |command: &Command| match *command {
            Command::Update { host, record } if host == id => Some(record),
            _ => None,
        };
        self.since(log).filter_map(update).chain(log.chain.fleet().get(id)).collect()
    }

    /// The commands that end the keys which work in `log`, and which the lost end had ended.
    fn shut_outs(&self, log: &History) -> Vec<Command> {
        let ([base, theirs, ours], mut all) = (self.fleets(log), Vec::new());
        let is_lost = |command: Command| self.since(self.theirs).any(|it| *it == command);
        for (_, name, keys) in ours.operators().iter() {
            let last = keys_of(theirs, name);
            if Some(keys) != last && self.keys_given(log, name).is_empty() {
                all.push(Command::Operator { name: name.into(), keys: last });
            }
        }
        for key in ours.tokens().iter().map(|it| it.0.key) {
            if base.tokens().get(key).is_some() && theirs.tokens().get(key).is_none() {
                all.push(Command::Withdraw(key));
            }
        }
        // A host that joined after the shared blocks may have the id of another in the lost end.
        for (host, record) in base.hosts().filter_map(|it| Some((it, ours.get(it)?))) {
            let is_untouched =
                self.records(log, host).into_iter().all(|it| Some(it) == base.get(host));
            let mut old = self.records(self.theirs, host).into_iter().chain(base.get(host));
            let has_old_key = old.any(|it| it.identity() == record.identity());
            let leaves = [Command::Expel(host), Command::Leave(host)].into_iter();
            let update = theirs.get(host).filter(|&it| is_untouched && it != record);
            let update = update.map(|record| Command::Update { host, record });
            let mut possible = leaves.filter(|_| has_old_key).chain(update);
            all.extend(possible.find(|it| is_lost(it.clone())));
        }
        all.retain(|command| self.since(log).all(|it| it != command));
        all
    }

    fn operators(&self, log: &History) -> Vec<String> {
        let [_, theirs, ours] = self.fleets(log);
        let is_lacking =
            |name: &&str| keys_of(ours, name).is_none() && self.keys_given(log, name).is_empty();
        // These keys may have come back only because an earlier export had them.
        let ended = ours.operators().iter().filter(|&(_, name, keys)| {
            let gave = |it| self.keys_given(it, name).contains(&Some(keys));
            keys_of(theirs, name) != Some(keys) && gave(log) && gave(self.theirs)
        });
        let ended = ended.map(|(_, name, _)| {
            format!("the keys of the operator {name} were shut out; remove or replace them")
        });
        let added = theirs.operators().iter().map(|it| it.1).filter(is_lacking);
        let needed = theirs.operators().needed();
        let is_other = needed != ours.operators().needed()
            && !self.since(log).any(|it| matches!(it, Command::Threshold(_)));
        let threshold = format!("commands needed {needed} of the operators; set that again");
        let added = added.map(|it| format!("the operator {it} was added; add it again"));
        added.chain(is_other.then_some(threshold)).chain(ended).collect()
    }

    fn tokens(&self, log: &History, date: Time) -> Vec<String> {
        let [base, theirs, _] = self.fleets(log);
        let issued = theirs.tokens().iter().map(|it| it.0).filter(|token| {
            let replaces =
                |it: &_| matches!(it, Command::Token(it) if it.datacenter == token.datacenter);
            base.tokens().get(token.key).is_none()
                && date < token.expires
                && !self.since(log).any(replaces)
        });
        issued
            .map(|it| format!("the token {} was made; create another", token_id(it.key)))
            .collect()
    }

    /// The parts of a host's record that the lost end changed, and that differ in `log`. It is `None` unless the host is in
    /// all three states.
    fn lost_parts(&self, log: &History, host: HostId) -> Option<Vec<&'static str>> {
        let [base, last, now] = self.fleets(log).map(|it| it.get(host));
        let (base, last, now) = (base?, last?, now?);
        let is_lost =
            |same: fn(&HostRecord, &HostRecord) -> bool| !same(&base, &last) && !same(&now, &last);
        let same_keys =
            |a: &HostRecord, b: &HostRecord| (a.identity(), a.link()) == (b.identity(), b.link());
        // These keys may have come back only because an earlier export had them.
        let has_ended_keys = !same_keys(&now, &last)
            && self.records(self.theirs, host).iter().any(|it| same_keys(it, &now));
        let parts = [
            ("keys", has_ended_keys || is_lost(same_keys)),
            ("address", is_lost(|a, b| a.address() == b.address())),
            ("eligibility", is_lost(|a, b| a.eligible() == b.eligible())),
        ];
        Some(parts.into_iter().filter(|it| it.1).map(|it| it.0).collect())
    }

    /// The hosts that joined, or whose records changed.
    fn hosts(&self, log: &History) -> Vec<String> {
        let [base, theirs, ours] = self.fleets(log);
        let left = self.since(log).filter_map(Command::leaver).filter(|&it| {
            // An import itself removes the earlier host of a name that has joined again.
            theirs.has(it) || !base.has(it)
        });
        let left = BTreeSet::from_iter(left.map(|it| log.name(it)));
        let line = |host| {
            let name = theirs.name(host).filter(|it| !left.contains(it))?;
            if let Some(parts) = self.lost_parts(log, host) {
                let what = parts.join(" and ");
                let line = format!("the host {name} changed its {what}; do that again");
                return (!parts.is_empty()).then_some(line);
            }
            let [before, now] = [base, ours].map(|it| it.get(it.named(&name)?));
            (now.is_none() || now == before)
                .then(|| format!("the host {name} joined; do that again"))
        };
        let updated = BTreeSet::from_iter(self.since(self.theirs).filter_map(|it| match *it {
            Command::Update { host, .. } if ours.has(host) => Some(host),
            _ => None,
        }));
        let has_changed = |&it: &HostId| theirs.get(it) != base.get(it) || updated.contains(&it);
        theirs.hosts().filter(has_changed).filter_map(line).collect()
    }

    fn builds(&self, log: &History) -> Vec<String> {
        let [base, theirs, ours] =
            [&self.base, &self.theirs.chain, &log.chain].map(Chain::services);
        let modules = theirs.live().chain(base.live()).map(|it| &it.1.module);
        let line = |module: &Module| {
            let is_chosen = |it: &Command| {
                it.module() == Some(module)
                    && !matches!(it, Command::AddBuild { is_newest: false, .. })
            };
            let is_upgraded = newest(base, module) != newest(ours, module);
            let what = match [base, theirs, ours].map(|it| is_newest(it, module)) {
                // Drills protect nothing.
                _ if module.name == cordon_fixtures::fresh::NAME => return None,
                _ if self.since(log).any(is_chosen) => return None,
                [None, Some(_), None] => "enrolled; run `cordon upgrade`",
                [Some(_), None, Some(_)] => "retired; run `cordon retire`",
                [_, Some(true), Some(false)] if !is_upgraded => {
                    "made the newest; run `cordon upgrade`"
                }
                _ => return None,
            };
            Some(format!("build {} of {} was {what} again", module.digest, module.name))
        };
        BTreeSet::from_iter(modules).into_iter().filter_map(line).collect()
    }
}

fn keys_of(fleet: &Fleet, name: &str) -> Option<Operator> {
    fleet.operators().get(fleet.operators().named(name)?)
}

/// The newest module of the service of `module`.
fn newest<'a>(services: &'a Services, module: &Module) -> Option<&'a Module> {
    Some(&services.build(services.get(&module.name)?.active)?.module)
}

/// It is `None` if `module` is not enrolled.
fn is_newest(services: &Services, module: &Module) -> Option<bool> {
    services.enrolled(&module.name).position(|it| it.1.module == *module).map(|at| at == 0)
}
