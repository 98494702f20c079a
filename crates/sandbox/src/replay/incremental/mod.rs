//! Replays an input that keeps growing, without running its earlier part again.
//!
//! A harness gets the whole input and its size, and cannot be asked to pause. But its runs on an
//! input and on a longer one execute the same instructions, up to the first that depends on where
//! the input ends. So the quick copy is run in an interpreter that tracks how each value grows with
//! the size (see `growth`), and therefore knows the sizes for which its run so far is valid.
//!
//! Before each instruction that narrows those sizes, the interpreter saves its state as a
//! *savepoint*. When more bytes arrive, it goes back to the latest savepoint that is valid for the
//! new size, corrects the values that depend on the size, and continues from there.
//!
//! The only verdict given here is that the quick copy would finish with no failed check. Anything
//! else is left to a whole replay. The interpreter's own work is limited by *fuel*, of which each
//! instruction takes one unit.

mod buffers;
mod calls;
mod decode;
mod growth;
mod image;
mod listing;
mod machine;
mod numeric;
mod pages;

pub use decode::{Function, Instruction};
pub use image::Image;
pub use listing::Listing;
pub use numeric::{Numeric, Spread};

use super::instance::Conditions;
use machine::Machine;

/// About how many of the interpreter's instructions make one step of a budget.
const INSTRUCTIONS_PER_STEP: u64 = 16;

/// Why the interpreter has stopped. The instruction that it stopped at has had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Halt {
    /// The harness has returned, or the program has exited.
    Finished,
    /// This instruction could do something else, once the input has grown by more than this many bytes.
    Narrows(u64),
    OutOfFuel,
    OutOfMemory,
    /// A failed check, a trap, or something that the interpreter does not implement.
    Undecided,
}

/// The interpreter's state for one session, which is kept from one message to the next.
#[derive(Default)]
pub struct IncrementalRun {
    machine: Option<Box<Machine>>,
    /// Whether the run has needed too much memory, after which it is not tried again.
    abandoned: bool,
}

impl IncrementalRun {
    /// Continues the run on an input that extends the previous one. `whole_steps` is what the
    /// previous input took. If the run ends with no failed check, returns the steps that a whole
    /// replay would have counted. Otherwise a whole replay is needed. A run that uses up its `fuel`
    /// resumes from the same point on the next call. Every call must give the same time.
    pub fn follow(
        &mut self,
        image: &Image,
        input: &[u8],
        conditions: Conditions,
        mut fuel: u64,
        whole_steps: u64,
    ) -> Option<u64> {
        if self.abandoned {
            return None;
        }
        let machine =
            self.machine.get_or_insert_with(|| Box::new(Machine::new(image, conditions.time)));
        machine.grow(image, input, conditions.steps);
        loop {
            match machine.run(image, &mut fuel) {
                Halt::Finished if machine.is_within_budget(image) => {
                    return Some(machine.steps(image));
                }
                Halt::Narrows(bytes) => {
                    // Stop here if the fuel cannot finish the run and the input will soon outgrow
                    // this instruction. Any further work would have to be done again.
                    let steps_left = whole_steps.saturating_sub(machine.steps(image));
                    if steps_left > fuel / INSTRUCTIONS_PER_STEP && bytes < input.len() as u64 / 4 {
                        return None;
                    }
                    machine.narrow(bytes);
                }
                Halt::OutOfMemory => {
                    *self = IncrementalRun { machine: None, abandoned: true };
                    return None;
                }
                Halt::Finished | Halt::OutOfFuel | Halt::Undecided => return None,
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.machine.as_ref().map_or(0, |machine| machine.memory_bytes())
    }
}
