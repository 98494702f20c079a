//! The first step of recovery: rebuilds a host's state from its records, oldest first.
//!
//! A power cut or a damaged disk may have lost any record, so every record must make sense without
//! those before it. A block that does not follow the log is left out, and is read once the log has
//! reached it (see [`super::stored_blocks`]).

use std::collections::BTreeMap;

use cordon_committee::{UnsealedVote, WalRecord};
use cordon_ledger::{
    Anchor, Certificate, CertificateKind, Chain, Command, Entry, Excerpt, Height, HostId,
    LogLoader, Signature, Snapshot, Time,
};

use super::unordered::Unordered;
use crate::interface::{Candidates, LastVote, Lift, LoggedBlock, Record, TermAge};
use crate::limits::WAL_HEIGHTS_MAX;

/// What a host's disk holds. The shell adds each record, and passes the result to
/// [`crate::Host::new`].
pub struct Recovery {
    pub(crate) log: LogLoader,
    pub(crate) genesis_chain: Chain,
    /// The latest checkpoint that the host knows of.
    pub(crate) anchor: Anchor,
    /// The disk has every block of the log above this height.
    pub(crate) missing_through: Height,
    /// The height of the snapshot that reading started from.
    resumed_at: Height,
    /// A checkpoint in the log that is later than the snapshot, with its state. The store has yet
    /// to keep it.
    pub(crate) unkept: Option<(Chain, Excerpt)>,
    /// The member's records for heights that the log has not reached. A power cut can keep a record
    /// for one height and tear the block before it, and then the earlier height's votes are needed
    /// again.
    pub(crate) wal_records: BTreeMap<Height, Vec<WalRecord>>,
    /// The last height for which the disk has a vote or a lock.
    pub(crate) voted_through: Height,
    /// The last height for which the disk has a lock, which means a precommit for a batch.
    pub(crate) locked_through: Height,
    /// What the note beside the host's keys says of its votes.
    last_vote: LastVote,
    /// The newest certificate of confirmation in the store or beside the keys. Its seals are not checked.
    pub(crate) last_certificate: Option<Certificate>,
    /// The greatest height of any block on the disk, even one that does not follow the log.
    pub(crate) last_block: Height,
    /// The latest date on which the host added a block, by its wall clock.
    pub(crate) last_logged: Option<Time>,
    pub(crate) unordered: Unordered,
    pub(crate) candidates: Candidates<()>,
    /// Covered blocks that follow the log, and wait for the record of the block whose certificate
    /// covers them. If a power cut has torn that record off, they are fetched again.
    covered: Vec<LoggedBlock>,
    /// Whether there is evidence that the disk has lost something.
    pub(crate) lost: bool,
    /// Whether an earlier start found that this loss was of a block or a vote.
    pub(crate) has_forgotten: bool,
    pub(crate) term_age: TermAge,
    /// The date on which the last [`Record::NoticeOfRemoval`] ends, and its length.
    pub(crate) notice_of_removal: (Time, Time),
    pub(crate) noted_lifts: Vec<Lift>,
    /// The lifts in the blocks that have been read, each with its command.
    logged_lifts: Vec<(Lift, Command)>,
}

impl Recovery {
    pub fn new(chain: Chain) -> Self {
        Self {
            genesis_chain: chain.clone(),
            anchor: chain.anchor(),
            missing_through: Height(0),
            resumed_at: Height(0),
            unkept: None,
            log: LogLoader::new(chain),
            wal_records: BTreeMap::new(),
            voted_through: Height(0),
            locked_through: Height(0),
            last_vote: LastVote::default(),
            last_certificate: None,
            last_block: Height(0),
            last_logged: None,
            unordered: Unordered::default(),
            candidates: Candidates::default(),
            covered: Vec::new(),
            lost: false,
            has_forgotten: false,
            term_age: TermAge::default(),
            notice_of_removal: Default::default(),
            noted_lifts: Vec::new(),
            logged_lifts: Vec::new(),
        }
    }

    /// Takes the anchor that is kept beside the host's keys, where it outlasts the loss of the
    /// data.
    pub fn trust(&mut self, anchor: Anchor) {
        self.anchor = anchor;
    }

    /// Takes the note of the last vote, which is kept beside the host's keys too.
    pub fn note_last_vote(&mut self, last_vote: LastVote) {
        self.last_vote = last_vote;
    }

    /// Takes the notes of every earlier [`crate::Action::NoteLift`].
    pub fn note_lifts(&mut self, notes: Vec<Lift>) {
        self.noted_lifts = notes;
    }

    /// A power cut can keep a lift's block and lose its note, which a later loss of the data would need.
    pub(crate) fn unnoted_lifts(&self, me: HostId) -> Vec<Lift> {
        let is_unnoted = |&lift: &Lift| !self.noted_lifts.iter().any(|note| note.covers(lift));
        let own =
            self.logged_lifts.iter().filter(|it| Lift::applies_to(self.log.unproved(), me, &it.1));
        own.map(|it| it.0).filter(is_unnoted).collect()
    }

    /// Takes the copy of an unordered signature's record, from beside the host's keys.
    /// Call this after the last record has been added.
    pub fn note_copy(&mut self, record: &Record) {
        if let Record::WalRecord(height, WalRecord::Proof(_, proof)) = record {
            self.unordered.custody.on_copied(self.log.unproved(), *height, proof);
        }
    }

    /// Takes the newest certificate that the host has had, of which a member keeps a copy beside its keys.
    pub fn note_last_certificate(&mut self, certificate: &Certificate) {
        self.last_certificate = Some(certificate.clone());
    }

