//! How the sandboxed copy lays out pointers and memory. The instrumenter, the C runtime and the
//! host all work from these constants.
//!
//! A pointer says which object it was derived from, so an access is judged against that object
//! however far it strays, and the fault can be named after it:
//!
//! ```text
//! pointer   | slot: 22 | generation: 8 | bias: 2 | address: 32 |
//! object    | first pointer: 64 | size: 32 | flags and label: 32 |      one for each slot
//! memory    | scratch, stack <- | objects <- | constants | variables | heap -> | shadow | fars | cards
//! heap      | blocks from start-up | the request | blocks from this request -> |
//! ```

pub const SLOT_SHIFT: u64 = 42;
pub const GENERATION_SHIFT: u64 = 34;
/// Lets a pointer stray 8 GB either way before its generation changes, and a huge block keep its slot.
pub const BIAS: u64 = 1 << (SLOT_SHIFT - 1) | 1 << (GENERATION_SHIFT - 1);
pub const OBJECT_BYTES: u64 = 16;

/// Pointers that were loaded out of bounds. Using one is not a second bug. Slot 0 is null's.
pub const POISON_SLOT: u64 = 1;
pub const VARARGS_SLOT: u64 = 2;
/// Constants come first, then variables, then the heap's blocks.
pub const FIRST_GLOBAL_SLOT: u64 = 3;
pub const SLOTS: u64 = 1 << (64 - SLOT_SHIFT);
/// Pointers that have strayed farther than that: see `far.h`.
pub const FIRST_FAR_SLOT: u64 = FIRST_STACK_SLOT - (1 << 18);
pub const FIRST_STACK_SLOT: u64 = SLOTS - (1 << 19);
/// These take over from stack slots whose generations are used up.
pub const FIRST_SPARE_SLOT: u64 = SLOTS - (1 << 18);

/// Function pointers are numbered from here, so that a small number in a function pointer is none of them.
pub const FIRST_CALLEE: u64 = 0x5a3c_9600;

/// Where a faulting access is sent instead.
pub const SCRATCH: std::ops::Range<usize> = 4096..1 << 20;
pub const STACK_TOP: u64 = 32 << 20;
/// The objects of globals are the first constants, and the table grows down from them.
pub const DATA_START: u64 = STACK_TOP + SLOTS * OBJECT_BYTES;
/// The request has this much of the heap whatever its size, so that no address depends on the size.
/// It is the size class of the largest request.
pub const REQUEST_ROOM: u64 = 20 << 20;
/// The first copy of a whole request of up to 7 MB goes this far into that room, for the same reason.
pub const COPY_OFFSET: u64 = REQUEST_ROOM / 2;
pub const HEAP_END: u64 = (384 << 20) + REQUEST_ROOM;
pub const SHADOW_START: u64 = HEAP_END;
pub const FARS_START: u64 = SHADOW_START + HEAP_END / 8;
/// The card table has a byte for each KB of memory, which is set when that KB is written to.
pub const CARDS_START: u64 = FARS_START + 16 * (FIRST_STACK_SLOT - FIRST_FAR_SLOT);
pub const CARD_SHIFT: u32 = 10;
pub const MEMORY_BYTES: u64 = CARDS_START + (1 << 19);
const _: () = assert!(CARDS_START >> CARD_SHIFT < MEMORY_BYTES - CARDS_START);
/// How much of the program's output is kept: see `output.h`.
pub const OUTPUT_BYTES: u64 = 512;
/// The stack that Linux gives a program by default.
pub const NATIVE_STACK_BYTES: u64 = 8 << 20;
/// A recursion earns [`DESCENT_STEPS`] for each such part of that stack that it is the first to fill.
pub const DESCENT_BYTES: u64 = 32 << 10;
pub const DESCENT_STEPS: i64 = 1 << 20;
/// About where Linux puts the stack, and the other objects. This decides how large an offset wraps.
pub const NATIVE_STACK_ADDRESS: u64 = 0x7f00 << 32;
pub const NATIVE_DATA_ADDRESS: u64 = 0x5000 << 32;

/// A copy or a fill takes a step for each so many bytes.
pub const BYTES_PER_STEP: i64 = 128;

