//! An operator's session with a fleet: a socket, a key, and a verified copy of the log.
//!
//! Everything runs on the caller's thread, so the log advances only while the caller is in
//! [`Session::receive`]. `catch_up.rs` and `survey.rs` add the two ways to query many hosts.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cordon_agent::peers;
use cordon_agent::setup::{Secret, load_roster};
use cordon_host::{Message, gossip};
use cordon_ledger::{
    Block, Certificate, Chain, ConfirmedSignatures, Fleet, Height, HostId, LogIndex, Sequence,
    Signature, SignedCommand, Time,
};
use rand::seq::IteratorRandom;

use crate::client::catch_up::Reached;
use crate::client::config::Config;
use crate::client::history::History;
use crate::client::lanes::open_lanes;
use crate::client::peer::{Peer, Received};
use crate::limits;

pub(super) const NOBODY_ANSWERS: &str = "no host answers; check that the fleet is running, and that UDP gets \
    from here to it. If its hosts have all changed, name one under `seeds` in operator.toml";

/// An operator's connection to a fleet.
pub struct Session {
    config: Config,
    secret: Secret,
    history: History,
    /// The signatures that are confirmed and not in the log yet.
    pub(super) confirmed: ConfirmedSignatures,
    pub(super) peer: Peer,
    /// There are none until the first large survey.
    lanes: Vec<Peer>,
    /// How many blocks the cache file holds.
    cached_blocks: usize,
    /// Whether the cache must be left alone, because it may have entries that this log lacks.
    pub(crate) keeps_cache: bool,
    /// Whether any host has sent this session a message, which shows that the key is accepted.
    is_answered: bool,
    /// Which hosts replied during the last catch-up.
    pub(super) reached: Reached,
    /// The members' time since 1970, and the instant at which it was that.
    pub(super) members_date: Option<(Time, Instant)>,
    /// The members whose clocks differ from that time, and what each said at that instant.
    pub(super) other_dates: Vec<(HostId, Time)>,
    /// The log's last entry when the commands that are being given were planned.
    pub(crate) planned_at: Option<LogIndex>,
    /// The commands that this session has given.
    pub(crate) own_entries: BTreeSet<LogIndex>,
}

impl Session {
    /// Opens a session from an `operator.toml`, and returns once 2f+1 members have attested that
    /// it has the whole log.
    pub fn connect(config: &Path) -> Result<Self> {
        let mut session = Self::open(config)?;
        session.catch_up_or_fail(limits::COMMAND_TIMEOUT)?;
        session.ensure_current()?;
        Ok(session)
    }

    /// Opens a session with the cached log. It sends nothing.
    pub(crate) fn open(config: &Path) -> Result<Self> {
        Self::with_config(Config::load(config)?)
    }

    /// If the fleet has given up entries of this log, returns a new session with the current log, and
    /// the last entry that both have. Like any command, that needs the operator to delete a cache with those entries.
    pub(crate) fn after_lost_end(&self) -> Option<(Self, LogIndex)> {
        if self.reached != Reached::SomeHosts {
            return None;
        }
        let mut new = Self::with_config(self.config.clone()).ok()?;
        (new.catch_up() == Reached::Quorum).then_some(())?;
        let differs =
            |&height: &Height| new.history.head_at(height) != self.history.head_at(height);
        let first_lost = (1..=self.chain().height().0).map(Height).find(differs)?;
        Some((new, self.history.blocks[first_lost.0 as usize - 1].previous.0))
    }

    fn with_config(config: Config) -> Result<Self> {
        let (roster, secret) =
            (load_roster(&config.roster, &config.fleet)?, Secret::load(&config.key)?);
        let history = History::cached(roster, &log_cache(&config))?;
        let (fleet, mut seeds) = (history.chain.fleet(), peers::resolve(&config.seeds));
        seeds.extend(config.peers().addresses());
        seeds.extend(peers::sample(&history.chain, limits::DISCOVERIES_PER_ROUND).into_values());
        let peer = Peer::towards(fleet, secret.link(), seeds)?;
        let cached_blocks = history.blocks.len();
        let mut session = Self {
            config,
            secret,
            cached_blocks,
            keeps_cache: false,
            history,
            confirmed: ConfirmedSignatures::default(),
            peer,
            lanes: Vec::new(),
            is_answered: false,
            reached: Reached::Nobody,
            members_date: None,
            other_dates: Vec::new(),
            planned_at: None,
            own_entries: BTreeSet::new(),
        };
        session.find_own_number();
        Ok(session)
    }

