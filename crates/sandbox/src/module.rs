//! The module file: everything that a host needs to judge a service's requests. It is read in place.

use serde::{Deserialize, Serialize};

use crate::bug::Tolerated;
use crate::layout::{FIRST_FAR_SLOT, FIRST_GLOBAL_SLOT};
use crate::sites::Sites;

/// Starts the file. A verdict depends on the module and on how `replay` and `bug` treat it, so any
/// change there that could alter a verdict needs a new number.
pub const FORMAT: &[u8] = b"cordon module 19\n";
/// What aligning the variables may add to them.
const PADDING_BYTES_MAX: usize = 4 << 20;

#[derive(Serialize, Deserialize)]
pub struct Module<'a> {
    pub sites: Sites<'a>,
    pub manifest: Manifest,
    /// Gives up at the first check that fails, so most requests need nothing else.
    pub quick: Executable<'a>,
    /// Notes each fault, and goes on.
    pub thorough: Executable<'a>,
    /// The owner's legitimate requests, from which anyone can work out `manifest.tolerated` again.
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
    pub budget: Budget,
    pub tolerated: Vec<Tolerated>,
}

/// Work allowed for one request. A step is a call, a turn of a loop, or 128 bytes copied.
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

/// Where the linker put things.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct MemoryMap {
    pub static_slots: u32,
    /// `cordon_state` in `runtime.c`.
    pub state: u32,
    /// Variables with initial values run from here, then those that start as zero, then the heap.
    pub variables: u32,
    pub zeroed: u32,
    pub heap: u32,
}

impl Executable<'_> {
    /// The first values of the variables are in the code, and each instance keeps a copy of them.
    fn is_possible(&self) -> bool {
        let MemoryMap { static_slots, variables, zeroed, .. } = self.memory;
        (FIRST_GLOBAL_SLOT..FIRST_FAR_SLOT).contains(&static_slots.into())
            && zeroed.saturating_sub(variables) as usize <= self.wasm.len() + PADDING_BYTES_MAX
    }
}

impl<'a> Module<'a> {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, FORMAT.to_vec()).expect("a vector takes any module")
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Module<'a>, &'static str> {
        let module: Module = decode_first(bytes)?;
        let possible = module.quick.is_possible() && module.thorough.is_possible();
        possible.then_some(module).ok_or("its objects or its variables have an impossible size")
    }

    /// The sites come first, so that naming a bug costs no parsing.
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

    /// Wiping an instance counts down from one number, and copies as many bytes as the other.
    #[test]
    fn a_module_with_impossibly_many_objects_or_variables_is_refused() {
        let table = crate::sites::SiteTable::default();
        for (static_slots, zeroed, possible) in
            [(0, 0, false), (3, 0, true), (u32::MAX, 0, false), (3, 1 << 27, false)]
        {
            let memory = MemoryMap { static_slots, zeroed, ..MemoryMap::default() };
            let [quick, thorough] = [Executable { wasm: &[], memory }; 2];
            let manifest = Manifest {
                name: String::new(),
                max_request_bytes: 1,
                blocks_unchecked: false,
                budget: Budget { steps: 1, steps_per_byte: 1 },
                tolerated: Vec::new(),
            };
            let module = Module { sites: table.sites(), manifest, quick, thorough, benign: vec![] };
            assert_eq!(Module::decode(&module.encode()).is_ok(), possible);
        }
    }
}
