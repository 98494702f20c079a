//! Parses LLVM functions and globals as far as the instrumenter needs. The rest stays as text.

use std::collections::HashMap;

use super::text::{self, split, words};

/// Where a piece of code comes from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// The checks themselves, which are not instrumented.
    Runtime,
    /// Our C library. It is instrumented, but its faults are attributed to its callers.
    Library,
    Service,
}

#[derive(Clone)]
pub struct Operand {
    pub ty: String,
    pub value: String,
}

impl Operand {
    fn parse(text: &str) -> Option<Operand> {
        let words = words(text);
        let (ty, value) = words.split_first()?;
        Some(Operand { ty: ty.to_string(), value: value.join(" ") })
    }
}

/// Says which arguments are the addresses of structs that are passed or returned by value. x86-64 may
/// put such a struct in registers instead.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Structs(pub u64);

impl Structs {
    /// The bit for a returned struct. Each lower bit is for one argument.
    const RETURNED: u64 = 1 << 63;

    fn parse(arguments: &[&str]) -> Structs {
        let bits = arguments.iter().enumerate().map(|(index, argument)| {
            let has = |head: &str| split(argument, b' ').iter().any(|word| word.starts_with(head));
            let passed = if index < 63 && has("byval(") { 1 << index } else { 0 };
            if has("sret(") { Structs::RETURNED } else { passed }
        });
        Structs(bits.sum())
    }

    pub fn has(self, index: usize) -> bool {
        index < 63 && self.0 >> index & 1 != 0
    }

    /// Returns the bits that matter to a function with this many parameters.
    pub fn mask(parameters: usize) -> u64 {
        Structs::RETURNED | ((1 << parameters.min(63)) - 1)
    }
}

pub struct Call {
    /// The return type, followed by the parameters if the callee is variadic.
    pub ty: String,
    pub callee: String,
    pub arguments: Vec<Operand>,
    pub structs: Structs,
}

pub enum Op {
    Label(String),
    Alloca {
        ty: String,
        count: Option<Operand>,
        align: String,
    },
    /// A load, a store or an atomic update. `stored` is the value written, if any. `before` and
    /// `after` are the instruction's text on either side of the address.
    Access {
        ty: String,
        address: String,
        stored: Option<String>,
        before: String,
        after: String,
    },
    Offset {
        ty: String,
        base: String,
        indices: String,
    },
    Call(Call),
    Branch,
    Return,
    Other,
}

pub struct Instruction {
    pub result: Option<String>,
    pub op: Op,
    /// The instruction's text after the `=`, without metadata.
    pub text: String,
    pub line: u32,
    pub column: u32,
}

pub struct Function {
    pub name: String,
    pub source_name: String,
    pub file: String,
    pub line: u32,
    pub origin: Origin,
    /// The attribute that the source gives for inlining, if any. A program that measures its stack
    /// relies on `noinline`.
    pub inlining: &'static str,
    /// Whether the source marks the function `no_sanitize("address")`.
    pub exempt: bool,
    pub returns: String,
    /// A variadic function's last parameter has the type `...`.
    pub parameters: Vec<Operand>,
    pub structs: Structs,
    pub body: Vec<Instruction>,
}

pub struct Global {
    pub name: String,
    pub file: String,
    pub origin: Origin,
    pub constant: bool,
    pub ty: String,
    pub value: String,
    pub align: String,
}

impl Instruction {
    /// Returns `None` for text that clang 19 would not have printed.
    pub fn parse(text: &str, line: u32) -> Option<Instruction> {
        let (result, text) = match text.split_once(" = ") {
            Some((result, rest)) if result.starts_with('%') => (Some(result.to_string()), rest),
            _ => (None, text),
        };
        let text = text.trim_start_matches("musttail ").trim_start_matches("notail ");
        let text = text.trim_start_matches("tail ");
        let (opcode, rest) = text.split_once(' ').unwrap_or((text, ""));
        let pieces = split(rest, b',');
        let op = match opcode {
            _ if opcode.ends_with(':') => Op::Label(format!("%{}", opcode.trim_end_matches(':'))),
            "alloca" => Op::Alloca {
                ty: pieces.first()?.to_string(),
                count: if pieces.len() > 2 { Operand::parse(pieces[1]) } else { None },
                align: pieces.last()?.to_string(),
            },
            "load" | "store" | "atomicrmw" | "cmpxchg" => parse_access(opcode, &pieces)?,
            "getelementptr" => Op::Offset {
                ty: pieces.first()?.to_string(),
                base: Operand::parse(pieces.get(1)?)?.value,
                indices: pieces[2..].iter().map(|index| format!(", {index}")).collect(),
            },
            "call" if !rest.contains(" asm ") => Op::Call(parse_call(rest)?),
            "br" | "switch" | "indirectbr" => Op::Branch,
            "ret" => Op::Return,
            _ => Op::Other,
        };
        Some(Instruction { result, op, text: text.to_string(), line, column: 0 })
    }

    pub fn call(&self) -> Option<&Call> {
        if let Op::Call(call) = &self.op { Some(call) } else { None }
    }
}

