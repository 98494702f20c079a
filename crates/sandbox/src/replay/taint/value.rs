//! How unknown bits spread through arithmetic. The rules may call a bit unknown that is not, but
//! never the reverse. They are those of Seward and Nethercote, "Using Valgrind to Detect Undefined
//! Value Errors with Bit-Precision", USENIX 2005.

use crate::replay::incremental::{Numeric, Spread};
use crate::replay::violation::Stop;

/// The contents of a register. The upper half of a 32-bit value is ignored.
#[derive(Clone, Copy, Default)]
pub struct Value {
    pub bits: u64,
    /// The bits that may be different on a server.
    pub taint: u64,
}

impl Value {
    pub fn known(bits: u64) -> Value {
        Value { bits, taint: 0 }
    }

    pub fn low(self, width: u8) -> Value {
        let mask = u64::MAX >> (64 - width);
        Value { bits: self.bits & mask, taint: self.taint & mask }
    }

    /// Returns the low bits, if they are all known.
    pub fn require(self, width: u8) -> Result<u64, Stop> {
        let Value { bits, taint } = self.low(width);
        if taint == 0 { Ok(bits) } else { Err(Stop::Uncertain) }
    }

    /// Returns whether a condition holds, if that is known.
    pub fn truth(self) -> Option<bool> {
        let condition = self.low(32);
        (condition.least() != 0 || condition.taint == 0).then_some(condition.bits != 0)
    }

    /// Returns this value, for a place that may hold the other one instead.
    pub fn or_else(self, other: Value) -> Value {
        Value { taint: self.taint | other.taint | (self.bits ^ other.bits), ..self }
    }

    fn least(self) -> u64 {
        self.bits & !self.taint
    }

    fn greatest(self) -> u64 {
        self.bits | self.taint
    }
}

/// Executes an instruction. `b` must be a known zero if there is only one operand.
#[inline]
pub fn execute(numeric: Numeric, a: Value, b: Value) -> Result<Value, Stop> {
    let bits = (numeric.apply)(a.bits, b.bits).ok_or(Stop::Uncertain)?;
    let (a, b) = (a.low(numeric.width), b.low(numeric.width));
    Ok(Value { bits, taint: if a.taint | b.taint == 0 { 0 } else { spread(numeric, a, b) } })
}

fn spread(Numeric { apply, width, spread, .. }: Numeric, a: Value, b: Value) -> u64 {
    let either = a.taint | b.taint;
    let differences =
        |one, other| Option::zip(one, other).map_or(u64::MAX, |(x, y): (u64, u64)| x ^ y);
    match spread {
        // A carry can reach only the bits in which the least and the greatest result differ.
        Spread::Add => {
            either | differences(apply(a.least(), b.least()), apply(a.greatest(), b.greatest()))
        }
        Spread::Subtract => {
            either | differences(apply(a.least(), b.greatest()), apply(a.greatest(), b.least()))
        }
        Spread::Multiply => {
            let lowest =
                |x: Value, y: Value| x.taint.trailing_zeros() + y.greatest().trailing_zeros();
            u64::MAX.unbounded_shl(lowest(a, b).min(lowest(b, a)))
        }
        Spread::And => either & a.greatest() & b.greatest(),
        Spread::Or => either & !a.least() & !b.least(),
        Spread::Xor => either,
        Spread::Move if b.taint == 0 => apply(a.taint, b.bits).unwrap_or(u64::MAX),
        Spread::CountZeros if apply(a.least(), 0) == apply(a.greatest(), 0) => 0,
        Spread::CountZeros => 0x7f,
        Spread::Equality => u64::from((a.bits ^ b.bits) & !either == 0),
        Spread::Order { signed } => {
            let sign = u64::from(signed) << (width - 1);
            let ends = |it: Value| [it.least(), it.greatest()].map(|end| end ^ (it.taint & sign));
            let ([a_least, a_greatest], [b_least, b_greatest]) = (ends(a), ends(b));
            differences(apply(a_least, b_greatest), apply(a_greatest, b_least))
        }
        Spread::Move | Spread::Everywhere => u64::MAX,
    }
}

#[cfg(test)]
mod tests {
    use wasmparser::{BinaryReader, OperatorsReader};

    use super::*;

    /// Returns a number whose bits come in runs, so that carries go far and operands are often equal.
    fn number(rng: &mut fastrand::Rng) -> u64 {
        (0..rng.u8(..4)).fold(0, |number, _| number ^ u64::MAX << rng.u8(..64))
    }

    #[test]
    fn no_value_of_the_unknown_bits_changes_a_known_bit_of_any_result() {
        let opcodes = (0x45..=0xc4).map(|it| [it, 0]).chain((0..8).map(|it| [0xfc, it]));
        let (mut rng, mut tested) = (fastrand::Rng::with_seed(1), 0);
        for opcode in opcodes {
            let operator = OperatorsReader::new(BinaryReader::new(&opcode, 0)).read().ok();
            let Some(numeric) = operator.as_ref().and_then(Numeric::of) else { continue };
            let result_width =
                if format!("{operator:?}").starts_with("Some(I32") { 32 } else { 64 };
            for _ in 0..20_000 {
                let [a, b] = [true, numeric.operands == 2].map(|is_used| match is_used {
                    true => Value { bits: number(&mut rng), taint: number(&mut rng) },
                    false => Value::default(),
                });
                let [x, y] = [a, b].map(|it| it.bits ^ (it.taint & number(&mut rng)));
                if let (Ok(result), Some(other)) = (execute(numeric, a, b), (numeric.apply)(x, y)) {
                    let changed = Value::known((result.bits ^ other) & !result.taint);
                    assert_eq!(changed.low(result_width).bits, 0, "{operator:?}");
                }
            }
            tested += 1;
        }
        assert!(tested > 120);
    }
}
