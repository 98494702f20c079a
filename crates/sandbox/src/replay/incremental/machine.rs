//! The interpreter. An instruction either has its whole effect or halts with none, so that a run can
//! be taken up again exactly where it stopped.

use super::decode::{Function, Instruction, Register};
use super::growth::{Horizon, Value};
use super::image::Image;
use super::pages::Pages;
use super::{CHECKPOINT_BYTES_MAX, Halt};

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
    pub granted: i64,
}

pub struct Machine {
    pub registers: Registers,
    pub pages: Pages,
    pub horizon: Horizon,
    budget: i64,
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
        };
        Machine { registers, pages: Pages::default(), horizon: Horizon::WIDEST, budget: 0 }
    }

    /// Makes the state what it would be, had the run been given this longer input from the start.
    pub fn grow(&mut self, image: &Image, input: &[u8], budget: i64) {
        let before = self.horizon.size() as usize;
        for value in self.registers.values.iter_mut().chain(&mut self.registers.globals) {
            *value = value.after((input.len() - before) as i64);
        }
        self.pages.receive(image.memory(), image.request_address, input, before);
        self.horizon = self.horizon.at(input.len());
        let extra = budget - std::mem::replace(&mut self.budget, budget);
        self.grant(image, extra);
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
        let Registers { values, callers, .. } = &self.registers;
        self.pages.memory_bytes() + size_of_val(&values[..]) + size_of_val(&callers[..])
    }

    /// How much more memory the run may take.
    fn room(&self) -> Result<usize, Halt> {
        let input = self.horizon.size() as usize;
        let limit = CHECKPOINT_BYTES_MAX + input + input / 16;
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
        let Machine { registers: Registers { frame, values, globals, .. }, pages, horizon, .. } =
            self;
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
                    at!(to) = pages.load(base, horizon, address, ty)?;
                }
                Instruction::Store { .. } if pages.memory_bytes() > limit => {
                    return Err(Halt::OutOfMemory);
                }
                Instruction::Store { from, address, offset, size } => {
                    let address = horizon.pin(at!(address))? as u32 as usize + offset as usize;
                    pages.store(base, horizon, address, size.into(), at!(from))?;
                }
                Instruction::Jump { label } => next = function.labels[label as usize] as usize,
                Instruction::JumpIf { label, condition, when } => {
                    if horizon.is_true(at!(condition))? == when {
                        next = function.labels[label as usize] as usize;
                    }
                }
                Instruction::Switch { index, last } => {
                    next += (horizon.pin(at!(index))? as u32).min(last) as usize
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
            Instruction::Copy { to, from, size } => {
                let ((to, size), (from, _)) =
                    (self.range(image, to, size)?, self.range(image, from, size)?);
                self.pay_for(size, fuel)?;
                self.pages.copy(image.memory(), &self.horizon, to, from, size);
            }
            Instruction::Fill { to, byte, size } => {
                let ((to, size), byte) = (self.range(image, to, size)?, self.pinned(byte)?);
                self.pay_for(size, fuel)?;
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

    pub fn pinned(&mut self, register: Register) -> Result<u64, Halt> {
        self.horizon.pin(self.registers.values[self.registers.frame.base + register as usize])
    }

    /// The address and the size in two registers, if that range may be used now.
    pub fn range(
        &mut self,
        image: &Image,
        address: Register,
        size: Register,
    ) -> Result<(usize, usize), Halt> {
        let (address, size) =
            (self.pinned(address)? as u32 as usize, self.pinned(size)? as u32 as usize);
        self.pages.admit(image.memory(), &mut self.horizon, address, size)?;
        Ok((address, size))
    }

    fn pay_for(&self, bytes: usize, fuel: &mut u64) -> Result<(), Halt> {
        self.room()?.checked_sub(bytes).ok_or(Halt::OutOfMemory)?;
        *fuel = fuel.checked_sub((bytes / BYTES_PER_FUEL) as u64).ok_or(Halt::OutOfFuel)?;
        Ok(())
    }
}
