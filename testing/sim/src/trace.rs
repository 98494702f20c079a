//! Short, readable lines for a run's trace.

use cordon_host::committee::{self, WalRecord};
use cordon_host::{Message, Record, gossip};
use cordon_ledger::{Batch, Confirmation, Entry, Phase, Round, Signature};

use crate::sandbox;

/// Adds a line to the world's trace, if it keeps one.
macro_rules! note {
    ($world:expr, $($text:tt)*) => {
        if let Some(trace) = &mut $world.trace {
            trace(format_args!("{:>10.6} {}", $world.now.as_secs_f64(), format_args!($($text)*)));
        }
    };
}
pub(crate) use note;

pub(crate) fn entry(entry: &Entry) -> String {
    match entry {
        Entry::Signature(it) if it.build.0 > 0 => {
            format!("bug {}/{}", sandbox::number(*it), it.build.0)
        }
        Entry::Signature(signature) => format!("bug {}", sandbox::number(*signature)),
        Entry::Accept(accept) => format!("accept h{} for epoch {}", accept.host, accept.epoch),
        Entry::Replace { host, .. } => format!("replace h{host}"),
        Entry::Join(join) => format!("join {}", join.applicant.name),
        Entry::Draw { .. }
        | Entry::Redraw { .. }
        | Entry::Expire { .. }
        | Entry::Lapse { .. }
        | Entry::Checkpoint(_)
        | Entry::Command(_) => entry.kind().to_owned(),
    }
}

fn list(items: impl Iterator<Item = String>) -> String {
    format!("[{}]", items.collect::<Vec<_>>().join(", "))
}

pub(crate) fn batch(batch: &Batch) -> String {
    list(batch.entries().iter().map(entry))
}

pub(crate) fn signatures(all: &[Signature]) -> String {
    list(all.iter().map(|&signature| entry(&Entry::Signature(signature))))
}

fn confirmation(of: &Confirmation) -> String {
    format!("{} at #{} {}", of.sequence, of.height, signatures(&of.signatures))
}

pub(crate) fn vote(round: Round, phase: Phase, of: Option<&Batch>) -> String {
    format!("r{round} {phase:?} {}", of.map_or("nil".to_owned(), batch))
}

