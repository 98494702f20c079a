//! The key folder, which holds what a host must keep even if its data folder is lost or restored.
//!
//! That is its identity, the key of its store, its term keys, its high-water mark (the greatest
//! height that it has recorded for its log), the note of its last vote, the heights of the blocks
//! that have lifted signatures, its anchors, its notes on peers whose clocks are ahead, and a
//! member's copies of its unordered candidates.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use cordon_host::Lift;
use cordon_ledger::{
    Anchor, BuildId, Digest, Epoch, Height, HostId, PublicKey, SecretKey, Signature,
};

use crate::files::clock_notes;
use crate::files::peers::{self, PeersFile};
use crate::files::replace::{Note, replace, replace_file};
use crate::files::setup::{HostPublicKeys, Secret};
use crate::limits::RENEWALS_MAX;
use crate::locks::lock_mutex;

const IDENTITY: &str = "identity.key";
/// The store's key is separate from the identity, so the store stays readable if the identity
/// changes.
const DISK: &str = "disk.key";
const HOST: &str = "host";
const LAST_LIFT: &str = "last-lift";
/// How the name of a revocation's note begins. The rest is the build, and the bug in hexadecimal.
const REVOKED: &str = "revoked-";
/// What is written over a term key's file.
const ERASED: [u8; 65] = [0; 65];
const HIGH_WATER: &str = "high-water";
pub(crate) const LAST_VOTE: &str = "last-vote";
pub(crate) const UNORDERED: &str = "unordered";
pub(crate) const ANCHORS: &str = "anchors";

pub struct KeyFolder {
    path: PathBuf,
    pub(crate) high_water: HeightMark,
    /// Held while the note of a lift is raised, and never during a sync.
    noting: Mutex<()>,
}

/// A height in a file. It never goes down, as it would while a wiped host reads the log again.
pub(crate) struct HeightMark {
    note: Note,
    /// Held from the comparison to the write, and never during a sync.
    writing: Mutex<()>,
}

impl HeightMark {
    fn at(path: PathBuf) -> Self {
        Self { note: Note::at(path), writing: Mutex::default() }
    }

    /// A mark that is damaged or unreadable counts as lost, which the protocol survives as it does a lost disk.
    pub fn get(&self) -> Height {
        let path = self.note.path.display();
        let warn = |error: &io::Error| tracing::error!(%error, %path, "cannot read a note; going on without it");
        self.read().inspect_err(warn).unwrap_or_default()
    }

    fn read(&self) -> io::Result<Height> {
        let text = match fs::read_to_string(&self.note.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
            text => text?,
        };
        let height = Height(text.trim().parse().unwrap_or(0));
        // Versions up to 0.2.0 write the digits and a newline in place, and leave any earlier check behind them.
        let is_intact =
            text == mark_text(height) || text.starts_with(&format!("{:020}\n", height.0));
        (is_intact || text.is_empty()).then_some(height).ok_or(io::ErrorKind::InvalidData.into())
    }

    /// The mark is written even if it stays the same, because its last sync may have failed. It is not written
    /// after an error that may pass, since that could lower it.
    pub fn raise_unsynced(&self, height: Height) -> io::Result<File> {
        let _writing = lock_mutex(&self.writing);
        let old = match self.read() {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Height(0),
            old => old?,
        };
        self.note.write_unsynced(mark_text(height.max(old)).as_bytes())
    }

    pub fn raise(&self, height: Height) -> io::Result<()> {
        self.note.sync(&self.raise_unsynced(height)?)
    }
}

/// The height, and 32 bits of its hash. Those are spaces and tabs, which versions up to 0.2.0 skip. They are on the
/// same line, so that the newline which those versions write shows that the check no longer applies.
fn mark_text(height: Height) -> String {
    let check = Digest::of("cordon mark", &height).word(0);
    let blanks =
        String::from_iter((0..32).map(|bit| if check >> bit & 1 == 1 { '\t' } else { ' ' }));
    format!("{:020} {blanks}\n", height.0)
}

impl KeyFolder {
    pub fn at(path: &Path) -> Self {
        Self {
            path: path.to_owned(),
            high_water: HeightMark::at(path.join(HIGH_WATER)),
            noting: Mutex::default(),
        }
    }

