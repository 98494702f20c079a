//! Asks many hosts the same question, and collects one reply from each.
//!
//! Each host is asked directly, so none can answer for another, and no member carries the fleet's replies. A large
//! survey is split over several lanes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use cordon_host::{Message, Presence};
use cordon_ledger::{Fleet, HostId};

use crate::client::peer::{Peer, Received};
use crate::client::session::Session;
use crate::limits;

/// A host, and the number of one of the questions for it.
type Ask = (HostId, usize);

struct Survey<'a, T> {
    fleet: &'a Fleet,
    question: &'a (dyn Fn(Ask) -> Message + Sync),
    read: &'a (dyn Fn(HostId, Message) -> Option<(usize, T)> + Sync),
    passes: u32,
    timeout: Duration,
    /// Whether a reply may hold an input. No other survey waits for a long message, with which a liar could hold it up.
    has_long_replies: bool,
}

impl<T> Survey<'_, T> {
    fn run(&self, peer: &mut Peer, mut silent: BTreeSet<Ask>) -> Vec<(HostId, T)> {
        let mut answers = Vec::with_capacity(silent.len());
        let long_until =
            self.has_long_replies.then(|| Instant::now() + limits::LONG_REPLIES_TIMEOUT);
        for pass in 1..=self.passes {
            // Each pass asks in the same order, so no host is asked again much sooner than this.
            let next_pass = Instant::now() + self.timeout.min(limits::SURVEY_PASS_GAP);
            let asks = Vec::from_iter(silent.iter().copied());
            let mut bursts = asks.chunks(limits::SURVEY_BURST_HOSTS).peekable();
            while let Some(burst) = bursts.next() {
                for &ask in burst {
                    peer.send(Some(self.fleet), [ask.0], &(self.question)(ask));
                }
                let gap = Instant::now() + limits::SURVEY_BURST_GAP;
                let mut until = match bursts.peek() {
                    Some(_) => gap,
                    None if pass < self.passes => gap.max(next_pass),
                    None => Instant::now() + self.timeout,
                };
                let is_last = bursts.peek().is_none();
                while !silent.is_empty()
                    && let Some(received) = peer.receive(Some(self.fleet), until).or_else(|| {
                        self.receive_long_reply(peer, &silent, long_until.filter(|_| is_last)?)
                    })
                {
                    if let Received::Message(from, message) = received
                        && let Some((number, answer)) = (self.read)(from, message)
                        && silent.remove(&(from, number))
                    {
                        answers.push((from, answer));
                        until = until.max(Instant::now() + limits::SURVEY_REPLY_GAP);
                    }
                }
            }
        }
        answers
    }

    /// Goes on receiving while a long message is on its way from one of the `silent` hosts.
    fn receive_long_reply(
        &self,
        peer: &mut Peer,
        silent: &BTreeSet<Ask>,
        until: Instant,
    ) -> Option<Received> {
        while Instant::now() < until && peer.long_senders().any(|it| silent.contains(&(it, 0))) {
            let received = peer.receive(Some(self.fleet), Instant::now() + self.timeout);
            if received.is_some() {
                return received;
            }
        }
        None
    }
}

fn other_versions(
    mut peer: Peer,
    hosts: Vec<(HostId, SocketAddr)>,
    timeout: Duration,
) -> BTreeMap<HostId, u8> {
    let mut bursts = hosts.chunks(limits::SURVEY_BURST_HOSTS).peekable();
    while let Some(burst) = bursts.next() {
        burst.iter().for_each(|&(_, address)| peer.greet(address));
        let until = Instant::now() + bursts.peek().map_or(timeout, |_| limits::SURVEY_BURST_GAP);
        while peer.receive(None, until).is_some() {}
    }
    hosts
        .into_iter()
        .filter_map(|(host, at)| Some((host, *peer.other_versions.get(&at)?)))
        .collect()
}

impl Session {
    /// Sends `question` to each host until `read` accepts a reply from it, up to `passes` times.
    /// Hosts that stay silent are left out of the result.
    pub(crate) fn survey<T: Send>(
        &mut self,
        hosts: &[HostId],
        question: &Message,
        passes: u32,
        read: impl Fn(HostId, Message) -> Option<T> + Sync,
    ) -> BTreeMap<HostId, T> {
        let asks = Vec::from_iter(hosts.iter().map(|&host| (host, 0)));
        let read = |host, message| Some((0, read(host, message)?));
        BTreeMap::from_iter(self.survey_each(
            &asks,
            |_| question.clone(),
            (passes, self.reply_timeout()),
            read,
        ))
    }

    /// Like [`Self::survey`], with any questions for each host. `read` says which was answered, and the last
    /// pass waits for `timeout`.
    pub(crate) fn survey_each<T: Send>(
        &mut self,
        asks: &[Ask],
        question: impl Fn(Ask) -> Message + Sync,
        (passes, timeout): (u32, Duration),
        read: impl Fn(HostId, Message) -> Option<(usize, T)> + Sync,
    ) -> Vec<(HostId, T)> {
        let (fleet, lanes) = self.lanes(asks.len() >= limits::SURVEY_LANES_FROM);
        let has_long_replies =
            asks.first().is_some_and(|&ask| matches!(question(ask), Message::WantEvidence(_)));
        let survey =
            &Survey { fleet, question: &question, read: &read, passes, timeout, has_long_replies };
        let width = lanes.len();
        let share =
            |lane| asks.iter().copied().filter(|ask| ask.0.0 as usize % width == lane).collect();
        std::thread::scope(|scope| {
            let run = |(lane, peer)| scope.spawn(move || survey.run(peer, share(lane)));
            let threads = Vec::from_iter(lanes.iter_mut().enumerate().map(run));
            threads.into_iter().flat_map(|it| it.join().expect("a survey does not panic")).collect()
        })
    }

    /// Begins to find out which of these silent hosts speak another wire version, and which version that is.
    /// The result waits for the answer.
    pub(crate) fn query_other_versions(
        &self,
        hosts: &[HostId],
    ) -> impl FnOnce() -> BTreeMap<HostId, u8> + use<> {
        let address = |&host: &HostId| Some((host, self.chain().fleet().get(host)?.address()));
        let hosts = Vec::from_iter(hosts.iter().filter_map(address));
        let (peer, timeout) = (self.another_peer(), self.reply_timeout());
        let search = std::thread::spawn(move || peer.map(|it| other_versions(it, hosts, timeout)));
        || search.join().expect("a survey does not panic").unwrap_or_default()
    }

    /// Surveys hosts with a recovery query, which each answers with its height and its health.
    pub(crate) fn query_presence(
        &mut self,
        hosts: &[HostId],
        passes: u32,
    ) -> BTreeMap<HostId, Presence> {
        self.query_presence_with(hosts, passes, |nonce| Message::RecoveryQuery { nonce })
    }

    /// The same, with any `question` that takes a nonce and has that answer.
    pub(crate) fn query_presence_with(
        &mut self,
        hosts: &[HostId],
        passes: u32,
        question: impl FnOnce(u64) -> Message,
    ) -> BTreeMap<HostId, Presence> {
        let asked = rand::random();
        self.survey(hosts, &question(asked), passes, |_, message| match message {
            Message::Present { nonce, presence, .. } if nonce == asked => Some(presence),
            _ => None,
        })
    }
}
