//! Asks many hosts the same question, and collects one reply from each.
//!
//! Each host is asked directly, so none can answer for another, and no member carries the fleet's replies. That
//! costs a key derivation for each host, so a large survey is split over *lanes*, each with a thread and a socket.

use std::collections::{BTreeMap, BTreeSet};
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
}

impl<T> Survey<'_, T> {
    fn run(&self, peer: &mut Peer, mut silent: BTreeSet<Ask>) -> Vec<(HostId, T)> {
        let mut answers = Vec::with_capacity(silent.len());
        for pass in 1..=self.passes {
            let wait = if pass < self.passes {
                self.timeout.min(limits::SURVEY_PASS_GAP)
            } else {
                self.timeout
            };
            let asks = Vec::from_iter(silent.iter().copied());
            let mut bursts = asks.chunks(limits::SURVEY_BURST_HOSTS).peekable();
            while let Some(burst) = bursts.next() {
                for &ask in burst {
                    peer.send(Some(self.fleet), [ask.0], &(self.question)(ask));
                }
                let gap = bursts.peek().map_or(wait, |_| limits::SURVEY_BURST_GAP);
                let mut until = Instant::now() + gap;
                while !silent.is_empty()
                    && let Some(received) = peer.receive(Some(self.fleet), until)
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
        let read = |host, message| Some((0, read(host, message)?));
        BTreeMap::from_iter(self.survey_each(hosts, 1, |_| question.clone(), passes, read))
    }

    /// Like [`Self::survey`], with `count` questions of its own for each host. `read` says which was answered.
    pub(crate) fn survey_each<T: Send>(
        &mut self,
        hosts: &[HostId],
        count: usize,
        question: impl Fn(Ask) -> Message + Sync,
        passes: u32,
        read: impl Fn(HostId, Message) -> Option<(usize, T)> + Sync,
    ) -> Vec<(HostId, T)> {
        let timeout = self.reply_timeout();
        let (fleet, lanes) = self.lanes(hosts.len() >= limits::SURVEY_LANES_FROM);
        let survey = &Survey { fleet, question: &question, read: &read, passes, timeout };
        let width = lanes.len();
        let share = |lane| {
            let own = hosts.iter().filter(|host| host.0 as usize % width == lane);
            own.flat_map(|&host| (0..count).map(move |number| (host, number))).collect()
        };
        std::thread::scope(|scope| {
            let run = |(lane, peer)| scope.spawn(move || survey.run(peer, share(lane)));
            let threads = Vec::from_iter(lanes.into_iter().enumerate().map(run));
            threads.into_iter().flat_map(|it| it.join().expect("a survey does not panic")).collect()
        })
    }

    /// Finds out which of these silent hosts speak another wire version, and which version that is.
    pub(crate) fn query_other_versions(&mut self, hosts: &[HostId]) -> BTreeMap<HostId, u8> {
        let address = |&host: &HostId| Some((host, self.chain().fleet().get(host)?.address()));
        let hosts = Vec::from_iter(hosts.iter().filter_map(address));
        self.peer.other_versions.clear();
        let mut bursts = hosts.chunks(limits::SURVEY_BURST_HOSTS).peekable();
        while let Some(burst) = bursts.next() {
            burst.iter().for_each(|&(_, address)| self.peer.greet(address));
            let is_last = bursts.peek().is_none();
            let until = Instant::now()
                + if is_last { self.reply_timeout() } else { limits::SURVEY_BURST_GAP };
            while self.receive(until).is_some() {}
        }
        let version = |(host, at)| Some((host, *self.peer.other_versions.get(&at)?));
        hosts.into_iter().filter_map(version).collect()
    }

    /// Surveys hosts with a recovery query, which each answers with its height and its health.
    pub(crate) fn query_presence(
        &mut self,
        hosts: &[HostId],
        passes: u32,
    ) -> BTreeMap<HostId, Presence> {
        let asked = rand::random();
        self.survey(hosts, &Message::RecoveryQuery { nonce: asked }, passes, |_, message| {
            match message {
                Message::Present { nonce, presence, .. } if nonce == asked => Some(presence),
                _ => None,
            }
        })
    }
}
