//! Rewrites one function so that every memory access goes through a check in `runtime.c`.

mod arithmetic;
mod attribution;
mod calls;
mod pointers;
mod top_bytes;
mod trace;

use std::collections::{BTreeSet, HashMap};

use super::addresses::{self, Addresses};
use super::frame::Frame;
use super::jumps::{self, Jumps};
use super::syntax::{Function, Instruction, Op, Operand, Origin};
use super::text::{self, derived, size_of};
use super::{Context, PROGRAM_MEMORY, declared_bounds};
use crate::layout::{access, label};
use crate::limits::INLINED_LINES_MAX;
use crate::sites::SiteTable;

/// A variable that says whether the latest check redirected its access to scratch memory.
const REDIRECTED: &str = "%\":redirected\"";

pub fn rewrite(function: &Function, context: &Context, sites: &mut SiteTable) -> String {
    let frame = Frame::new(function);
    let mut rewriter = Rewriter {
        function,
        context,
        sites,
        addresses: Addresses::new(function, &frame.whole(function, "i64")),
        plain: top_bytes::plain_variables(function, &frame),
        frame,
        bounds: declared_bounds::fields(function, &context.linked.types),
        records_bad_bound: false,
        jumps: Jumps::new(function),
        bases: HashMap::new(),
        origins: HashMap::new(),
        lines: Vec::new(),
        trace_lines: 0,
        masked: trace::masked_values(function),
        marks: HashMap::new(),
        line: function.line,
        column: 0,
    };
    rewriter.lines.push("entry:".to_string());
    rewriter.prologue();
    for instruction in function.body.iter().skip(1) {
        rewriter.line = if instruction.line == 0 { function.line } else { instruction.line };
        rewriter.column = instruction.column;
        rewriter.instruction(instruction);
    }
    let epilogue = rewriter.epilogue();
    rewriter.jumps.finish(&mut rewriter.lines, epilogue, &function.returns);
    if rewriter.lines.len() - rewriter.trace_lines > INLINED_LINES_MAX {
        let checks = rewriter.lines.iter_mut().filter(|line| is_check(line));
        checks.for_each(|call| *call += " noinline");
    }
    rewriter.lines.join("\n")
}

fn is_check(line: &str) -> bool {
    let is_dropped = line.contains(trace::FUNCTION) || line.contains(top_bytes::FUNCTIONS);
    line.contains(" @cordon_") && line.ends_with(')') && !is_dropped
}

/// If this branch decides whether a loop continues, returns its condition and the label of the
/// loop's body.
fn loop_condition(branch: &str) -> Option<(&str, &str)> {
    let (again, targets) = branch.strip_prefix("br i1 ")?.split_once(", label ")?;
    let body = targets.split(',').next()?;
    let loops = ["%for.body", "%while.body", "%do.body"].iter().any(|name| body.starts_with(name));
    (loops && again.starts_with('%')).then_some((again, body))
}

struct Rewriter<'a> {
    function: &'a Function,
    context: &'a Context<'a>,
    sites: &'a mut SiteTable,
    frame: Frame<'a>,
    addresses: Addresses<'a>,
    bounds: HashMap<&'a str, declared_bounds::Bound<'a>>,
    /// Whether the function can record a bad bound, and so must restore the previous one when it
    /// returns.
    records_bad_bound: bool,
    jumps: Jumps,
    /// Maps each value that was loaded from a cursor to the value loaded from the cursor's base
    /// variable.
    bases: HashMap<&'a str, String>,
    /// Maps each integer that was derived from a pointer to that pointer.
    origins: HashMap<&'a str, String>,
    lines: Vec<String>,
    /// How many of the lines only add to the trace or keep marks. The quick copy drops them.
    trace_lines: usize,
    /// See [`trace::masked_values`].
    masked: BTreeSet<&'a str>,
    /// See [`top_bytes::plain_variables`].
    plain: BTreeSet<&'a str>,
    /// Maps each integer that was loaded, or cast from such an integer, to its marks.
    marks: HashMap<&'a str, String>,
    line: u32,
    column: u32,
}

impl<'a> Rewriter<'a> {
    /// Adds an instruction, and returns the name of its value.
    fn value(&mut self, text: String) -> String {
        let name = format!("%\":{}\"", self.lines.len());
        self.lines.push(format!("{name} = {text}"));
        name
    }

