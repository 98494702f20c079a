//! The interpreter. An instruction either has its whole effect or halts with none, so that a run
//! can be resumed exactly where it stopped.

use super::Halt;
use super::buffers::GrowingBuffers;
use super::decode::{Function, Instruction, Register};
use super::growth::{ValidSizes, Value};
use super::image::Image;
use super::pages::Pages;
use crate::limits::{BYTES_PER_STEP, SAVEPOINTS_MAX, SESSION_BYTES_MAX};

/// Copying this many bytes takes about as long as one instruction, and so costs one unit of fuel.
const BYTES_PER_FUEL: usize = 16;

#[derive(Clone, Copy)]
pub struct Frame {
    pub function: u32,
    /// The instruction to execute next.
    pub next: usize,
    /// The index of the frame's first register in [`Registers::values`].
    pub base: usize,
}

/// All of a run's state but its memory.
#[derive(Clone)]
pub struct Registers {
    pub frame: Frame,
    pub callers: Vec<Frame>,
    pub values: Vec<Value>,
    pub globals: Vec<Value>,
    /// The steps that the run has been given so far: its budget, plus the grants for recursion.
    granted: i64,
    budget: i64,
    pub buffers: GrowingBuffers,
    pub valid: ValidSizes,
}

impl Registers {
    fn memory_bytes(&self) -> usize {
        size_of_val(&self.values[..]) + size_of_val(&self.callers[..])
    }
}

pub struct Machine {
    pub registers: Registers,
    pub pages: Pages,
    /// The saved registers, oldest first. Each is valid for more sizes than the next. `pages` keeps
    /// their memory.
    savepoints: Vec<Registers>,
    savepoint_bytes: usize,
}

impl Machine {
    /// Returns a machine that is about to call `cordon_run`, with an empty input and a budget of no
    /// steps.
    pub fn new(image: &Image, time: u64) -> Machine {
        let registers = Registers {
            frame: Frame { function: image.code.entry, next: 0, base: 0 },
            callers: Vec::new(),
            values: vec![Value { bits: 0, slope: 1 }, Value::fixed(time)],
            globals: image.code.globals.iter().copied().map(Value::fixed).collect(),
            granted: 0,
            budget: 0,
            buffers: GrowingBuffers::new(image.request_address),
            valid: ValidSizes::WIDEST,
        };
        Machine { registers, pages: Pages::default(), savepoints: Vec::new(), savepoint_bytes: 0 }
    }

    /// Changes the state to what it would be if the run had been given this longer input from the
    /// start.
    pub fn grow(&mut self, image: &Image, input: &[u8], budget: i64) {
        while !self.registers.valid.covers(input.len())
            && let Some(savepoint) = self.savepoints.pop()
        {
            self.savepoint_bytes -= savepoint.memory_bytes();
            self.registers = savepoint;
            self.pages.undo();
        }
        let Registers { values, globals, buffers, valid, .. } = &mut self.registers;
        let new = &input[valid.size() as usize..];
        values
            .iter_mut()
            .chain(&mut *globals)
            .for_each(|value| *value = value.after(new.len() as i64));
        for buffer in buffers.iter().filter(|_| !new.is_empty()) {
            self.pages.write(image.memory(), buffer.end, new);
            self.pages.write(image.memory(), buffer.end + new.len(), buffer.terminator.as_slice());
        }
        let left = &mut globals[image.code.steps].bits;
        *left = left.wrapping_add_signed(-buffers.advance(new.len()));
        *valid = valid.at(input.len());
        let extra = budget - std::mem::replace(&mut self.registers.budget, budget);
        self.grant(image, extra);
    }

    /// Makes a savepoint, and continues with a run that is valid only until the input has grown by
    /// `bytes`.
    pub fn narrow(&mut self, bytes: u64) {
        if self.savepoints.len() < SAVEPOINTS_MAX || bytes == 0 {
            self.savepoint_bytes += self.registers.memory_bytes();
            self.savepoints.push(self.registers.clone());
            self.pages.save();
        }
        self.registers.valid = self.registers.valid.narrowed(bytes);
    }

    pub fn is_within_budget(&self, image: &Image) -> bool {
        self.registers.globals[image.code.steps].bits as i64 >= 0
    }

    pub fn grant(&mut self, image: &Image, steps: i64) {
        let Registers { globals, granted, .. } = &mut self.registers;
        let left = &mut globals[image.code.steps].bits;
        (*left, *granted) =
            ((*left as i64).saturating_add(steps) as u64, granted.saturating_add(steps));
    }

    /// Returns the steps taken since the start of the input.
    pub fn steps(&self, image: &Image) -> u64 {
        self.registers.granted.abs_diff(self.registers.globals[image.code.steps].bits as i64)
    }

