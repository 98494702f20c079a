//! Runs the lab's liars, which play the same roles here as on real processes.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use cordon_host::{Host, Protocol, Setup};
use cordon_ledger::{BuildId, Chain, Epoch, HostId, SecretKey, Signature};
use cordon_liars::{Counter, Environment, Liar, Outbreak, Role, Sample};
use rustc_hash::FxHashMap;

use crate::seals::{KeyName, key};
use crate::{World, sandbox};

const FIRST_FIXTURE_BUG: u32 = 600_000;
/// Liars pool their keys for this many terms.
const TERMS: u64 = 8;

#[derive(Clone, Default)]
pub(crate) struct Roles {
    assigned: Arc<FxHashMap<HostId, Role>>,
    are_held: Arc<AtomicBool>,
}

impl Roles {
    pub fn wrap(&self, host: Host, setup: &Setup) -> Box<dyn Protocol> {
        match self.assigned.get(&setup.me) {
            None | Some(Role::Honest) => Box::new(host),
            _ => Box::new(Liar::new(host, setup, Box::new(self.clone()))),
        }
    }

    /// While the roles are held, their hosts are correct.
    pub fn hold(&self, are_held: bool) {
        self.are_held.store(are_held, Relaxed);
    }

    pub fn are_held(&self) -> bool {
        self.are_held.load(Relaxed)
    }
}

impl World {
    /// The host plays `role` from its next start. Assign every role before starting any host.
    pub fn assign_role(&mut self, host: HostId, role: Role) {
        self.corrupt(host);
        crate::trace::note!(self, "h{host} plays {role:?}");
        Arc::make_mut(&mut self.adversary.roles.assigned).insert(host, role);
    }
}

impl Environment for Roles {
    fn roles_version(&self) -> u64 {
        self.are_held().into()
    }

    fn role(&self, host: HostId) -> Role {
        self.assigned.get(&host).copied().filter(|_| !self.are_held()).unwrap_or_default()
    }

    fn identity(&self, host: HostId) -> SecretKey {
        key(KeyName::Identity(host, 0))
    }

    fn term_keys(&self, host: HostId) -> Vec<SecretKey> {
        (0..TERMS).map(|epoch| key(KeyName::Term(host, Epoch(epoch)))).collect()
    }

    /// Scripts number their bugs from 1.
    fn outbreak_signature(&self, chain: &Chain, _: Outbreak) -> Option<Signature> {
        (1..)
            .map(|bug| sandbox::active_signature(chain, bug))
            .find(|&signature| chain.is_open(signature))
    }

    fn sample(&self, _: &Chain, sample: Sample, seed: u64) -> Option<(BuildId, Bytes)> {
        let bug = match sample {
            Sample::Exploit(bug) => FIRST_FIXTURE_BUG + bug % 100_000,
            Sample::Harmless | Sample::Costly { .. } => sandbox::FIRST_FAKE,
        };
        Some((BuildId(0), sandbox::input(bug, seed as u32)))
    }

    fn exploit(&self, chain: &Chain, bug: u32) -> Option<(Signature, Bytes)> {
        let (_, input) = self.sample(chain, Sample::Exploit(bug), 0)?;
        Some((sandbox::signature(FIRST_FIXTURE_BUG + bug % 100_000), input))
    }

    fn tolerated(&self, _: &Chain) -> Option<(Signature, Bytes)> {
        None
    }

    fn count(&self, _: Counter, _: u64) {}
}
