//! Times an operator's changes to the fleet.

use bytes::Bytes;
use cordon_host::Input;
use cordon_ledger::{Command, Digest, Module, Time, chunk_hashes};
use rand::seq::IndexedRandom;

use super::Globe;
use crate::deadlines::PATIENCE;
use crate::network::up_to;
use crate::{Broken, Promise, ms};

const JOINERS: u32 = 10_000;
/// Every running host has its own record of each joiner, so only this many stay up to pass the requests on.
const FORWARDERS: usize = 300;
/// As `cordon join` does.
const ASK_EVERY: Time = ms(1500);

impl Globe {
    /// From the command until every host has the handover.
    pub(super) fn rotate(&mut self) -> Result<Time, Broken> {
        let epoch = self.world.chain().committee().epoch();
        self.world.command_rotation();
        let seated = self.wait("a handover", |world| world.chain().committee().epoch() > epoch)?;
        Ok(seated + self.catch_up()?)
    }

    /// From the command until every host has the build. The eligible hosts have it from the start.
    pub(super) fn add_build(&mut self) -> Result<Time, Broken> {
        let bytes = u32::from(self.conditions.build) * 1_000_000;
        let file = Bytes::from(vec![1; bytes as usize]);
        let module = Module { name: "large".into(), digest: Digest::of_bytes(&file), bytes };
        self.world.crowd().build =
            Some(crate::crowd::Build { digest: module.digest, hashes: chunk_hashes(&file), file });
        self.world.command(Command::Enrol(module));
        self.wait_for_each("all have the build", |host| host.build_in_use("large").is_some())
    }

    /// From the first request until the log has every joiner. They do not start.
    pub(super) fn join(&mut self) -> Result<Time, Broken> {
        let rest =
            [self.up.split_off(FORWARDERS.min(self.up.len())), std::mem::take(&mut self.liars)];
        self.stop(&rest.concat());
        let token = self.world.command_token(self.conditions.sites, JOINERS, 60 * PATIENCE, false);
        self.wait("a token", |world| !world.has_commands())?;
        self.catch_up()?;
        let mut waiting = Vec::from_iter((0..JOINERS).map(|_| self.world.request_to_join(token)));
        let began = self.now();
        while !waiting.is_empty() {
            Promise::Progress.holds(self.now() < began + 10 * PATIENCE, || {
                format!("{} have not joined", waiting.len())
            })?;
            for join in &waiting {
                let host = *self.up.choose(&mut self.world.rng).expect("some are up");
                let at = self.now() + up_to(ASK_EVERY, &mut self.world.rng);
                self.world.crowd().post(at, host, Input::Join(Box::new(join.clone())));
            }
            self.run_for(ASK_EVERY)?;
            waiting.retain(|join| self.world.chain().fleet().granted(join).is_none());
        }
        Ok(self.now() - began)
    }
}
