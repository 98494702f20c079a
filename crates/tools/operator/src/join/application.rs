//! Applies to join: asks hosts to get the request into the log, until enough of them agree on the
//! outcome.
//!
//! Any host may lie or lag, so no single answer is final. The joining host takes itself for
//! enrolled only when it has read its enrolment in the log.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use cordon_ledger::{Digest, HostId, Join};
use cordon_link::BootstrapPeer;
use cordon_link::discovery::{EnrolmentState, Question};
use rand::seq::IteratorRandom;

use crate::client::peer::{Peer, Received};
use crate::limits;
use crate::unknown::Unknown;

/// An enrolment that hosts have reported, and that has yet to be checked against the log.
pub(super) struct JoinGrant {
    pub host: HostId,
    pub fleet: Digest,
    /// The hosts that reported it.
    pub sources: Vec<BootstrapPeer>,
}

pub(super) struct Application {
    join: Box<Join>,
    seeds: Vec<String>,
    deadline: Instant,
    /// The sources of the last grant, if the log did not confirm that grant.
    distrusted: BTreeSet<SocketAddr>,
}

/// Each host's latest answer.
#[derive(Default)]
struct Answers(BTreeMap<SocketAddr, (BootstrapPeer, EnrolmentState)>);

impl Answers {
    /// Among the answers for which `is_kind` holds, the one that most hosts gave, with those hosts.
    fn commonest(
        &self,
        is_kind: fn(&EnrolmentState) -> bool,
    ) -> Option<(&EnrolmentState, Vec<BootstrapPeer>)> {
        let with = |wanted: &EnrolmentState| {
            let same = self.0.values().filter(|(_, state)| state == wanted);
            same.map(|(peer, _)| *peer).collect::<Vec<_>>()
        };
        let of_kind = self.0.values().map(|(_, state)| state).filter(|it| is_kind(it));
        of_kind.map(|state| (state, with(state))).max_by_key(|(_, peers)| peers.len())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("refused: {0}")]
pub(super) struct Refusal(String);

impl Application {
    pub fn new(join: Join, seeds: &[String], deadline: Instant) -> Self {
        Self { join: Box::new(join), seeds: seeds.to_vec(), deadline, distrusted: BTreeSet::new() }
    }

    /// Has the next attempt ignore the sources of `grant`.
    pub fn distrust(&mut self, grant: &JoinGrant) {
        self.distrusted = grant.sources.iter().map(|peer| peer.address).collect();
    }

    /// Returns once hosts report an enrolment, and fails if most of them refuse it. With
    /// `is_founding`, the only peer is `cordon init`, so its answer is enough.
    pub fn submit(&mut self, peer: &mut Peer, is_founding: bool) -> Result<JoinGrant> {
        let (mut answers, mut submit_at) = (Answers::default(), Instant::now());
        let (mut granted_at, mut refused_at) = (None, None);
        let mut distrusted = std::mem::take(&mut self.distrusted);
        // If no other host has settled the matter by this time, the distrusted hosts get another
        // chance.
        let forgive_at = Instant::now() + 4 * limits::JOIN_SETTLE;
        while Instant::now() < self.deadline {
            distrusted.retain(|_| Instant::now() < forgive_at);
            let pending =
                answers.0.iter().filter(|(_, answer)| answer.1 == EnrolmentState::Pending);
            let pending = pending.map(|(&address, _)| address).choose(&mut rand::rng());
            if let Some(address) = pending.filter(|_| submit_at <= Instant::now()) {
                peer.ask(address, &self.question(true));
                submit_at = Instant::now() + limits::JOIN_SUBMIT_EVERY;
            }
            self.round(peer, &mut answers, &distrusted);

            let has_settled = |since: &mut Option<Instant>| {
                since.get_or_insert_with(Instant::now).elapsed() > limits::JOIN_SETTLE
            };
            if let Some((&EnrolmentState::Enrolled { host, fleet }, sources)) =
                answers.commonest(|it| matches!(it, EnrolmentState::Enrolled { .. }))
            {
                if is_founding || sources.len() > 1 || has_settled(&mut granted_at) {
                    return Ok(JoinGrant { host, fleet, sources });
                }
                continue;
            }
            match answers.commonest(|it| matches!(it, EnrolmentState::Refused(_))) {
                Some((EnrolmentState::Refused(why), peers))
                    if 2 * peers.len() > answers.0.len() =>
                {
                    if has_settled(&mut refused_at) {
                        bail!(Refusal(why.escape_default().to_string().replace("\\'", "'")));
                    }
                }
                _ => refused_at = None,
            }
        }
        if answers.0.is_empty() {
            peer.check_versions()?;
        }
        match (answers.0.is_empty(), is_founding) {
            (true, true) => bail!(
                "`cordon init` does not answer; if it has ended, use a token from `cordon token create`. {}",
                peer.tried(&self.seeds)
            ),
            (true, false) => bail!(
                "no current host answers; see that UDP gets from here to the fleet, or name a host with --seed. {}",
                peer.tried(&self.seeds)
            ),
            (false, true) => bail!(Unknown(
                "`cordon init` is still waiting for other founders; run this again".into()
            )),
            (false, false) => bail!(Unknown(
                "the committee has not enrolled this host, though it still may; `cordon status` \
                 says whether it is paused. Run this again"
                    .into()
            )),
        }
    }

    fn question(&self, submit: bool) -> Question {
        Question::Join { join: self.join.clone(), submit }
    }

    /// Asks a few more hosts about the request, and records their answers.
    fn round(&self, peer: &mut Peer, answers: &mut Answers, distrusted: &BTreeSet<SocketAddr>) {
        for address in peer.bootstrap.next_addresses(limits::JOIN_HOSTS_PER_ROUND) {
            peer.ask(address, &self.question(false));
        }
        let until =
            Instant::now() + Duration::from_millis(rand::random_range(limits::JOIN_ROUND_MS));
        while let Some(received) = peer.receive(None, until) {
            if let Received::Answer(from, answer) = received
                && let Some(state) = answer.state.filter(|_| !distrusted.contains(&from.address))
            {
                answers.0.insert(from.address, (from, state));
            }
        }
        // A full table of peers reuses provisional ids, so answers from hosts that have lost theirs
        // are dropped.
        answers.0.retain(|_, (from, _)| {
            peer.bootstrap.by_provisional_id(from.provisional_id) == Some(*from)
        });
    }
}
