//! What hosts keep of checkpoints, and the blocks that they copy out of the log's order.

use cordon_host::{KeptCheckpoint, LoggedBlock};
use cordon_ledger::{Height, HostId, Installed};

use super::{Checker, Promise, Verdict};

impl Checker {
    /// The height of the last block that the host has started with, skipped to or had installed.
    pub fn installed_through(&mut self, host: HostId) -> Height {
        self.host_state(host).height
    }

    /// The block must be the log's, under a certificate that its signers did seal.
    pub fn on_copied(&mut self, host: HostId, copy: &LoggedBlock) -> Verdict {
        let height = copy.height;
        let known = self.log.get(height.0 as usize - 1).map(|logged| &logged.installed);
        let known =
            known.filter(|it| it.block.batch == copy.block.batch && it.previous == copy.previous);
        let known = known
            .ok_or_else(|| Promise::OneLog.broken(format!("h{host} copied a false #{height}")))?;
        let installed = Installed {
            block: copy.block.clone(),
            signers: copy.block.certificate.signers,
            ..known.clone()
        };
        self.check_certificate(host, &installed, copy.signers.clone())?;
        self.host_state(host).checked.insert(height);
        Ok(())
    }

    pub fn on_keep(&mut self, host: HostId, keep: &KeptCheckpoint) -> Verdict {
        let (state, height) = (&keep.state, keep.state.height());
        // The first host to install a block keeps its checkpoint before the checker has seen it.
        let signed = match self.log.get(height.0 as usize) {
            Some(logged) => logged.installed.block.batch.checkpoint(),
            None => self.chain.due_checkpoint(),
        };
        Promise::Checkpoints.holds(signed.is_some() && state.due_checkpoint() == signed, || {
            format!("h{host} has another state at #{height} than the log's")
        })?;
        if !keep.skipped {
            return Ok(());
        }
        self.transfers += u32::from(!self.lies(host));
        let host_state = self.host_state(host);
        host_state.height = height;
        let mut enforced =
            state.services().enforced().flat_map(|(_, build)| build.ordered.values());
        let checked = &self.hosts[host.0 as usize].checked;
        let unchecked = enforced.find(|&&index| {
            let blocks = self.log.partition_point(|logged| logged.installed.previous.0 < index);
            !checked.contains(&self.log[blocks - 1].installed.height)
        });
        Promise::Checkpoints.holds(unchecked.is_none(), || {
            format!("h{host} enforces entry {unchecked:?}, and never checked its certificate")
        })
    }
}
