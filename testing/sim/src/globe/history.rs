//! Gives a fleet a long log before it starts, sealed with its members' keys.

use cordon_host::{LoggedBlock, Record};
use cordon_ledger::{
    BATCH_ENTRIES_MAX, Batch, Block, BuildId, Candidate, Digest, Entry, Epoch, Phase, Round,
    Signature,
};
use cordon_store::Store;

use crate::World;
use crate::seals::{KeyName, key};

/// Real bugs are named by hashes, and a table of them is cheap to copy only because of that.
fn old_signature(number: u32) -> Entry {
    let bug = Digest::of("old bug", &number).0.as_chunks().0[0];
    Entry::Signature(Signature { build: BuildId(0), bug })
}

impl World {
    pub(super) fn write_history(&mut self, signatures: u32) {
        let mut records = Vec::new();
        for entries in Vec::from_iter((0..signatures).map(old_signature)).chunks(BATCH_ENTRIES_MAX)
        {
            let block = self.sealed(Batch::select(entries).expect("it has entries"));
            let installed = self.checker.add_history(block);
            records.push(Record::Block(LoggedBlock::new(&installed, 0)));
            // Hosts search for any evidence that they lack, so they get placeholders.
            for signature in installed.block.batch.signatures() {
                let candidate = Candidate { signature, input: Default::default(), reports: vec![] };
                records.push(Record::Candidate(installed.height, candidate));
                for replica in self.chain().evidence_replicas(signature) {
                    self.crowd().evidence.entry(replica).or_default().push(signature);
                }
            }
        }
        for machine in &self.machines {
            let (chain, host) = (self.chain(), machine.host);
            let keeps = |it| chain.committee().has(host) || chain.is_evidence_replica(host, it);
            let own =
                records.iter().filter(|it| it.candidate().is_none_or(|it| keeps(it.1.signature)));
            let mut store = Store::open(machine.disk.clone(), [7; 32]).expect("it is empty").0;
            own.for_each(|record| store.append(record));
            store.flush().run(true).expect("the disk is sound");
        }
    }

    fn sealed(&self, batch: Batch) -> Block {
        let (chain, committee) = (self.chain(), self.chain().committee());
        let vote = chain.vote(Round(0), Phase::Precommit, Some(chain.head(&batch)));
        let seal = |host| key(KeyName::Term(host, Epoch(0))).seal(chain.fleet().id(), &vote);
        let seals = committee.gather(committee.seats().zip(committee.hosts().map(seal)));
        Block::new(batch, Round(0), seals.expect("every seat has sealed"))
    }
}
