//! Writes the table that the server reads.

use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use cordon_native::{Edition, FAULT_BYTES, Fault, Sides};
use rustix::fs::{SealFlags, fcntl_add_seals};

use crate::layout::{COMMAND_BYTES, DETECTOR, FORMAT, Mapped, OBSERVE, RECORDED, Rules, TableFile};

pub struct TableWriter(Mapped<TableFile>);

impl TableWriter {
    /// Maps the file, and then seals it so that this mapping is the only way to write it.
    pub fn new(file: &File) -> io::Result<Self> {
        let mapped = Mapped::<TableFile>::new(file)?;
        mapped.format.set(FORMAT);
        let words = std::env::args_os().flat_map(|word| word.into_vec().into_iter().chain([0]));
        let command = Vec::from_iter(words);
        if command.len() < COMMAND_BYTES {
            mapped.command.0.iter().zip(command).for_each(|(to, byte)| to.store(byte, Relaxed));
        }
        fcntl_add_seals(file, SealFlags::FUTURE_WRITE | SealFlags::SEAL)?;
        Ok(Self(mapped))
    }

    /// Has the kernel mark either role's word, if that holds this process's id when its first thread ends.
    #[expect(unsafe_code)]
    fn show_death(&self) {
        // A `robust_list_head`, and its one entry. The kernel adds the offset to that entry's address, and
        // to the pending one's.
        let list = Box::leak(Box::new([0_usize; 4]));
        let (head, entry) = (list.as_ptr() as usize, &raw const list[3] as usize);
        let offset = (self.0.standby.as_ptr() as usize).wrapping_sub(entry);
        let pending = (self.0.generation.as_ptr() as usize + 4).wrapping_sub(offset);
        *list = [entry, offset, pending, head];
        // SAFETY: The list and the mapping last as long as the process, which has no robust mutex.
        unsafe { libc::syscall(libc::SYS_set_robust_list, list.as_ptr(), size_of::<[usize; 3]>()) };
    }

    pub fn become_sidecar(&mut self) {
        self.show_death();
        let count = self.0.generation.load(SeqCst) as u32;
        self.0.generation.store(u64::from(std::process::id()) << 32 | u64::from(count), SeqCst);
        self.0.standby.store(0, SeqCst);
    }

    pub fn become_standby(&self) {
        self.show_death();
        self.0.standby.store(std::process::id(), SeqCst);
    }

    /// The table in force, which another process may have published.
    pub fn last(&self) -> Option<Edition> {
        let rules = &self.0.halves[(self.0.generation.load(SeqCst) % 2) as usize];
        let tail = tail(rules, rules.encoded_bytes.load(SeqCst) as usize);
        Edition::decode(&Vec::from_iter(tail.map(|byte| byte.load(Relaxed))))
    }

    /// Puts the table in force with one store. Returns how many signatures fitted.
    ///
    /// The enforced names come last. So a table that is too large loses some of those, and never
    /// stops a fault that it should excuse.
    pub fn publish(&mut self, edition: &Edition, detector: bool) -> u32 {
        let table = &edition.table;
        let rules = &self.0.halves[((self.0.generation.load(SeqCst) + 1) % 2) as usize];
        let flag = |is_set, flag| if is_set { flag } else { 0 };
        let observes = table.observed || table.switched_off;
        let flags =
            flag(detector, DETECTOR) | flag(observes, OBSERVE) | flag(table.recorded, RECORDED);
        rules.flags.store(flags, SeqCst);

        let of_name =
            |name| Fault { name, write: false, extent: 0, far: false, sides: Sides::Unknown };
        let is_observed = |name: &_| table.observed_names.contains(name);
        let lists: [&mut dyn Iterator<Item = Fault>; 4] = [
            &mut table.tolerated.iter().flatten().map(|tolerated| tolerated.0),
            &mut table.lifted().map(of_name),
            &mut table.enforced().filter(is_observed).map(of_name),
            &mut table.enforced().filter(|name| !is_observed(name)).map(of_name),
        ];
        let mut entries = rules.entries.iter();
        for (list, count) in lists.into_iter().zip(&rules.counts) {
            let written = list.zip(&mut entries).map(|(fault, entry)| entry.set(&fault.encode()));
            count.store(written.count() as u32, SeqCst);
        }
        let room = size_of_val(entries.as_slice());
        let encoded = Some(edition.encode()).filter(|it| it.len() <= room).unwrap_or_default();
        rules.encoded_bytes.store(encoded.len() as u32, SeqCst);
        tail(rules, encoded.len()).zip(encoded).for_each(|(to, byte)| to.store(byte, Relaxed));
        // The kernel may be marking the upper half at this moment.
        self.0.generation.fetch_add(1, SeqCst);
        rules.counts[2..].iter().map(|count| count.load(SeqCst)).sum()
    }
}

fn tail(rules: &Rules, bytes: usize) -> impl Iterator<Item = &AtomicU8> {
    let start = size_of_val(&rules.entries) - bytes;
    let entries = rules.entries[start / FAULT_BYTES..].iter();
    entries.flat_map(|entry| &entry.0).skip(start % FAULT_BYTES)
}
