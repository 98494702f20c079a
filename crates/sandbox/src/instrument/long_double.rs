//! Implements x86-64's `long double`, which WebAssembly lacks.
//!
//! Each operation on LLVM's type `x86_fp80` becomes a call into `runtime/checks/x87.h`. The values
//! are then carried in the low 80 bits of an `fp128`, which has the same size and alignment.

use super::text::{names, split};

const TYPE: &str = "x86_fp80";

/// Rewrites the IR of one file.
pub fn lower(ir: &str) -> String {
    let lines = ir.lines().enumerate().map(|(number, line)| match line.contains(TYPE) {
        true => carried(&instruction(line, &format!("%x87.{number}")).unwrap_or(line.into())),
        false => line.to_string(),
    });
    lines.collect::<Vec<_>>().join("\n")
}

/// Rewrites an instruction that computes, loads or stores a `long double`. The names of any further
/// values begin with `spare`.
fn instruction(line: &str, spare: &str) -> Option<String> {
    let (text, metadata) =
        line.strip_prefix("  ")?.split_at(line.find(", !").unwrap_or(line.len()) - 2);
    let (result, text) = match text.split_once(" = ") {
        Some((result, text)) => (format!("{result} = "), text),
        None => (String::new(), text),
    };
    let (opcode, rest) = text.split_once(' ')?;
    let mut steps = match opcode {
        "load" | "store" => access(opcode, rest, spare)?,
        "fadd" | "fsub" | "fmul" | "fdiv" | "fneg" => {
            let operands = rest.replace(", ", ", fp128 ");
            vec![format!("call fp128 @cordon_x87_{opcode}({operands})")]
        }
        "fcmp" => {
            let (predicate, operands) = rest.split_once(' ')?;
            let (operands, holds) = (operands.replace(", ", ", fp128 "), orderings(predicate));
            vec![format!("call i1 @cordon_x87_fcmp({operands}, i32 {holds})")]
        }
        _ => conversion(opcode, rest, spare)?,
    };
    let last = steps.pop()?;
    let earlier = steps.iter().enumerate().map(|(index, it)| format!("{spare}.{index} = {it}"));
    let lines = earlier.chain([result + &last]).map(|line| format!("  {line}{metadata}"));
    Some(lines.collect::<Vec<_>>().join("\n"))
}

/// An access touches only the ten bytes that hold the number.
fn access(opcode: &str, rest: &str, spare: &str) -> Option<Vec<String>> {
    let (value, place) =
        rest.trim_start_matches("volatile ").strip_prefix(TYPE)?.split_once(',')?;
    Some(match opcode {
        "load" => vec![
            format!("load i80,{place}"),
            format!("zext i80 {spare}.0 to i128"),
            format!("bitcast i128 {spare}.1 to fp128"),
        ],
        _ => vec![
            format!("bitcast fp128{value} to i128"),
            format!("trunc i128 {spare}.0 to i80"),
            format!("store i80 {spare}.1,{place}"),
        ],
    })
}

fn conversion(opcode: &str, rest: &str, spare: &str) -> Option<Vec<String>> {
    let (from, to) = rest.rsplit_once(" to ")?;
    let cast = |opcode: &str, from: &str, to: &str| match split(from, b' ')[0] == to {
        true => format!("bitcast {from} to {to}"),
        false => format!("{opcode} {from} to {to}"),
    };
    let call = |ty: &str| format!("call fp128 @cordon_x87_{opcode}({ty} {spare}.0)");
    let wide = format!("i128 {spare}.0");
    Some(match (opcode, to) {
        ("sitofp", TYPE) => vec![cast("sext", from, "i128"), call("i128")],
        ("uitofp", TYPE) => vec![cast("zext", from, "i128"), call("i128")],
        ("fpext", TYPE) => vec![cast("fpext", from, "double"), call("double")],
        ("fptrunc", _) => vec![format!("call {to} @cordon_x87_to_{to}({from})")],
        ("fptosi" | "fptoui", _) => {
            let bits = to.strip_prefix('i')?.parse::<u32>().ok()?.next_power_of_two();
            let bits = bits.max(if opcode == "fptosi" { 16 } else { 8 });
            vec![
                format!("call i128 @cordon_x87_{opcode}({from}, i32 {bits})"),
                cast("trunc", &wide, to),
            ]
        }
        ("bitcast", TYPE) => vec![cast("zext", from, "i128"), cast("bitcast", &wide, to)],
        ("bitcast", _) => vec![cast("bitcast", from, "i128"), cast("trunc", &wide, to)],
        _ => return None,
    })
}

/// Returns a bit for each ordering for which a predicate is true: below, equal, above, unordered.
fn orderings(predicate: &str) -> u32 {
    let ordered = match &predicate[1..] {
        "lt" => 0b001,
        "eq" => 0b010,
        "le" => 0b011,
        "gt" => 0b100,
        "ne" => 0b101,
        "ge" => 0b110,
        "rd" => 0b111,
        _ => 0,
    };
    ordered | u32::from(predicate.starts_with('u')) << 3
}

/// Replaces the type, its constants and its intrinsics wherever they are outside quotes.
fn carried(text: &str) -> String {
    let intrinsic = names(text).find_map(|(_, name)| {
        Some((name, name.strip_prefix("@llvm.")?.split_once(".f80")?.0.split('.').next()?))
    });
    let text = match intrinsic {
        Some((name, "is")) => text.replace(name, "@cordon_x87_is_class"),
        Some((name, "minnum")) => text.replace(name, "@fminl"),
        Some((name, "maxnum")) => text.replace(name, "@fmaxl"),
        Some((name, function)) => text.replace(name, &format!("@{function}l")),
        None => text.to_string(),
    };
    let pieces = text.split('"').enumerate().map(|(index, piece)| match index % 2 {
        0 => constants(&piece.replace(TYPE, "fp128")),
        _ => piece.to_string(),
    });
    pieces.collect::<Vec<_>>().join("\"")
}

/// LLVM writes an `x86_fp80` with its exponent first, and an `fp128` with its low half first.
fn constants(text: &str) -> String {
    let mut pieces = text.split(" 0xK");
    let first = pieces.next().unwrap_or_default().to_string();
    pieces.fold(first, |done, piece| {
        format!("{done} 0xL{}{:0>16}{}", &piece[4..20], &piece[..4], &piece[20..])
    })
}