    fn define(&mut self, result: &Option<String>, text: String) {
        self.lines.push(result.as_ref().map_or(text.clone(), |name| format!("{name} = {text}")));
    }

    fn site(&mut self) -> u32 {
        match self.function.origin {
            Origin::Service => self.sites.code(&self.function.name, self.line),
            _ => 0,
        }
    }

    fn label(&mut self, variable: &str) -> u32 {
        self.sites.variable(&self.function.name, self.function.line, text::bare(variable))
    }

    fn is_helper(&self) -> bool {
        self.context.kinds.helpers.contains(self.function.name.as_str())
    }

    fn is_allocator(&self) -> bool {
        self.function.origin == Origin::Service
            && self.context.kinds.allocators.contains(self.function.name.as_str())
    }

    fn has_objects(&self) -> bool {
        self.frame.has_dynamic || !self.frame.escaping.is_empty()
    }

    /// Emits the function's entry block. All the variables are declared first, because LLVM keeps
    /// one in a register only if it is declared before the first branch.
    fn prologue(&mut self) {
        self.lines.push(format!("{REDIRECTED} = alloca i8"));
        for Instruction { result, op, .. } in &self.function.body {
            if let (Some(name), Op::Alloca { ty, count: None, align }) = (result, op) {
                let align = self.context.alignment(align);
                self.lines.push(format!("{} = alloca {ty}, {align}", derived(name, "place")));
            }
        }
        for base_variable in self
            .frame
            .cursors
            .union(&self.addresses.address_variables)
            .map(|it| derived(it, "base"))
        {
            self.lines
                .push(format!("{base_variable} = alloca ptr\nstore ptr null, ptr {base_variable}"));
        }
        self.declare_marks();
        let loops = self.function.body.iter().filter_map(|branch| loop_condition(&branch.text));
        for streak in loops.map(|(_, body)| derived(body, "streak")).collect::<BTreeSet<_>>() {
            self.lines.push(format!("{streak} = alloca i64\nstore i64 0, ptr {streak}"));
        }
        if self.function.calls().any(jumps::is_setjmp) {
            self.lines.push(format!("{} = alloca i8", jumps::FRAME));
            self.lines.push("call void @cordon_add_jump_targets(i32 1)".to_string());
        }
        if self.has_objects() {
            self.lines.push("%\":mark\" = call i32 @cordon_stack_mark()".to_string());
        }
        self.check_bound_parameters();
        if self.is_allocator() {
            self.lines.push("%\":allocation\" = call i64 @cordon_allocation_mark()".to_string());
        }
        let alone = || format!("call void @cordon_check_frame(i64 {})", self.frame.native_bytes());
        self.lines.push(self.count_frame("enter").unwrap_or_else(alone));
    }

    /// Returns the call that adds a recursive function's frame to the estimate, or takes it off.
    fn count_frame(&self, action: &str) -> Option<String> {
        let recurses = self.context.kinds.cycles.contains_key(self.function.name.as_str());
        recurses.then(|| format!("call void @cordon_{action}(i64 {})", self.frame.native_bytes()))
    }

    fn epilogue(&self) -> Vec<String> {
        let leave = self.count_frame("leave");
        let kind = if self.frame.has_dynamic { "_dynamic" } else { "" };
        let pop = || format!("call void @cordon_pop{kind}(i32 %\":mark\")");
        let restore_bad_bound =
            || "call void @cordon_restore_bad_bound(i32 %\":bad_bound\")".to_string();
        let all =
            [self.has_objects().then(pop), leave, self.records_bad_bound.then(restore_bad_bound)];
        let target = self.function.calls().any(jumps::is_setjmp);
        let target = target.then(|| "call void @cordon_add_jump_targets(i32 -1)".to_string());
        all.into_iter().chain([target]).flatten().collect()
    }

