//! What a restart finds on the disk that was still on its way to the log: the detections that the
//! host accepted, the signatures that it may have confirmed, and the certificates that it enforced.

use std::collections::BTreeMap;
use std::sync::Arc;

use cordon_committee::{Custody, WalRecord};
use cordon_ledger::{Certificate, Chain, ConfirmedSignatures, Digest, Sequence, Signature};

use crate::interface::{Record, SavedDetection};

#[derive(Default)]
pub(crate) struct Unordered {
    pub detections: Vec<SavedDetection>,
    /// The last [`Record::Unsettled`], until its detection has been read.
    mark: Option<(Digest, bool)>,
    pub custody: Custody,
    /// For each signature, the newest certificate that names it.
    certificates: BTreeMap<Signature, Arc<Certificate>>,
    newest: Option<Arc<Certificate>>,
}

impl Unordered {
    /// Takes each record in turn. `chain` is the log as far as it has been read.
    pub fn add(&mut self, chain: &Chain, record: &Record) {
        match record {
            Record::Detection(height, detection) => {
                // A detection of the same input on a later build is the result of replaying the
                // older one after an upgrade, and replaces it, even if it has no bugs left.
                let is_replaced = |signature: Signature, input: &[u8]| {
                    chain.services().overtaken_by(signature).is_some()
                        && (signature.build < detection.build
                            || chain.services().overtaken_by(signature) == Some(detection.build))
                        && input == detection.input
                };
                self.detections.retain(|SavedDetection { detection: old, mark, .. }| {
                    mark.is_some() || !old.signatures().any(|it| is_replaced(it, &old.input))
                });
                self.custody.forget(|old| is_replaced(old.signature, &old.input));
                let mark = self.mark.take().filter(|it| it.0 == detection.id());
                let (mark, was_current) = (mark.map(|it| it.0), mark.is_none_or(|it| it.1));
                self.detections.retain(|old| mark.is_none() || old.mark != mark);
                // The blocks before a snapshot are not read, so they cannot remove it later.
                if mark.is_some() || !detection.is_ordered(*height, chain) {
                    let (detection, saved_at) = (detection.clone(), *height);
                    self.detections.push(SavedDetection { detection, saved_at, mark, was_current });
                }
            }
            &Record::Unsettled { id, was_current } => self.mark = Some((id, was_current)),
            &Record::Settled(id) => self.detections.retain(|it| it.mark != Some(id)),
            Record::WalRecord(height, WalRecord::Proof(_, proof)) => {
                self.custody.on_saved(chain, *height, proof)
            }
            Record::Certificate(certificate) => {
                let certificate = Arc::new(certificate.clone());
                let height = Some(certificate.confirmation.height);
                let signatures = certificate.confirmation.signatures.iter();
                let signatures = signatures.filter(|&&it| chain.ordered_in(it) <= height);
                self.certificates.extend(signatures.map(|&it| (it, certificate.clone())));
                if self.newest.as_ref().is_none_or(|it| it.sequence() < certificate.sequence()) {
                    self.newest = Some(certificate);
                }
            }
            // Even a block that follows a gap in the log shows that its signatures are ordered.
            Record::Block(logged) => {
                for signature in logged.block.batch.signatures() {
                    self.custody.on_ordered(signature, logged.height);
                    let confirmed = self.certificates.get(&signature);
                    if confirmed.is_some_and(|it| it.confirmation.height < logged.height) {
                        self.certificates.remove(&signature);
                    }
                }
            }
            _ => {}
        }
    }

    pub fn on_installed(&mut self, chain: &Chain) {
        self.detections
            .retain(|it| it.mark.is_some() || !it.detection.is_ordered(it.saved_at, chain));
    }

    /// Checks the seals of the certificates that still matter, because the disk is not trusted to
    /// say what is enforced.
    pub fn confirmed(&self, chain: &Chain) -> ConfirmedSignatures {
        let open = self.certificates.iter().filter(|(signature, _)| chain.is_open(**signature));
        let all = open.map(|(_, certificate)| certificate).chain(&self.newest);
        let needed: BTreeMap<Sequence, _> = all.map(|it| (it.sequence(), it)).collect();
        let mut confirmed = ConfirmedSignatures::default();
        for certificate in needed.into_values() {
            if let Ok(verified) = Certificate::clone(certificate).verify_saved(chain) {
                confirmed.add(chain, verified);
            }
        }
        confirmed
    }
}
