//! The sandbox's limits and budgets, each with its reason.
//!
//! The limits on a replay decide verdicts, so every host must use the same ones: raise the number
//! in [`FORMAT`](crate::module::FORMAT) if you change any. The sizes of the memory's areas and of
//! the object table are in `layout.rs`.

// ---- Inputs ----

/// The largest request that the sandbox can run, for any service. Every instance reserves space for
/// one of this size.
pub const REQUEST_BYTES_MAX: usize = 16 << 20;

pub use cordon_replay::evidence::{EVIDENCE_BYTES_MAX, EVIDENCE_DATES};

/// The total size of a service's `files`. Every host fetches the module, which holds each file
/// twice.
pub const FILES_BYTES_MAX: usize = 16 << 20;

// ---- Steps: a call, an iteration of a loop, or a part of a copy ----

/// The least budget for a request, whatever its size. It covers a harness's fixed costs, and takes
/// only milliseconds to use up.
pub const STEPS_MIN: u64 = 1_000_000;
/// The least further budget for each byte of a request. Parsers take 1 to 30 steps a byte, so
/// padding a request cannot exhaust it.
pub const STEPS_PER_BYTE_MIN: u64 = 256;
/// A service whose benign requests need much of the least budget gets this many times what they
/// need, so that heavier legitimate requests also fit.
pub const BUDGET_HEADROOM: u64 = 8;
/// A copy or a fill costs one step for each so many bytes, so that large ones cannot escape the
/// budget.
pub const BYTES_PER_STEP: i64 = 128;
/// The steps allowed for a benign request while `build` is still working out the budget. They are a
/// few seconds of work, so that an endless loop fails the build.
pub const BENIGN_STEPS_MAX: i64 = 2_000_000_000;
/// The steps allowed for start-up, which are about ten seconds of work.
pub const START_UP_STEPS_MAX: i64 = 4_000_000_000;

// ---- The stack. See `runtime/checks/depth.h` ----

/// The stack that Linux gives a program by default.
pub const NATIVE_STACK_BYTES: u64 = 8 << 20;
/// Recursion whose measured frames take this much is a fault. AddressSanitizer keeps the first
/// megabyte of frames off the stack.
pub const OVERFLOWED_STACK_BYTES: u64 = NATIVE_STACK_BYTES + (1 << 20);
/// Recursion whose measured frames take more than this is not called clean, since the server has
/// other frames too.
pub const SAFE_STACK_BYTES: u64 = NATIVE_STACK_BYTES - (1 << 20);
/// A replay ends when its estimated frames take this much, or number [`FRAMES_MAX`]. That bounds the
/// host's own stack, and is enough to overflow a server's with frames of 16 bytes.
pub const ESTIMATED_STACK_BYTES_MAX: u64 = 24 * NATIVE_STACK_BYTES;
pub const FRAMES_MAX: u64 = 2 << 20;
/// A program that measures its stack is followed until it has this many bytes of recursion, in
/// [`DEEP_FRAMES`] frames. Such programs set their limits higher.
pub const DEEP_BYTES: u64 = 128 << 10;
pub const DEEP_FRAMES: u64 = 256;
/// A short request has too few steps to fill a native stack. So each time that recursion goes this
/// much deeper than before, the replay is granted [`RECURSION_GRANT_STEPS`] more.
pub const RECURSION_GRANT_BYTES: u64 = 32 << 10;
/// The steps in each such grant. They allow 32 steps for each byte of stack.
pub const RECURSION_GRANT_STEPS: i64 = 1 << 20;
/// The grants that one replay can get. The smallest frames are estimated at twice their size.
pub const RECURSION_GRANTS_MAX: u64 = 2 * OVERFLOWED_STACK_BYTES / RECURSION_GRANT_BYTES;
/// A recursive function does not inline a callee with more bytes of variables than this, because
/// they would then fill the module's stack at every level.
pub const INLINED_FRAME_BYTES_MAX: u64 = 64;

// ---- Time ----

/// The calendar time of start-up, and of evidence that is not dated: 14 November 2023.
pub const FIXED_TIME_SECONDS: u64 = cordon_replay::FIXED_DATE;

// ---- The heap ----

/// The most memory that one block is given. A larger one is a *huge block*: only its start has
/// memory. Natively an untouched block costs nothing, so it must not be able to fill the heap here.
pub const BACKED_BYTES: u64 = 32 << 20;
/// A larger allocation returns null. A pointer can reach all of a block of this size without
/// changing its slot.
pub const BLOCK_BYTES_MAX: u64 = (1 << 40) - (1 << 34);
/// Freed memory is not reused until a request has taken this much of the heap. It is small because
/// the host must clear whatever a request has used.
pub const QUARANTINE_BYTES: u64 = 256 << 10;
/// The same, once a check has failed. The program may then hold a stale pointer, which should go on
/// finding the freed bytes.
pub const QUARANTINE_AFTER_FAULT_BYTES: u64 = 64 << 20;
/// Once `calloc` has zeroed this much of large reused blocks, it returns huge blocks instead, so
/// that zeroing cannot use up the budget.
pub const REZEROED_BYTES_MAX: u64 = 64 << 20;

// ---- Failed checks, each of which is a slow call to the host ----

