//! Records why a replay ended without the harness returning, and explains that to the service's
//! owner.

use wasmtime::Trap;

use super::memory::Memory;
use crate::sites::Sites;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// The program called `exit` or `abort`, or a fault left it no way to continue.
    Exit,
    Trap(Trap),
    OutOfSteps,
    /// The program reached one of the sandbox's other limits.
    Exhausted,
    /// The program called a function that the sandbox does not support. This is the function's
    /// site.
    Unsupported(u32),
    /// The program did something that the sandbox cannot follow as a server would. This is the
    /// address of a text that says what.
    Diverged(u32),
    /// The module's stack ran out, or a server's may have.
    DeepStack,
    /// A server would have got a signal here, and its handler may recover with `longjmp`.
    Handled,
    /// The faults depend on a pointer's top bytes. See `top_bytes.rs`.
    TopBytes,
}

impl Cause {
    /// Returns whether a native program would have ended here too, in which case the replay is
    /// complete.
    pub fn is_native(self) -> bool {
        matches!(self, Cause::Exit | Cause::Trap(Trap::UnreachableCodeReached))
    }
}

pub struct Termination {
    pub cause: Cause,
    /// The site of the service's last call into the C library.
    site: u32,
    /// The end of the program's output. See `output.h`.
    output: String,
    /// The text of [`Cause::Diverged`].
    divergence: String,
}

impl Termination {
    pub fn new(cause: Cause, memory: &Memory) -> Termination {
        let divergence = match cause {
            Cause::Diverged(address) => memory.text(address),
            _ => String::new(),
        };
        let (site, output) = (memory.state().call_site, memory.last_output());
        Termination { cause, site, output, divergence }
    }

    pub fn without_a_place(cause: Cause) -> Termination {
        Termination { cause, site: 0, output: String::new(), divergence: String::new() }
    }

    /// Returns the explanation, worded to complete a sentence that has said what was being run.
    pub fn describe(&self, sites: &Sites) -> String {
        let mut text = match self.cause {
            Cause::Exit => "the program ended".to_string(),
            Cause::Trap(trap) => format!("the program crashed ({trap})"),
            Cause::OutOfSteps => "the program used up its budget of steps".to_string(),
            Cause::Unsupported(function) => format!(
                "the program called `{}`, which the sandbox does not support. Write a stub for it \
                 in the harness",
                sites.get(function).function
            ),
            Cause::Diverged(_) => {
                format!("the sandbox cannot follow what the program did: {}", self.divergence)
            }
            Cause::TopBytes => "the sandbox cannot follow what the program did: relying on the \
                top bytes of a pointer in memory"
                .to_string(),
            Cause::DeepStack => "the program may have overflowed a server's stack".to_string(),
            Cause::Handled => "the program would get a signal, and its handler may recover".into(),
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
