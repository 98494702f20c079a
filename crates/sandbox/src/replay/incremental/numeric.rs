//! The interpreter's numeric instructions: those of WebAssembly that a C compiler emits.

use wasmparser::Operator;

use super::Halt;
use super::growth::{Integer, Rule, ValidSizes, Value};

#[derive(Clone, Copy)]
pub struct Numeric {
    /// Computes the result. It returns `None` for a trap or a NaN, which are left to a whole
    /// replay.
    pub apply: fn(u64, u64) -> Option<u64>,
    rule: Rule,
    pub operands: u8,
    /// How many bits of each operand count.
    pub width: u8,
    pub spread: Spread,
}

/// Which bits of a result each bit of an operand can change. `taint/value.rs` has the rules.
#[derive(Clone, Copy)]
pub enum Spread {
    Add,
    Subtract,
    Multiply,
    And,
    Or,
    Xor,
    /// Moves, copies or drops the first operand's bits, as a shift or a cast does.
    Move,
    /// Counts the leading or the trailing zeros.
    CountZeros,
    Equality,
    Order {
        signed: bool,
    },
    Everywhere,
}

impl Spread {
    fn of(operator: &Operator, rule: Rule) -> Spread {
        use Operator::*;
        match (operator, rule) {
            (I32Eqz | I32Eq | I32Ne | I64Eqz | I64Eq | I64Ne, _) => Spread::Equality,
            (I32Rotl | I32Rotr | I64Rotl | I64Rotr, _) => Spread::Move,
            (I32Clz | I32Ctz | I64Clz | I64Ctz, _) => Spread::CountZeros,
            (_, Rule::Add) => Spread::Add,
            (_, Rule::Subtract) => Spread::Subtract,
            (_, Rule::Multiply) => Spread::Multiply,
            (_, Rule::And(_)) => Spread::And,
            (_, Rule::Or(_)) => Spread::Or,
            (_, Rule::Xor(_)) => Spread::Xor,
            (_, Rule::ShiftLeft(_) | Rule::ShiftRight(_) | Rule::Extend(_) | Rule::Wrap) => {
                Spread::Move
            }
            (_, Rule::Compare(Integer { signed, .. })) => Spread::Order { signed },
            (_, Rule::Other) => Spread::Everywhere,
        }
    }
}

/// Converts an operand or a result to and from the bits of a register.
pub trait Bits {
    fn from_bits(bits: u64) -> Self;
    fn into_bits(self) -> Option<u64>;
}

macro_rules! integers {
    ($($ty:ty)*) => { $(impl Bits for $ty {
        fn from_bits(bits: u64) -> Self { bits as Self }
        fn into_bits(self) -> Option<u64> { Some(self as u64) }
    })* };
}
integers!(i8 i16 i32 u32 i64 u64);

macro_rules! floats {
    ($($ty:ty)*) => { $(impl Bits for $ty {
        fn from_bits(bits: u64) -> Self { <$ty>::from_bits(bits as _) }
        fn into_bits(self) -> Option<u64> { (!self.is_nan()).then(|| self.to_bits().into()) }
    })* };
}
floats!(f32 f64);

impl Bits for bool {
    fn from_bits(bits: u64) -> Self {
        bits != 0
    }
    fn into_bits(self) -> Option<u64> {
        Some(self.into())
    }
}

/// Builds a [`Numeric`] from a table. Each row lists some instructions, each with its operand type
/// and its [`Rule`], and then gives the expression that they compute.
macro_rules! table {
    ($operator:expr; $([$($name:ident $ty:ty: $rule:expr),*] $operands:tt $result:expr;)*) => {
        match $operator {
            $($(Operator::$name => Some(table!(@row $operator, $ty, $rule, $operands $result)),)*)*
            _ => None,
        }
    };
    (@row $operator:expr, $ty:ty, $rule:expr, ($a:ident) $result:expr) => {
        Numeric { operands: 1, ..table!(@row $operator, $ty, $rule, ($a, _unused) $result) }
    };
    (@row $operator:expr, $ty:ty, $rule:expr, ($a:ident, $b:ident) $result:expr) => {
        Numeric {
            apply: |a, b| {
                let ($a, $b) = (<$ty as Bits>::from_bits(a), <$ty as Bits>::from_bits(b));
                $result.into_bits()
            },
            rule: $rule,
            operands: 2,
            width: 8 * size_of::<$ty>() as u8,
            spread: Spread::of($operator, $rule),
        }
    };
}

const fn signed(bits: u8) -> Integer {
    Integer { bits, signed: true }
}
const U32: Rule = Rule::Compare(Integer::unsigned(32));
const U64: Rule = Rule::Compare(Integer::unsigned(64));
const I32: Rule = Rule::Compare(signed(32));
const I64: Rule = Rule::Compare(signed(64));

