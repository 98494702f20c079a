//! Implements `setjmp` and `longjmp`, which WebAssembly lacks. `longjmp` sets a flag and returns.
//! After each call that could have reached it, the caller tests the flag, and then either returns
//! too or resumes at its own `setjmp`.

use std::collections::HashMap;

use super::syntax::{Call, Function};
use super::text::rename;

/// A variable whose address identifies one activation of a function.
pub const FRAME: &str = "%\":frame\"";

pub fn is_setjmp(call: &Call) -> bool {
    ["@setjmp", "@_setjmp", "@__sigsetjmp"].contains(&call.callee.as_str())
}

#[derive(Default)]
pub struct Jumps {
    /// Whether the function calls `setjmp` anywhere, and how many of those calls have been written.
    sets: bool,
    places: usize,
    unwinds: bool,
    /// The label of the basic block that is being written, or `None` for the entry block.
    block: Option<String>,
    /// Maps each basic block that was split to its last part, which a `phi` must now name as the
    /// predecessor.
    tails: HashMap<String, String>,
}

impl Jumps {
    pub fn new(function: &Function) -> Jumps {
        Jumps { sets: function.calls().any(is_setjmp), ..Jumps::default() }
    }

    pub fn enter(&mut self, block: &str) {
        self.block = Some(block.to_string());
    }

    fn split(&mut self, lines: &mut Vec<String>, tail: String) {
        lines.push(format!("{}:", &tail[1..]));
        self.tails.insert(self.block.clone().unwrap_or("%entry".to_string()), tail);
    }

    pub fn set(
        &mut self,
        lines: &mut Vec<String>,
        result: &Option<String>,
        setjmp: &str,
        [buffer, saves_mask]: [&str; 2],
    ) {
        self.places += 1;
        let place = self.places;
        let [set, landed, resume, value] =
            ["set", "landed", "resume", "value"].map(|name| format!("%\":{name}{place}\""));
        lines.extend([
            format!("call void {setjmp}(ptr {buffer}, ptr {FRAME}, i32 {place}, i32 {saves_mask})"),
            format!("br label {set}\n{}:\nbr label {resume}", &set[1..]),
            format!(
                "{}:\n{value} = call i32 @cordon_jump_value()\nbr label {resume}",
                &landed[1..]
            ),
        ]);
        self.split(lines, resume);
        lines.extend(
            result.iter().map(|name| format!("{name} = phi i32 [0, {set}], [{value}, {landed}]")),
        );
    }

    /// Emits the test that follows a call. The jump can resume only at a `setjmp` that comes
    /// earlier in the function, so the values computed before that `setjmp` are still defined.
    /// A jump to a later one ends the replay.
    pub fn follow_call(&mut self, lines: &mut Vec<String>) {
        self.unwinds = true;
        let [jumping, handler, place, tail] = ["jumping", "handler", "place", "tail"]
            .map(|name| format!("%\":{name}{}\"", lines.len()));
        lines.push(format!("{jumping} = call i1 @cordon_jumping()"));
        lines.push(format!("br i1 {jumping}, label {handler}, label {tail}\n{}:", &handler[1..]));
        if !self.sets {
            lines.push("br label %\":unwind\"".to_string());
        } else {
            let cases = (1..=self.places).map(|n| format!(" i32 {n}, label %\":landed{n}\""));
            let cases: String = cases.collect();
            let arguments = format!("ptr {FRAME}, i32 {}", self.places);
            lines.push(format!("{place} = call i32 @cordon_jump_target({arguments})"));
            lines.push(format!("switch i32 {place}, label %\":unwind\" [{cases} ]"));
        }
        self.split(lines, tail);
    }

    pub fn finish(&self, lines: &mut Vec<String>, epilogue: Vec<String>, returns: &str) {
        for phi in lines.iter_mut().filter(|line| line.contains(" = phi ")) {
            *phi = rename(phi, |block| self.tails.get(block).cloned());
        }
        if self.unwinds {
            lines.push("\":unwind\":".to_string());
            lines.extend(epilogue);
            let value = if returns == "void" { "" } else { "zeroinitializer" };
            lines.push(format!("ret {returns} {value}"));
        }
    }
}
