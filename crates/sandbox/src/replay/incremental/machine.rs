//! The interpreter. An instruction either has its whole effect or halts with none, so that a run can
//! be taken up again exactly where it stopped.

use super::Halt;
use super::decode::{Function, Instruction, Register};
use super::growth::{Horizon, Value};
use super::image::Image;
use super::pages::Pages;
use super::streams::Streams;
use crate::layout::BYTES_PER_STEP;

/// The most that a run may hold with its checkpoints, besides two copies of the input.
const HELD_BYTES_MAX: usize = 4 << 20;
/// With this many, the horizon is narrowed without a new one, unless it closes altogether.
const CHECKPOINTS_MAX: usize = 16;
/// Copying this much costs about as much as an instruction.
const BYTES_PER_FUEL: usize = 16;

#[derive(Clone, Copy)]
pub struct Frame {
    pub function: u32,
    /// The instruction to execute next.
    pub next: usize,
    /// Where its registers begin.
    pub base: usize,
}

/// All of a run's state but its memory.
#[derive(Clone)]
pub struct Registers {
    pub frame: Frame,
    pub callers: Vec<Frame>,
    pub values: Vec<Value>,
    pub globals: Vec<Value>,
    /// The steps that the run has been given so far, which is its budget and what recursion has earned.
    granted: i64,
    budget: i64,
    pub streams: Streams,
    pub horizon: Horizon,
}

impl Registers {
    fn memory_bytes(&self) -> usize {
        size_of_val(&self.values[..]) + size_of_val(&self.callers[..])
    }
}

pub struct Machine {
    pub registers: Registers,
    pub pages: Pages,
    /// Each has a wider horizon than the next. `pages` has their memory.
    checkpoints: Vec<Registers>,
    checkpoint_bytes: usize,
}

impl Machine {
    /// About to call `cordon_run`, with an input of no bytes and a budget of no steps.
    pub fn new(image: &Image) -> Machine {
        let registers = Registers {
            frame: Frame { function: image.entry, next: 0, base: 0 },
            callers: Vec::new(),
            values: vec![Value { bits: 0, slope: 1 }],
            globals: image.globals.iter().copied().map(Value::fixed).collect(),
            granted: 0,
            budget: 0,
            streams: Streams::new(image.request_address),
            horizon: Horizon::WIDEST,
        };
        Machine { registers, pages: Pages::default(), checkpoints: Vec::new(), checkpoint_bytes: 0 }
    }

    /// Makes the state what it would be, had the run been given this longer input from the start.
    pub fn grow(&mut self, image: &Image, input: &[u8], budget: i64) {
        while !self.registers.horizon.covers(input.len())
            && let Some(checkpoint) = self.checkpoints.pop()
        {
            self.checkpoint_bytes -= checkpoint.memory_bytes();
            self.registers = checkpoint;
            self.pages.undo();
        }
        let Registers { values, globals, streams, horizon, .. } = &mut self.registers;
        let new = &input[horizon.size() as usize..];
        values
            .iter_mut()
            .chain(&mut *globals)
            .for_each(|value| *value = value.after(new.len() as i64));
        for stream in streams.iter().filter(|_| !new.is_empty()) {
            self.pages.write(image.memory(), stream.end, new);
            self.pages.write(image.memory(), stream.end + new.len(), stream.terminator.as_slice());
        }
        let left = &mut globals[image.steps].bits;
        *left = left.wrapping_add_signed(-streams.advance(new.len()));
        *horizon = horizon.at(input.len());
        let extra = budget - std::mem::replace(&mut self.registers.budget, budget);
        self.grant(image, extra);
    }

    /// Saves a checkpoint, and goes on with a horizon of only so many more bytes.
    pub fn narrow(&mut self, bytes: u64) {
        if self.checkpoints.len() < CHECKPOINTS_MAX || bytes == 0 {
            self.checkpoint_bytes += self.registers.memory_bytes();
            self.checkpoints.push(self.registers.clone());
            self.pages.save();
        }
        self.registers.horizon = self.registers.horizon.narrowed(bytes);
    }

    pub fn is_within_budget(&self, image: &Image) -> bool {
        self.registers.globals[image.steps].bits as i64 >= 0
    }

    pub fn grant(&mut self, image: &Image, steps: i64) {
        let Registers { globals, granted, .. } = &mut self.registers;
        let left = &mut globals[image.steps].bits;
        (*left, *granted) =
            ((*left as i64).saturating_add(steps) as u64, granted.saturating_add(steps));
    }

    /// The steps taken since the start of the input.
    pub fn steps(&self, image: &Image) -> u64 {
        self.registers.granted.abs_diff(self.registers.globals[image.steps].bits as i64)
    }

    pub fn memory_bytes(&self) -> usize {
        self.pages.memory_bytes() + self.registers.memory_bytes() + self.checkpoint_bytes
    }

    /// How much more memory the run may take.
    fn room(&self) -> Result<usize, Halt> {
        let input = self.registers.horizon.size() as usize;
        let limit = HELD_BYTES_MAX + 2 * (input + input / 16);
        limit.checked_sub(self.memory_bytes()).ok_or(Halt::OutOfMemory)
    }