    fn instruction(&mut self, instruction: &'a Instruction) {
        let Instruction { result, op, text, .. } = instruction;
        match (result, op) {
            (_, Op::Label(label)) => {
                self.jumps.enter(label);
                self.lines.push(text.clone());
            }
            (Some(name), Op::Alloca { ty, count: None, .. }) => self.variable(name, ty),
            (Some(name), Op::Alloca { ty, count: Some(count), align }) => {
                self.dynamic_variable(name, ty, count, align);
            }
            (_, Op::Access { .. }) => self.load_or_store(result, op),
            (_, Op::Branch) => self.branch(text),
            (_, Op::Other)
                if matches!(text.get(..5), Some("sdiv " | "udiv " | "srem " | "urem ")) =>
            {
                self.divide(result, &self.context.tagged(text));
            }
            (_, Op::Other) if let Some([a, b]) = addresses::operands(text, "mul i128 ") => {
                self.define(result, format!("call i128 @cordon_multiply(i128 {a}, i128 {b})"));
            }
            (_, Op::Other) if let Some(parts) = arithmetic::variable_shift(text) => {
                self.shift(result, parts);
            }
            (_, Op::Other) if let Some((ty, operands)) = arithmetic::real_operands(text) => {
                self.real(result, text, ty, operands);
            }
            (_, Op::Other) if text.starts_with("fpext ") || text.starts_with("fptrunc ") => {
                self.change_precision(result, text);
            }
            (_, Op::Other) if text.starts_with("fpto") => {
                self.truncate(result, &self.context.tagged(text));
            }
            (Some(name), Op::Offset { ty, base, indices }) => self.offset(name, ty, base, indices),
            (_, Op::Call(call)) if call.callee.starts_with("@llvm.") => {
                self.intrinsic(result, call)
            }
            (_, Op::Call(call)) => self.call(result, call),
            (_, Op::Return) => self.leave(text),
            _ => self.compute(result, text),
        }
    }

    fn leave(&mut self, text: &str) {
        let mut returned = self.context.tagged(text.trim_start_matches("ret "));
        if let Some(Operand { ty, value }) = self.context.pool_sizes.get(&*self.function.name) {
            let cast = if ty == "i64" { "bitcast" } else { "zext" };
            let size = self.value(format!("{cast} {ty} {value} to i64"));
            let block = format!(
                "call ptr @cordon_pool_block({returned}, i64 {size}, i64 %\":allocation\")"
            );
            returned = format!("ptr {}", self.value(block));
        } else if self.is_allocator() {
            self.lines.push(format!(
                "call void @cordon_name_wrapped_block({returned}, i64 %\":allocation\")"
            ));
        }
        self.lines.extend(self.epilogue());
        self.lines.push(format!("ret {returned}"));
    }

    fn load_or_store(&mut self, result: &'a Option<String>, op: &'a Op) {
        let Op::Access { ty, address, stored, before, after } = op else { return };
        if self.frame.cursors.contains(address.as_str()) {
            self.follow_cursor(address, result, stored);
        } else if self.addresses.address_variables.contains(address.as_str()) {
            self.follow_address(address, result, stored);
        }
        let flags = match (stored, ty.as_str(), after.trim_start_matches(", align ")) {
            (Some(_), ..) if result.is_some() => access::UPDATE,
            (Some(_), ..) => access::WRITE,
            (_, "ptr", _) => access::LOADS_POINTER,
            (_, "i16", "2") | (_, "i32" | "float", "4") | (_, "i64" | "double", "8") => {
                access::ALIGNED_LOAD
            }
            _ => 0,
        };
        let checked = match self.frame.variables.get(address.as_str()) {
            Some(whole) if whole == ty => {
                self.lines.push(format!("store i8 0, ptr {REDIRECTED}"));
                derived(address, "place")
            }
            _ => self.check(address, &text::stored_size_of(ty), flags),
        };
        let (before, after) = (self.context.tagged(before), self.context.tagged(after));
        let access = |before: &str| format!("{before}{checked}{after}, {PROGRAM_MEMORY}");
        match (result, stored) {
            (Some(loaded), None) => {
                self.load_with_marks(loaded, access(&before), ty, [address, &checked]);
                return self.check_bound_field(address, &checked, ty, loaded);
            }
            (None, Some(value)) => {
                let value = self.mark_store(value, ty, [address, &checked]);
                self.lines.push(access(&format!("store {ty} {value}, ptr ")));
            }
            _ => {
                self.define(result, access(&before));
                self.mark_update(ty, &checked);
            }
        }
        self.commit_store();
    }

    /// Rewrites a branch. A loop's condition is passed through the runtime, which can end a runaway
    /// loop.
    fn branch(&mut self, text: &str) {
        self.trace_switch(text);
        let mut text = self.context.tagged(text);
        if let Some((again, body)) = loop_condition(&text) {
            let streak = derived(body, "streak");
            let checked =
                self.value(format!("call i1 @cordon_loop_condition(i1 {again}, ptr {streak})"));
            text = text.replacen(again, &checked, 1);
        }
        self.lines.push(text);
    }

