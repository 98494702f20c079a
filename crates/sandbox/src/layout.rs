//! The layout of pointers and memory in the sandbox. The instrumenter, the C runtime and the host
//! all use these constants.
//!
//! An *object* is a variable or a heap block. Each object has a numbered *slot* in the object
//! table, and the upper bits of a pointer hold the slot of the object that it was derived from (its
//! *provenance*). An access is therefore checked against the right object however far outside it
//! lands, and the fault can be named after that object. Stack slots are reused, so a *generation*
//! tells a stale pointer from a current one.
//!
//! ```text
//! pointer   zero: 1 bit | slot: 22 | generation: 7 | bias: 2 | address: 32
//! object    pointer to its start: 64 bits | size: 32 | label: 32
//! memory    scratch, stack <- | object table <- | constants | variables | heap -> |
//!           shadow bytes | distant pointers | marks | card table
//! heap      blocks from start-up | the request | blocks from this request ->
//! ```
//!
//! An arrow shows the direction in which an area grows.

pub const SLOT_SHIFT: u64 = 41;
pub const GENERATION_SHIFT: u64 = 34;
/// Bits that are set in every new pointer, so that subtracting from it does not borrow from the
/// fields above. A pointer can move 8 GB either way before its generation changes, and can reach
/// all of a huge block before its slot changes.
pub const BIAS: u64 = 1 << (SLOT_SHIFT - 1) | 1 << (GENERATION_SHIFT - 1);
pub const OBJECT_BYTES: u64 = 16;

/// The slot of the pointer that an invalid load is given. Using such a pointer is a consequence of
/// the first fault, and is not a second bug. Slot 0 is the null pointer's.
pub const MANUFACTURED_SLOT: u64 = 1;
pub const VARARGS_SLOT: u64 = 2;
/// Slots are given to constants first, then to global variables, and then to heap blocks.
pub const FIRST_GLOBAL_SLOT: u64 = 3;
/// No slot reaches the sign bit, since a program may take a negative pointer for an error number.
pub const SLOTS: u64 = 1 << (63 - SLOT_SHIFT);
/// The first slot for pointers that have moved more than 8 GB from their object. See
/// `runtime/checks/distant.h`.
pub const FIRST_DISTANT_SLOT: u64 = FIRST_STACK_SLOT - (1 << 18);
pub const FIRST_STACK_SLOT: u64 = SLOTS - (1 << 20);
/// The first of the slots that replace stack slots whose generations are used up.
pub const FIRST_SPARE_SLOT: u64 = SLOTS - (1 << 18);

/// The slot of the addresses that `__builtin_frame_address` returns. It has no object.
pub const FRAME_SLOT: u64 = FIRST_SPARE_SLOT - 1;

/// The value of the first function pointer. It is large and arbitrary, so that a small number
/// written over a function pointer is not a valid one.
pub const FIRST_CALLEE: u64 = 0x5a3c_9600;
/// Function pointers are aligned as on a server, since a program may keep a tag in their low bits.
pub const CALLEE_BYTES: u64 = 16;

/// The memory to which an access is redirected when it fails its check.
pub const SCRATCH: std::ops::Range<usize> = 4096..1 << 20;
/// The stack is much larger than a server's, because a frame here keeps variables that an optimizer
/// removes there, and a recursion must still be able to go as deep.
pub const STACK_TOP: u64 = 96 << 20;
/// The address of the first constant. The globals' entries in the object table are the first
/// constants, and the rest of the table grows downwards from them.
pub const DATA_START: u64 = STACK_TOP + SLOTS * OBJECT_BYTES;
/// The space in the heap that is reserved for the request, whatever its size, so that no later
/// address depends on that size. It is the size class of the largest request.
pub const REQUEST_ROOM: u64 = 20 << 20;
/// Where, within that space, the program's first copy of a whole request of up to 7 MB is put. This
/// too keeps later addresses independent of the request's size.
pub const COPY_OFFSET: u64 = REQUEST_ROOM / 2;
pub const HEAP_END: u64 = DATA_START + (288 << 20) + REQUEST_ROOM;
pub const SHADOW_START: u64 = HEAP_END;
pub const DISTANT_START: u64 = SHADOW_START + HEAP_END / 8;
/// Each byte below [`HEAP_END`] has a mark at this distance from it. See `runtime/checks/top_bytes.h`.
pub const MARKS_START: u64 = DISTANT_START + 16 * (FIRST_STACK_SLOT - FIRST_DISTANT_SLOT);
/// The card table has a byte for each KB of memory, which is set when that KB is written to. After
/// a request, the host restores only the marked parts. (Generational garbage collectors use the
/// same technique, and call it card marking.)
pub const CARDS_START: u64 = MARKS_START + HEAP_END;
pub const CARD_SHIFT: u32 = 10;
pub const MEMORY_BYTES: u64 = CARDS_START + (1 << 20);
const _: () = assert!(CARDS_START >> CARD_SHIFT < MEMORY_BYTES - CARDS_START);
/// Roughly where Linux puts the stack and (below) the other objects. These addresses decide how
/// large an offset must be to wrap a pointer around on a server.
pub const NATIVE_STACK_ADDRESS: u64 = 0x7f00 << 32;
pub const NATIVE_DATA_ADDRESS: u64 = 0x5000 << 32;
pub const NATIVE_ADDRESS_BITS: u64 = 47;