    pub fn run(&mut self, image: &Image, fuel: &mut u64) -> Halt {
        loop {
            let Some(function) = image.function(self.registers.frame.function) else {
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

    /// Runs up to an instruction that needs more than this frame's registers and one word of memory.
    fn run_in_frame(
        &mut self,
        image: &Image,
        function: &Function,
        fuel: &mut u64,
    ) -> Result<Instruction, Halt> {
        let limit = self.pages.memory_bytes() + self.room()?;
        let Machine {
            registers: Registers { frame, values, globals, streams, horizon, .. },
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
                    at!(to) = numeric.execute(horizon, at!(a), Value::default())?
                }
                Instruction::Binary { to, a, b, numeric } => {
                    at!(to) = numeric.execute(horizon, at!(a), at!(b))?
                }
                Instruction::WithConstant { to, a, b, numeric } => {
                    at!(to) = numeric.execute(horizon, at!(a), Value::fixed(b))?
                }
                Instruction::Select { to, a, b, condition } => {
                    at!(to) = if horizon.is_true(at!(condition))? { at!(a) } else { at!(b) }
                }
                Instruction::GetGlobal { to, global } => at!(to) = globals[global as usize],
                Instruction::SetGlobal { from, global } => globals[global as usize] = at!(from),
                Instruction::Load { to, address, offset, ty } => {
                    let address = horizon.pin(at!(address))? as u32 as usize + offset as usize;
                    admit(base, streams, horizon, address, usize::from(ty.bits / 8))?;
                    at!(to) = pages.load(base, horizon, address, ty)?;
                }
                Instruction::Store { .. } if pages.memory_bytes() > limit => {
                    return Err(Halt::OutOfMemory);
                }
                Instruction::Store { from, address, offset, size } => {
                    let (pointer, value) = (at!(address), at!(from));
                    let address = pointer.bits as u32 as usize + offset as usize;
                    let may_terminate = (pointer.slope, value.slope, size) == (1, 0, 1);
                    if !(may_terminate && streams.terminate(address, value.bits as u8)) {
                        horizon.pin(pointer)?;
                        admit(base, streams, horizon, address, size.into())?;
                    }
                    pages.store(base, horizon, address, size.into(), value);
                }
                Instruction::Jump { label } => next = function.labels[label as usize] as usize,
                Instruction::JumpIf { label, condition, when } => {
                    if horizon.is_true(at!(condition))? == when {
                        next = function.labels[label as usize] as usize;
                    }
                }
                Instruction::Switch { index, last } => {
                    next += horizon.case(at!(index), last)? as usize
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
                let ((to, size), byte) = (self.range(image, to, size)?, self.pinned(byte)?);
                self.pay_for(image, size, fuel)?;
                self.pages.write(image.memory(), to, &vec![byte as u8; size]);
            }
            Instruction::Call { function, arguments } => {
                return self.call(image, function, arguments);
            }
            Instruction::CallIndirect { ty, index, arguments } => {
                let function = *image.table.get(&self.pinned(index)?).ok_or(Halt::Undecided)?;
                if image.type_of(function) != image.types.get(ty as usize) {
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
        if (function as usize) < image.imports.len() {
            self.call_import(image, function, arguments)?;
            self.registers.frame.next += 1;
            return Ok(());
        }
        let callee = image.function(function).ok_or(Halt::Undecided)?;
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
        let (to, from) = (self.pinned(to)? as u32 as usize, self.pinned(from)? as u32 as usize);
        let (size, Registers { streams, horizon, .. }) = (self.value(size), &self.registers);
        let bytes = u32::try_from(size.bits).map_err(|_| Halt::Undecided)? as usize;
        let stream = streams.of_copy(horizon, [to, from], size)?;
        self.admit(image, to, bytes)?;
        self.admit(image, from, bytes)?;
        if stream.is_some() {
            let room = image.memory().len().checked_sub(to + bytes + 1).ok_or(Halt::Undecided)?;
            horizon.holds_for(room as u64)?;
        }
        self.pay_for(image, bytes, fuel)?;
        self.pages.copy(image.memory(), &self.registers.horizon, to, from, bytes);
        self.registers.streams.add(stream);
        Ok(())
    }

    fn value(&self, register: Register) -> Value {
        self.registers.values[self.registers.frame.base + register as usize]
    }

    pub fn pinned(&self, register: Register) -> Result<u64, Halt> {
        self.registers.horizon.pin(self.value(register))
    }

    pub fn admit(&self, image: &Image, address: usize, size: usize) -> Result<(), Halt> {
        admit(image.memory(), &self.registers.streams, &self.registers.horizon, address, size)
    }

    /// The address and the size in two registers, if that range may be used now.
    pub fn range(
        &self,
        image: &Image,
        address: Register,
        size: Register,
    ) -> Result<(usize, usize), Halt> {
        let size = u32::try_from(self.pinned(size)?).map_err(|_| Halt::Undecided)? as usize;
        let address = self.pinned(address)? as u32 as usize;
        self.admit(image, address, size).map(|()| (address, size))
    }

    /// Takes the fuel and the steps for a copy or a fill, which must then be made.
    fn pay_for(&mut self, image: &Image, bytes: usize, fuel: &mut u64) -> Result<(), Halt> {
        self.room()?.checked_sub(bytes).ok_or(Halt::OutOfMemory)?;
        *fuel = fuel.checked_sub((bytes / BYTES_PER_FUEL) as u64).ok_or(Halt::OutOfFuel)?;
        let left = &mut self.registers.globals[image.steps].bits;
        *left = left.wrapping_add_signed(-(bytes as i64 / BYTES_PER_STEP));
        Ok(())
    }
}

/// Whether a range is in the memory, and holds the same for every size up to the horizon.
#[inline]
fn admit(
    base: &[u8],
    streams: &Streams,
    horizon: &Horizon,
    address: usize,
    size: usize,
) -> Result<(), Halt> {
    if address + size > base.len() {
        Err(Halt::Undecided)
    } else {
        streams.admit(horizon, address, size)
    }
}