    /// Makes a host's keys, and returns the public ones. Call [`Self::sync`] to make them durable.
    pub fn create(&self, identity: &Secret, first_term: [u8; 32]) -> Result<HostPublicKeys> {
        let create = || -> io::Result<()> {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.path)?;
            self.write(IDENTITY, identity.0)?;
            self.write(DISK, rand::random())?;
            self.write(&term_name(Epoch(0)), first_term).map(drop)
        };
        create().with_context(|| {
            format!("cannot make keys in {}; choose an empty folder", self.path.display())
        })?;
        Ok(HostPublicKeys::new(identity, first_term))
    }

    /// Adds an identity, and changes nothing else, so the host keeps its data and any seat. The
    /// earlier identities stay until the log names this one: see `erase_identities_before`.
    pub fn renew(&self, identity: &Secret) -> Result<HostPublicKeys> {
        self.identity()?;
        let renewals = self.renewals()?;
        ensure!(
            renewals.len() < RENEWALS_MAX,
            "{} has {RENEWALS_MAX} new identities already; give the last card to `cordon host update` \
             and restart the agent, or delete each identity-N.key whose card was never used",
            self.path.display()
        );
        let number = renewals.last_key_value().map_or(1, |(last, _)| last.saturating_add(1));
        let text = hex::encode(identity.0) + "\n";
        let (path, old) =
            (self.path.join(renewal_name(number)), self.path.join(IDENTITY).metadata()?);
        replace_file(&path, text.as_bytes(), 0o600, true)?;
        // Root may run this, and the agent's own user must still be able to read the key.
        std::os::unix::fs::lchown(&path, Some(std::os::unix::fs::MetadataExt::uid(&old)), None)?;
        Ok(HostPublicKeys::new(identity, rand::random()))
    }

    /// The identities that [`Self::renew`] has added, by the numbers in their files' names.
    fn renewals(&self) -> Result<BTreeMap<u64, Secret>> {
        let number = |entry: fs::DirEntry| {
            entry
                .file_name()
                .to_str()?
                .strip_prefix("identity-")?
                .strip_suffix(".key")?
                .parse()
                .ok()
        };
        let load = |number| Ok((number, Secret::load(&self.path.join(renewal_name(number)))?));
        fs::read_dir(&self.path)?.flatten().filter_map(number).map(load).collect()
    }

    /// Every identity that the fleet may know this host by, oldest first.
    pub fn identities(&self) -> Result<Vec<Secret>> {
        Ok([self.identity()?].into_iter().chain(self.renewals()?.into_values()).collect())
    }

    /// Ends a renewal: the identity with this key takes the place of all older ones. The host's id
    /// is saved first, because the roster gives it only for the founding identity.
    pub(crate) fn erase_identities_before(&self, key: PublicKey, me: HostId) -> Result<()> {
        let renewals = self.renewals()?;
        let found = renewals.iter().find(|(_, secret)| secret.signing().public() == key);
        let Some((&number, _)) = found else { return Ok(()) };
        replace_file(&self.path.join(HOST), format!("{me}\n").as_bytes(), 0o600, true)?;
        for (&older, _) in renewals.range(..number) {
            fs::remove_file(self.path.join(renewal_name(older)))?;
        }
        fs::rename(self.path.join(renewal_name(number)), self.path.join(IDENTITY))?;
        Ok(File::open(&self.path)?.sync_all()?)
    }

    /// A guess that needs no log: the host has voted, and has not erased all its term keys.
    pub(crate) fn suggests_a_seat(&self) -> bool {
        self.path.join(LAST_VOTE).exists() && self.term_keys().is_ok_and(|keys| !keys.is_empty())
    }

    /// The host's id, if a renewal has saved it.
    pub fn host(&self) -> Option<HostId> {
        fs::read_to_string(self.path.join(HOST)).ok()?.trim().parse().ok().map(HostId)
    }

    /// Saves `anchor`, which lets a new host start from a checkpoint. It must be the
    /// [`cordon_ledger::Chain::anchor`] of a log that an operator has checked, and must have
    /// reached this host over a channel that nobody can tamper with.
    pub fn trust(&self, anchor: Anchor) -> io::Result<()> {
        replace(&self.path.join(ANCHORS), &[&cordon_store::first_anchors(anchor)], true)
    }

    pub fn sync(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.path)? {
            match File::open(entry?.path()) {
                // A running agent's temporary files come and go.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                file => file?.sync_all()?,
            }
        }
        File::open(&self.path)?.sync_all()
    }

    fn write(&self, name: &str, secret: [u8; 32]) -> io::Result<File> {
        Secret(secret).create_file(&self.path.join(name))
    }

    pub fn identity(&self) -> Result<Secret> {
        Secret::load(&self.path.join(IDENTITY))
    }

    /// The host's public keys. If the first term key has been erased, as it is after that term, a
    /// random one takes its place.
    pub fn public_keys(&self) -> Result<HostPublicKeys> {
        let first_term = Secret::load(&self.path.join(term_name(Epoch(0))));
        Ok(HostPublicKeys::new(
            &self.identity()?,
            first_term.unwrap_or_else(|_| Secret::random()).0,
        ))
    }

    pub fn peers(&self) -> PeersFile {
        PeersFile::open(&self.path.join(peers::FILE_NAME))
    }

    /// The link's notes on peers whose clocks are ahead. A host that has met none has no such file.
    pub(crate) fn fast_clocks(&self) -> Vec<u8> {
        clock_notes::load(&self.path)
    }

    pub(crate) fn save_fast_clocks(&self, notes: &[u8]) -> io::Result<()> {
        clock_notes::save(&self.path, notes)
    }

    pub fn disk_key(&self) -> Result<[u8; 32]> {
        Ok(Secret::load(&self.path.join(DISK))?.0)
    }

    fn lift_mark(&self, signature: Option<Signature>) -> HeightMark {
        let name = |Signature { build, bug }| format!("{REVOKED}{}-{}", build.0, hex::encode(bug));
        HeightMark::at(self.path.join(signature.map_or(LAST_LIFT.into(), name)))
    }

    fn note_lift_unsynced(&self, lift: Lift) -> io::Result<File> {
        let _noting = lock_mutex(&self.noting);
        self.lift_mark(lift.signature).raise_unsynced(lift.height)
    }

    pub(crate) fn note_lift(&self, lift: Lift) -> io::Result<()> {
        self.lift_mark(lift.signature).note.sync(&self.note_lift_unsynced(lift)?)
    }

    /// Every lift that this host has obeyed.
    pub(crate) fn lifts(&self) -> io::Result<Vec<Lift>> {
        let revocation = |entry: fs::DirEntry| {
            let name = entry.file_name();
            let (build, bug) = name.to_str()?.strip_prefix(REVOKED)?.split_once('-')?;
            let (build, bug) = (BuildId(build.parse().ok()?), hex::decode(bug).ok()?);
            Some(Signature { build, bug: bug.try_into().ok()? })
        };
        let revoked = fs::read_dir(&self.path)?.flatten().filter_map(revocation).map(Some);
        let lift = |signature| Lift { signature, height: self.lift_mark(signature).get() };
        Ok(revoked.chain([None]).map(lift).collect())
    }

    fn term_files(&self) -> io::Result<Vec<(Epoch, SecretKey, PathBuf)>> {
        let term = |path: PathBuf| {
            let name = path.file_name()?.to_str()?;
            let epoch = name.strip_prefix("term-")?.strip_suffix(".key")?.parse().ok()?;
            Some((Epoch(epoch), SecretKey::from_seed(Secret::load(&path).ok()?.0), path))
        };
        Ok(fs::read_dir(&self.path)?.flatten().filter_map(|entry| term(entry.path())).collect())
    }

    pub fn term_keys(&self) -> io::Result<Vec<(Epoch, SecretKey)>> {
        Ok(self.term_files()?.into_iter().map(|(epoch, key, _)| (epoch, key)).collect())
    }

    /// Makes the key for the term `epoch`. The key is synced before this returns, because a nominee
    /// that has accepted a seat with a key must still have that key after a crash.
    pub(crate) fn make_term_key(&self, epoch: Epoch) -> io::Result<SecretKey> {
        let (secret, name) = (rand::random(), term_name(epoch));
        // If the file exists, it is left from a failed attempt, and no seat was accepted with it.
        fs::remove_file(self.path.join(&name)).ok();
        self.write(&name, secret)?.sync_all()?;
        File::open(&self.path)?.sync_all()?;
        Ok(SecretKey::from_seed(secret))
    }

    /// Overwrites and deletes a term key, so that whoever breaks in later cannot seal for that
    /// term. This also finishes any erasure that failed after its write, which left the file unreadable.
    pub(crate) fn erase_term_key(&self, public: PublicKey) -> io::Result<()> {
        let is_half_erased = |entry: &fs::DirEntry| {
            entry.file_name().as_encoded_bytes().starts_with(b"term-")
                && fs::read(entry.path()).is_ok_and(|bytes| bytes == ERASED)
        };
        let unfinished = fs::read_dir(&self.path)?.flatten().filter(is_half_erased);
        let named = self.term_files()?.into_iter().filter(|(_, key, _)| key.public() == public);
        for path in unfinished.map(|entry| entry.path()).chain(named.map(|it| it.2)) {
            let file = OpenOptions::new().write(true).open(&path)?;
            file.write_all_at(&ERASED, 0)?;
            file.sync_data()?;
            fs::remove_file(path)?;
        }
        Ok(())
    }

    /// Saves the key of the term `epoch` again. An earlier process may have died before it had synced
    /// that key, or its sync may have failed.
    pub(crate) fn save_term_key(&self, epoch: Epoch) -> io::Result<()> {
        for (_, _, path) in self.term_files()?.into_iter().filter(|it| it.0 == epoch) {
            Note::at(path.clone()).write(&fs::read(path)?)?;
        }
        Ok(())
    }
}

