//! Rewrites calls, including the LLVM intrinsics for copies, variable lifetimes and variadic
//! arguments.

use super::Rewriter;
use crate::instrument::frame::is_fixed_transfer;
use crate::instrument::syntax::{Call, Operand, Origin};
use crate::instrument::text::derived;
use crate::instrument::{CallPlace, callees, declared_bounds, jumps, system, variadic};
use crate::layout::{access, label};

impl<'a> Rewriter<'a> {
    /// Records the site of a call before it is made. With `locates`, the site gives the line for a
    /// fault in the C library and the label for a new block. With `attributes`, a fault in the
    /// callee can be attributed to this caller.
    fn record_call_site(&mut self, call: &Call, locates: bool, attributes: bool) {
        if self.function.origin != Origin::Service || !(locates || attributes) {
            return;
        }
        let site = self.site();
        if locates {
            let varies =
                |argument: &Operand| argument.ty != "ptr" && argument.value.starts_with('%');
            let fixed = if call.arguments.iter().any(varies) { 0 } else { label::CONSTANT_SIZE };
            self.lines.push(format!("call void @cordon_set_call_site(i32 {})", site | fixed));
        }
        if attributes && !self.is_helper() {
            self.lines.push(format!("call void @cordon_set_responsible_site(i32 {site})"));
        }
    }

    pub(super) fn call(&mut self, result: &Option<String>, call: &'a Call) {
        let (kinds, callee) = (&self.context.kinds, call.callee.as_str());
        if jumps::is_setjmp(call) {
            self.record_call_site(call, true, true);
            let buffer = self.context.tagged(&call.arguments[0].value);
            let saves_mask = call.arguments.get(1).map_or("0", |it| &it.value);
            let arguments = [buffer.as_str(), saves_mask];
            return self.jumps.set(&mut self.lines, result, self.context.setjmp, arguments);
        }
        if callee == system::UNSUPPORTED {
            let function = self.sites.entrance(&self.function.name);
            return self.lines.push(format!("call void {callee}(i32 {function})"));
        }
        let indirect = !callee.starts_with('@');
        if indirect {
            let (function, access) = (self.context.tagged(callee), self.access(access::RANGE));
            self.lines
                .push(format!("call void @cordon_check_callee(ptr {function}, i32 {access})"));
        }
        let defined = self.context.linked.functions.get(callee);
        let origin = defined.map(|callee| callee.origin);
        let takes_bound =
            defined.is_some_and(|callee| !declared_bounds::parameters(callee).is_empty());
        self.record_call_site(
            call,
            indirect || origin == Some(Origin::Library) || kinds.allocators.contains(callee),
            indirect || takes_bound || kinds.helpers.contains(callee),
        );
        let is_factory = self.context.factories.contains(callee);
        let mark = is_factory.then(|| self.value("call i64 @cordon_allocation_mark()".to_string()));
        let text = self.as_on_x86_64(call).to_string();
        let ascend = self.descend(call);
        self.define(result, text);
        self.lines.extend(ascend);
        if let (Some(mark), Origin::Service) = (mark, self.function.origin) {
            let site = self.site();
            self.lines
                .push(format!("call void @cordon_name_factory_block(i64 {mark}, i32 {site})"));
        }
        if kinds.may_jump(call) {
            self.jumps.follow_call(&mut self.lines);
        }
    }

    /// Charges a recursive call for what it keeps on a native stack. Returns the line that must
    /// follow the call.
    fn descend(&mut self, call: &Call) -> Option<String> {
        let (caller, context) = (self.function.name.as_str(), self.context);
        let first = context.kinds.cycles.get(caller)?;
        let place = CallPlace { line: self.line, column: self.column };
        let bytes = context.native_calls.bytes(&context.kinds, caller, place, &call.callee);
        if bytes == 0 || !context.kinds.may_recurse(caller, call) {
            return None;
        }
        let entered = context.native_calls.frame(&call.callee);
        let charge = format!("ptr {}, i64 {bytes}, i64 {entered}", derived(first, "depth"));
        let (cycle, site) = (self.sites.entrance(first), self.site());
        self.lines.push(format!("call void @cordon_descend({charge}, i32 {cycle}, i32 {site})"));
        Some(format!("call void @cordon_ascend({charge})"))
    }

