//! The format of the module file, which holds everything that a host needs to check a service's
//! requests. A host maps the file and reads it in place.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::bug::Tolerated;
use crate::layout::{DATA_START, FIRST_DISTANT_SLOT, FIRST_GLOBAL_SLOT, OBJECT_BYTES};
use crate::sites::Sites;

/// The first bytes of the file. A verdict depends on the module and on how `replay` and `bug` treat
/// it, so the number must be raised for any change to them that could alter a verdict.
pub const FORMAT: &[u8] = b"cordon module 36\n";

#[derive(Serialize, Deserialize)]
pub struct Module<'a> {
    pub sites: Sites<'a>,
    pub manifest: Manifest,
    /// The copy that stops at the first failed check. Most requests need no other.
    pub quick: Executable<'a>,
    /// The copy that records each failed check and continues.
    pub thorough: Executable<'a>,
    /// The owner's legitimate requests, from which any host can recompute `manifest.tolerated`.
    #[serde(borrow)]
    pub benign: Vec<&'a [u8]>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Executable<'a> {
    pub wasm: &'a [u8],
    pub memory: MemoryMap,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub name: String,
    pub max_request_bytes: usize,
    pub blocks_unchecked: bool,
    pub short_read_bytes: Option<u64>,
    pub session: bool,
    pub request: Option<String>,
    pub budget: Budget,
    pub tolerated: Vec<Tolerated>,
}

/// The work allowed for one request. A step is a call, an iteration of a loop, or 128 bytes copied.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Budget {
    pub steps: u64,
    pub steps_per_byte: u64,
}

impl Budget {
    pub fn for_request(&self, bytes: usize) -> i64 {
        let steps = self.steps_per_byte.saturating_mul(bytes as u64).saturating_add(self.steps);
        steps.try_into().unwrap_or(i64::MAX)
    }
}

/// The addresses and counts that the host needs to find things in an instance's memory.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct MemoryMap {
    pub static_slots: u32,
    /// The address of `cordon_state` in `runtime.c`.
    pub state: u32,
    /// The address of the first global variable. The variables end where the heap begins.
    pub variables: u32,
    pub heap: u32,
    /// Whether the code marks the card table. If not, the whole snapshot is copied after a request.
    pub marks_cards: bool,
    /// Whether the code marks the top bytes of pointers, as the thorough copy does. See `top_bytes.h`.
    pub marks_top_bytes: bool,
}

impl MemoryMap {
    /// Returns a short hash for the snapshot's file name. Without it, a module with a damaged map
    /// could share a snapshot with an intact module that has the same code.
    pub fn digest(&self) -> String {
        let bytes = postcard::to_extend(self, FORMAT.to_vec()).expect("a vector takes any map");
        hex::encode(&blake3::hash(&bytes).as_bytes()[..8])
    }

    /// Returns the addresses of these slots' entries in the object table, which grows downwards.
    pub fn objects(&self, slots: Range<u64>) -> Range<usize> {
        let top = DATA_START + OBJECT_BYTES * u64::from(self.static_slots);
        (top - OBJECT_BYTES * slots.end) as usize..(top - OBJECT_BYTES * slots.start) as usize
    }
}

impl Executable<'_> {
    fn is_possible(&self) -> bool {
        (FIRST_GLOBAL_SLOT..FIRST_DISTANT_SLOT).contains(&self.memory.static_slots.into())
    }
}

impl<'a> Module<'a> {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, FORMAT.to_vec()).expect("a vector takes any module")
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Module<'a>, &'static str> {
        let module: Module = decode_first(bytes)?;
        let possible = module.quick.is_possible() && module.thorough.is_possible();
        possible.then_some(module).ok_or("it has an impossible number of objects")
    }

    /// Decodes only the sites. They come first in the file, so that naming a bug needs no more
    /// parsing.
    pub fn decode_sites(bytes: &'a [u8]) -> Result<Sites<'a>, &'static str> {
        decode_first(bytes)
    }
}

fn decode_first<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, &'static str> {
    let body = bytes.strip_prefix(FORMAT).ok_or("it was not built by this version of Cordon")?;
    postcard::from_bytes(body).map_err(|_| "it is malformed")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The host computes addresses in the object table from that number, so it must be in range.
    #[test]
    fn a_module_with_impossibly_many_objects_is_refused() {
        let table = crate::sites::SiteTable::default();
        for (static_slots, possible) in [(0, false), (3, true), (u32::MAX, false)] {
            let memory = MemoryMap { static_slots, ..MemoryMap::default() };
            let [quick, thorough] = [Executable { wasm: &[], memory }; 2];
            let manifest = Manifest {
                name: String::new(),
                max_request_bytes: 1,
                blocks_unchecked: false,
                short_read_bytes: None,
                session: false,
                request: None,
                budget: Budget { steps: 1, steps_per_byte: 1 },
                tolerated: Vec::new(),
            };
            let module = Module { sites: table.sites(), manifest, quick, thorough, benign: vec![] };
            assert_eq!(Module::decode(&module.encode()).is_ok(), possible);
        }
    }
}
