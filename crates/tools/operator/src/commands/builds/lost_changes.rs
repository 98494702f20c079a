//! What a lost end of this fleet's own log did to its operators, tokens, hosts and builds.
//!
//! Whatever shut a key or a host out is given again. Every other change is only named, since it would let a key in or
//! could lock the operators out, and the export need not be the last word. A change that was made since the loss holds.

use std::collections::BTreeSet;

use anyhow::Result;
use cordon_ledger::{Chain, Command, Fleet, Module, Operator, Services, Time};

use super::lost_end::shared_blocks;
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
    let mut base = History::new(theirs.chain.fleet().roster().clone());
    base.add(&theirs.bare_blocks()[..shared], true, |_, _| ())?;
    let (end, mut lacking) = (LostEnd { base: base.chain, theirs }, Vec::new());
    for command in end.shut_outs(session.history()) {
        let what = format!("{}: {}", command.kind(), describe_command(session, &command));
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
    lacking.extend(end.operators(log));
    lacking.extend(end.tokens(log, date));
    lacking.extend(end.hosts(log));
    lacking.extend(end.builds(log));
    Ok(lacking)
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

    /// The commands that end the keys which work in `log`, and which the lost end had ended.
    fn shut_outs(&self, log: &History) -> Vec<Command> {
        let ([base, theirs, ours], mut all) = (self.fleets(log), Vec::new());
        let is_lost = |command: Command| self.since(self.theirs).any(|it| *it == command);
        for (_, name, keys) in ours.operators().iter() {
            let command = |keys| Command::Operator { name: name.into(), keys };
            let (keys, last) = (Some(keys), keys_of(theirs, name));
            if keys != last && (keys == keys_of(base, name) || is_lost(command(keys))) {
                all.push(command(last));
            }
        }
        for key in ours.tokens().iter().map(|it| it.0.key) {
            if base.tokens().get(key).is_some() && theirs.tokens().get(key).is_none() {
                all.push(Command::Withdraw(key));
            }
        }
        // A host that joined after the shared blocks may have the id of another in the lost end.
        for (host, record) in base.hosts().filter_map(|it| Some((it, ours.get(it)?))) {
            let is_old =
                base.get(host) == Some(record) || is_lost(Command::Update { host, record });
            let has_old_key = base.get(host).is_some_and(|it| it.identity() == record.identity());
            let leaves = [Command::Expel(host), Command::Leave(host)].into_iter();
            let update = theirs.get(host).filter(|&it| is_old && it != record);
            let update = update.map(|record| Command::Update { host, record });
            let mut possible = leaves.filter(|_| is_old || has_old_key).chain(update);
            all.extend(possible.find(|it| is_lost(it.clone())));
        }
        all.retain(|command| self.since(log).all(|it| it != command));
        all
    }

    fn operators(&self, log: &History) -> Vec<String> {
        let [_, theirs, ours] = self.fleets(log);
        let is_lacking = |name: &&str| {
            let is_about =
                |it: &_| matches!(it, Command::Operator { name: its, .. } if its == name);
            keys_of(ours, name).is_none() && !self.since(log).any(is_about)
        };
        let added = theirs.operators().iter().map(|it| it.1).filter(is_lacking);
        let needed = theirs.operators().needed();
        let is_other = needed != ours.operators().needed()
            && !self.since(log).any(|it| matches!(it, Command::Threshold(_)));
        let threshold = format!("commands needed {needed} of the operators; set that again");
        let added = added.map(|it| format!("the operator {it} was added; add it again"));
        added.chain(is_other.then_some(threshold)).collect()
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

    /// The hosts that joined, or that used a token to move or to replace themselves.
    fn hosts(&self, log: &History) -> Vec<String> {
        let [base, theirs, ours] = self.fleets(log);
        let left = self.since(log).filter_map(Command::leaver).filter(|&it| {
            // An import itself removes the earlier host of a name that has joined again.
            theirs.has(it) || !base.has(it)
        });
        let left = BTreeSet::from_iter(left.map(|it| log.name(it)));
        let changed = theirs.hosts().filter(|&it| theirs.get(it) != base.get(it));
        let lacking = changed.filter_map(|it| theirs.name(it)).filter(|name| {
            let [before, now] = [base, ours].map(|it| it.get(it.named(name)?));
            (now.is_none() || now == before) && !left.contains(name)
        });
        lacking.map(|it| format!("the host {it} joined or changed; do that again")).collect()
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
