//! Translates a function from WebAssembly's stack machine into the interpreter's instructions,
//! which use registers and plain jumps.
//!
//! A frame's registers are the function's locals, followed by one for each level of its operand
//! stack.

use wasmparser::{BlockType, FuncType, FunctionBody, MemArg, Operator};

use super::growth::Integer;
use super::numeric::Numeric;
use crate::layout::spare_local;

pub type Register = u32;

/// A module's function types, which the decoder needs to know how many operands a call takes.
#[derive(Default)]
pub struct Types {
    pub all: Vec<FuncType>,
    /// The index in `all` of each function's type. The imports come first.
    pub indices: Vec<u32>,
}

impl Types {
    pub fn of_function(&self, function: u32) -> Option<&FuncType> {
        self.all.get(*self.indices.get(function as usize)? as usize)
    }
}

#[derive(Clone, Copy)]
pub enum Instruction {
    Constant {
        to: Register,
        bits: u64,
    },
    Move {
        to: Register,
        from: Register,
    },
    Unary {
        to: Register,
        a: Register,
        numeric: Numeric,
    },
    Binary {
        to: Register,
        a: Register,
        b: Register,
        numeric: Numeric,
    },
    WithConstant {
        to: Register,
        a: Register,
        b: u64,
        numeric: Numeric,
    },
    Select {
        to: Register,
        a: Register,
        b: Register,
        condition: Register,
    },
    GetGlobal {
        to: Register,
        global: u32,
    },
    SetGlobal {
        from: Register,
        global: u32,
    },
    Load {
        to: Register,
        address: Register,
        offset: u32,
        ty: Integer,
    },
    Store {
        from: Register,
        address: Register,
        offset: u32,
        size: u8,
    },
    Copy {
        to: Register,
        from: Register,
        size: Register,
    },
    Fill {
        to: Register,
        byte: Register,
        size: Register,
    },
    /// Jumps to `Function::labels[label]`.
    Jump {
        label: u32,
    },
    JumpIf {
        label: u32,
        condition: Register,
        when: bool,
    },
    /// Skips `index` of the jumps that follow, or `last` of them if that is fewer.
    Switch {
        index: Register,
        last: u32,
    },
    /// The callee's frame begins at the register `arguments`, and it leaves its result there.
    Call {
        function: u32,
        arguments: Register,
    },
    CallIndirect {
        ty: u32,
        index: Register,
        arguments: Register,
    },
    Return {
        from: Register,
    },
    /// A trap.
    Stop,
}

pub struct Function {
    pub code: Vec<Instruction>,
    pub labels: Vec<u32>,
    pub parameters: usize,
    pub locals: usize,
    pub registers: usize,
}

struct Block {
    label: u32,
    is_loop: bool,
    height: usize,
    has_result: bool,
}

struct Decoder<'a> {
    types: &'a Types,
    function: Function,
    blocks: Vec<Block>,
    /// The register of each operand on the stack. An operand that was read from a local uses the
    /// local's own register until that local is next set.
    stack: Vec<Register>,
    /// The position of the latest jump target. No jump lands between later instructions, so they
    /// may be merged.
    last_label: usize,
}

/// Returns `None` for a function that uses something which is not implemented.
pub fn decode(types: &Types, ty: &FuncType, body: FunctionBody) -> Option<Function> {
    let (parameters, declared) = (ty.params().len(), body.get_locals_reader().ok()?.into_iter());
    let declared: Option<usize> = declared.map(|group| Some(group.ok()?.0 as usize)).sum();
    let locals = parameters + declared?;
    let function =
        Function { code: vec![], labels: vec![], parameters, locals, registers: locals + 1 };
    let mut decoder =
        Decoder { types, function, blocks: Vec::new(), stack: Vec::new(), last_label: 0 };
    decoder.open(false, !ty.results().is_empty());
    // `None` while the code is reachable. Otherwise, the number of blocks that have been opened
    // since it became unreachable.
    let mut dead = None;
    let mut operators = body.get_operators_reader().ok()?.into_iter().map_while(Result::ok);
    while let Some(operator) = operators.next() {
        let operator = skip_bookkeeping(operator, &mut operators, locals)?;
        dead = match (dead, &operator) {
            (Some(depth), Operator::Block { .. } | Operator::Loop { .. } | Operator::If { .. }) => {
                Some(depth + 1)
            }
            (Some(depth @ 1..), Operator::End) => Some(depth - 1),
            (None | Some(0), Operator::End) => decoder.close().map(|()| None)?,
            (_, Operator::Else) => return None,
            (Some(depth), _) => Some(depth),
            (None, _) => {
                decoder.operator(&operator)?;
                use Operator::{Br, BrTable, Return, Unreachable};
                matches!(operator, Br { .. } | BrTable { .. } | Return | Unreachable).then_some(0)
            }
        };
    }
    decoder.operator(&Operator::Return)?;
    Some(decoder.function)
}

