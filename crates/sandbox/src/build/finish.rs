//! Rewrites the linked WebAssembly in four ways.
//!
//! - The program counts its own steps, so that a verdict does not depend on how an engine meters
//!   work.
//! - It records the lowest address that its stack reached, so that the host clears only what was
//!   used. It traps if the stack reaches the scratch memory, which holds bytes of earlier requests.
//! - If it has much memory to restore after a request, each store marks the card table.
//! - Its memory becomes a 32-bit one. Pointers stay 64 bits wide, but the engine can then rely on
//!   guard pages instead of checking every access a second time.

use std::collections::HashMap;

use wasm_encoder::reencode::{self, Reencode, utils};
use wasm_encoder::{
    BlockType, ConstExpr, ExportKind, Function, GlobalType, InstructionSink, MemArg, ValType,
};
use wasmparser::{DataKind, Operator, Parser, Payload};

use crate::Error;
use crate::layout::{CARD_SHIFT, CARDS_START, DATA_START, SCRATCH, spare_local};
use crate::limits::BYTES_PER_STEP;
use crate::module::MemoryMap;

type Result<T = ()> = std::result::Result<T, reencode::Error>;

/// The index of the stack pointer, which the linker makes the first global.
const STACK: u32 = 0;
/// If a program has no start-up code and no more data than this, copying all its variables after a
/// request is cheaper than marking cards.
const UNMARKED_BYTES_MAX: u64 = 128 << 10;
const CARDS: MemArg = MemArg { offset: CARDS_START, align: 0, memory_index: 0 };

pub fn finish(
    wasm: &[u8],
    static_slots: u64,
    starts_up: bool,
    is_thorough: bool,
) -> std::result::Result<(Vec<u8>, MemoryMap), Error> {
    let mut finisher = Finisher { starts_up, is_thorough, ..Finisher::default() };
    let mut module = wasm_encoder::Module::new();
    finisher.read_signatures(wasm).map_err(Error::engine)?;
    finisher.parse_core_module(&mut module, Parser::new(0), wasm).map_err(Error::engine)?;
    let symbol = |name: &str| finisher.symbols.get(name).copied().unwrap_or(0);
    if u64::from(symbol("cordon_objects")) != DATA_START {
        return Err(Error::engine("the linker moved the table of objects"));
    }
    let map = MemoryMap {
        static_slots: static_slots as u32,
        state: symbol("cordon_state"),
        variables: finisher.segment_ends.first().copied().unwrap_or(0),
        heap: symbol("__heap_base"),
        marks_cards: finisher.marks_cards(),
        marks_top_bytes: is_thorough,
    };
    Ok((module.finish(), map))
}

#[derive(Default)]
struct Finisher {
    starts_up: bool,
    is_thorough: bool,
    /// The number of parameters of each function that has yet to be rewritten.
    parameters: std::collections::VecDeque<u32>,
    globals: Vec<u32>,
    symbols: HashMap<String, u32>,
    /// The end addresses of the data segments: first the constants', and then the variables'.
    segment_ends: Vec<u32>,
}

fn constant(expression: &wasmparser::ConstExpr) -> Result<u32> {
    match expression.get_operators_reader().read()? {
        Operator::I64Const { value } => Ok(value as u32),
        _ => Ok(0),
    }
}

