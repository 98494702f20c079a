//! The last changes to the linked WebAssembly.
//!
//! - The program counts its own steps, so a verdict does not depend on any engine's idea of fuel.
//! - It keeps the lowest point that its stack reached, so the host wipes only what was used.
//! - Its table of functions starts at 0, though their numbers do not.
//! - Its memory becomes a 32-bit one. Pointers stay 64 bits wide, but the engine can then rely on
//!   guard pages instead of checking every access a second time.

use std::collections::HashMap;

use wasm_encoder::reencode::{self, Reencode, utils};
use wasm_encoder::{
    BlockType, ConstExpr, ExportKind, Function, GlobalType, InstructionSink, ValType,
};
use wasmparser::{DataKind, Operator, Parser, Payload};

use crate::Error;
use crate::layout::{DATA_START, FIRST_CALLEE};
use crate::module::MemoryMap;

type Result<T = ()> = std::result::Result<T, reencode::Error>;

/// The linker makes the stack pointer the first global.
const STACK: u32 = 0;
const BYTES_PER_STEP: i64 = 128;

pub fn finish(wasm: &[u8], static_slots: u64) -> std::result::Result<(Vec<u8>, MemoryMap), Error> {
    let mut finisher = Finisher::default();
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
        zeroed: finisher.segment_ends.last().copied().unwrap_or(0),
        heap: symbol("__heap_base"),
    };
    Ok((module.finish(), map))
}

#[derive(Default)]
struct Finisher {
    /// How many parameters each function still to be rewritten has.
    parameters: std::collections::VecDeque<u32>,
    globals: Vec<u32>,
    symbols: HashMap<String, u32>,
    /// The constants' segment, then the variables'.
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

    fn steps(&self) -> u32 {
        self.globals.len() as u32
    }

    fn lowest_stack(&self) -> u32 {
        self.steps() + 1
    }

    /// Takes the number of steps from the operand stack, negated.
    fn charge(&self, code: &mut InstructionSink, spare: u32) {
        code.global_get(self.steps()).i64_add().local_tee(spare).global_set(self.steps());
        code.local_get(spare).i64_const(0).i64_lt_s().if_(BlockType::Empty).unreachable().end();
    }

    /// Narrows the addresses that an instruction is about to take. `spare` is the first of our locals.
    fn narrow(&self, code: &mut InstructionSink, operator: &Operator, opcode: u8, spare: u32) {
        let [wide, size, int, float, double] = std::array::from_fn(|index| spare + index as u32);
        match (operator, opcode) {
            (Operator::MemoryCopy { .. } | Operator::MemoryFill { .. }, _) => {
                code.local_tee(size).i64_const(-BYTES_PER_STEP).i64_div_s();
                self.charge(code, wide);
                if let Operator::MemoryCopy { .. } = operator {
                    code.i32_wrap_i64();
                }
                code.local_set(int).i32_wrap_i64().local_get(int).local_get(size).i32_wrap_i64();
            }
            (Operator::CallIndirect { .. }, _) => _ = code.i64_const(FIRST_CALLEE as i64).i64_sub(),
            // Loads and stores have two runs of opcodes.
            (_, 0x28..=0x35) => _ = code.i32_wrap_i64(),
            (_, 0x36..=0x3e) => {
                let value = match operator {
                    Operator::I32Store { .. }
                    | Operator::I32Store8 { .. }
                    | Operator::I32Store16 { .. } => int,
                    Operator::F32Store { .. } => float,
                    Operator::F64Store { .. } => double,
                    _ => wide,
                };
                code.local_set(value).i32_wrap_i64().local_get(value);
            }
            _ => {}
        }
    }
}

impl Reencode for Finisher {
    type Error = std::convert::Infallible;

    fn memory_type(&mut self, ty: wasmparser::MemoryType) -> Result<wasm_encoder::MemoryType> {
        Ok(wasm_encoder::MemoryType { memory64: false, ..utils::memory_type(self, ty) })
    }

    fn table_type(&mut self, ty: wasmparser::TableType) -> Result<wasm_encoder::TableType> {
        let size = ty.initial.saturating_sub(FIRST_CALLEE);
        Ok(wasm_encoder::TableType {
            minimum: size,
            maximum: Some(size),
            ..utils::table_type(self, ty)?
        })
    }

    fn parse_element(
        &mut self,
        elements: &mut wasm_encoder::ElementSection,
        element: wasmparser::Element,
    ) -> Result {
        elements.active(None, &ConstExpr::i64_const(0), self.element_items(element.items)?);
        Ok(())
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
        locals.extend([(2, ValType::I64), (1, ValType::I32), (1, ValType::F32), (1, ValType::F64)]);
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