    /// Returns a call that passes its arguments as x86-64 would. See `callees.rs`.
    fn as_on_x86_64(&mut self, call: &Call) -> Call {
        let mut arguments = Vec::new();
        for (index, Operand { ty, value }) in call.arguments.iter().enumerate() {
            let (mut ty, mut value) = (ty.clone(), self.context.tagged(value));
            if let Some(passed) = callees::passed_as(call, index) {
                if ty == "float" {
                    (value, ty) =
                        (self.value(format!("bitcast float {value} to i32")), "i32".into());
                }
                let cast = if passed == "i64" { "zext" } else { "bitcast" };
                (value, ty) =
                    (self.value(format!("{cast} {ty} {value} to {passed}")), passed.into());
            }
            arguments.push(Operand { ty, value });
        }
        let Some((callee, ty)) = self.context.callees.dispatcher(self.function, call) else {
            arguments.extend(self.context.callees.spare_argument(call));
            let hidden = |bits: i64| Operand { ty: "i64".to_string(), value: bits.to_string() };
            let kinds = variadic::kinds(self.function, call);
            variadic::insert_kinds(&call.ty, &mut arguments, &kinds, hidden);
            return Call { ty: call.ty.clone(), callee: call.callee.clone(), arguments, ..*call };
        };
        let pointer = Operand { ty: "ptr".to_string(), value: self.context.tagged(&call.callee) };
        arguments.insert(0, pointer);
        Call { ty, callee, arguments, ..*call }
    }

    pub(super) fn intrinsic(&mut self, result: &Option<String>, call: &'a Call) {
        let name = call.callee.split('.').nth(1).unwrap_or_default();
        let argument = |index: usize| call.arguments[index].value.as_str();
        let text = match name {
            "memcpy" | "memmove" | "memset" => return self.transfer(name, call),
            "lifetime" if self.frame.escaping.contains(argument(1)) => {
                match call.callee.contains("start") {
                    true => {
                        format!(
                            "call void @cordon_lifetime_start(ptr {}, i64 {})",
                            argument(1),
                            argument(0)
                        )
                    }
                    false => format!("call void @cordon_lifetime_end(ptr {})", argument(1)),
                }
            }
            "lifetime" | "assume" | "va_end" => return,
            "threadlocal" => {
                format!("getelementptr i8, ptr {}, i64 0", self.context.tagged(argument(0)))
            }
            "stacksave" => {
                format!("call ptr @cordon_stack_save(ptr {})", self.value(call.to_string()))
            }
            "frameaddress" => {
                format!("call ptr @cordon_frame_address(ptr {})", self.value(call.to_string()))
            }
            "stackrestore" => {
                let stack =
                    self.value(format!("call ptr @cordon_stack_restore(ptr {})", argument(0)));
                format!("call void {}(ptr {stack})", call.callee)
            }
            "va_start" => {
                let list = self.check(argument(0), "8", access::WRITE);
                self.lines.push(format!("call void {}(ptr {list})", call.callee));
                self.lines.push(format!("call void @cordon_varargs(ptr {list})"));
                return self.commit_store();
            }
            "sqrt" | "floor" | "ceil" | "trunc" | "rint" | "nearbyint"
                if matches!(call.ty.as_str(), "float" | "double") =>
            {
                return self.real(result, &call.to_string(), &call.ty, [argument(0); 2]);
            }
            _ => self.context.tagged(&call.to_string()),
        };
        self.define(result, text);
    }

    fn transfer(&mut self, name: &str, call: &'a Call) {
        let [to, from, size] = [0, 1, 2].map(|index| call.arguments[index].value.as_str());
        if !is_fixed_transfer(call) {
            self.record_call_site(call, true, true);
            let may_overlap = u8::from(name == "memmove");
            let text = if name == "memset" {
                let byte = self.value(format!("zext i8 {from} to i32"));
                format!("call void @cordon_fill(ptr {to}, i32 {byte}, i64 {size})")
            } else {
                format!(
                    "call void @cordon_copy(ptr {to}, ptr {from}, i64 {size}, i32 {may_overlap})"
                )
            };
            return self.lines.push(self.context.tagged(&text));
        }
        if name != "memset" {
            return self.fixed_copy(to, from, size);
        }
        let to = self.check(to, size, access::WRITE);
        let operands = format!("ptr {to}, i8 {from}, i64 {size}, i1 false");
        self.lines.push(format!("call void @llvm.memset.p0.i64({operands})"));
        self.clear_marks(&to, size);
        self.commit_store();
    }

    fn fixed_copy(&mut self, to: &'a str, from: &'a str, size: &str) {
        let source = from;
        let is_pointer = matches!(self.frame.variables.get(from), Some(&"ptr" | &"i64"));
        let (from, to) = (self.check(from, size, 0), self.check(to, size, access::WRITE));
        if is_pointer && matches!(size, "6" | "7") {
            let number = self.value(format!("load i64, ptr {from}, align 1"));
            self.lines.push(format!("call void @cordon_copy_low_bytes(i64 {number})"));
        }
        let operands = format!("ptr {to}, ptr {from}, i64 {size}, i1 false");
        self.lines.push(format!("call void @llvm.memmove.p0.p0.i64({operands})"));
        self.copy_marks(source, [&to, &from], size);
        self.commit_store();
    }
}