impl Numeric {
    pub fn of(operator: &Operator) -> Option<Numeric> {
        use Rule::*;
        table! { operator;
            [I32Add u32: Add, I64Add u64: Add] (a, b) a.wrapping_add(b);
            [I32Sub u32: Subtract, I64Sub u64: Subtract] (a, b) a.wrapping_sub(b);
            [I32Mul u32: Multiply, I64Mul u64: Multiply] (a, b) a.wrapping_mul(b);
            [I32DivU u32: Other, I32DivS i32: Other, I64DivU u64: Other, I64DivS i64: Other] (a, b) a.checked_div(b)?;
            [I32RemU u32: Other, I32RemS i32: Other, I64RemU u64: Other, I64RemS i64: Other] (a, b) a.checked_rem(b)?;
            [I32And u32: And(32), I64And u64: And(64)] (a, b) a & b;
            [I32Or u32: Or(32), I64Or u64: Or(64)] (a, b) a | b;
            [I32Xor u32: Xor(32), I64Xor u64: Xor(64)] (a, b) a ^ b;
            [I32Shl u32: ShiftLeft(32), I64Shl u64: ShiftLeft(64)] (a, b) a.wrapping_shl(b as u32);
            [I32ShrU u32: ShiftRight(32), I64ShrU u64: ShiftRight(64)] (a, b) a.wrapping_shr(b as u32);
            [I32ShrS i32: ShiftRight(32), I64ShrS i64: ShiftRight(64)] (a, b) a.wrapping_shr(b as u32);
            [I32Rotl u32: Other, I64Rotl u64: Other] (a, b) a.rotate_left(b as u32);
            [I32Rotr u32: Other, I64Rotr u64: Other] (a, b) a.rotate_right(b as u32);
            [I32Clz u32: Other, I64Clz u64: Other] (a) a.leading_zeros();
            [I32Ctz u32: Other, I64Ctz u64: Other] (a) a.trailing_zeros();
            [I32Popcnt u32: Other, I64Popcnt u64: Other] (a) a.count_ones();

            [I32Eqz u32: U32, I64Eqz u64: U64] (a) a == 0;
            [I32Eq u32: U32, I64Eq u64: U64, F32Eq f32: Other, F64Eq f64: Other] (a, b) a == b;
            [I32Ne u32: U32, I64Ne u64: U64, F32Ne f32: Other, F64Ne f64: Other] (a, b) a != b;
            [I32LtU u32: U32, I32LtS i32: I32, I64LtU u64: U64, I64LtS i64: I64, F32Lt f32: Other, F64Lt f64: Other] (a, b) a < b;
            [I32LeU u32: U32, I32LeS i32: I32, I64LeU u64: U64, I64LeS i64: I64, F32Le f32: Other, F64Le f64: Other] (a, b) a <= b;
            [I32GtU u32: U32, I32GtS i32: I32, I64GtU u64: U64, I64GtS i64: I64, F32Gt f32: Other, F64Gt f64: Other] (a, b) a > b;
            [I32GeU u32: U32, I32GeS i32: I32, I64GeU u64: U64, I64GeS i64: I64, F32Ge f32: Other, F64Ge f64: Other] (a, b) a >= b;

            [I32WrapI64 u32: Wrap, I64ExtendI32U u32: Extend(Integer::unsigned(32))] (a) a;
            [I64ExtendI32S i32: Extend(signed(32)), I64Extend32S i32: Extend(signed(32))] (a) a;
            [I32Extend16S i16: Extend(signed(16)), I64Extend16S i16: Extend(signed(16))] (a) a;
            [I32Extend8S i8: Extend(signed(8)), I64Extend8S i8: Extend(signed(8))] (a) a;
            [I32ReinterpretF32 u32: Other, F32ReinterpretI32 u32: Other] (a) a;
            [I64ReinterpretF64 u64: Other, F64ReinterpretI64 u64: Other] (a) a;

            [F32Add f32: Other, F64Add f64: Other] (a, b) a + b;
            [F32Sub f32: Other, F64Sub f64: Other] (a, b) a - b;
            [F32Mul f32: Other, F64Mul f64: Other] (a, b) a * b;
            [F32Div f32: Other, F64Div f64: Other] (a, b) a / b;
            [F32Copysign f32: Other, F64Copysign f64: Other] (a, b) a.copysign(b);
            [F32Abs f32: Other, F64Abs f64: Other] (a) a.abs();
            [F32Neg f32: Other, F64Neg f64: Other] (a) -a;
            [F32Sqrt f32: Other, F64Sqrt f64: Other] (a) a.sqrt();
            [F32Ceil f32: Other, F64Ceil f64: Other] (a) a.ceil();
            [F32Floor f32: Other, F64Floor f64: Other] (a) a.floor();
            [F32Trunc f32: Other, F64Trunc f64: Other] (a) a.trunc();
            [F32Nearest f32: Other, F64Nearest f64: Other] (a) a.round_ties_even();
            [I32TruncSatF32S f32: Other, I32TruncSatF64S f64: Other] (a) a as i32;
            [I32TruncSatF32U f32: Other, I32TruncSatF64U f64: Other] (a) a as u32;
            [I64TruncSatF32S f32: Other, I64TruncSatF64S f64: Other] (a) a as i64;
            [I64TruncSatF32U f32: Other, I64TruncSatF64U f64: Other] (a) a as u64;
            [F32ConvertI32S i32: Other, F32ConvertI32U u32: Other, F32DemoteF64 f64: Other] (a) a as f32;
            [F32ConvertI64S i64: Other, F32ConvertI64U u64: Other] (a) a as f32;
            [F64ConvertI32S i32: Other, F64ConvertI32U u32: Other, F64PromoteF32 f32: Other] (a) a as f64;
            [F64ConvertI64S i64: Other, F64ConvertI64U u64: Other] (a) a as f64;
        }
    }

    /// Executes the instruction. `b` must be zero if there is only one operand.
    #[inline]
    pub fn execute(&self, valid: &ValidSizes, a: Value, b: Value) -> Result<Value, Halt> {
        let slope = if a.slope | b.slope == 0 { 0 } else { valid.slope(self.rule, a, b)? };
        Ok(Value { bits: (self.apply)(a.bits, b.bits).ok_or(Halt::Undecided)?, slope })
    }
}