/// The failed checks allowed for any request. This lets a loop with a 16-bit length run to its end
/// four times.
pub const FAILED_CHECKS_MIN: u64 = 1 << 18;
/// The further failed checks allowed for each byte of a request, so that a long request can overrun
/// an object with all of its bytes several times.
pub const FAILED_CHECKS_PER_BYTE: u64 = 16;
/// The failed checks allowed in the short first attempt of
/// [`Program::proves`](crate::Program::proves). They take a millisecond or two.
pub const BRIEF_CHECKS: u64 = 1 << 12;
/// How many more failed checks a probe may make than the first replay did (see `guesses.rs`). With
/// another value, a string can be a byte longer.
pub const SPARE_CHECKS: u64 = 64;
/// The probes that try each value of a byte may take this many times the request's budget in all.
/// That is enough for a replay of 30,000 steps, and 8 more for each byte of the request. They
/// may take as much again in recursion, or in memory at [`BYTES_PER_STEP`].
pub const PROBE_BUDGETS: u64 = 8;
/// A taint run (see `replay/taint`) may interpret this many instructions for each step of the request's
/// budget. It then takes a few times as long as those probes.
pub const TAINT_INSTRUCTIONS_PER_STEP: u64 = 16;
/// The registers that a taint run's frames may have in all. They take 16 MB.
pub const TAINT_REGISTERS_MAX: usize = 1 << 20;
/// The distinct violations recorded for one request, and so the most bugs in its outcome. This
/// bounds the host's memory. A request with more counts as over budget.
pub const VIOLATIONS_MAX: usize = 1024;
/// A loop that searches beyond an object reads zero this many times, which ends any string. Later
/// reads count upwards, so that a search for any other byte ends too.
pub const ZERO_READS: u64 = 32;
/// A loop whose accesses are this far outside their object is a runaway, and may be ended early. A
/// loop with a 16-bit length stays within it.
pub const RUNAWAY_DISTANCE_BYTES: u64 = 1 << 16;
/// Invalid accesses are taken for a runaway loop or search once they outnumber the request's bytes
/// by this many. A loop over the request's own records makes fewer.
pub const RUNAWAY_ITERATIONS_MIN: u64 = 1024;
/// A pointer that is this far from an ordinary object is taken to be wild, and to have that
/// object's slot only by chance.
pub const WILD_DISTANCE_BYTES: u64 = 1 << 38;
/// The capacity of the out-of-bounds store, which is enough for a copy of the largest request. When
/// it is full a page is evicted, and the replay counts as over budget.
pub const OUT_OF_BOUNDS_BYTES_MAX: i64 = 16 << 20;
/// How far past an object a call to the C library follows an overflow. No server would survive a
/// longer one.
pub const OVERFLOW_BYTES_MAX: i64 = 1 << 20;
/// How much of an overflow is stored if it is longer than [`OVERFLOW_BYTES_MAX`]. The program may
/// still read back its start.
pub const LONG_OVERFLOW_STORED_BYTES: i64 = 4096;

// ---- Sessions. These affect only speed, since a whole replay is always the fallback ----

/// A session whose whole replay takes no more steps than this is not given to the interpreter. Such
/// a replay takes about 20 µs, so there is nothing to save.
pub const SHORT_SESSION_STEPS: u64 = 8000;
/// The memory that a session's interpreter may hold, savepoints included, besides two copies of the
/// input. A guard may have many sessions, so one that needs more is replayed whole instead.
pub const SESSION_BYTES_MAX: usize = 4 << 20;
/// The savepoints that a session keeps. Each costs memory, so beyond this many a new one is made
/// only where the run cannot be valid for any longer input.
pub const SAVEPOINTS_MAX: usize = 16;
/// The buffers that may grow with the input, the input itself included. Every access is compared
/// with each, so there must be few.
pub const GROWING_BUFFERS_MAX: usize = 4;
/// The longest text that the interpreter parses as a floating-point number. It does so without
/// counting fuel, so a longer one is left to a whole replay.
pub const NUMBER_BYTES_MAX: usize = 4096;

// ---- The host's memory ----

/// The idle instances that are kept of each copy of a program. Each holds up to a few MB, and there
/// is one for each thread that the guard can run at once. Any more are dropped after use.
pub const IDLE_INSTANCES_MAX: usize = 8;
/// An area of up to this size is cleared by writing zeros, which is cheaper than faulting its pages
/// in again. A larger one is given back to the kernel.
pub const RESIDENT_BYTES: usize = 512 << 10;
/// How much of the end of the program's output is kept, to show to the owner of a harness that does
/// not return. A few lines are enough to give the reason.
pub const OUTPUT_BYTES: u64 = 512;

// ---- Build time ----

/// In a function with more lines of IR than this, the checks are not inlined. With them inlined,
/// the optimizer can run for a quarter of an hour or more.
pub const INLINED_LINES_MAX: usize = 40_000;
/// A program with less IR than this is optimized whole, which takes a few seconds.
pub const WHOLE_BYTES_MAX: usize = 4 << 20;
/// Source files are added to a codegen unit until the next would take it over this much IR, so that
/// a large program has enough units for every core.
pub const UNIT_BYTES: usize = 1 << 20;
/// A longer definition is not copied into other units, since the optimizer would not inline it.
pub const COPIED_BYTES_MAX: usize = 6 << 10;
