//! Hosts that join by themselves, with a token. Each asks through some running host until the log
//! has it, and then starts with an empty disk.

use std::net::SocketAddr;

use cordon_host::Input;
use cordon_ledger::{Applicant, Command, HostId, Join, LogIndex, PublicKey, Time, Token};
use rand::seq::IndexedRandom;

use crate::daemon::Event;
use crate::seals::{KeyName, key};
use crate::{Verdict, World, ms};

const ASK_AGAIN: Time = ms(400);
/// A joiner does not know its id when it makes its keys, so they are named by a number from here.
const FIRST_KEY_NAME: u32 = 1 << 20;

#[derive(Default)]
pub(crate) struct Joiners {
    tokens: u32,
    /// Enrolled, and yet to be started.
    unstarted: Vec<HostId>,
    awake: bool,
}

impl World {
    /// Orders a token for this datacenter, which may be a new one. Returns its number.
    pub fn command_token(&mut self, datacenter: u8, uses: u32, lasts: Time, eligible: bool) -> u32 {
        self.joiners.tokens += 1;
        let (number, datacenter) = (self.joiners.tokens, format!("dc{datacenter}"));
        let (key, expires) = (token_key(number), self.now + lasts);
        self.command(Command::Token(Token { key, datacenter, uses, expires, eligible }));
        number
    }

    pub fn command_withdrawal(&mut self, token: u32) {
        self.command(Command::Withdraw(token_key(token)));
    }

    /// A new host asks to join with this token, for as long as that may succeed.
    pub fn join(&mut self, token: u32) {
        self.request_to_join(token);
        self.wake_joiners();
    }

    pub(crate) fn request_to_join(&mut self, token: u32) -> Join {
        let number = self.checker.membership.requests.len() as u32;
        let identity = key(KeyName::Identity(HostId(FIRST_KEY_NAME + number), 0));
        let applicant = Applicant {
            token: token_key(token),
            host: None,
            name: format!("joiner-{number}"),
            identity: identity.public(),
            link: [0; 32],
            first_term: identity.public(),
            address: SocketAddr::from(([127, 0, 0, 2], 1 + number as u16)),
            seen: LogIndex(0),
            supersedes: None,
        };
        let fleet = self.chain().fleet().id();
        let join = Join::new(applicant, fleet, &key(KeyName::Token(token)), &identity);
        self.checker.membership.requests.push(join.clone());
        join
    }

    /// Whether any new host has yet to be enrolled, refused or started.
    pub fn has_joiners(&self) -> bool {
        self.joiners.awake
    }

    fn wake_joiners(&mut self) {
        if !std::mem::replace(&mut self.joiners.awake, true) {
            self.schedule(self.now, Event::Joiners);
        }
    }

    /// Gives a machine to each host that the log has just enrolled.
    pub(crate) fn add_joined_hosts(&mut self) {
        for host in (self.homes.len() as u32..self.chain().fleet().ids()).map(HostId) {
            let record = self.chain().fleet().get(host).expect("no block both adds and removes it");
            self.add_host(record.datacenter() % self.plan.datacenters);
            if self.crowd.is_some() {
                continue;
            }
            let mut asked =
                self.checker.membership.requests.iter().map(|join| join.applicant.identity);
            let number = asked.position(|identity| identity == record.identity());
            if let Some(number) = number {
                let home = self.home(host);
                self.machines[home].identity = HostId(FIRST_KEY_NAME + number as u32);
                self.joiners.unstarted.push(host);
                self.wake_joiners();
            }
        }
    }

    pub(crate) fn ask_to_join(&mut self) -> Verdict {
        for host in std::mem::take(&mut self.joiners.unstarted) {
            self.start(host)?;
        }
        let (fleet, hosts) = (self.checker.chain.fleet(), self.hosts());
        let is_open = |join: &&Join| {
            !self.checker.membership.granted.contains(*join)
                && fleet.tokens().get(join.applicant.token).is_some()
        };
        let open: Vec<Join> =
            self.checker.membership.requests.iter().filter(is_open).cloned().collect();
        // A token that has been ordered may yet appear.
        self.joiners.awake = !open.is_empty() || self.has_commands();
        for join in open {
            let through = *hosts.choose(&mut self.rng).expect("a fleet has hosts");
            let takes = crate::network::up_to(ASK_AGAIN, &mut self.rng);
            self.post(self.home(through), takes, Input::Join(Box::new(join)));
        }
        if self.joiners.awake {
            self.schedule(self.now + ASK_AGAIN, Event::Joiners);
        }
        Ok(())
    }
}

fn token_key(number: u32) -> PublicKey {
    key(KeyName::Token(number)).public()
}
