//! Replays an input that keeps growing, without going over its earlier part again.
//!
//! A harness gets the whole input and its size, and cannot be asked to pause. But its runs on an
//! input and on any longer one execute the same instructions, up to the first that depends on where
//! the input ends. So the quick copy is run in an interpreter that knows how each value grows with
//! the size (`growth`), and that stops just before such an instruction. That is the *checkpoint*.
//!
//! For a verdict, the rest of the run (the *tail*) is made from the checkpoint and then undone. When
//! more bytes arrive, the values that depend on the size are corrected, and the checkpoint moves on.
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

pub use image::Image;

use growth::Horizon;
use machine::Machine;

/// About how many of the interpreter's instructions make one step of a budget.
const INSTRUCTIONS_PER_STEP: u64 = 16;
/// The most that a checkpoint may hold, besides its copy of the input.
const CHECKPOINT_BYTES_MAX: usize = 4 << 20;

/// Why the interpreter has stopped. The instruction that it stopped at has had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Halt {
    /// The harness has returned, or the program has exited.
    Finished,
    /// With a longer input, this instruction could do something else.
    Diverged,
    OutOfFuel,
    OutOfMemory,
    /// A failed check, a trap, or something that the interpreter does not implement.
    Undecided,
}

/// What a session keeps from one message to the next.
#[derive(Default)]
pub struct Checkpoint {
    machine: Option<Box<Machine>>,
    /// It once needed too much memory, and is not tried again.
    abandoned: bool,
}

/// A run that the interpreter has followed to a clean end.
pub struct Clean {
    /// As a whole replay would count them.
    pub steps: u64,
}

impl Checkpoint {
    /// Follows an input that extends the one before. `whole_steps` is what that one took. It gives up
    /// after `fuel` instructions, or sooner if those would not be enough, but the progress is kept.
    pub fn follow(
        &mut self,
        image: &Image,
        input: &[u8],
        budget: i64,
        mut fuel: u64,
        whole_steps: u64,
    ) -> Option<Clean> {
        self.machine.take_if(|machine| !machine.horizon.covers(input.len()));
        if self.abandoned {
            return None;
        }
        let machine = self.machine.get_or_insert_with(|| Box::new(Machine::new(image)));
        machine.grow(image, input, budget);
        match machine.run(image, &mut fuel) {
            Halt::Finished => Some(Clean { steps: machine.steps(image) }),
            Halt::Diverged => {
                let tail_steps = whole_steps.saturating_sub(machine.steps(image));
                let is_affordable = tail_steps < fuel / INSTRUCTIONS_PER_STEP;
                is_affordable.then(|| run_tail(machine, image, fuel)).flatten()
            }
            Halt::OutOfMemory => {
                *self = Checkpoint { machine: None, abandoned: true };
                None
            }
            Halt::OutOfFuel | Halt::Undecided => None,
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.machine.as_ref().map_or(0, |machine| machine.memory_bytes())
    }
}

fn run_tail(machine: &mut Machine, image: &Image, mut fuel: u64) -> Option<Clean> {
    let (registers, horizon) = (machine.registers.clone(), machine.horizon);
    machine.horizon = Horizon::here(horizon.size());
    machine.pages.begin_undo();
    let clean = (machine.run(image, &mut fuel) == Halt::Finished)
        .then(|| Clean { steps: machine.steps(image) });
    machine.pages.undo();
    (machine.registers, machine.horizon) = (registers, horizon);
    clean
}
