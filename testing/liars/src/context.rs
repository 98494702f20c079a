//! The interface that every behaviour implements, and the context that it works in.

use std::collections::BTreeMap;

use cordon_control_block::{Counter, Role};
use cordon_host::{Action, Host, Input, Message, Setup};
use cordon_ledger::{Chain, Digest, HostId, PublicKey, SecretKey, Time};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::Environment;

/// The most messages that can wait in [`Context::send_after`]. Further ones are dropped.
const DELAYED_MAX: usize = 4096;

/// One way of lying. Each step calls `filter_input`, `filter_action` and `act`, in that order.
pub(crate) trait Behaviour: Send {
    /// Returns the input if the wrapped honest host is to receive it.
    fn filter_input(&mut self, cx: &mut Context, input: Input) -> Option<Input>;
    /// Passes on, changes or drops an action of the wrapped honest host.
    fn filter_action(&mut self, cx: &mut Context, action: Action);
    /// Takes the liar's own initiatives.
    fn act(&mut self, cx: &mut Context);
    fn next_tick(&self) -> Option<Time>;
}

/// The state that a liar keeps when its behaviour changes.
pub(crate) struct LiarState {
    pub env: Box<dyn Environment>,
    pub rng: StdRng,
    /// A copy of the wrapped host's term keys.
    term_keys: Vec<SecretKey>,
    /// Messages to send later, by their time and then in the order of queueing.
    delayed: BTreeMap<(Time, u64), (Vec<HostId>, Message)>,
    delayed_count: u64,
}

impl LiarState {
    pub fn new(setup: &Setup, env: Box<dyn Environment>) -> Self {
        Self {
            env,
            rng: StdRng::from_seed(Digest::of("cordon liar", &setup.seed).0),
            term_keys: setup.term_keys.iter().map(|(_, key)| key.clone()).collect(),
            delayed: BTreeMap::new(),
            delayed_count: 0,
        }
    }

    pub fn on_input(&mut self, input: &Input) {
        if let Input::TermKey { key, .. } = input {
            self.term_keys.push(key.clone());
        }
    }

    /// Tracks erasures, so that a host that turns traitor lacks the keys that it erased while
    /// honest.
    pub fn on_action(&mut self, action: &Action) {
        if let Action::EraseTermKey(public) = action {
            self.term_keys.retain(|key| key.public() != *public);
        }
    }

    pub fn term_key(&self, public: PublicKey) -> Option<&SecretKey> {
        self.term_keys.iter().find(|key| key.public() == public)
    }

    /// Sends the delayed messages that are due.
    pub fn release(&mut self, now: Time, out: &mut Vec<Action>) {
        while let Some(first) = self.delayed.first_entry().filter(|first| first.key().0 <= now) {
            let (to, message) = first.remove();
            out.push(Action::Send { to, message });
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.delayed.first_key_value().map(|((at, _), _)| *at)
    }
}

/// All that a behaviour can see and do during one step.
pub(crate) struct Context<'a> {
    pub now: Time,
    pub host: &'a Host,
    pub state: &'a mut LiarState,
    pub out: &'a mut Vec<Action>,
}

impl<'a> Context<'a> {
    pub fn me(&self) -> HostId {
        self.host.id()
    }

    pub fn chain(&self) -> &'a Chain {
        self.host.chain()
    }

    pub fn lies(&self, host: HostId) -> bool {
        self.chain().fleet().has(host) && self.state.env.role(host) != Role::Honest
    }

    /// The other members: those that lie, and those that do not.
    pub fn members(&self) -> (Vec<HostId>, Vec<HostId>) {
        let others = self.chain().committee().hosts().filter(|&host| host != self.me());
        others.partition(|&host| self.lies(host))
    }

    /// The key with which this host votes now.
    pub fn voting_key(&self) -> Option<SecretKey> {
        let committee = self.chain().committee();
        let member = committee.members()[committee.seat_of(self.me())?.index()];
        self.state.term_key(member.key).cloned()
    }

    pub fn send(&mut self, mut to: Vec<HostId>, message: Message) {
        to.retain(|&host| host != self.me());
        if !to.is_empty() {
            self.out.push(Action::Send { to, message });
        }
    }

    /// Sends a message and counts it as a lie.
    pub fn lie(&mut self, to: Vec<HostId>, message: Message) {
        self.count_lie();
        self.send(to, message);
    }

    pub fn send_after(&mut self, delay: Time, to: Vec<HostId>, message: Message) {
        if self.state.delayed.len() < DELAYED_MAX && !to.is_empty() {
            self.state.delayed_count += 1;
            self.state.delayed.insert((self.now + delay, self.state.delayed_count), (to, message));
        }
    }

    pub fn count_lie(&self) {
        self.state.env.count(Counter::Lies, 1);
    }
}
