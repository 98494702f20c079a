//! Rewrites arithmetic that C leaves undefined, so that it behaves as on x86-64.

use super::Rewriter;

/// If this instruction shifts an `int` or a `long` by a variable, returns its text up to that
/// variable, its width and the variable's name.
pub fn variable_shift(text: &str) -> Option<(&str, u32, &str)> {
    let (head, count) = text.rsplit_once(", %")?;
    match head.split(' ').collect::<Vec<_>>()[..] {
        ["shl" | "lshr" | "ashr", "i32", ..] => Some((head, 32, count)),
        ["shl" | "lshr" | "ashr", "i64", ..] => Some((head, 64, count)),
        _ => None,
    }
}

/// If this instruction computes a `float` or a `double` from two others, returns their type and names.
pub fn real_operands(text: &str) -> Option<(&str, [&str; 2])> {
    match text.split(' ').collect::<Vec<_>>()[..] {
        ["fadd" | "fsub" | "fmul" | "fdiv", ty @ ("float" | "double"), a, b] => {
            Some((ty, [a.strip_suffix(',')?, b]))
        }
        _ => None,
    }
}

impl Rewriter<'_> {
    /// Rewrites an operation on floating-point numbers, so that a NaN has the bits that x86-64 gives it.
    pub(super) fn real(
        &mut self,
        result: &Option<String>,
        text: &str,
        ty: &str,
        [a, b]: [&str; 2],
    ) {
        let plain = self.value(text.to_string());
        let operands = format!("{ty} {plain}, {ty} {a}, {ty} {b}");
        self.define(result, format!("call {ty} @cordon_{ty}_result({operands})"));
    }

    /// The same, for a conversion between `float` and `double`.
    pub(super) fn change_precision(&mut self, result: &Option<String>, text: &str) {
        let text = match text.split(' ').collect::<Vec<_>>()[..] {
            [_, from @ ("float" | "double"), number, "to", to @ ("float" | "double")] => {
                format!("call {to} @cordon_{from}_to_{to}({from} {number})")
            }
            _ => text.to_string(),
        };
        self.define(result, text);
    }

    /// Rewrites a shift so that it uses only the low bits of its count. The optimizer could
    /// otherwise give it any result.
    pub(super) fn shift(
        &mut self,
        result: &Option<String>,
        (head, bits, count): (&str, u32, &str),
    ) {
        let count = self.value(format!("and i{bits} %{count}, {}", bits - 1));
        self.trace(&format!("i{bits}"), &count);
        self.define(result, format!("{}, {count}", self.context.tagged(head)));
    }

    /// Rewrites a division or remainder. Where x86-64 would trap, a fault is reported and the
    /// divisor becomes 1.
    pub(super) fn divide(&mut self, result: &Option<String>, text: &str) {
        if let Some(vector) = text.find('<').zip(text.find('>')) {
            return self.divide_vectors(result, text, &text[vector.0..=vector.1]);
        }
        let parts = text.split_once(", %").and_then(|(left, divisor)| {
            let (head, dividend) = left.rsplit_once(' ')?;
            let bits: u32 = head.rsplit_once(" i")?.1.parse().ok().filter(|bits| *bits <= 128)?;
            Some((left, bits, dividend, format!("%{divisor}")))
        });
        let Some((left, bits, dividend, divisor)) = parts else {
            return self.define(result, text.to_string());
        };
        self.trace(&format!("i{bits}"), &divisor);
        let mut traps = self.value(format!("icmp eq i{bits} {divisor}, 0"));
        // A wider division is a library call on x86-64, and traps only for a divisor of 0.
        if text.starts_with('s') && bits <= 64 {
            let least =
                self.value(format!("icmp eq i{bits} {dividend}, {}", i64::MIN >> (64 - bits)));
            let negates = self.value(format!("icmp eq i{bits} {divisor}, -1"));
            traps = self.value(format!("select i1 {negates}, i1 {least}, i1 {traps}"));
        }
        let access = self.access(0);
        self.lines.push(format!("call void @cordon_divide(i1 {traps}, i32 {access})"));
        let divisor = self.value(format!("select i1 {traps}, i{bits} 1, i{bits} {divisor}"));
        self.define(result, format!("{left}, {divisor}"));
    }

    /// Rewrites a division of vectors of type `ty`. A divisor of 0 is a fault, and becomes -1.
    fn divide_vectors(&mut self, result: &Option<String>, text: &str, ty: &str) {
        let Some((left, name)) = text.rsplit_once(", %") else {
            return self.define(result, text.to_string());
        };
        let count = ty[1..].split(' ').next().unwrap_or_default();
        let zeros = self.value(format!("icmp eq {ty} %{name}, zeroinitializer"));
        let bits = self.value(format!("bitcast <{count} x i1> {zeros} to i{count}"));
        let (traps, access) = (self.value(format!("icmp ne i{count} {bits}, 0")), self.access(0));
        self.lines.push(format!("call void @cordon_divide(i1 {traps}, i32 {access})"));
        let ones = self.value(format!("sext <{count} x i1> {zeros} to {ty}"));
        let divisor = self.value(format!("or {ty} %{name}, {ones}"));
        self.define(result, format!("{left}, {divisor}"));
    }

    /// Rewrites a conversion from floating point to an integer. The result for a number that does
    /// not fit matters, because it can pass a bounds check and be used as an index.
    pub(super) fn truncate(&mut self, result: &Option<String>, text: &str) {
        let [opcode, from @ ("float" | "double"), number, "to", to] =
            text.split(' ').collect::<Vec<_>>()[..]
        else {
            return self.define(result, text.to_string());
        };
        let (function, through) = match (opcode, to) {
            (_, "i8" | "i16") | ("fptosi", "i32") => ("i32", "i32"),
            ("fptoui", "i32") | ("fptosi", "i64") => ("i64", "i64"),
            ("fptoui", "i64") => ("u64", "i64"),
            _ => return self.define(result, text.to_string()),
        };
        let widen = if from == "float" { "fpext" } else { "bitcast" };
        let number = self.value(format!("{widen} {from} {number} to double"));
        let whole = self.value(format!("call {through} @cordon_to_{function}(double {number})"));
        let narrow = if through == to { "bitcast" } else { "trunc" };
        self.define(result, format!("{narrow} {through} {whole} to {to}"));
    }
}