fn renewal_name(number: u64) -> String {
    format!("identity-{number}.key")
}

fn term_name(epoch: Epoch) -> String {
    format!("term-{epoch}.key")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first attempt overwrote the key in the page cache, and then its sync failed.
    #[test]
    fn an_erasure_that_was_cut_short_is_finished_by_the_next_attempt() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let (keys, path) = (KeyFolder::at(folder.path()), folder.path().join(term_name(Epoch(1))));
        let [old, _current] = [keys.make_term_key(Epoch(1))?, keys.make_term_key(Epoch(2))?];
        fs::write(&path, [0; 65])?;
        keys.erase_term_key(old.public())?;
        assert!(!path.exists() && keys.term_keys()?.len() == 1);
        Ok(())
    }

    #[test]
    fn a_mark_with_a_flipped_bit_is_not_believed_and_one_without_a_check_is() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let (mark, path) =
            (KeyFolder::at(folder.path()).high_water, folder.path().join(HIGH_WATER));
        fs::write(&path, "00000000000000000007\n")?;
        assert_eq!(mark.get(), Height(7));
        for bit in 0..8 * 20 {
            mark.raise_unsynced(Height(7))?;
            assert_eq!(mark.get(), Height(7));
            let mut bytes = fs::read(&path)?;
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, bytes)?;
            assert_eq!(mark.get(), Height(0), "bit {bit}");
        }
        Ok(())
    }

    #[test]
    fn a_mark_that_an_earlier_version_has_raised_in_place_is_believed() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let mark = KeyFolder::at(folder.path()).high_water;
        mark.raise_unsynced(Height(7))?;
        // This is how versions up to 0.2.0 read and write it.
        assert_eq!(fs::read_to_string(&mark.note.path)?.trim().parse(), Ok(7));
        mark.note.write_unsynced(b"00000000000000000009\n")?;
        assert_eq!(mark.get(), Height(9));
        Ok(())
    }

    #[test]
    fn the_high_water_mark_does_not_go_down_after_a_restart() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        for (noted, mark) in [(3, 3), (1, 3), (4, 4)] {
            let keys = KeyFolder::at(folder.path());
            keys.high_water.raise(Height(noted))?;
            assert_eq!(keys.high_water.get(), Height(mark));
        }
        Ok(())
    }
}
