//! Executes the instructions of a taint run that stay within one call.

use std::ops::Range;

use super::value::{self, Value};
use crate::replay::incremental::{Function, Instruction};
use crate::replay::violation::Stop;

/// Copying this many bytes and their taint costs one unit of fuel, as an instruction does.
const BYTES_PER_FUEL: usize = 8;

pub fn spend(fuel: &mut u64, amount: usize) -> Result<(), Stop> {
    *fuel = fuel.checked_sub(amount as u64).ok_or(Stop::Uncertain)?;
    Ok(())
}

/// The instance's memory, and its shadow.
pub struct Memories<'a> {
    pub bytes: &'a mut [u8],
    pub taint: &'a mut [u8],
}

impl Memories<'_> {
    fn range(&self, address: Value, offset: u32, size: usize) -> Result<Range<usize>, Stop> {
        let start = address.require(32)? as usize + offset as usize;
        Some(start..start + size).filter(|it| it.end <= self.bytes.len()).ok_or(Stop::Uncertain)
    }

    fn load(&self, range: Range<usize>) -> Value {
        let [bits, taint] = [&self.bytes, &self.taint].map(|memory| {
            memory[range.clone()].iter().rfold(0, |word, byte| word << 8 | u64::from(*byte))
        });
        Value { bits, taint }
    }

    fn store(&mut self, range: Range<usize>, value: Value) {
        let size = range.len();
        self.bytes[range.clone()].copy_from_slice(&value.bits.to_le_bytes()[..size]);
        self.taint[range].copy_from_slice(&value.taint.to_le_bytes()[..size]);
    }
}

/// The innermost call, and all that its instructions can change.
pub struct ActiveFrame<'a> {
    pub function: &'a Function,
    /// The instruction to execute next.
    pub next: usize,
    pub values: &'a mut [Value],
    pub globals: &'a mut [Value],
    pub memories: Memories<'a>,
    pub fuel: &'a mut u64,
}

impl ActiveFrame<'_> {
    /// Runs up to a call, a return or a trap, and returns that instruction.
    pub fn run(&mut self) -> Result<Instruction, Stop> {
        loop {
            match self.step()? {
                None => {}
                Some(Instruction::JumpIf { label, .. }) => self.go_both_ways(self.target(label))?,
                Some(other) => return Ok(other),
            }
        }
    }

    fn target(&self, label: u32) -> usize {
        self.function.labels[label as usize] as usize
    }

    /// Follows a jump that may or may not be taken, if the code that it skips changes only registers.
    /// The runtime makes such jumps when it asks whether an ordinary number is an address.
    fn go_both_ways(&mut self, target: usize) -> Result<(), Stop> {
        use Instruction::{Copy, Fill, JumpIf, SetGlobal, Store};
        spend(self.fuel, self.values.len())?;
        let mut merged = self.values.to_vec();
        loop {
            let has_effect = matches!(
                self.function.code[self.next],
                Store { .. } | Copy { .. } | Fill { .. } | SetGlobal { .. }
            );
            let has_arrived = self.next == target;
            if !has_arrived {
                if has_effect || self.next > target {
                    return Err(Stop::Uncertain);
                }
                match self.step()? {
                    None => continue,
                    Some(JumpIf { label, .. }) if self.target(label) == target => {}
                    Some(_) => return Err(Stop::Uncertain),
                }
            }
            spend(self.fuel, merged.len())?;
            merged.iter_mut().zip(&*self.values).for_each(|(it, other)| *it = it.or_else(*other));
            if has_arrived {
                self.values.copy_from_slice(&merged);
                return Ok(());
            }
        }
    }

    /// Executes the next instruction. It only returns a call, a return, a trap, or a jump whose
    /// condition is unknown.
    #[inline(always)]
    fn step(&mut self) -> Result<Option<Instruction>, Stop> {
        let ActiveFrame {
            function: Function { code, labels, .. },
            values,
            globals,
            memories,
            fuel,
            ..
        } = self;
        macro_rules! at {
            ($register:expr) => {
                values[$register as usize]
            };
        }
        spend(fuel, 1)?;
        self.next += 1;
        match code[self.next - 1] {
            Instruction::Constant { to, bits } => at!(to) = Value::known(bits),
            Instruction::Move { to, from } => at!(to) = at!(from),
            Instruction::Unary { to, a, numeric } => {
                at!(to) = value::execute(numeric, at!(a), Value::default())?
            }
            Instruction::Binary { to, a, b, numeric } => {
                at!(to) = value::execute(numeric, at!(a), at!(b))?
            }
            Instruction::WithConstant { to, a, b, numeric } => {
                at!(to) = value::execute(numeric, at!(a), Value::known(b))?
            }
            Instruction::Select { to, a, b, condition } => {
                at!(to) = match at!(condition).truth() {
                    Some(true) => at!(a),
                    Some(false) => at!(b),
                    None => at!(a).or_else(at!(b)),
                }
            }
            Instruction::GetGlobal { to, global } => at!(to) = globals[global as usize],
            Instruction::SetGlobal { from, global } => globals[global as usize] = at!(from),
            Instruction::Load { to, address, offset, ty } => {
                let value = memories.load(memories.range(
                    at!(address),
                    offset,
                    usize::from(ty.bits / 8),
                )?);
                at!(to) = Value { bits: ty.extend(value.bits), taint: ty.extend(value.taint) };
            }
            Instruction::Store { from, address, offset, size } => {
                memories.store(memories.range(at!(address), offset, size.into())?, at!(from))
            }
            Instruction::Copy { to, from, size } => {
                let size = at!(size).require(32)? as usize;
                let (to, from) =
                    (memories.range(at!(to), 0, size)?, memories.range(at!(from), 0, size)?);
                spend(fuel, size / BYTES_PER_FUEL)?;
                memories.bytes.copy_within(from.clone(), to.start);
                memories.taint.copy_within(from, to.start);
            }
            Instruction::Fill { to, byte, size } => {
                let to = memories.range(at!(to), 0, at!(size).require(32)? as usize)?;
                spend(fuel, to.len() / BYTES_PER_FUEL)?;
                memories.bytes[to.clone()].fill(at!(byte).bits as u8);
                memories.taint[to].fill(at!(byte).taint as u8);
            }
            Instruction::Jump { label } => self.next = labels[label as usize] as usize,
            Instruction::JumpIf { label, condition, when } => match at!(condition).truth() {
                Some(truth) if truth == when => self.next = labels[label as usize] as usize,
                Some(_) => {}
                None => return Ok(Some(Instruction::JumpIf { label, condition, when })),
            },
            Instruction::Switch { index, last } => {
                self.next += at!(index).require(32)?.min(last.into()) as usize
            }
            other => return Ok(Some(other)),
        }
        Ok(None)
    }
}
