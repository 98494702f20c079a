//! Builds the false candidates, entries, blocks and certificates that liars send.

use std::sync::Arc;

use bytes::Bytes;
use cordon_control_block::Role;
use cordon_host::{Message, gossip, intake};
use cordon_ledger::{
    Batch, Block, BuildId, Candidate, Certificate, Chain, Committee, Confirmation, Digest, Entry,
    Height, HostId, LogIndex, Phase, Quorum, Report, Round, Seal, Seat, SecretKey, Signature,
    Statement,
};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::Context;

/// The hosts that endorse one liar's candidates, by ascending id.
pub(crate) struct Endorsers(Vec<(HostId, SecretKey)>);

impl Endorsers {
    pub fn alone(cx: &Context) -> Self {
        Self(vec![(cx.me(), cx.state.env.identity(cx.me()))])
    }

    /// The f+1 junk liars that rank best as witnesses for this host, or as many as there are.
    pub fn best(cx: &Context, build: BuildId) -> Self {
        let env = &cx.state.env;
        let liars = by_rank(cx, build).filter(|&host| matches!(env.role(host), Role::Junk(_)));
        Self::of(cx, liars.map(|host| (host, env.identity(host))))
    }

    /// This host's assigned witnesses. Use it only for a true bug. Any correct witness would report
    /// such a bug if asked, so these reports stand in for ones that the liar gathered beforehand.
    pub fn witnesses(cx: &Context, build: BuildId) -> Self {
        Self::of(cx, by_rank(cx, build).map(|host| (host, cx.state.env.identity(host))))
    }

    /// The best-ranked witnesses, honest or not. Their reports are sealed with this host's key, so
    /// they are invalid.
    pub fn impersonated(cx: &Context, build: BuildId) -> Self {
        let key = cx.state.env.identity(cx.me());
        Self::of(cx, by_rank(cx, build).map(|host| (host, key.clone())))
    }

    fn of(cx: &Context, hosts: impl Iterator<Item = (HostId, SecretKey)>) -> Self {
        let mut endorsers: Vec<_> = hosts.take(cx.chain().committee().weak_quorum()).collect();
        endorsers.sort_by_key(|(host, _)| *host);
        Self(endorsers)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn endorse(&self, chain: &Chain, signature: Signature, input: Bytes) -> Candidate {
        let statement = Statement::Report { signature, input: Digest::of_bytes(&input) };
        let report = |(host, key): &(HostId, SecretKey)| Report {
            host: *host,
            seal: key.seal(chain.fleet().id(), &statement),
        };
        Candidate { signature, input, reports: self.0.iter().map(report).collect() }
    }
}

/// This host, unless it is a member, and then its witnesses for `build` from the best rank down.
fn by_rank<'a>(cx: &Context<'a>, build: BuildId) -> impl Iterator<Item = HostId> + use<'a> {
    let (chain, me) = (cx.chain(), cx.me());
    Some(me)
        .filter(|&me| !chain.committee().has(me))
        .into_iter()
        .chain(intake::witnesses(chain, me, build))
}

/// A signature that no input trips. Liars that use the same `salt` at one height get the same one.
pub(crate) fn invented(chain: &Chain, salt: u64) -> Entry {
    let build = chain.services().live().next().map_or(BuildId(0), |(build, _)| build);
    let digest = Digest::of("cordon invented bug", &(chain.height(), salt));
    Entry::Signature(Signature { build, bug: digest.0.as_chunks().0[0] })
}

/// The position in the log of a forged block, and the committee that is to seem to have sealed it.
#[derive(Clone)]
pub(crate) struct BlockPosition {
    pub height: Height,
    pub previous: (LogIndex, Digest),
    pub committee: Arc<Committee>,
}

impl BlockPosition {
    pub fn next(chain: &Chain) -> Self {
        let (height, committee) = (chain.height().next(), chain.committee().clone());
        Self { height, previous: chain.last(), committee }
    }

    /// Forges a block that holds an invented signature. Each of `keys` seals for its own seat, if
    /// it has one, and their seals are repeated to fill the other seats. The block is therefore
    /// valid if, and only if, 2f+1 of the keys have seats.
    pub fn forge(&self, chain: &Chain, keys: &[SecretKey], rng: &mut StdRng) -> Message {
        let (batch, round) = (Batch([invented(chain, 0)].into()), Round(0));
        let (epoch, head) = (self.committee.epoch(), Some(batch.after(self.previous).1));
        let (height, phase) = (self.height, Phase::Precommit);
        let vote = Statement::Vote { epoch, height, round, phase, head };
        let seal = |key: &SecretKey| (key.public(), key.seal(chain.fleet().id(), &vote));
        let sealed: Vec<_> = keys.iter().map(seal).collect();
        let own = |seat: Seat| {
            let key = self.committee.key_of(seat);
            Some((seat, sealed.iter().find(|(public, _)| *public == key)?.1))
        };
        let mut seals: Vec<_> = self.committee.seats().filter_map(own).collect();
        // One time in four, send only the valid seals, to expose a host that does not count them.
        if seals.is_empty() || rng.random_ratio(3, 4) {
            let others = self.committee.seats().filter(|&seat| own(seat).is_none());
            seals.extend(others.zip(sealed.iter().map(|(_, seal)| *seal).cycle()));
        }
        seals.truncate(self.committee.quorum());
        seals.sort();
        let signers = seals.iter().fold(0, |signers, (seat, _)| signers | 1 << seat.0);
        let certificate = Quorum::new(signers, seals.iter().map(|(_, seal)| *seal).collect());
        let blocks = vec![Block::new(batch, round, certificate)];
        Message::Gossip(gossip::Message::Blocks { first: height, blocks, more: false })
    }
}

/// Corrupts a valid block in one of the ways that a careless check would miss.
pub(crate) fn corrupt(chain: &Chain, block: &mut Block, rng: &mut StdRng) {
    let Quorum { signers, seals, .. } = &mut block.certificate;
    match rng.random_range(0..6) {
        0 => block.batch = Batch([invented(chain, rng.random())].into()),
        1 => block.batch = Batch([].into()),
        2 => block.round = block.round.next(),
        3 => *signers |= 1 << 127,
        4 => {
            seals.pop();
            *signers &= signers.wrapping_sub(1);
        }
        _ => seals.last_mut().into_iter().for_each(|seal| *seal = Seal::default()),
    }
}

/// Forges the next certificate of confirmation, for an invented signature. It reuses the seals of
/// the newest true certificate, if there is one, so that the receiver must verify them to reject
/// it.
pub(crate) fn forge_certificate(host: &cordon_host::Host, rng: &mut StdRng) -> Message {
    let cx = host.context();
    let signatures = invented(cx.chain, rng.random()).signature().into_iter().collect();
    let (sequence, height) = (cx.sequence().next(), cx.chain.height());
    let blank = || {
        let committee = cx.chain.committee();
        committee.gather(committee.seats().map(|seat| (seat, Seal::default()))).unwrap_or_default()
    };
    let quorum = cx.confirmed.newest(cx.chain).map_or_else(blank, |newest| newest.quorum.clone());
    let confirmation = Confirmation { sequence, height, signatures };
    Message::Gossip(gossip::Message::Certificate(Certificate { confirmation, quorum }))
}
