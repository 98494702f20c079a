//! Leaves the host clues to who is at fault: see `cursors.rs`.

use super::Rewriter;
use crate::instrument::cursors::{self, Given};
use crate::instrument::roles;
use crate::instrument::syntax::Operand;
use crate::layout::given;

impl Rewriter<'_> {
    pub(super) fn take_buffers(&mut self) {
        let (function, obedient) = (self.function, self.is_obedient());
        let mut buffers = cursors::given(function);
        buffers.retain(|buffer| buffer.bound.is_some() || !obedient);
        self.has_buffers = !buffers.is_empty();
        if self.has_buffers {
            self.lines.push("%\":buffers\" = call i32 @cordon_buffers()".to_string());
        }
        let simple = obedient && !roles::has_loop(function);
        let flags = (u32::from(obedient) * given::OBEDIENT) | (u32::from(simple) * given::SIMPLE);
        for Given { pointer, bound, element } in buffers {
            let end = match bound {
                Some(Operand { ty, value }) => {
                    self.end_of(pointer, element.unwrap_or("i8"), ty, value)
                }
                None => pointer.to_string(),
            };
            let string = if bound.is_none() { given::STRING } else { 0 };
            let site = self.label(pointer) | flags | string;
            self.lines
                .push(format!("call void @cordon_given(ptr {pointer}, ptr {end}, i32 {site})"));
        }
    }

    pub(super) fn note_move(&mut self, Operand { ty, value }: &Operand) {
        let site = if self.is_obedient() { 0 } else { self.site() };
        let call = match ty.as_str() {
            "ptr" => format!("step(ptr {value}"),
            "i64" => format!("move(i64 {value}"),
            _ => format!("move(i64 {}", self.value(format!("zext {ty} {value} to i64"))),
        };
        self.lines.push(format!("call void @cordon_{call}, i32 {site})"));
    }
}
