//! A running summary of the history, from which the coordinator decides how to go on.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::history::{
    Cause, FaultKind, HostId, Line, LostServer, Micros, Purpose, Record, Reply, Signature, View,
};

#[derive(Default)]
pub struct Observations {
    pub ready: BTreeSet<u32>,
    pub finished: BTreeSet<u32>,
    /// The places that could not go on, and why.
    pub failures: Vec<(u32, String)>,
    pub lost_servers: Vec<LostServer>,
    pub view: View,
    /// The index of each signature in the log.
    pub signatures: HashMap<Signature, u64>,
    /// The signatures that are confirmed, and not in the log up to the view's height.
    pub unordered: BTreeSet<Signature>,
    /// Every signature whose detection a host has accepted.
    pub accepted: BTreeSet<Signature>,
    /// The outbreaks that have been detected.
    pub detected: BTreeSet<u32>,
    pub last_detection: Micros,
    /// Infections that have not been announced yet, by the worm's step.
    pub infections: BTreeMap<usize, Vec<HostId>>,
    pub legit_sent: u64,
    pub legit_blocked: u64,
}

impl Observations {
    pub fn observe(&mut self, Line { t, place, record }: Line) {
        match record {
            Record::Ready { .. } => drop(self.ready.insert(place)),
            Record::Finished {} => drop(self.finished.insert(place)),
            Record::Failed { error } => self.failures.push((place, error)),
            Record::LostServer(server) => self.lost_servers.push(server),
            Record::View(view) if view.supersedes(&self.view) => {
                self.view = view;
                let ordered =
                    |it: &_| self.signatures.get(it).is_some_and(|&i| i <= self.view.height);
                self.unordered.retain(|signature| !ordered(signature));
            }
            Record::Confirmed { confirmation, .. } => {
                let index = self.signatures.get(&confirmation.signature);
                if index.is_none_or(|&index| index > self.view.height) {
                    self.unordered.insert(confirmation.signature);
                }
            }
            Record::Entry { entry, .. } => {
                if let Some(signature) = entry.to_signature() {
                    self.signatures.entry(signature).or_insert(entry.index);
                }
            }
            Record::Fault { cause: Cause::Step(step), kind: FaultKind::Infected, hosts } => {
                self.infections.entry(step).or_default().extend(hosts);
            }
            Record::Detection { call, needs } => {
                if let Purpose::Outbreak(outbreak) = call.purpose {
                    self.detected.insert(outbreak);
                    self.last_detection = self.last_detection.max(t);
                    let accepted = needs.into_iter().filter(|_| call.reply == Reply::Reported);
                    self.accepted.extend(accepted.map(|bug| Signature::new(call.service(), &bug)));
                }
            }
            Record::Check { call } if call.purpose == Purpose::Legit => {
                self.legit_sent += 1;
                self.legit_blocked += u64::from(matches!(call.reply, Reply::Block { .. }));
            }
            _ => {}
        }
    }

    pub fn is_logged(&self, signature: &Signature) -> bool {
        self.signatures.contains_key(signature)
    }

    pub fn accepted_are_logged(&self) -> bool {
        self.accepted.iter().all(|signature| self.is_logged(signature))
    }
}
