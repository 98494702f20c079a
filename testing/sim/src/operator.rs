//! An operator, who signs one command at a time and sends it until the log has it.

use std::collections::VecDeque;

use cordon_host::{Input, Message};
use cordon_ledger::{Command, Digest, Entry, HostId, HostRecord, SignedCommand, Time};
use rand::RngExt;

use crate::daemon::Event;
use crate::plan::record;
use crate::seals::{KeyName, key};
use crate::trace::note;
use crate::{Verdict, World, ms};

const SEND_AGAIN: Time = ms(150);

/// Real commands last ten times as long. This is short enough to expire during the faults of a run.
/// Those faults also put members' clocks ahead. This operator reads them only once some command has
/// expired, and it doubles the lifetime after each expiry.
const LIFETIME: Time = ms(3000);

#[derive(Default)]
pub(crate) struct Operator {
    waiting: VecDeque<Command>,
    sent: Option<SignedCommand>,
    awake: bool,
    /// How often the present command has expired.
    expiries: u32,
    /// Whether any command has.
    reads_clocks: bool,
    /// Whether hosts that are ordered to leave are left running.
    pub spares_leavers: bool,
    /// How often the operators have changed.
    changes: u8,
}

impl World {
    pub fn command_rotation(&mut self) {
        let entropy = Digest(self.rng.random());
        self.command(Command::Rotate { entropy });
    }

    /// The host starts once the log has the command. Give one such command at a time.
    pub fn command_join(&mut self, eligible: bool) {
        let first = HostId(self.chain().fleet().ids());
        let datacenter = self.rng.random_range(0..self.plan.datacenters);
        let address = ([127, 0, 0, 3], first.0 as u16).into();
        let record = record(first, 0, datacenter, eligible).moved_to(address);
        let hosts = vec![(first.default_name(), record)];
        self.command(Command::Join { first, hosts });
    }

    /// The next of these: the operator's key is replaced, a second operator is added, both are
    /// needed, a third is added, and the first is removed. Any later change replaces the second's key.
    pub fn command_change_of_operators(&mut self) {
        self.operator.changes += 1;
        let number = self.operator.changes;
        let keys = cordon_ledger::Operator {
            key: Some(key(KeyName::Operator(number)).public()),
            link: [number; 32],
        };
        let set = |name: &str, keys| Command::Operator { name: name.into(), keys };
        self.command(match number {
            1 => set("operator-0", Some(keys)),
            3 => Command::Threshold(2),
            4 => set("third", Some(keys)),
            5 => set("operator-0", None),
            _ => set("second", Some(keys)),
        });
    }

    /// The names of the keys that can seal a command now, each with its operator's number.
    fn operator_keys(&self) -> Vec<(u8, KeyName)> {
        let names = (0..=self.operator.changes).map(KeyName::Operator);
        let named = |public| names.clone().find(|&name| Some(key(name).public()) == public);
        let operators = self.chain().fleet().operators().iter();
        operators.filter_map(|(number, _, it)| Some((number, named(it.key)?))).collect()
    }

    /// The keys with which a thief comes closest to a command, once the operators have changed: one
    /// too few of those that count, and one that has been replaced.
    pub(crate) fn stolen_keys(&self) -> Option<Vec<(u8, KeyName)>> {
        let mut keys = self.operator_keys();
        let (needed, first) = (self.chain().fleet().operators().needed(), KeyName::Operator(0));
        keys.iter().all(|key| key.1 != first).then(|| {
            keys.retain(|key| key.0 != 0);
            keys.truncate(usize::from(needed) - 1);
            [vec![(0, first)], keys].concat()
        })
    }

    /// The host starts again with its new keys once the log has the command.
    pub fn command_rekey(&mut self, host: HostId) {
        let machine = &self.machines[self.home(host)];
        let record =
            record(host, machine.key_changes + 1, machine.datacenter, self.is_eligible(host));
        self.command_update(host, record);
    }

    pub fn command_eligibility(&mut self, host: HostId, eligible: bool) {
        let machine = &self.machines[self.home(host)];
        let record = record(host, machine.key_changes, machine.datacenter, eligible);
        self.command_update(host, record);
    }

    /// The host keeps its address. The founders all share one, which no other host may take.
    fn command_update(&mut self, host: HostId, record: HostRecord) {
        let address = self.chain().fleet().get(host).unwrap_or(record).address();
        self.command(Command::Update { host, record: record.moved_to(address) });
    }

