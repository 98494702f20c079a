//! Why a replay ended without the harness returning, in words for the owner of the service.

use wasmtime::Trap;

use super::memory::Memory;
use crate::sites::Sites;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// It called `exit` or `abort`, or a fault left it no way to go on.
    Exit,
    Trap(Trap),
    OutOfSteps,
    /// It reached one of the sandbox's other limits.
    Exhausted,
    /// It called the function with this site, which the sandbox cannot honour.
    Unsupported(u32),
}

impl Cause {
    /// Whether a native program would have ended here too, so that the replay is complete.
    pub fn is_native(self) -> bool {
        use Trap::{IntegerDivisionByZero, IntegerOverflow, UnreachableCodeReached};
        matches!(
            self,
            Cause::Exit
                | Cause::Trap(UnreachableCodeReached | IntegerDivisionByZero | IntegerOverflow)
        )
    }
}

pub struct Ending {
    pub cause: Cause,
    /// The service's last call into the C library.
    site: u32,
    /// See `output.h`.
    output: String,
}

impl Ending {
    pub fn new(cause: Cause, memory: &Memory) -> Ending {
        Ending { cause, site: memory.state().at, output: memory.last_output() }
    }

    /// Completes a sentence that has said what was being run.
    pub fn describe(&self, sites: &Sites) -> String {
        let mut text = match self.cause {
            Cause::Exit => "the program ended".to_string(),
            Cause::Trap(trap) => format!("the program crashed ({trap})"),
            Cause::OutOfSteps => "the program used up its budget of steps".to_string(),
            Cause::Unsupported(function) => format!(
                "the program called `{}`, which the sandbox cannot honour. Write a stand-in for it \
                 in the harness",
                sites.get(function).function
            ),
            Cause::Exhausted => "the program needed more memory, or tripped more faults, than the \
                sandbox allows (see docs/signatures.md)"
                .to_string(),
        };
        let site = sites.get(self.site);
        if !site.function.is_empty() {
            let (function, file, line) = (site.function, site.file, site.line);
            text += &format!(". Its last library call was in {function} at {file}:{line}");
        }
        if !self.output.is_empty() {
            text += ". Its last output and failed calls were:";
            text.extend(self.output.lines().map(|line| format!("\n    {line}")));
        }
        text
    }
}