/// The locals that `build/finish.rs` appends to each function. The interpreter recognizes the added
/// code by its use of them.
pub mod spare_local {
    pub const COUNT: u32 = 6;
    /// Holds the size of a copy or a fill. The code that is added before one starts by setting it.
    pub const SIZE: u32 = 1;
    /// Holds the address of a store. The code that marks the store's card starts by setting it.
    pub const ADDRESS: u32 = 3;
}

pub const fn tag(slot: u64) -> u64 {
    slot << SLOT_SHIFT | BIAS
}

/// An object's label is the number of the site that created it, combined with these flags.
pub mod label {
    pub const DEAD: u32 = 1 << 31;
    /// The block is too large to be given memory. Only its start has any, and the host keeps the
    /// rest in the out-of-bounds store.
    pub const HUGE_BLOCK: u32 = 1 << 30;
    /// The object is the request, or a copy of the whole request.
    pub const REQUEST: u32 = 1 << 29;
    /// The block has been reallocated and keeps its first name, so a wrapper around the allocator
    /// may not rename it. (`stack.h` also uses this flag to mark a replaced stack slot.)
    pub const NAME_FINAL: u32 = 1 << 28;
    /// The block was allocated with a constant size, so if it holds the whole request that is a
    /// coincidence.
    pub const CONSTANT_SIZE: u32 = 1 << 27;
    /// The variable is an `alloca` or a variable-length array. Only a block can have the flag above.
    pub const DYNAMIC: u32 = CONSTANT_SIZE;
    /// The block is a mapping, some of whose pages can be read but not written.
    pub const READ_ONLY: u32 = 1 << 26;
    pub const SITE_MASK: u32 = READ_ONLY - 1;
}

/// Each check is passed the site of its access (0 inside the C library), combined with these flags.
pub mod access {
    pub const WRITE: u32 = 1;
    /// The access is made by a helper such as `memcpy`, so a fault is attributed to its caller.
    pub const IN_HELPER: u32 = 2;
    pub const LOADS_POINTER: u32 = 4;
    /// The access is an atomic update, which reads what it then writes.
    pub const UPDATE: u32 = WRITE | LOADS_POINTER;
    /// The access is to a range, which the runtime shortens by itself. It needs no scratch memory.
    pub const RANGE: u32 = 8;
    /// The access is made by a function that the source exempts from AddressSanitizer.
    pub const EXEMPT: u32 = 16;
    /// The access is a load that the compiler assumes to be aligned, so AddressSanitizer checks
    /// only where it starts.
    pub const ALIGNED_LOAD: u32 = 32;
    /// The access is a call through a pointer, and so neither a read nor a write.
    pub const CALL: u32 = 64;
    pub const SITE_SHIFT: u32 = 7;
}

/// The kinds of variadic argument. See `instrument/variadic.rs`.
pub mod argument {
    pub const INTEGER_KIND: u32 = 1;
    pub const REAL_KIND: u32 = 2;
    pub const LONG_REAL_KIND: u32 = 4;
    pub const STRUCT_KIND: u32 = 8;
    /// The next argument is a hidden one, with the kinds of those after it.
    pub const MORE_KINDS: u32 = 15;
    pub const KIND_BITS: u32 = 4;
}

/// The codes that the runtime passes to `cordon_misuse`, for faults that are not memory accesses.
pub mod misuse {
    pub const BAD_FREE: u32 = 0;
    pub const OVERLAP: u32 = 1;
    pub const STACK_OVERFLOW: u32 = 2;
    pub const DIVISION: u32 = 3;
}

/// Returns the compiler flags that define these constants, and the limits, for the C runtime.
pub fn defines() -> Vec<String> {
    use crate::limits::*;
    use {access::*, argument::*, label::*, misuse::*};
    macro_rules! define {
        ($suffix:literal: $($name:ident)*) => {
            [$(format!("-D{}={}{}", stringify!($name), $name, $suffix)),*]
        };
    }
    let wide = define!("ull":
        SLOT_SHIFT GENERATION_SHIFT BIAS MANUFACTURED_SLOT VARARGS_SLOT FIRST_DISTANT_SLOT
        FIRST_STACK_SLOT FIRST_SPARE_SLOT FIRST_CALLEE STACK_TOP DATA_START REQUEST_ROOM COPY_OFFSET
        HEAP_END SHADOW_START DISTANT_START NATIVE_STACK_ADDRESS NATIVE_DATA_ADDRESS
        OUTPUT_BYTES NATIVE_STACK_BYTES RECURSION_GRANT_BYTES BACKED_BYTES BLOCK_BYTES_MAX
        QUARANTINE_BYTES QUARANTINE_AFTER_FAULT_BYTES REZEROED_BYTES_MAX RUNAWAY_ITERATIONS_MIN
        SLOTS FRAME_SLOT NATIVE_ADDRESS_BITS SAFE_STACK_BYTES OVERFLOWED_STACK_BYTES DEEP_BYTES
        DEEP_FRAMES ESTIMATED_STACK_BYTES_MAX FRAMES_MAX FIXED_TIME_SECONDS CALLEE_BYTES
        MARKS_START
    );
    let narrow = define!("u":
        DEAD HUGE_BLOCK REQUEST NAME_FINAL CONSTANT_SIZE SITE_MASK WRITE IN_HELPER RANGE SITE_SHIFT
        CALL BAD_FREE OVERLAP STACK_OVERFLOW DIVISION DYNAMIC READ_ONLY
        INTEGER_KIND REAL_KIND LONG_REAL_KIND STRUCT_KIND MORE_KINDS KIND_BITS
    );
    wide.into_iter().chain(narrow).collect()
}
