//! A table of when each outbreak's signature reached each host of this machine.
//!
//! The lab lists the signatures that it wants to know about, one for each column. Each host fills
//! in its own row. The table is a memory-mapped file, so it outlasts the host's process and the lab
//! can read it without calling the host.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crate::mapping::Mapping;

/// The first time that a host enforced a signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// The wall clock at the end of that turn of its engine, in microseconds.
    pub enforced_us: u64,
    /// The packet that brought the signature. It is `None` for a member that completed the
    /// certificate with its own seal.
    pub packet: Option<Packet>,
    /// How long the engine's thread had waited for a core by then, since its process began.
    pub core_wait_us: Option<u64>,
}

/// The times of one packet, in microseconds of the wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packet {
    /// When the kernel received it.
    pub received_us: u64,
    /// When the host took it from its socket.
    pub read_us: u64,
}

// The file is an array of 64-bit words: a header, the signatures' keys in ascending order, and then
// a row for each host.
const FIRST_HOST: usize = 0;
const SIGNATURES: usize = 1;
const HEADER_WORDS: usize = 2;
const ARRIVAL_WORDS: usize = 4;
const UNKNOWN: u64 = u64::MAX;

/// One process's mapping of the table.
pub struct Arrivals(Mapping);

impl Arrivals {
    /// The table's name inside the lab's folder.
    pub const FILE: &str = "arrivals";

    /// Each of `signatures` is the name of a service and the bytes of a bug's id. If there are any, hosts can
    /// open the table only for as long as the result is held.
    pub fn create<'a>(
        dir: &Path,
        hosts: Range<u32>,
        signatures: impl Iterator<Item = (&'a str, Vec<u8>)>,
    ) -> io::Result<Self> {
        let mut keys: Vec<_> = signatures.map(|(service, bug)| key(service, &bug)).collect();
        keys.sort_unstable();
        let bytes = 8 * (HEADER_WORDS + keys.len() * (1 + hosts.len() * ARRIVAL_WORDS));
        let map = Mapping::create(&dir.join(Self::FILE), bytes, keys.is_empty())?;
        let header = [hosts.start.into(), keys.len() as u64];
        for (word, value) in map.words().iter().zip(header.into_iter().chain(keys)) {
            word.store(value, SeqCst);
        }
        Ok(Self(map))
    }

    pub fn open(dir: &Path) -> io::Result<Self> {
        Mapping::open(&dir.join(Self::FILE)).map(Self)
    }

    /// The signature's column in the table, if the lab wants to know about it.
    pub fn column(&self, service: &str, bug: &[u8]) -> Option<usize> {
        self.keys()?.binary_search_by_key(&key(service, bug), |key| key.load(SeqCst)).ok()
    }

    /// Records an arrival. Only the first is kept, even if the host has restarted since.
    pub fn set(&self, host: u32, column: usize, arrival: Arrival) {
        let Some([enforced, received, read, core_wait]) = self.cell(host, column) else { return };
        if enforced.load(SeqCst) == 0 {
            received.store(arrival.packet.map_or(UNKNOWN, |packet| packet.received_us), SeqCst);
            read.store(arrival.packet.map_or(UNKNOWN, |packet| packet.read_us), SeqCst);
            core_wait.store(arrival.core_wait_us.unwrap_or(UNKNOWN), SeqCst);
            enforced.store(arrival.enforced_us, SeqCst);
        }
    }

    pub fn get(&self, host: u32, column: usize) -> Option<Arrival> {
        let [enforced, received, read, core_wait] = self.cell(host, column)?;
        let enforced_us = Some(enforced.load(SeqCst)).filter(|&it| it != 0)?;
        let known = |word: &AtomicU64| Some(word.load(SeqCst)).filter(|&value| value != UNKNOWN);
        let times = known(received).zip(known(read));
        let packet = times.map(|(received_us, read_us)| Packet { received_us, read_us });
        Some(Arrival { enforced_us, packet, core_wait_us: known(core_wait) })
    }

    fn keys(&self) -> Option<&[AtomicU64]> {
        let (header, rest) = self.0.words().split_at_checked(HEADER_WORDS)?;
        rest.get(..header[SIGNATURES].load(SeqCst) as usize)
    }

    fn cell(&self, host: u32, column: usize) -> Option<&[AtomicU64; ARRIVAL_WORDS]> {
        let (words, columns) = (self.0.words(), self.keys()?.len());
        let row = u64::from(host).checked_sub(words[FIRST_HOST].load(SeqCst))? as usize;
        words[HEADER_WORDS + columns..].as_chunks().0.get(row * columns + column)
    }
}

fn key(service: &str, bug: &[u8]) -> u64 {
    // FNV-1a. A host that catches up computes this for every signature, so it must be cheap.
    let step = |hash: u64, &byte: &u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    bug.iter().chain(service.as_bytes()).fold(0xcbf2_9ce4_8422_2325, step)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lab_sees_each_hosts_first_arrival_of_the_signatures_that_it_listed() {
        let dir = tempfile::tempdir().unwrap();
        let listed = [("mail", vec![1]), ("web", vec![1])];
        let lab = Arrivals::create(dir.path(), 10..12, listed.into_iter()).unwrap();
        let host = Arrivals::open(dir.path()).unwrap();
        assert_eq!(host.column("mail", &[2]), None);
        let [mail, web] = ["mail", "web"].map(|service| host.column(service, &[1]).unwrap());

        let packet = Some(Packet { received_us: 5, read_us: 6 });
        let first = Arrival { enforced_us: 7, packet, core_wait_us: None };
        host.set(11, mail, first);
        host.set(11, mail, Arrival { enforced_us: 9, packet: None, core_wait_us: Some(1) });
        assert_eq!(lab.get(11, mail), Some(first));
        for (host, column) in [(11, web), (10, mail), (9, mail), (12, mail)] {
            assert_eq!(lab.get(host, column), None);
        }
    }
}