    /// Takes this operator's number from the log, for the hosts that have reported none.
    pub(super) fn find_own_number(&mut self) {
        if let Some(number) = self.own_number() {
            self.peer.identify(HostId::of_operator(number));
        }
    }

    /// The sockets for a survey. The session's own is enough, unless the survey `is_large`.
    pub(super) fn lanes(&mut self, is_large: bool) -> (&Fleet, &mut [Peer]) {
        let (me, fleet) = (self.own_number().filter(|_| is_large), self.history.chain.fleet());
        if me.is_some() && self.lanes.is_empty() {
            self.lanes = open_lanes(fleet, &self.secret.link(), &self.config.cache);
        }
        let Some(me) = me.filter(|_| !self.lanes.is_empty()) else {
            return (fleet, std::slice::from_mut(&mut self.peer));
        };
        for lane in &mut self.lanes {
            lane.identify(HostId::of_operator(me));
            lane.away.clone_from(&self.peer.away);
        }
        (fleet, &mut self.lanes)
    }

    /// A peer with a socket of its own, for another thread.
    pub(super) fn another_peer(&self) -> Result<Peer> {
        Peer::towards(self.chain().fleet(), self.secret.link(), Vec::new())
    }

    /// For a program that is about to exit. Freeing the links to 500,000 hosts takes half a second.
    pub(crate) fn leak(self) {
        std::mem::forget(self.lanes);
    }

    fn own_number(&self) -> Option<u8> {
        self.chain().fleet().operators().find(self.secret.link().public())
    }

    /// The commonest answer among the reported numbers. The outer `None` means that no host has
    /// answered.
    fn reported_number(&self) -> Option<Option<u8>> {
        let said = || self.peer.reported_numbers().values().copied();
        said().max_by_key(|&number| (said().filter(|&other| other == number).count(), number))
    }

    /// Fails if hosts say that they do not know this key. They ignore its messages, which would
    /// otherwise look like an outage.
    pub(crate) fn check_key(&self) -> Result<()> {
        ensure!(
            self.is_answered || self.reported_number() != Some(None),
            "this key is not one of the fleet's operators, or has been replaced; use one that is"
        );
        Ok(())
    }

    pub fn chain(&self) -> &Chain {
        &self.history.chain
    }

    pub(crate) fn history(&self) -> &History {
        &self.history
    }

    pub(crate) fn config(&self) -> &Config {
        &self.config
    }

    /// Forgets the log, so that the next catch-up verifies all of it again. Returns the old copy.
    pub(crate) fn forget_log(&mut self) -> History {
        self.keeps_cache = true;
        let empty = History::new(self.chain().fleet().roster().clone());
        std::mem::replace(&mut self.history, empty)
    }

    /// The time since 1970 by the members' clocks, which are the ones that judge an expiry.
    pub(crate) fn date(&self) -> Result<Time> {
        let (date, at) = self.members_date.context("the members have not told the time")?;
        Ok(date.saturating_add(at.elapsed()))
    }

    /// The number under which this operator seals commands.
    pub(crate) fn signer(&self) -> Result<u8> {
        let operators = self.chain().fleet().operators();
        let may_seal = |&number: &u8| operators.get(number) == Some(self.secret.operator());
        self.own_number()
            .filter(may_seal)
            .context("this is a viewer's key; commands need an operator's")
    }

    /// Adds this operator's approval to a command. It lasts for `lifetime`. `approvers` matter only
    /// if the command needs randomness.
    pub(crate) fn approve(
        &self,
        signed: &mut SignedCommand,
        approvers: &[u8],
        lifetime: Duration,
    ) -> Result<()> {
        let (fleet, number) = (self.chain().fleet(), self.signer()?);
        let expires = self.date()?.saturating_add(lifetime);
        let left = expires.saturating_sub(self.members_date.map_or(expires, |it| it.0));
        let own = self.other_dates.iter().map(|&(host, date)| (host, date.saturating_add(left)));
        let key = self.secret.signing();
        signed.approve_with_expiries(fleet.id(), number, &key, expires, own.collect(), approvers);
        Ok(())
    }

    pub(crate) fn hosts(&self) -> Vec<HostId> {
        self.chain().fleet().hosts().collect()
    }

    pub(crate) fn random_hosts(&self, count: usize) -> Vec<HostId> {
        self.chain().fleet().hosts().sample(&mut rand::rng(), count)
    }

    pub(crate) fn members(&self) -> Vec<HostId> {
        self.chain().committee().hosts().collect()
    }

