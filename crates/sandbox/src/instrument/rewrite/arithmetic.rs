//! Rewrites arithmetic that C leaves undefined, so that it behaves as on x86-64.

use super::Rewriter;

impl Rewriter<'_> {
    /// Rewrites a division or remainder. Where x86-64 would trap, a fault is reported and the
    /// divisor becomes 1.
    pub(super) fn divide(&mut self, result: &Option<String>, text: &str) {
        let parts = text.split_once(", %").and_then(|(left, divisor)| {
            let (head, dividend) = left.rsplit_once(' ')?;
            let bits: u32 = head.rsplit_once(" i")?.1.parse().ok().filter(|bits| *bits <= 128)?;
            Some((left, bits, dividend, format!("%{divisor}")))
        });
        let Some((left, bits, dividend, divisor)) = parts else {
            return self.define(result, text.to_string());
        };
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