impl Finisher {
    fn read_signatures(&mut self, wasm: &[u8]) -> Result {
        let mut types = Vec::new();
        for payload in Parser::new(0).parse_all(wasm) {
            match payload? {
                Payload::TypeSection(section) => {
                    for ty in section.into_iter_err_on_gc_types() {
                        types.push(ty?.params().len() as u32);
                    }
                }
                Payload::FunctionSection(section) => {
                    for ty in section {
                        self.parameters.push_back(types[ty? as usize]);
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn marks_cards(&self) -> bool {
        let heap = self.symbols.get("__heap_base").copied().unwrap_or(0);
        self.starts_up || u64::from(heap) > DATA_START + UNMARKED_BYTES_MAX
    }

    fn steps(&self) -> u32 {
        self.globals.len() as u32
    }

    fn lowest_stack(&self) -> u32 {
        self.steps() + 1
    }

    /// Emits code that adds the negative number on the operand stack to the steps left, and traps
    /// if none are left.
    fn charge(&self, code: &mut InstructionSink, spare: u32) {
        code.global_get(self.steps()).i64_add().local_tee(spare).global_set(self.steps());
        code.local_get(spare).i64_const(0).i64_lt_s().if_(BlockType::Empty).unreachable().end();
    }

    /// Emits code that narrows to 32 bits the addresses that `operator` is about to take. It also
    /// marks cards, and charges for copies. `spare` is the index of the first appended local.
    fn narrow(&self, code: &mut InstructionSink, operator: &Operator, opcode: u8, spare: u32) {
        let [wide, size, int, address, float, double]: [_; spare_local::COUNT as usize] =
            [0, spare_local::SIZE, 2, spare_local::ADDRESS, 4, 5].map(|index| spare + index);
        match (operator, opcode) {
            (Operator::MemoryCopy { .. } | Operator::MemoryFill { .. }, _) => {
                // The thorough copy repeats each copy and fill for the marks of `top_bytes.h`. The two
                // together must cost no more than the one does in the quick copy.
                let bytes_per_step = BYTES_PER_STEP * if self.is_thorough { 2 } else { 1 };
                code.local_tee(size).i64_const(-bytes_per_step).i64_div_s();
                self.charge(code, wide);
                if let Operator::MemoryCopy { .. } = operator {
                    code.i32_wrap_i64();
                }
                code.local_set(int).i32_wrap_i64();
                if self.marks_cards() {
                    mark_range(code.local_tee(address), address, size);
                }
                code.local_get(int).local_get(size).i32_wrap_i64();
            }
            // The loads have consecutive opcodes, and so do the stores.
            (_, 0x28..=0x35) => _ = code.i32_wrap_i64(),
            (_, 0x36..=0x3e) => {
                use Operator::*;
                let (value, memarg) = match operator {
                    I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => {
                        (int, memarg)
                    }
                    F32Store { memarg } => (float, memarg),
                    F64Store { memarg } => (double, memarg),
                    I64Store { memarg } | I64Store8 { memarg } => (wide, memarg),
                    I64Store16 { memarg } | I64Store32 { memarg } => (wide, memarg),
                    _ => unreachable!("these opcodes are the nine stores"),
                };
                code.local_set(value).i32_wrap_i64();
                if self.marks_cards() {
                    code.local_tee(address).local_get(address);
                    mark(code.i32_const(memarg.offset as i32).i32_add());
                }
                code.local_get(value);
            }
            _ => {}
        }
    }
}

/// Emits code that takes an address from the operand stack and marks its card.
fn mark(code: &mut InstructionSink) {
    code.i32_const(CARD_SHIFT as i32).i32_shr_u().i32_const(1).i32_store8(CARDS);
}

/// Emits code that marks every card of a range. `address` and `size` are the indices of locals.
fn mark_range(code: &mut InstructionSink, address: u32, size: u32) {
    mark(code.local_get(address));
    code.local_get(size).i64_const(1 << CARD_SHIFT).i64_ge_u().if_(BlockType::Empty);
    code.local_get(address).i32_const(CARD_SHIFT as i32).i32_shr_u();
    code.i32_const(CARDS_START as i32 + 1).i32_add().i32_const(1);
    code.local_get(size).i32_wrap_i64().i32_const(CARD_SHIFT as i32).i32_shr_u();
    code.memory_fill(0).end();
    mark(code.local_get(address).local_get(size).i32_wrap_i64().i32_add());
}

impl Reencode for Finisher {
    type Error = std::convert::Infallible;

    fn memory_type(&mut self, ty: wasmparser::MemoryType) -> Result<wasm_encoder::MemoryType> {
        Ok(wasm_encoder::MemoryType { memory64: false, ..utils::memory_type(self, ty) })
    }

    fn parse_global_section(
        &mut self,
        globals: &mut wasm_encoder::GlobalSection,
        section: wasmparser::GlobalSectionReader,
    ) -> Result {
        for global in section.clone() {
            self.globals.push(constant(&global?.init_expr)?);
        }
        utils::parse_global_section(self, globals, section)?;
        let counter = GlobalType { val_type: ValType::I64, mutable: true, shared: false };
        globals.global(counter, &ConstExpr::i64_const(0)).global(counter, &ConstExpr::i64_const(0));
        Ok(())
    }

    fn parse_export_section(
        &mut self,
        exports: &mut wasm_encoder::ExportSection,
        section: wasmparser::ExportSectionReader,
    ) -> Result {
        for export in section {
            match export? {
                wasmparser::Export { kind: wasmparser::ExternalKind::Global, name, index } => {
                    self.symbols.insert(name.to_string(), self.globals[index as usize]);
                }
                other => self.parse_export(exports, other)?,
            }
        }
        for (name, index) in
            [("stack", STACK), ("steps", self.steps()), ("lowest_stack", self.lowest_stack())]
        {
            exports.export(name, ExportKind::Global, index);
        }
        Ok(())
    }

    fn parse_data(
        &mut self,
        data: &mut wasm_encoder::DataSection,
        segment: wasmparser::Data,
    ) -> Result {
        if let DataKind::Active { offset_expr, .. } = &segment.kind {
            let start = constant(offset_expr)?;
            self.segment_ends.push(start + segment.data.len() as u32);
            data.active(0, &ConstExpr::i32_const(start as i32), segment.data.iter().copied());
        }
        Ok(())
    }

    fn parse_function_body(
        &mut self,
        section: &mut wasm_encoder::CodeSection,
        body: wasmparser::FunctionBody,
    ) -> Result {
        let mut locals = Vec::new();
        for local in body.get_locals_reader()? {
            let (count, ty) = local?;
            locals.push((count, self.val_type(ty)?));
        }
        let spare = self.parameters.pop_front().unwrap_or(0)
            + locals.iter().map(|(count, _)| count).sum::<u32>();
        locals.extend([(2, ValType::I64), (2, ValType::I32), (1, ValType::F32), (1, ValType::F64)]);
        let mut function = Function::new(locals);
        self.charge(function.instructions().i64_const(-1), spare);
        for operator in body.get_operators_reader()?.into_iter_with_offsets() {
            let (operator, offset) = operator?;
            let opcode = body.as_bytes()[offset - body.range().start];
            self.narrow(&mut function.instructions(), &operator, opcode, spare);
            function.instruction(&self.instruction(operator.clone())?);
            let (mut code, lowest) = (function.instructions(), self.lowest_stack());
            match operator {
                Operator::Loop { .. } => self.charge(code.i64_const(-1), spare),
                Operator::GlobalSet { global_index: STACK } => {
                    code.global_get(STACK).i64_const(SCRATCH.end as i64).i64_lt_s();
                    code.if_(BlockType::Empty).unreachable().end();
                    code.global_get(STACK).global_get(lowest).global_get(STACK).global_get(lowest);
                    code.i64_lt_u().select().global_set(lowest);
                }
                _ => {}
            }
        }
        section.function(&function);
        Ok(())
    }
}
