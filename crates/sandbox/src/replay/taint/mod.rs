//! Proves that a run does not depend on the bytes whose value on a server is unknown.
//!
//! A *taint run* interprets the thorough copy, and tracks which bits of each register and of the memory
//! come from such bytes. It ends as soon as one of them could decide a branch, an address, a callee or
//! an argument of the host. So whatever it does before that, it would do for every value of those bytes.
//! It also ends at anything that it cannot follow, or when its fuel runs out, and so proves no more.
//!
//! The instructions are those of the interpreter for sessions, and the host functions are the ones that
//! compiled code calls.

mod frame;
mod value;

use wasmtime::{Extern, Memory, Result, Store, Trap, Val, ValType};

use super::imports::Host;
use super::incremental::{Function, Instruction, Listing};
use super::violation::Stop;
use crate::limits::TAINT_REGISTERS_MAX;
use frame::{ActiveFrame, Memories, spend};
use value::Value;

/// An instruction costs one unit of fuel, and so does clearing this many of a new frame's locals.
/// So does each byte that the host copies or fills, since it looks up their taint one by one.
const LOCALS_PER_FUEL: usize = 8;
const HOST_CALL_FUEL: usize = 64;

#[derive(Clone, Copy)]
struct Frame<'a> {
    function: &'a Function,
    /// The instruction to execute next.
    next: usize,
    /// The index of the frame's first register in [`Machine::values`].
    base: usize,
}

pub struct Machine<'a> {
    code: &'a Listing,
    callers: Vec<Frame<'a>>,
    values: Vec<Value>,
    globals: Vec<Value>,
    fuel: u64,
}

impl<'a> Machine<'a> {
    /// Returns a machine that is about to call `cordon_run` with these arguments.
    pub fn new(code: &'a Listing, arguments: [u64; 2], fuel: u64) -> Machine<'a> {
        let mut globals: Vec<_> = code.globals.iter().copied().map(Value::known).collect();
        // The fuel bounds the run, and the probes have shown that it has enough steps.
        globals[code.steps] = Value::known(i64::MAX as u64);
        let values = arguments.map(Value::known).to_vec();
        Machine { code, callers: Vec::new(), values, globals, fuel }
    }

    /// Runs the request, and returns what a call of the compiled code would, or [`Stop::Uncertain`].
    pub fn run(
        mut self,
        store: &mut Store<Host>,
        memory: Memory,
        imports: &[Extern],
    ) -> Result<()> {
        let (code, mut frame) = (self.code, self.enter(self.code.entry, 0)?);
        loop {
            let (bytes, host) = memory.data_and_store_mut(&mut *store);
            let shadow = host.recorder.oblivious.shadow.as_mut().ok_or(Stop::Uncertain)?;
            spend(&mut self.fuel, std::mem::take(&mut shadow.unpaid_bytes))?;
            let mut active = ActiveFrame {
                function: frame.function,
                next: frame.next,
                values: &mut self.values[frame.base..frame.base + frame.function.registers],
                globals: &mut self.globals,
                memories: Memories { bytes, taint: &mut shadow.bytes },
                fuel: &mut self.fuel,
            };
            let instruction = active.run()?;
            frame.next = active.next;
            let (callee, arguments) = match instruction {
                Instruction::Call { function, arguments } => (function, arguments),
                Instruction::CallIndirect { ty, index, arguments } => {
                    let index = self.values[frame.base + index as usize].require(32)?;
                    let has_type =
                        |it: &u32| code.types.of_function(*it) == code.types.all.get(ty as usize);
                    (
                        code.table.get(&index).copied().filter(has_type).ok_or(Stop::Uncertain)?,
                        arguments,
                    )
                }
                Instruction::Return { from } => {
                    let Some(caller) = self.callers.pop() else { return Ok(()) };
                    self.values[frame.base] = self.values[frame.base + from as usize];
                    frame = caller;
                    continue;
                }
                _ => return Err(Trap::UnreachableCodeReached.into()),
            };
            let base = frame.base + arguments as usize;
            match imports.get(callee as usize) {
                Some(import) => self.call_host(store, import, base)?,
                None => {
                    self.callers.push(frame);
                    frame = self.enter(callee, base)?;
                }
            }
        }
    }

    /// Returns the frame for a call whose arguments begin at `base`.
    fn enter(&mut self, function: u32, base: usize) -> Result<Frame<'a>, Stop> {
        let function = self.code.function(function).ok_or(Stop::Uncertain)?;
        let end = base + function.registers;
        if end + 2 * self.callers.len() > TAINT_REGISTERS_MAX {
            return Err(Stop::Uncertain);
        }
        spend(&mut self.fuel, function.locals / LOCALS_PER_FUEL)?;
        self.values.resize(end.max(self.values.len()), Value::default());
        self.values[base + function.parameters..base + function.locals].fill(Value::default());
        Ok(Frame { function, next: 0, base })
    }

    fn call_host(&mut self, store: &mut Store<Host>, import: &Extern, base: usize) -> Result<()> {
        spend(&mut self.fuel, HOST_CALL_FUEL)?;
        let Extern::Func(function) = import else { return Err(Stop::Uncertain.into()) };
        let ty = function.ty(&*store);
        let arguments = ty.params().zip(&self.values[base..]).map(|(ty, value)| match ty {
            ValType::I32 => Ok(Val::I32(value.require(32)? as i32)),
            ValType::F32 => Ok(Val::F32(value.require(32)? as u32)),
            ValType::F64 => Ok(Val::F64(value.require(64)?)),
            _ => Ok(Val::I64(value.require(64)? as i64)),
        });
        let arguments = arguments.collect::<Result<Vec<_>, Stop>>()?;
        let mut results = vec![Val::I64(0); ty.results().len()];
        function.call(store, &arguments, &mut results)?;
        self.values[base] = Value::known(match results[..] {
            [Val::I32(number)] => number as u64,
            [Val::I64(number)] => number as u64,
            [Val::F32(bits)] => bits.into(),
            [Val::F64(bits)] => bits,
            _ => return Ok(()),
        });
        Ok(())
    }
}