    pub fn memory_bytes(&self) -> usize {
        self.pages.memory_bytes() + self.registers.memory_bytes() + self.savepoint_bytes
    }

    /// Returns how much more memory the run may take.
    fn room(&self) -> Result<usize, Halt> {
        let input = self.registers.valid.size() as usize;
        let limit = SESSION_BYTES_MAX + 2 * (input + input / 16);
        limit.checked_sub(self.memory_bytes()).ok_or(Halt::OutOfMemory)
    }

    pub fn run(&mut self, image: &Image, fuel: &mut u64) -> Halt {
        loop {
            let Some(function) = image.code.function(self.registers.frame.function) else {
                return Halt::Undecided;
            };
            let Registers { frame, values, .. } = &mut self.registers;
            if values.len() < frame.base + function.registers {
                values.resize(frame.base + function.registers, Value::default());
            }
            let stopped = self.run_in_frame(image, function, fuel);
            if let Err(halt) = stopped.and_then(|it| self.execute_outside_frame(image, it, fuel)) {
                return halt;
            }
        }
    }

    /// Runs until an instruction needs more than this frame's registers and one word of memory, and
    /// returns that instruction.
    fn run_in_frame(
        &mut self,
        image: &Image,
        function: &Function,
        fuel: &mut u64,
    ) -> Result<Instruction, Halt> {
        let limit = self.pages.memory_bytes() + self.room()?;
        let Machine {
            registers: Registers { frame, values, globals, buffers, valid, .. },
            pages,
            ..
        } = self;
        let (values, base) = (&mut values[frame.base..], image.memory());
        macro_rules! at {
            ($register:expr) => {
                values[$register as usize]
            };
        }
        loop {
            *fuel = fuel.checked_sub(1).ok_or(Halt::OutOfFuel)?;
            let mut next = frame.next + 1;
            match function.code[frame.next] {
                Instruction::Constant { to, bits } => at!(to) = Value::fixed(bits),
                Instruction::Move { to, from } => at!(to) = at!(from),
                Instruction::Unary { to, a, numeric } => {
                    at!(to) = numeric.execute(valid, at!(a), Value::default())?
                }
                Instruction::Binary { to, a, b, numeric } => {
                    at!(to) = numeric.execute(valid, at!(a), at!(b))?
                }
                Instruction::WithConstant { to, a, b, numeric } => {
                    at!(to) = numeric.execute(valid, at!(a), Value::fixed(b))?
                }
                Instruction::Select { to, a, b, condition } => {
                    at!(to) = if valid.is_true(at!(condition))? { at!(a) } else { at!(b) }
                }
                Instruction::GetGlobal { to, global } => at!(to) = globals[global as usize],
                Instruction::SetGlobal { from, global } => globals[global as usize] = at!(from),
                Instruction::Load { to, address, offset, ty } => {
                    let address =
                        valid.require_fixed(at!(address))? as u32 as usize + offset as usize;
                    check_access(base, buffers, valid, address, usize::from(ty.bits / 8))?;
                    at!(to) = pages.load(base, valid, address, ty)?;
                }
                Instruction::Store { .. } if pages.memory_bytes() > limit => {
                    return Err(Halt::OutOfMemory);
                }
                Instruction::Store { from, address, offset, size } => {
                    let (pointer, value) = (at!(address), at!(from));
                    let address = pointer.bits as u32 as usize + offset as usize;
                    let may_terminate = (pointer.slope, value.slope, size) == (1, 0, 1);
                    if !(may_terminate && buffers.terminate(address, value.bits as u8)) {
                        valid.require_fixed(pointer)?;
                        check_access(base, buffers, valid, address, size.into())?;
                    }
                    pages.store(base, valid, address, size.into(), value);
                }
                Instruction::Jump { label } => next = function.labels[label as usize] as usize,
                Instruction::JumpIf { label, condition, when } => {
                    if valid.is_true(at!(condition))? == when {
                        next = function.labels[label as usize] as usize;
                    }
                }
                Instruction::Switch { index, last } => {
                    next += valid.case(at!(index), last)? as usize
                }
                other => return Ok(other),
            }
            frame.next = next;
        }
    }