/// Skips the code that `build/finish.rs` puts before a store, a copy or a fill. The interpreter
/// needs no card table, and counts the steps of a copy by itself. Neither a card's number nor that
/// count is an affine function of the input's size, so the added code could not be tracked.
fn skip_bookkeeping<'a>(
    operator: Operator<'a>,
    rest: &mut impl Iterator<Item = Operator<'a>>,
    locals: usize,
) -> Option<Operator<'a>> {
    use Operator::*;
    let LocalTee { local_index } = operator else { return Some(operator) };
    match (local_index + spare_local::COUNT).checked_sub(locals as u32) {
        Some(spare_local::ADDRESS) => rest.find(|it| matches!(it, I32Store8 { .. })).map(|_| Nop),
        // The original operation comes just after its size is narrowed. That tells it from the fill
        // that marks the cards.
        Some(spare_local::SIZE) => {
            let mut previous = Nop;
            rest.find(|it| {
                let follows = std::mem::replace(&mut previous, it.clone()) == I32WrapI64;
                follows && matches!(it, MemoryCopy { .. } | MemoryFill { .. })
            })
        }
        _ => Some(operator),
    }
}

impl Decoder<'_> {
    fn emit(&mut self, instruction: Instruction) {
        self.function.code.push(instruction);
    }

    /// Returns the register for this level of the operand stack.
    fn level(&self, height: usize) -> Register {
        (self.function.locals + height) as Register
    }

    fn push(&mut self) -> Register {
        let register = self.level(self.stack.len());
        self.function.registers = self.function.registers.max(register as usize + 1);
        self.stack.push(register);
        register
    }

    fn pop<const N: usize>(&mut self) -> Option<[Register; N]> {
        let operands = *self.stack.last_chunk()?;
        self.stack.truncate(self.stack.len() - N);
        Some(operands)
    }

    /// Copies the chosen operands from the locals that they were read from into their own
    /// registers.
    fn settle(&mut self, chosen: impl Fn(Register) -> bool) {
        for height in 0..self.stack.len() {
            let (to, from) = (self.level(height), self.stack[height]);
            if to != from && chosen(from) {
                self.emit(Instruction::Move { to, from });
                self.stack[height] = to;
            }
        }
    }

    fn open(&mut self, is_loop: bool, has_result: bool) -> u32 {
        self.settle(|_| true);
        self.last_label = self.function.code.len();
        let label = self.function.labels.len() as u32;
        self.function.labels.push(self.function.code.len() as u32);
        self.blocks.push(Block { label, is_loop, height: self.stack.len(), has_result });
        label
    }

    fn close(&mut self) -> Option<()> {
        let block = self.blocks.pop()?;
        self.settle(|_| true);
        self.last_label = self.function.code.len();
        if !block.is_loop {
            self.function.labels[block.label as usize] = self.function.code.len() as u32;
        }
        self.stack.truncate(block.height);
        if block.has_result {
            self.push();
        }
        Some(())
    }

    /// Returns the label of a branch's target, or `None` if the branch carries a value. LLVM emits
    /// no such branch.
    fn label(&self, depth: u32) -> Option<u32> {
        let block = self.blocks.iter().nth_back(depth as usize)?;
        (block.is_loop || !block.has_result).then_some(block.label)
    }

    fn call(&mut self, ty: &FuncType) -> Option<Register> {
        self.settle(|_| true);
        self.stack.truncate(self.stack.len().checked_sub(ty.params().len())?);
        let arguments = self.level(self.stack.len());
        match ty.results() {
            [] => Some(arguments),
            [_] => Some(self.push()),
            _ => None,
        }
    }

    fn operator(&mut self, operator: &Operator) -> Option<()> {
        use Operator::*;
        let locals = self.level(0);
        let instruction = match *operator {
            Block { blockty: BlockType::FuncType(_) }
            | Loop { blockty: BlockType::FuncType(_) } => return None,
            Block { blockty } | Loop { blockty } => {
                self.open(matches!(operator, Loop { .. }), blockty != BlockType::Empty);
                return Some(());
            }
            If { blockty: BlockType::Empty } => {
                let [condition] = self.pop()?;
                Instruction::JumpIf { label: self.open(false, false), condition, when: false }
            }
            Br { relative_depth } => Instruction::Jump { label: self.label(relative_depth)? },
            BrIf { relative_depth } => {
                let [condition] = self.pop()?;
                Instruction::JumpIf { label: self.label(relative_depth)?, condition, when: true }
            }
            BrTable { ref targets } => {
                let [index] = self.pop()?;
                self.emit(Instruction::Switch { index, last: targets.len() });
                for depth in targets.targets() {
                    self.emit(Instruction::Jump { label: self.label(depth.ok()?)? });
                }
                Instruction::Jump { label: self.label(targets.default())? }
            }
            Return => Instruction::Return { from: self.stack.last().copied().unwrap_or(0) },
            Unreachable => Instruction::Stop,
            Call { function_index: function } => Instruction::Call {
                function,
                arguments: self.call(self.types.of_function(function)?)?,
            },
            CallIndirect { type_index: ty, .. } => {
                let [index] = self.pop()?;
                let arguments = self.call(self.types.all.get(ty as usize)?)?;
                Instruction::CallIndirect { ty, index, arguments }
            }
            Nop => return Some(()),
            Drop => return self.pop::<1>().map(drop),
            LocalGet { local_index } => {
                self.push();
                *self.stack.last_mut()? = local_index;
                return Some(());
            }
            LocalSet { local_index: to } | LocalTee { local_index: to } => {
                let [from] = self.pop()?;
                self.settle(|register| register == to);
                if matches!(operator, LocalTee { .. }) {
                    self.stack.push(to);
                }
                if let Some(result) =
                    self.last_result().filter(|result| **result == from && from >= locals)
                {
                    *result = to;
                    return Some(());
                }
                Instruction::Move { to, from }
            }
            _ => self.computation(operator)?,
        };
        self.emit(instruction);
        Some(())
    }

    fn computation(&mut self, operator: &Operator) -> Option<Instruction> {
        use Operator::*;
        let mut constant = |bits| Some(Instruction::Constant { to: self.push(), bits });
        match *operator {
            I32Const { value } => constant(value as u64),
            I64Const { value } => constant(value as u64),
            F32Const { value } => constant(value.bits().into()),
            F64Const { value } => constant(value.bits()),
            GlobalGet { global_index: global } => {
                Some(Instruction::GetGlobal { to: self.push(), global })
            }
            GlobalSet { global_index: global } => {
                self.pop().map(|[from]| Instruction::SetGlobal { from, global })
            }
            Select => self.pop().map(|[a, b, condition]| Instruction::Select {
                to: self.push(),
                a,
                b,
                condition,
            }),
            MemoryCopy { .. } => {
                self.pop().map(|[to, from, size]| Instruction::Copy { to, from, size })
            }
            MemoryFill { .. } => {
                self.pop().map(|[to, byte, size]| Instruction::Fill { to, byte, size })
            }
            I32Load8U { memarg } | I64Load8U { memarg } => self.load(memarg, 8, false),
            I32Load8S { memarg } | I64Load8S { memarg } => self.load(memarg, 8, true),
            I32Load16U { memarg } | I64Load16U { memarg } => self.load(memarg, 16, false),
            I32Load16S { memarg } | I64Load16S { memarg } => self.load(memarg, 16, true),
            F32Load { memarg } | I64Load32U { memarg } => self.load(memarg, 32, false),
            I32Load { memarg } | I64Load32S { memarg } => self.load(memarg, 32, true),
            I64Load { memarg } | F64Load { memarg } => self.load(memarg, 64, false),
            I32Store8 { memarg } | I64Store8 { memarg } => self.store(memarg, 1),
            I32Store16 { memarg } | I64Store16 { memarg } => self.store(memarg, 2),
            I32Store { memarg } | F32Store { memarg } | I64Store32 { memarg } => {
                self.store(memarg, 4)
            }
            I64Store { memarg } | F64Store { memarg } => self.store(memarg, 8),
            _ => match Numeric::of(operator)? {
                numeric if numeric.operands == 1 => {
                    self.pop().map(|[a]| Instruction::Unary { to: self.push(), a, numeric })
                }
                numeric => self.binary(numeric),
            },
        }
    }

    fn binary(&mut self, numeric: Numeric) -> Option<Instruction> {
        let ([a, b], to) = (self.pop()?, self.push());
        match self.function.code[self.last_label..].last() {
            Some(&Instruction::Constant { to: operand, bits }) if operand == b && b == to + 1 => {
                self.function.code.pop();
                Some(Instruction::WithConstant { to, a, b: bits, numeric })
            }
            _ => Some(Instruction::Binary { to, a, b, numeric }),
        }
    }

    /// Returns the result register of the last instruction, unless a jump can land after it.
    fn last_result(&mut self) -> Option<&mut Register> {
        use Instruction::*;
        match self.function.code[self.last_label..].last_mut()? {
            Constant { to, .. }
            | Unary { to, .. }
            | Binary { to, .. }
            | WithConstant { to, .. }
            | Select { to, .. }
            | Load { to, .. } => Some(to),
            _ => None,
        }
    }

    fn load(&mut self, memarg: MemArg, bits: u8, signed: bool) -> Option<Instruction> {
        let ([address], offset) = (self.pop()?, memarg.offset.try_into().ok()?);
        Some(Instruction::Load { to: self.push(), address, offset, ty: Integer { bits, signed } })
    }

    fn store(&mut self, memarg: MemArg, size: u8) -> Option<Instruction> {
        let ([address, from], offset) = (self.pop()?, memarg.offset.try_into().ok()?);
        Some(Instruction::Store { from, address, offset, size })
    }
}