/// The locals that `build/finish.rs` adds to the end of each function's own.
pub mod spare_local {
    pub const COUNT: u32 = 6;
    /// Holds the size of a copy or a fill, from the start of the code that is added before it.
    pub const SIZE: u32 = 1;
    /// Holds the address of a store, from the start of the code that marks its card.
    pub const ADDRESS: u32 = 3;
}

pub const fn tag(slot: u64) -> u64 {
    slot << SLOT_SHIFT | BIAS
}

/// An object's label is the site that made it, and these flags.
pub mod label {
    pub const DEAD: u32 = 1 << 31;
    /// A huge block, of which only the start is backed by memory.
    pub const PARTIAL: u32 = 1 << 30;
    /// The request, or a copy of the whole of it.
    pub const REQUEST: u32 = 1 << 29;
    /// An allocator's wrapper may not rename it.
    pub const SETTLED: u32 = 1 << 28;
    /// Its size was a constant, so it only ever holds the whole request by chance.
    pub const FIXED: u32 = 1 << 27;
    pub const SITE_MASK: u32 = FIXED - 1;
}

/// An access is described by its site (0 inside the C library) and these flags.
pub mod access {
    pub const WRITE: u32 = 1;
    /// Made by a routine that only does as it is told, so its caller is to blame.
    pub const OBEDIENT: u32 = 2;
    pub const LOADS_POINTER: u32 = 4;
    /// The runtime shortens the access by itself, and needs no scratch.
    pub const RANGE: u32 = 8;
    /// Made by a function that the source exempts from AddressSanitizer.
    pub const EXEMPT: u32 = 16;
    /// A load that the compiler takes to be aligned, so AddressSanitizer checks only where it starts.
    pub const ALIGNED_LOAD: u32 = 32;
    pub const SITE_SHIFT: u32 = 6;
}

/// Faults that are not accesses.
pub mod misuse {
    pub const BAD_FREE: u32 = 0;
    pub const OVERLAP: u32 = 1;
    pub const STACK_OVERFLOW: u32 = 2;
    pub const DIVISION: u32 = 3;
}

/// The compiler flags that give `runtime.c` these constants.
pub fn defines() -> Vec<String> {
    let wide = [
        ("SLOT_SHIFT", SLOT_SHIFT),
        ("GENERATION_SHIFT", GENERATION_SHIFT),
        ("BIAS", BIAS),
        ("POISON_SLOT", POISON_SLOT),
        ("VARARGS_SLOT", VARARGS_SLOT),
        ("FIRST_FAR_SLOT", FIRST_FAR_SLOT),
        ("FIRST_STACK_SLOT", FIRST_STACK_SLOT),
        ("FIRST_SPARE_SLOT", FIRST_SPARE_SLOT),
        ("FIRST_CALLEE", FIRST_CALLEE),
        ("STACK_TOP", STACK_TOP),
        ("DATA_START", DATA_START),
        ("REQUEST_ROOM", REQUEST_ROOM),
        ("COPY_OFFSET", COPY_OFFSET),
        ("HEAP_END", HEAP_END),
        ("OUTPUT_BYTES", OUTPUT_BYTES),
        ("SHADOW_START", SHADOW_START),
        ("FARS_START", FARS_START),
        ("NATIVE_STACK_BYTES", NATIVE_STACK_BYTES),
        ("DESCENT_BYTES", DESCENT_BYTES),
        ("NATIVE_STACK_ADDRESS", NATIVE_STACK_ADDRESS),
        ("NATIVE_DATA_ADDRESS", NATIVE_DATA_ADDRESS),
    ];
    let narrow = [
        ("DEAD", label::DEAD),
        ("PARTIAL", label::PARTIAL),
        ("REQUEST", label::REQUEST),
        ("SETTLED", label::SETTLED),
        ("FIXED", label::FIXED),
        ("SITE_MASK", label::SITE_MASK),
        ("WRITE", access::WRITE),
        ("OBEDIENT", access::OBEDIENT),
        ("RANGE", access::RANGE),
        ("SITE_SHIFT", access::SITE_SHIFT),
        ("BAD_FREE", misuse::BAD_FREE),
        ("OVERLAP", misuse::OVERLAP),
        ("STACK_OVERFLOW", misuse::STACK_OVERFLOW),
        ("DIVISION", misuse::DIVISION),
    ];
    let wide = wide.iter().map(|(name, value)| format!("-D{name}={value}ull"));
    wide.chain(narrow.iter().map(|(name, value)| format!("-D{name}={value}u"))).collect()
}