    pub fn command(&mut self, command: Command) {
        self.operator.waiting.push_back(command);
        if !std::mem::replace(&mut self.operator.awake, true) {
            self.schedule(self.now, Event::Operator);
        }
    }

    /// From now on, hosts that are ordered to leave are not stopped.
    pub fn spare_leavers(&mut self) {
        self.operator.spares_leavers = true;
    }

    pub fn has_commands(&self) -> bool {
        self.operator.awake
    }

    pub(crate) fn operate(&mut self) -> Verdict {
        let serial = self.chain().serial();
        // A host that changed its keys any sooner would be a stranger to the members who lag.
        let log = &self.checker.log[self.checker.saved.0 as usize..];
        let mut unsaved = log.iter().flat_map(|logged| logged.installed.block.batch.entries());
        if unsaved.any(|entry| matches!(entry, Entry::Command(_))) {
            self.schedule(self.now + SEND_AGAIN, Event::Operator);
            return Ok(());
        }
        if let Some(done) = self.operator.sent.take_if(|sent| sent.serial <= serial) {
            self.operator.expiries = 0;
            self.follow_up(done.command)?;
        }
        if let Some(expired) = self.operator.sent.take_if(|sent| sent.expires() <= self.now) {
            self.operator.expiries += 1;
            self.operator.reads_clocks = true;
            self.operator.waiting.push_front(expired.command);
        }
        if self.operator.sent.is_none() {
            self.operator.sent =
                self.operator.waiting.pop_front().map(|command| self.sign(command));
        }
        let Some(signed) = self.operator.sent.clone() else {
            self.operator.awake = false;
            return Ok(());
        };
        let entry = Entry::Command(Box::new(signed));
        if let Err(refusal) = self.chain().admits(&entry) {
            note!(self, "THE OPERATOR gives up: {refusal}");
            self.operator.sent = None;
        }
        for member in self.members() {
            let (from, message) = (HostId::of_operator(0), Message::Submit(entry.clone()));
            let takes = crate::network::up_to(self.plan.round_trip / 2, &mut self.rng);
            if !self.rng.random_bool(self.network.network_conditions.loss) {
                self.post(self.home(member), takes, Input::Message { from, message });
            }
        }
        self.schedule(self.now + SEND_AGAIN, Event::Operator);
        Ok(())
    }

    fn sign(&mut self, command: Command) -> SignedCommand {
        note!(self, "THE OPERATOR commands: {:.60}", format!("{command:?}"));
        let (mut signed, expires) = (
            self.chain().draft(command),
            self.now + LIFETIME * (1 << self.operator.expiries.min(8)),
        );
        let approvers = Vec::from_iter(self.operator_keys().into_iter().map(|it| it.0));
        for (number, name) in self.operator_keys() {
            let (fleet, member_expiries) =
                (self.chain().fleet().id(), self.member_expiries(expires));
            signed.approve_with_expiries(
                fleet,
                number,
                &key(name),
                expires,
                member_expiries,
                &approvers,
            );
        }
        self.checker.commands.push(signed.clone());
        signed
    }

    /// The f members whose clocks are furthest ahead, each with the time `expires` by its own clock.
    fn member_expiries(&self, expires: Time) -> Vec<(HostId, Time)> {
        let ahead = |member| {
            let date = Time::from_secs(self.host(member)?.status().presence.date_seconds);
            Some((member, expires + date.checked_sub(self.now)?))
        };
        let mut fast = Vec::from_iter(self.members().into_iter().filter_map(ahead));
        fast.sort_by_key(|&(_, expires)| std::cmp::Reverse(expires));
        fast.truncate(if self.operator.reads_clocks { self.plan.f() } else { 0 });
        fast
    }

    fn follow_up(&mut self, command: Command) -> Verdict {
        match command {
            Command::Join { first, .. } => self.start(first),
            // Only new keys need a restart.
            Command::Update { host, record }
                if record.link()[0] != self.machines[self.home(host)].key_changes =>
            {
                self.crash(host);
                let home = self.home(host);
                self.machines[home].key_changes = record.link()[0];
                self.machines[home].identity = host;
                self.start(host)
            }
            // It is stopped at once, though a member is enrolled until its seat is filled.
            Command::Leave(host) | Command::Expel(host) if !self.operator.spares_leavers => {
                self.crash(host);
                self.checker.excuse(host);
                Ok(())
            }
            _ => Ok(()),
        }
    }
}