    /// How long to wait for a host's reply.
    pub(crate) fn reply_timeout(&self) -> Duration {
        self.chain().fleet().genesis().round_trip + limits::REPLY_SLACK
    }

    pub(crate) fn send(&mut self, to: impl IntoIterator<Item = HostId>, message: Message) {
        self.peer.send(Some(self.history.chain.fleet()), to, &message);
    }

    pub(super) fn ask_who_is_away(&mut self, hosts: impl IntoIterator<Item = HostId>) {
        self.peer.ask_who_is_away(self.history.chain.fleet(), hosts);
    }

    /// Returns the next message, or `None` at `until`. Any blocks or certificate of confirmation in
    /// the message have been verified and added to the session.
    pub(crate) fn receive(&mut self, until: Instant) -> Option<(HostId, Message)> {
        let (from, message) = loop {
            if let Received::Message(from, message) =
                self.peer.receive(Some(self.history.chain.fleet()), until)?
            {
                break (from, message);
            }
        };
        self.is_answered = true;
        if let Message::Gossip(gossip::Message::Blocks { first, blocks, .. }) = &message {
            self.on_blocks(*first, blocks);
        }
        if let Message::Gossip(gossip::Message::Certificate(certificate)) = &message {
            self.on_certificate(certificate);
        }
        Some((from, message))
    }

    fn on_blocks(&mut self, first: Height, blocks: &[Block]) {
        let known = self.chain().height().next().0.checked_sub(first.0);
        if let Some(new) = known.and_then(|known| blocks.get(known as usize..)) {
            // The error is dropped: callers see that the log has not grown, and ask another host.
            self.history.extend(new).ok();
            self.confirmed.on_installed(&self.history.chain);
        }
    }

    /// Asks hosts for the blocks that follow this session's log.
    pub(super) fn pull(&mut self, from: impl IntoIterator<Item = HostId>) {
        let first = self.chain().height().next();
        self.send(from, Message::Gossip(gossip::Message::Pull { first }));
    }

    /// Adds a certificate of confirmation. A forged or an old one is ignored.
    fn on_certificate(&mut self, certificate: &Certificate) {
        if certificate.sequence() > self.sequence()
            && let Ok(verified) = certificate.clone().verify(self.chain())
        {
            self.confirmed.add(&self.history.chain, verified);
        }
    }

    /// Whether the committee has ever confirmed the signature, even if it has been revoked since.
    pub(crate) fn is_confirmed(&self, signature: Signature) -> bool {
        self.chain().services().ordered_at(signature).is_some() || self.is_unordered(signature)
    }

    /// The sequence number of the newest certificate of confirmation that this session has.
    pub(crate) fn sequence(&self) -> Sequence {
        self.confirmed.sequence(self.chain())
    }

    pub(crate) fn pull_certificate(&mut self, from: impl IntoIterator<Item = HostId>) {
        self.send(from, Message::Gossip(gossip::Message::PullCertificate));
    }

    /// Whether a certificate of confirmation has the signature and the log does not have it yet.
    pub(crate) fn is_unordered(&self, signature: Signature) -> bool {
        self.confirmed.has(self.chain(), signature)
    }

    /// Asks for the next block, and waits a few milliseconds for it. Callers repeat this in a loop.
    pub(crate) fn poll_log(&mut self) {
        self.poll_log_with(|_, _, _| ());
    }

    /// Like [`Self::poll_log`], and passes every message that arrives meanwhile to `other`.
    pub(crate) fn poll_log_with(&mut self, mut other: impl FnMut(&mut Self, HostId, Message)) {
        self.pull(self.members().into_iter().sample(&mut rand::rng(), limits::PULL_SOURCES));
        let (height, until) = (self.chain().height(), Instant::now() + limits::POLL_LOG_EVERY);
        while self.chain().height() == height
            && let Some((from, message)) = self.receive(until)
        {
            other(self, from, message);
        }
    }

    /// Saves some current hosts' addresses for later sessions. A failure to write is ignored.
    pub(crate) fn save_peers(&self) {
        let mut peers = self.config.peers();
        if peers.refresh(self.chain()) {
            peers.save().ok();
        }
    }

    pub(crate) fn save_cache(&mut self) {
        if !self.keeps_cache
            && self.history.blocks.len() >= self.cached_blocks + limits::CACHE_AFTER_BLOCKS
        {
            // The error is dropped, because a missing cache only costs time.
            self.history.save(&log_cache(&self.config)).ok();
            self.cached_blocks = self.history.blocks.len();
        }
    }
}

fn log_cache(config: &Config) -> PathBuf {
    config.cache.join("log")
}
