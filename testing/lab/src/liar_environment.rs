//! The liars' [`Environment`] in the lab. It answers from the control block, the fixtures, and the
//! key folders of the hosts on this machine.

use std::cell::OnceCell;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use cordon_agent::setup::{Secret, module_path};
use cordon_agent::{Config, KeyFolder};
use cordon_control_block::{ControlBlock, Counter, Outbreak, Role};
use cordon_fixtures::fresh;
use cordon_ledger::{Build, BuildId, Chain, HostId, SecretKey, Signature};
use cordon_liars::{Environment, Sample};
use cordon_sandbox::Program;

use crate::fleet::layout;

/// With f+1 reports, a candidate of this size is about one datagram long.
const HARMLESS_BYTES: usize = 400;

pub struct LabEnvironment {
    control_block: Arc<ControlBlock>,
    me: u32,
    homes: PathBuf,
    modules: Vec<PathBuf>,
    code_cache: Option<PathBuf>,
    tolerated: OnceCell<Option<(Signature, Bytes)>>,
    /// The fixture service that has the fresh bugs.
    fixture: OnceCell<Option<Program>>,
}

impl LabEnvironment {
    pub fn new(control_block: Arc<ControlBlock>, me: u32, config: &Config, dir: &Path) -> Self {
        let (modules, code_cache) = (config.modules.clone(), config.code_cache.clone());
        let (homes, tolerated) = (layout::homes(dir), OnceCell::new());
        Self { control_block, me, homes, modules, code_cache, tolerated, fixture: OnceCell::new() }
    }

    fn load(&self, build: &Build) -> Option<Program> {
        let path = module_path(self.modules.first()?, build.module.digest);
        Program::load(&path, self.code_cache.as_ref()?).ok()
    }

    fn find_tolerated(&self, (build, state): (BuildId, &Build)) -> Option<(Signature, Bytes)> {
        let program = self.load(state)?;
        let (bug, request) = program.tolerated_request().ok()??;
        Some((Signature { build, bug }, Bytes::copy_from_slice(request)))
    }
}

impl Environment for LabEnvironment {
    fn roles_version(&self) -> u64 {
        self.control_block.roles_version()
    }

    fn role(&self, HostId(host): HostId) -> Role {
        if host < self.control_block.fleet().hosts {
            self.control_block.role(host)
        } else {
            Role::Honest
        }
    }

    fn identity(&self, host: HostId) -> SecretKey {
        Secret(self.control_block.fleet().secret(host.0)).signing()
    }

    /// Only the keys of hosts on this machine can be found.
    fn term_keys(&self, host: HostId) -> Vec<SecretKey> {
        let keys = KeyFolder::at(&self.homes.join(format!("{host}/keys"))).term_keys();
        keys.into_iter().flatten().map(|(_, key)| key).collect()
    }

    fn outbreak_signature(&self, chain: &Chain, outbreak: Outbreak) -> Option<Signature> {
        let signature = self.control_block.outbreak_signature(outbreak)?;
        let (build, _) =
            chain.services().live().find(|(_, b)| b.module.digest.0 == signature.program)?;
        Some(Signature { build, bug: signature.bug.try_into().ok()? })
    }

    fn sample(&self, chain: &Chain, sample: Sample, seed: u64) -> Option<(BuildId, Bytes)> {
        let fixture = chain.services().get(fresh::NAME).map(|service| service.active);
        let (build, input) = match sample {
            Sample::Harmless => {
                let any = chain.services().live().next().map(|(build, _)| build);
                let input =
                    cordon_fixtures::service(fresh::NAME)?.request(None, seed, HARMLESS_BYTES);
                (fixture.or(any)?, input)
            }
            Sample::Costly { bytes } => (fixture?, fresh::costly_of_size(seed, bytes)),
            Sample::Exploit(bug) => (fixture?, fresh::variant(bug, seed)),
        };
        Some((build, input.into()))
    }

    fn exploit(&self, chain: &Chain, bug: u32) -> Option<(Signature, Bytes)> {
        let (build, input) = self.sample(chain, Sample::Exploit(bug), 0)?;
        let program = self.fixture.get_or_init(|| self.load(chain.services().build(build)?));
        let bug = *program.as_ref()?.run(&input).ok()?.bugs.first()?;
        Some((Signature { build, bug }, input))
    }

    fn tolerated(&self, chain: &Chain) -> Option<(Signature, Bytes)> {
        let find = || chain.services().live().find_map(|build| self.find_tolerated(build));
        self.tolerated.get_or_init(find).clone()
    }

    fn count(&self, counter: Counter, more: u64) {
        self.control_block.counter(self.me, counter).fetch_add(more, Relaxed);
    }
}