    /// The height of a binding vote that the disk has lost, if it lacks that height's block too.
    pub(crate) fn forgotten_vote(&self) -> Option<Height> {
        let height = self.last_vote.height;
        let records = self.wal_records.get(&height).map_or(&[][..], Vec::as_slice);
        (height > self.chain().height() && !self.last_vote.is_shown_by(records)).then_some(height)
    }

    /// Starts from the host's own snapshot, before any record is added, and returns whether that
    /// was possible. `anchor` must be one that the host itself wrote. The disk has the blocks above
    /// `missing_through`.
    pub fn resume(&mut self, snapshot: &Snapshot, anchor: Anchor, missing_through: Height) -> bool {
        // Until blocks are pruned every host has them all, and one that has lost some fetches them.
        if anchor.pruned_through == Height(0) && missing_through > Height(0) {
            return false;
        }
        let Ok(chain) = self.genesis_chain.restore(snapshot, anchor.committee) else {
            return false;
        };
        (self.log, self.missing_through) = (LogLoader::new(chain), missing_through);
        (self.anchor, self.resumed_at) = (anchor, anchor.height);
        true
    }

    pub fn add(&mut self, record: Record) {
        self.candidates.add(&record, ());
        self.unordered.add(self.log.unproved(), &record);
        match record {
            Record::Block(logged) => self.add_block(logged),
            // A member that got the block before it could vote saved this proof only as evidence.
            Record::WalRecord(height, WalRecord::Proof(..)) if height <= self.chain().height() => {}
            Record::WalRecord(height, wal_record) => {
                if !matches!(wal_record, WalRecord::Proof(..)) {
                    self.voted_through = self.voted_through.max(height);
                }
                if matches!(wal_record, WalRecord::Lock(_)) {
                    self.locked_through = self.locked_through.max(height);
                }
                let wal_records = self.wal_records.entry(height).or_default();
                if !wal_records.contains(&wal_record) && !lacks_a_proof(&wal_record, wal_records) {
                    wal_records.push(wal_record);
                }
                if self.wal_records.len() > WAL_HEIGHTS_MAX {
                    self.wal_records.pop_first();
                }
            }
            Record::Lost(true) => self.lost = true,
            Record::Lost(false) => (self.lost, self.has_forgotten) = (false, false),
            Record::Forgotten => (self.lost, self.has_forgotten) = (true, true),
            Record::NoticeOfRemoval { date, within } => {
                self.notice_of_removal =
                    self.notice_of_removal.max((date.saturating_add(within), within))
            }
            Record::TermAge(age) => self.term_age = age,
            Record::Candidate(..) | Record::Rivals(..) | Record::Unreproduced(..) => {}
            Record::Detection(..) | Record::Certificate(_) => {}
            Record::Unsettled { .. } | Record::Settled(_) => {}
            Record::Original(..) | Record::Captured(..) | Record::Staged(..) => {}
        }
    }

    /// Stands in for adding a record with this candidate, if the blocks on the disk order it at `height` or later.
    pub fn note_evidence(&mut self, height: Height, signature: Signature) {
        self.candidates.insert(height, signature, ());
    }

    /// The log so far. Nothing in it may be enforced until [`crate::Host::new`] has taken it.
    pub fn chain(&self) -> &Chain {
        self.log.unproved()
    }

    fn add_block(&mut self, logged: LoggedBlock) {
        self.last_block = self.last_block.max(logged.height);
        let date = Some(Time::from_micros(logged.logged_at_us)).filter(|date| !date.is_zero());
        self.last_logged = self.last_logged.max(date);
        if logged.height == self.chain().height().next() {
            self.covered.clear();
        }
        // An old block is in the log already, and one after a gap will be read again.
        if logged.height.0 != self.chain().height().next().0 + self.covered.len() as u64 {
            return;
        }
        match logged.block.kind {
            CertificateKind::Covered => self.covered.push(logged),
            // The run was torn and fetched again, and the second copy of its first block is damaged.
            CertificateKind::Ordinary if !self.covered.is_empty() => self.covered.clear(),
            _ => self.install(logged),
        }
    }

    fn install(&mut self, logged: LoggedBlock) {
        let checkpoint = logged.block.batch.checkpoint().filter(|it| it.height > self.resumed_at);
        let unkept =
            checkpoint.and_then(|_| Some((self.chain().clone(), logged.clone().into_excerpt()?)));
        let previous = self.covered.first().unwrap_or(&logged).previous;
        let command: Option<Command> = logged.block.batch.command().cloned();
        let run = self.covered.drain(..).map(|it| it.block).chain([logged.block]).collect();
        // A block at the right height that does not follow the log belongs to another fleet's log.
        if !self.log.add(run, previous) {
            self.lost = true;
            return;
        }
        if let Some(command) = command {
            let lifts = Lift::all_of(self.log.unproved(), logged.height, &command);
            self.logged_lifts.extend(lifts.into_iter().map(|it| (it, command.clone())));
        }
        self.unkept = unkept.or(self.unkept.take());
        self.wal_records.retain(|&height, _| height > logged.height);
        self.unordered.on_installed(self.log.unproved());
    }
}

/// Whether `wal_record` is a vote for a batch of which some entry has no proof among `earlier`.
///
/// A power cut can tear a proof and keep the prevote that was written after it. Such a prevote was
/// never synced, and so never sealed. Sealing it now could make a polka that nobody can prove or
/// get past. Only earlier records count, so that a vote that was left out once does not come back
/// at a later start.
fn lacks_a_proof(wal_record: &WalRecord, earlier: &[WalRecord]) -> bool {
    let WalRecord::Vote(UnsealedVote { batch: Some(batch), .. }) = wal_record else { return false };
    let is_proved = |entry: &Entry| {
        earlier
            .iter()
            .any(|wal_record| matches!(wal_record, WalRecord::Proof(of, _) if of == entry))
    };
    !batch.entries().iter().all(is_proved)
}
