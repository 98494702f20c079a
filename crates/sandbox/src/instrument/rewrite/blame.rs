//! Tells the runtime what a function has been promised about the request: see `promises.rs`.

use super::{DIVERTED, Rewriter};
use crate::instrument::syntax::Operand;
use crate::instrument::{PROGRAM_MEMORY, promises};

impl<'a> Rewriter<'a> {
    pub(super) fn take_promises(&mut self) {
        let (promises, consultants) =
            (promises::of(self.function), &self.context.roles.consultants);
        let consults = self.function.calls().any(|call| consultants.contains(&*call.callee));
        let believes = !self.bounds.is_empty() && !consultants.contains(&*self.function.name);
        self.keeps_blame = !promises.is_empty() || consults || believes;
        if self.keeps_blame {
            self.lines.push("%\":liar\" = call i32 @cordon_liar()".to_string());
        }
        for [Operand { value: start, .. }, Operand { ty, value: bound }] in promises {
            let end = self.end_of(start, ty, bound);
            self.lines.push(format!("call void @cordon_promise(ptr {start}, ptr {end})"));
        }
    }

    /// Follows a load, which was made at `checked`. A struct that never leaves its function is that
    /// function's own affair.
    pub(super) fn believe(&mut self, address: &'a str, checked: &str, ty: &str, loaded: &str) {
        let root = self.frame.root(address);
        let own = self.frame.variables.contains_key(root) && !self.frame.escaping.contains(root);
        let Some(bound) = self.bounds.get(address).filter(|_| !own) else { return };
        let (record, field, site) = (bound.record, bound.field, self.sites.field(&bound.name));
        let start = match bound.start {
            None if ty == "ptr" => loaded.to_string(),
            // The program may not be reading that field, so neither is this load checked.
            Some(start) if promises::LENGTHS.contains(&ty) => {
                let [to, from] = [start, field].map(|index| {
                    format!("ptrtoint (ptr getelementptr ({record}, ptr null, i32 0, i32 {index}) to i64)")
                });
                let distance = self.value(format!("sub i64 {to}, {from}"));
                let start = self.value(format!("getelementptr i8, ptr {checked}, i64 {distance}"));
                let start = self.value(format!("load ptr, ptr {start}, align 1, {PROGRAM_MEMORY}"));
                // Beside a load that was diverted, there is only what an earlier request left.
                let diverted = self.value(format!("load i8, ptr {DIVERTED}"));
                let diverted = self.value(format!("trunc i8 {diverted} to i1"));
                self.value(format!("select i1 {diverted}, ptr null, ptr {start}"))
            }
            _ => return,
        };
        let end = self.end_of(&start, ty, loaded);
        self.lines.push(format!("call void @cordon_believe(ptr {start}, ptr {end}, i32 {site})"));
    }

    fn end_of(&mut self, start: &str, ty: &str, bound: &str) -> String {
        match ty {
            "ptr" => bound.to_string(),
            "i64" => self.value(format!("getelementptr i8, ptr {start}, i64 {bound}")),
            _ => {
                let length = self.value(format!("zext {ty} {bound} to i64"));
                self.value(format!("getelementptr i8, ptr {start}, i64 {length}"))
            }
        }
    }
}
