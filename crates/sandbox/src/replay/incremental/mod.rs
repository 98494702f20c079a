//! Replays an input that keeps growing, without going over its earlier part again.
//!
//! A harness gets the whole input and its size, and cannot be asked to pause. But its runs on an
//! input and on a longer one execute the same instructions, up to the first that depends on where
//! the input ends. So the quick copy is run in an interpreter that knows how each value grows with
//! the size (`growth`), and therefore for which sizes its run so far holds good: its *horizon*.
//!
//! Before each instruction that brings the horizon closer, the state is saved as a *checkpoint*. When
//! more bytes arrive, the run goes back to the latest checkpoint whose horizon covers the new size.
//! The values that depend on the size are corrected, and it goes on from there.
//!
//! The only verdict given here is that the quick copy would finish with no failed check. Anything
//! else is left to a whole replay.

mod calls;
mod decode;
mod growth;
mod image;
mod machine;
mod numeric;
mod pages;
mod streams;

pub use image::Image;

use machine::Machine;

/// About how many of the interpreter's instructions make one step of a budget.
const INSTRUCTIONS_PER_STEP: u64 = 16;

/// Why the interpreter has stopped. The instruction that it stopped at has had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Halt {
    /// The harness has returned, or the program has exited.
    Finished,
    /// This instruction could do something else, once the input has grown by more than this many bytes.
    Narrows(u64),
    OutOfFuel,
    OutOfMemory,
    /// A failed check, a trap, or something that the interpreter does not implement.
    Undecided,
}

/// What a session keeps from one message to the next.
#[derive(Default)]
pub struct Progress {
    machine: Option<Box<Machine>>,
    /// It once needed too much memory, and is not tried again.
    abandoned: bool,
}

/// A run that the interpreter has followed to a clean end.
pub struct Clean {
    /// As a whole replay would count them.
    pub steps: u64,
}

impl Progress {
    /// Follows an input that extends the one before. `whole_steps` is what that one took. It gives up
    /// after `fuel` instructions, but goes on from there next time.
    pub fn follow(
        &mut self,
        image: &Image,
        input: &[u8],
        budget: i64,
        mut fuel: u64,
        whole_steps: u64,
    ) -> Option<Clean> {
        if self.abandoned {
            return None;
        }
        let machine = self.machine.get_or_insert_with(|| Box::new(Machine::new(image)));
        machine.grow(image, input, budget);
        loop {
            match machine.run(image, &mut fuel) {
                Halt::Finished => {
                    return machine
                        .is_within_budget(image)
                        .then(|| Clean { steps: machine.steps(image) });
                }
                Halt::Narrows(bytes) => {
                    // Work that cannot be finished now is wasted if it must soon be done again.
                    let steps_left = whole_steps.saturating_sub(machine.steps(image));
                    if steps_left > fuel / INSTRUCTIONS_PER_STEP && bytes < input.len() as u64 / 4 {
                        return None;
                    }
                    machine.narrow(bytes);
                }
                Halt::OutOfMemory => {
                    *self = Progress { machine: None, abandoned: true };
                    return None;
                }
                Halt::OutOfFuel | Halt::Undecided => return None,
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.machine.as_ref().map_or(0, |machine| machine.memory_bytes())
    }
}
