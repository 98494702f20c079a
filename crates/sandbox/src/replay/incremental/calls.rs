//! The interpreter's versions of the host functions that a run with no failed check can call.
//! `imports.rs` has the versions for compiled code.

use wasmparser::ValType;

use super::Halt;
use super::decode::Register;
use super::growth::{Integer, Value};
use super::image::Image;
use super::machine::Machine;
use super::numeric::Bits;
use crate::limits::{NUMBER_BYTES_MAX, RECURSION_GRANT_STEPS};
use crate::replay::numbers;

impl Machine {
    pub fn call_import(
        &mut self,
        image: &Image,
        function: u32,
        first: Register,
    ) -> Result<(), Halt> {
        let (name, base) = (image.code.imports[function as usize].as_str(), image.memory());
        let ty = image.code.types.of_function(function).ok_or(Halt::Undecided)?;
        let arguments =
            (first..).take(ty.params().len()).map(|register| self.fixed_operand(register));
        let arguments = arguments.collect::<Result<Vec<_>, _>>()?;
        let result = match (name, &arguments[..]) {
            ("cordon_exit", []) => return Err(Halt::Finished),
            ("cordon_grant_steps", []) => {
                self.grant(image, RECURSION_GRANT_STEPS);
                return Ok(());
            }
            ("cordon_print_double", &[to, room, value, letter, precision, alternate]) => {
                let text = numbers::print(
                    f64::from_bits(value),
                    letter as u8,
                    precision as i32,
                    alternate as u32 != 0,
                );
                let size = room.min(text.len() as u64);
                self.write(image, to, &text.as_bytes()[..size as usize])?;
                Some(size)
            }
            ("cordon_parse_double", _) => {
                let (start, size) = self.range(image, first, first + 1)?;
                if size > NUMBER_BYTES_MAX {
                    return Err(Halt::Undecided);
                }
                let bytes = (start..start + size).map(|at| {
                    let byte =
                        self.pages.load(base, &self.registers.valid, at, Integer::unsigned(8))?;
                    Ok(self.registers.valid.require_fixed(byte)? as u8)
                });
                numbers::parse(&bytes.collect::<Result<Vec<_>, _>>()?).into_bits()
            }
            (_, &[to, a_low, a_high, b_low, ref rest @ ..])
                if let Some(wide) = numbers::wide(name) =>
            {
                let join = |high: u64, low: u64| u128::from(high) << 64 | u128::from(low);
                let b = rest.first().map_or((b_low as u32).into(), |high| join(*high, b_low));
                let result = wide(join(a_high, a_low), b).ok_or(Halt::Undecided)?;
                return self.write(image, to, &result.to_le_bytes());
            }
            _ => {
                let math = numbers::math(name).ok_or(Halt::Undecided)?;
                let [x, y, z] = [0, 1, 2].map(|index| match ty.params().get(index) {
                    Some(ValType::F64) => f64::from_bits(arguments[index]),
                    Some(ValType::F32) => f32::from_bits(arguments[index] as u32).into(),
                    Some(ValType::I32) => (arguments[index] as i32).into(),
                    _ => 0.0,
                });
                match ty.results() {
                    [ValType::F64] => math(x, y, z).into_bits(),
                    [ValType::F32] => (math(x, y, z) as f32).into_bits(),
                    [ValType::I32] => (math(x, y, z) as i32).into_bits(),
                    _ => None,
                }
            }
        };
        let register = self.registers.frame.base + first as usize;
        self.registers.values[register] = Value::fixed(result.ok_or(Halt::Undecided)?);
        Ok(())
    }

    fn write(&mut self, image: &Image, pointer: u64, bytes: &[u8]) -> Result<(), Halt> {
        let address = pointer as u32 as usize;
        self.check_access(image, address, bytes.len())?;
        self.pages.write(image.memory(), address, bytes);
        Ok(())
    }
}