pub(crate) fn message(message: &Message) -> String {
    use committee::Message::*;
    match message {
        Message::Committee(Ballot(ballot)) => {
            let of = |at: u8| ballot.batches.get(usize::from(at));
            let votes = ballot.votes.iter().map(|v| vote(v.round, v.phase, v.batch.and_then(of)));
            format!("Ballot #{} {}", ballot.height, votes.collect::<Vec<_>>().join("; "))
        }
        Message::Committee(Polka { height, polka }) => {
            format!("Polka #{height} r{} {}", polka.round, batch(&polka.batch))
        }
        Message::Committee(Confirm { list, .. }) => format!("Confirm {}", confirmation(list)),
        Message::Committee(cordon_host::committee::Message::Holds(holds)) => {
            format!("Holds {}", signatures(&holds.signatures))
        }
        Message::Committee(Countersign { digest, .. }) => format!("Countersign {digest:?}"),
        Message::Gossip(gossip::Message::Certificate(certificate)) => {
            format!("Certificate {}", confirmation(&certificate.confirmation))
        }
        Message::Gossip(gossip::Message::Voucher(it)) => {
            format!("Voucher {}", signatures(&[it.signature]))
        }
        Message::Gossip(gossip::Message::HandBack(it)) => {
            format!("HandBack {}", signatures(&[it.signature]))
        }
        Message::Committee(cordon_host::committee::Message::Replayed(_, seals)) => {
            format!("Replayed {}", signatures(&Vec::from_iter(seals.iter().map(|it| it.0))))
        }
        Message::Committee(WantProofs(all)) => {
            format!("WantProofs {}", list(all.iter().map(entry)))
        }
        Message::Committee(WantCandidates(all)) => format!("WantCandidates {}", signatures(all)),
        Message::Committee(Proof(proved, committee::Proof::Candidate(_))) => {
            format!("Candidate of {}", entry(proved))
        }
        Message::Committee(Proof(proved, _)) => format!("Proof {}", entry(proved)),
        Message::Committee(Heartbeat { height, reconfiguration_votes, .. }) => {
            format!(
                "Heartbeat #{height} {}",
                list(
                    reconfiguration_votes
                        .iter()
                        .map(|reconfiguration_vote| entry(&reconfiguration_vote.0))
                )
            )
        }
        Message::Committee(Accuse(proof)) => format!("Accuse seat {}", proof.seat),
        Message::Gossip(gossip::Message::Blocks { first, blocks, .. }) => {
            format!("Blocks #{first} {}", list(blocks.iter().map(|block| batch(&block.batch))))
        }
        Message::Gossip(gossip::Message::Pulse(pulse)) => format!("Pulse {}", pulse.clock()),
        Message::Gossip(gossip::Message::Beat(_, beat)) => format!("Beat {}", beat.clock),
        Message::Gossip(gossip::Message::HashedPulse(pulse, ends)) => {
            format!("HashedPulse {}, {} ends", pulse.clock(), ends.len())
        }
        Message::Gossip(gossip::Message::HashedBeat(_, beat, _)) => {
            format!("HashedBeat {}", beat.clock)
        }
        Message::Gossip(gossip::Message::Answer(it)) => {
            let pulse = it.pulse.as_ref().map(gossip::Pulse::clock);
            format!("Answer #{}, clock {:?}, pulse {pulse:?}", it.height, it.clock)
        }
        Message::Gossip(other) => format!("{other:?}"),
        Message::Intake(other) => {
            let text = format!("{other:?}");
            let name = text.split('(').next().unwrap_or_default();
            format!("{name} bug {}", sandbox::number(other.signature()))
        }
        Message::Freshness(cordon_host::freshness::Message::FreshnessCertificate(
            freshness_certificate,
        )) => {
            format!(
                "Freshness certificate for epoch {} at {:?}",
                freshness_certificate.epoch, freshness_certificate.progress
            )
        }
        Message::Transfer(other) => format!("{other:?}").chars().take(60).collect(),
        Message::RecoveryQuery { .. } => "RecoveryQuery".to_owned(),
        Message::Present { presence, .. } => format!("{presence:?}"),
        Message::Submit(submitted) => format!("Submit {}", entry(submitted)),
        Message::WantEvidence(of) => format!("WantEvidence bug {}", sandbox::number(*of)),
        Message::Evidence(candidate) => {
            format!("Evidence bug {}", sandbox::number(candidate.signature))
        }
        other => format!("{other:?}"),
    }
}

pub(crate) fn record(record: &Record) -> String {
    match record {
        Record::WalRecord(height, WalRecord::Vote(v)) => {
            format!("#{height} {}", vote(v.round, v.phase, v.batch.as_ref()))
        }
        Record::WalRecord(height, WalRecord::Lock(polka)) => {
            format!("#{height} r{} lock {}", polka.round, batch(&polka.batch))
        }
        Record::WalRecord(height, WalRecord::Proof(proved, _)) => {
            format!("#{height} proof {}", entry(proved))
        }
        Record::Candidate(height, candidate) => {
            format!("#{height} candidate of bug {}", sandbox::number(candidate.signature))
        }
        Record::Staged(_, it) => format!("staged bug {}", sandbox::number(it.signature)),
        Record::Certificate(it) => format!("certificate {}", confirmation(&it.confirmation)),
        Record::Block(logged) => format!("block #{}", logged.height),
        Record::Detection(_, it) => {
            format!("its detection of {}", signatures(&Vec::from_iter(it.signatures())))
        }
        other => format!("{other:?}"),
    }
}
