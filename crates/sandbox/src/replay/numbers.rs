//! The arithmetic that the host does for the C library. It is all pure Rust, so it gives the same
//! bits on every machine.

/// A function of `math.h`, with all its arguments and its result as doubles.
pub type Math = fn(f64, f64, f64) -> f64;

macro_rules! table {
    ($name:expr; $($unary:ident)*; $($binary:ident)*; $($other:pat => $function:expr,)*) => {
        match $name {
            $(stringify!($unary) => Some(|x, _, _| libm::$unary(x)),)*
            $(stringify!($binary) => Some(|x, y, _| libm::$binary(x, y)),)*
            $($other => Some($function),)*
            _ => None,
        }
    };
}

fn double(name: &str) -> Option<Math> {
    table! { name;
        acos acosh asin asinh atan atanh cbrt ceil cos cosh erf erfc exp exp2 exp10 expm1 fabs floor
        lgamma log log10 log1p log2 rint round sin sinh sqrt tan tanh tgamma trunc;
        atan2 copysign fdim fmax fmin fmod hypot nextafter pow remainder;
        "fma" => libm::fma,
        "ldexp" => |x, power, _| libm::ldexp(x, power as i32),
        "ilogb" => |x, _, _| libm::ilogb(x).into(),
        "logb" => |x, _, _| match x.abs() {
            0.0 => f64::NEG_INFINITY,
            size if size.is_finite() => libm::ilogb(x).into(),
            size => size,
        },
        "nextafterf" => |x, y, _| libm::nextafterf(x as f32, y as f32).into(),
        "fmaf" => |x, y, z| libm::fmaf(x as f32, y as f32, z as f32).into(),
    }
}

/// Finds a function such as `pow` by name. `powf` uses the same implementation. The C
/// library wraps some, and calls them as `cordon_math_pow`.
pub fn math(name: &str) -> Option<Math> {
    let name = name.trim_start_matches("cordon_math_");
    double(name).or_else(|| double(name.strip_suffix('f')?))
}

pub fn is_math(name: &str) -> bool {
    math(name).is_some()
}

/// Finds one of the 128-bit operations that compilers leave to a library.
pub fn wide(name: &str) -> Option<fn(u128, u128) -> Option<u128>> {
    Some(match name {
        "__multi3" => |a, b| Some(a.wrapping_mul(b)),
        "__udivti3" => u128::checked_div,
        "__umodti3" => u128::checked_rem,
        "__divti3" => |a, b| (b != 0).then(|| (a as i128).wrapping_div(b as i128) as u128),
        "__modti3" => |a, b| (b != 0).then(|| (a as i128).wrapping_rem(b as i128) as u128),
        "__ashlti3" => |a, b| Some(a.wrapping_shl(b as u32)),
        "__lshrti3" => |a, b| Some(a.wrapping_shr(b as u32)),
        "__ashrti3" => |a, b| Some((a as i128).wrapping_shr(b as u32) as u128),
        _ => return None,
    })
}

/// Parses a floating-point number. The C library has already found where it ends.
pub fn parse(text: &[u8]) -> f64 {
    str::from_utf8(text).ok().and_then(|text| text.parse().ok()).unwrap_or(0.0)
}

/// Formats a finite number that is not negative as printf's `%a` would, without the `0x`.
fn hexadecimal(value: f64, precision: i32, alternate: bool) -> String {
    const DIGITS: usize = 13;
    let (biased, fraction) = ((value.to_bits() >> 52) as i32, value.to_bits() % (1 << 52));
    let exponent = if value == 0.0 { 0 } else { biased.max(1) - 1023 };
    let shortest = DIGITS - DIGITS.min(fraction.trailing_zeros() as usize / 4);
    let wanted = usize::try_from(precision).map_or(shortest, |digits| digits.min(1100));
    let (kept, mantissa) = (wanted.min(DIGITS), u64::from(biased != 0) << 52 | fraction);
    // The division is exact, because the mantissa has 53 bits and the divisor is a power of two.
    let rounded = (mantissa as f64 / (1u64 << (4 * (DIGITS - kept))) as f64).round_ties_even();
    let digits = format!("{:01$x}", rounded as u64, kept + 1);
    let point = if wanted > 0 || alternate { "." } else { "" };
    format!("{}{point}{:0<wanted$}p{exponent:+}", &digits[..1], &digits[1..])
}

/// Formats a number that is not negative as printf's `%f`, `%e`, `%g` or `%a` would.
pub fn print(value: f64, letter: u8, precision: i32, alternate: bool) -> String {
    if letter.eq_ignore_ascii_case(&b'a') && value.is_finite() {
        let digits = hexadecimal(value, precision, alternate);
        return if letter == b'A' { digits.to_uppercase() } else { digits };
    }
    let precision = usize::try_from(precision).map_or(6, |digits| digits.min(1100));
    let scientific = |digits: usize| {
        let text = format!("{value:.digits$e}");
        let (mantissa, exponent) = text.split_once('e').unwrap_or_default();
        (mantissa.to_string(), exponent.parse::<i32>().unwrap_or(0))
    };
    let general = letter.eq_ignore_ascii_case(&b'g');
    let (mut digits, exponent) = match letter.to_ascii_lowercase() {
        _ if !value.is_finite() => (value.to_string().to_lowercase(), None),
        b'f' => (format!("{value:.precision$}"), None),
        _ => match scientific(precision.saturating_sub(general.into())) {
            (_, exponent) if general && (-4..precision.max(1) as i32).contains(&exponent) => {
                (format!("{value:.*}", (precision.max(1) as i32 - 1 - exponent) as usize), None)
            }
            (mantissa, exponent) => (mantissa, Some(exponent)),
        },
    };
    if general && !alternate && digits.contains('.') {
        digits.truncate(digits.trim_end_matches('0').trim_end_matches('.').len());
    } else if alternate && value.is_finite() && !digits.contains('.') {
        digits.push('.');
    }
    digits.extend(exponent.map(|exponent| format!("e{exponent:+03}")));
    if letter.is_ascii_uppercase() { digits.to_uppercase() } else { digits }
}
