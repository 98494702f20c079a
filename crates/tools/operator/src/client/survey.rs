//! Asks many hosts the same question, and collects one reply from each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use cordon_host::{Message, Presence};
use cordon_ledger::HostId;

use crate::client::session::Session;
use crate::limits;

impl Session {
    /// Sends `question` to each host until `read` accepts a reply from it, up to `passes` times.
    /// Hosts that stay silent are left out of the result.
    pub(crate) fn survey<T>(
        &mut self,
        hosts: &[HostId],
        question: &Message,
        passes: u32,
        read: impl FnMut(HostId, Message) -> Option<T>,
    ) -> BTreeMap<HostId, T> {
        self.survey_each(hosts, |_| question.clone(), passes, read)
    }

    /// Like [`Self::survey`], with a question of its own for each host.
    pub(crate) fn survey_each<T>(
        &mut self,
        hosts: &[HostId],
        question: impl Fn(HostId) -> Message,
        passes: u32,
        mut read: impl FnMut(HostId, Message) -> Option<T>,
    ) -> BTreeMap<HostId, T> {
        let mut answers = BTreeMap::new();
        let mut silent: BTreeSet<HostId> = hosts.iter().copied().collect();
        for _ in 0..passes {
            let to: Vec<HostId> = silent.iter().copied().collect();
            let mut bursts = to.chunks(limits::SURVEY_BURST_HOSTS).peekable();
            while let Some(burst) = bursts.next() {
                burst.iter().for_each(|&host| self.send([host], question(host)));
                let gap = if bursts.peek().is_some() {
                    limits::SURVEY_BURST_GAP
                } else {
                    self.reply_timeout()
                };
                let until = Instant::now() + gap;
                while !silent.is_empty()
                    && let Some((from, message)) = self.receive(until)
                {
                    if let Some(answer) = read(from, message).filter(|_| silent.remove(&from)) {
                        answers.insert(from, answer);
                    }
                }
            }
        }
        answers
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
                Message::Present { nonce, presence } if nonce == asked => Some(presence),
                _ => None,
            }
        })
    }
}