    fn execute_outside_frame(
        &mut self,
        image: &Image,
        instruction: Instruction,
        fuel: &mut u64,
    ) -> Result<(), Halt> {
        match instruction {
            Instruction::Copy { to, from, size } => self.copy(image, [to, from, size], fuel)?,
            Instruction::Fill { to, byte, size } => {
                let ((to, size), byte) = (self.range(image, to, size)?, self.fixed_operand(byte)?);
                self.pay_for(image, size, fuel)?;
                self.pages.write(image.memory(), to, &vec![byte as u8; size]);
            }
            Instruction::Call { function, arguments } => {
                return self.call(image, function, arguments);
            }
            Instruction::CallIndirect { ty, index, arguments } => {
                let function =
                    *image.code.table.get(&self.fixed_operand(index)?).ok_or(Halt::Undecided)?;
                if image.code.types.of_function(function) != image.code.types.all.get(ty as usize) {
                    return Err(Halt::Undecided);
                }
                return self.call(image, function, arguments);
            }
            Instruction::Return { from } => {
                let Registers { frame, callers, values, .. } = &mut self.registers;
                let caller = callers.pop().ok_or(Halt::Finished)?;
                values[frame.base] = values[frame.base + from as usize];
                *frame = caller;
            }
            _ => return Err(Halt::Undecided),
        }
        self.registers.frame.next += 1;
        Ok(())
    }

    fn call(&mut self, image: &Image, function: u32, arguments: Register) -> Result<(), Halt> {
        if (function as usize) < image.code.imports.len() {
            self.call_import(image, function, arguments)?;
            self.registers.frame.next += 1;
            return Ok(());
        }
        let callee = image.code.function(function).ok_or(Halt::Undecided)?;
        let Registers { frame, callers, values, .. } = &mut self.registers;
        let base = frame.base + arguments as usize;
        values.truncate(base + callee.parameters);
        values.resize(base + callee.locals, Value::default());
        callers.push(std::mem::replace(frame, Frame { function, next: 0, base }));
        Ok(())
    }

    fn copy(
        &mut self,
        image: &Image,
        [to, from, size]: [Register; 3],
        fuel: &mut u64,
    ) -> Result<(), Halt> {
        let (to, from) =
            (self.fixed_operand(to)? as u32 as usize, self.fixed_operand(from)? as u32 as usize);
        let (size, Registers { buffers, valid, .. }) = (self.value(size), &self.registers);
        let bytes = u32::try_from(size.bits).map_err(|_| Halt::Undecided)? as usize;
        let buffer = buffers.of_copy(valid, [to, from], size)?;
        self.check_access(image, to, bytes)?;
        self.check_access(image, from, bytes)?;
        if buffer.is_some() {
            let room = image.memory().len().checked_sub(to + bytes + 1).ok_or(Halt::Undecided)?;
            valid.holds_for(room as u64)?;
        }
        self.pay_for(image, bytes, fuel)?;
        self.pages.copy(image.memory(), &self.registers.valid, to, from, bytes);
        self.registers.buffers.add(buffer);
        Ok(())
    }

    fn value(&self, register: Register) -> Value {
        self.registers.values[self.registers.frame.base + register as usize]
    }

    pub fn fixed_operand(&self, register: Register) -> Result<u64, Halt> {
        self.registers.valid.require_fixed(self.value(register))
    }

    pub fn check_access(&self, image: &Image, address: usize, size: usize) -> Result<(), Halt> {
        check_access(image.memory(), &self.registers.buffers, &self.registers.valid, address, size)
    }

    /// Returns the address and the size in two registers, after checking that the range may be
    /// accessed.
    pub fn range(
        &self,
        image: &Image,
        address: Register,
        size: Register,
    ) -> Result<(usize, usize), Halt> {
        let size = u32::try_from(self.fixed_operand(size)?).map_err(|_| Halt::Undecided)? as usize;
        let address = self.fixed_operand(address)? as u32 as usize;
        self.check_access(image, address, size).map(|()| (address, size))
    }

    /// Charges the fuel and the steps for a copy or a fill. The caller must not halt before making
    /// it.
    fn pay_for(&mut self, image: &Image, bytes: usize, fuel: &mut u64) -> Result<(), Halt> {
        self.room()?.checked_sub(bytes).ok_or(Halt::OutOfMemory)?;
        *fuel = fuel.checked_sub((bytes / BYTES_PER_FUEL) as u64).ok_or(Halt::OutOfFuel)?;
        let left = &mut self.registers.globals[image.code.steps].bits;
        *left = left.wrapping_add_signed(-(bytes as i64 / BYTES_PER_STEP));
        Ok(())
    }
}

/// Checks that a range is inside the memory, and that no further input could be written into it.
#[inline]
fn check_access(
    base: &[u8],
    buffers: &GrowingBuffers,
    valid: &ValidSizes,
    address: usize,
    size: usize,
) -> Result<(), Halt> {
    if address + size > base.len() {
        Err(Halt::Undecided)
    } else {
        buffers.check_access(valid, address, size)
    }
}