/// Parses a memory access. Loads and stores lose their atomic ordering, since there is only one
/// thread.
fn parse_access(opcode: &str, pieces: &[&str]) -> Option<Op> {
    const MODIFIERS: &str =
        "atomic volatile weak unordered monotonic acquire release acq_rel seq_cst";
    let plain = |piece: &str| {
        let mut words = split(piece, b' ');
        words.retain(|word| !MODIFIERS.split(' ').any(|modifier| modifier == *word));
        words.join(" ")
    };
    let (first, second) = (pieces.first()?, Operand::parse(&plain(pieces.get(1)?))?);
    let align = format!(", {}", pieces.last()?);
    Some(match opcode {
        "load" => {
            let (ty, address) = (plain(first), second.value);
            Op::Access {
                before: format!("load {ty}, ptr "),
                ty,
                address,
                stored: None,
                after: align,
            }
        }
        "store" => {
            let Operand { ty, value } = Operand::parse(&plain(first))?;
            let before = format!("store {ty} {value}, ptr ");
            Op::Access { ty, address: second.value, stored: Some(value), before, after: align }
        }
        _ => {
            let (modifiers, address) = first.split_once("ptr ")?;
            Op::Access {
                ty: second.ty,
                address: address.to_string(),
                stored: Some(second.value),
                before: format!("{opcode} {modifiers}ptr "),
                after: format!(", {}", pieces[1..].join(", ")),
            }
        }
    })
}

fn parse_call(text: &str) -> Option<Call> {
    let mut words = words(text);
    words.retain(|word| !word.starts_with(['#', '[']) || word.contains(" x "));
    let last = words.pop()?;
    let open = match text::names(last).next() {
        Some((0, name)) => name.len(),
        _ => last.find(['(']).filter(|at| *at > 0).or_else(|| Some(last.find(")(")? + 1))?,
    };
    let typed = if words.get(1).is_some_and(|word| word.starts_with('(')) { 2 } else { 1 };
    let arguments = split(last.get(open + 1..last.len() - 1)?, b',');
    words.push(&last[..open]);
    Some(Call {
        ty: words.get(..typed)?.join(" "),
        callee: words.get(typed..)?.join(" "),
        structs: Structs::parse(&arguments),
        arguments: arguments.into_iter().map(Operand::parse).collect::<Option<_>>()?,
    })
}

impl Function {
    /// Parses the line that starts with `define` or `declare`.
    pub fn parse_header(header: &str, origin: Origin) -> Option<Function> {
        let words = words(header);
        let at = words.iter().position(|word| word.starts_with('@'))?;
        let (_, name) = text::names(words[at]).next()?;
        let parameters = split(words[at][name.len()..].strip_prefix('(')?.strip_suffix(')')?, b',');
        let mut function = Function {
            name: name.to_string(),
            source_name: text::bare(name).split(':').next()?.to_string(),
            file: String::new(),
            line: 0,
            origin,
            inlining: "",
            exempt: false,
            returns: words.get(at.checked_sub(1)?)?.to_string(),
            parameters: Vec::new(),
            structs: Structs::parse(&parameters),
            body: vec![Instruction::parse("entry:", 0)?],
        };
        for parameter in parameters {
            let mut operand = Operand::parse(parameter)?;
            let copied = split(parameter, b' ').into_iter().find_map(|w| w.strip_prefix("byval("));
            if let (Some(ty), false) = (copied, operand.value.is_empty()) {
                function.copy_on_entry(&mut operand, ty.strip_suffix(')')?)?;
            }
            function.parameters.push(operand);
        }
        Some(function)
    }

    /// Makes the function copy a struct that is passed by value. The compiler's back end would
    /// otherwise make the copy after instrumentation, with no check.
    fn copy_on_entry(&mut self, parameter: &mut Operand, ty: &str) -> Option<()> {
        let given = text::derived(&parameter.value, "given");
        let copy = std::mem::replace(&mut parameter.value, given.clone());
        let size = text::size_of(ty);
        let call =
            format!("call void @llvm.memmove.p0.p0.i64(ptr {copy}, ptr {given}, i64 {size})");
        self.body.push(Instruction::parse(&format!("{copy} = alloca {ty}, align 16"), 0)?);
        self.body.push(Instruction::parse(&call, 0)?);
        Some(())
    }

    pub fn calls(&self) -> impl Iterator<Item = &Call> {
        self.body.iter().filter_map(Instruction::call)
    }

    /// Maps each value to the instruction that defines it.
    pub fn values(&self) -> HashMap<&str, &Instruction> {
        self.body.iter().filter_map(|it| Some((it.result.as_deref()?, it))).collect()
    }

    pub fn signature(&self) -> String {
        let parameters = self.parameters.iter().map(|p| format!("{} {}", p.ty, p.value));
        format!("{} {}({})", self.returns, self.name, parameters.collect::<Vec<_>>().join(", "))
    }
}

impl Global {
    pub fn parse(line: &str, file: &str, origin: Origin) -> Option<Global> {
        let (name, rest) = line.split_once(" = ")?;
        let pieces = split(rest, b',');
        let words = split(pieces.first()?, b' ');
        let at = words.iter().position(|word| ["global", "constant"].contains(word))?;
        let align = pieces.iter().find(|piece| piece.starts_with("align "));
        Some(Global {
            name: name.to_string(),
            file: file.to_string(),
            origin,
            constant: words[at] == "constant",
            ty: words.get(at + 1)?.to_string(),
            value: words[at + 2..].join(" "),
            align: align.unwrap_or(&"align 16").to_string(),
        })
    }
}

impl std::fmt::Display for Call {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let arguments = self.arguments.iter().map(|a| format!("{} {}", a.ty, a.value));
        write!(f, "call {} {}({})", self.ty, self.callee, arguments.collect::<Vec<_>>().join(", "))
    }
}