    /// Rewrites the declaration of a variable. Its name becomes the pointer that the program uses,
    /// which has a slot if it escapes. The memory itself is `NAME:place`.
    fn variable(&mut self, name: &'a str, ty: &str) {
        let place = derived(name, "place");
        if !ty.starts_with(['[', '%', '{', '<']) {
            // Scalars start as zero, because the optimizer may do anything with an uninitialized
            // one.
            self.lines.push(format!("store {ty} zeroinitializer, ptr {place}"));
        }
        let pointer = if self.frame.escaping.contains(name) {
            let (size, label) = (size_of(ty), self.label(name));
            format!("call ptr @cordon_push(ptr {place}, i64 {size}, i32 {label})")
        } else {
            format!("getelementptr i8, ptr {place}, i64 0")
        };
        self.lines.push(format!("{name} = {pointer}"));
    }

    fn dynamic_variable(&mut self, name: &'a str, ty: &str, count: &Operand, align: &str) {
        let label = self.sites.variable(&self.function.name, self.line, text::bare(name));
        let end = self.value(format!("getelementptr {ty}, ptr null, {} {}", count.ty, count.value));
        let size = self.value(format!("ptrtoint ptr {end} to i64"));
        let size = self.value(format!("call i64 @cordon_alloca_size(i64 {size}, i32 {label})"));
        let place = self.value(format!("alloca i8, i64 {size}, {align}"));
        let label = label | label::DYNAMIC;
        self.lines
            .push(format!("{name} = call ptr @cordon_push(ptr {place}, i64 {size}, i32 {label})"));
    }

    /// Returns the memory, type and label of `root`, if it names a local or global variable.
    fn known(&mut self, root: &'a str) -> Option<(String, &'a str, u32)> {
        if let Some(&ty) = self.frame.variables.get(root) {
            return Some((derived(root, "place"), ty, self.label(root)));
        }
        let object = self.context.objects.get(root)?;
        Some((root.to_string(), &object.global.ty, object.label))
    }

    fn follow_cursor(
        &mut self,
        cursor: &str,
        loaded: &'a Option<String>,
        stored: &'a Option<String>,
    ) {
        let base_variable = derived(cursor, "base");
        if let Some(stored) = stored {
            let base = self.cursor_base(stored);
            self.lines.push(format!("store ptr {base}, ptr {base_variable}"));
        } else if let Some(loaded) = loaded {
            let base = self.value(format!("load ptr, ptr {base_variable}"));
            self.bases.insert(loaded, base);
        }
    }

    /// Returns the earliest pointer that this one is known to have been derived from.
    fn base(&self, pointer: &'a str) -> String {
        let root = self.frame.root(pointer);
        self.bases.get(root).cloned().unwrap_or_else(|| self.context.tagged(root))
    }

    /// Emits the check for an access, and returns the address at which to make the access.
    fn check(&mut self, address: &'a str, size: &str, flags: u32) -> String {
        let (access, root) = (self.access(flags), self.frame.root(address));
        let constant = self.context.objects.get(root).is_some_and(|object| object.global.constant);
        let has_object = root.starts_with('@') || self.frame.escaping.contains(root);
        // Only the general check, `cordon_check`, knows which memory is read-only or poisoned.
        let general =
            (constant && flags & access::WRITE != 0) || (self.context.poisons && has_object);
        let call = match self.known(root) {
            Some((place, ty, label)) if !general => {
                let (room, offset) = (size_of(ty), self.frame.offset(address));
                format!("@cordon_check_variable(ptr {place}, i64 {room}, i32 {label}, ptr {offset}")
            }
            _ => format!("@cordon_check(ptr {}, ptr {}", self.base(address), self.sum(address)),
        };
        self.value(format!("call ptr {call}, i64 {size}, i32 {access}, ptr {REDIRECTED})"))
    }

    /// Emits the call that follows each checked store. If the store was redirected, the call moves
    /// its bytes into the out-of-bounds store.
    fn commit_store(&mut self) {
        self.lines.push(format!("call void @cordon_stored(ptr {REDIRECTED})"));
    }

    fn access(&mut self, flags: u32) -> u32 {
        let in_helper = if self.is_helper() { access::IN_HELPER } else { 0 };
        let exempt = if self.function.exempt { access::EXEMPT } else { 0 };
        self.site() << access::SITE_SHIFT | flags | in_helper | exempt
    }
}
