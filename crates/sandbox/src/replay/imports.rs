//! The host functions that a module can import: to record a fault, to use the out-of-bounds store,
//! to stop, and to do arithmetic. None of them touches anything outside the instance.

use wasmtime::{Caller, Func, FuncType, Result, Store, Val, ValType, format_err};

use super::access::Access;
use super::memory::{Memory, Object};
use super::numbers;
use super::recorder::Recorder;
use super::region::Region;
use super::violation::Stop;
use crate::limits::{RECURSION_GRANT_STEPS, RECURSION_GRANTS_MAX};
use crate::module::MemoryMap;

pub struct Host {
    pub recorder: Recorder,
    pub map: MemoryMap,
    /// The instance's memory, or `None` until the instance exists.
    pub memory: Option<wasmtime::Memory>,
    /// The steps that recursion has added to the budget of this request.
    pub steps_earned: i64,
}

type Guest<'a> = Caller<'a, Host>;

fn enter<'a>(guest: &'a mut Guest) -> Result<(&'a mut Recorder, Memory<'a>), Stop> {
    let (bytes, host) = guest.data().memory.ok_or(Stop::Exhausted)?.data_and_store_mut(guest);
    Ok((&mut host.recorder, Memory { bytes, map: host.map }))
}

pub fn resolve(store: &mut Store<Host>, name: &str, ty: FuncType) -> Result<Func> {
    Ok(match name {
        "cordon_fault" => Func::wrap(store, fault),
        "cordon_overrun" => Func::wrap(store, overrun),
        "cordon_commit_store" => Func::wrap(store, commit_store),
        "cordon_transfer" => Func::wrap(store, transfer),
        "cordon_host_valued_bytes" => Func::wrap(store, valued_bytes),
        "cordon_reallocated" => Func::wrap(store, reallocated),
        "cordon_misuse" => Func::wrap(store, misuse),
        "cordon_grant_steps" => Func::wrap(store, grant_steps),
        "cordon_exit" => Func::wrap(store, || -> Result<()> { Err(Stop::Exit.into()) }),
        "cordon_give_up" => Func::wrap(store, || -> Result<()> { Err(Stop::GaveUp.into()) }),
        "cordon_restart" => Func::wrap(store, || -> Result<()> { Err(Stop::Restart.into()) }),
        "cordon_exhausted" => Func::wrap(store, || -> Result<()> { Err(Stop::Exhausted.into()) }),
        "cordon_unsupported" => Func::wrap(store, |function: u32| -> Result<()> {
            Err(Stop::Unsupported(function).into())
        }),
        "cordon_diverge" => {
            Func::wrap(store, |what: u64| -> Result<()> { Err(Stop::Diverged(what as u32).into()) })
        }
        "cordon_print_double" => Func::wrap(store, print_double),
        "cordon_parse_double" => Func::wrap(store, parse_double),
        _ => match (numbers::math(name), numbers::wide(name)) {
            (Some(function), _) => math(store, ty, function, name.starts_with("copysign")),
            (_, Some(function)) => wide(store, ty, function),
            _ => {
                return Err(format_err!(
                    "the service needs `{name}`, which the sandbox lacks; define it in the harness"
                ));
            }
        },
    })
}

fn fault(mut guest: Guest, base: u64, pointer: u64, size: u64, flags: u32) -> Result<u64> {
    let (recorder, mut memory) = enter(&mut guest)?;
    Ok(recorder.fault(&mut memory, base, pointer, size, flags)?)
}

fn overrun(
    mut guest: Guest,
    start: u64,
    room: u64,
    label: u32,
    offset: i64,
    size: u64,
    flags: u32,
) -> Result<u64> {
    let (recorder, mut memory) = enter(&mut guest)?;
    let object = Object { start, size: room, label };
    Ok(recorder.overrun(&mut memory, None, object, Access { offset, size, flags })?)
}

fn commit_store(mut guest: Guest) -> Result<()> {
    let (recorder, mut memory) = enter(&mut guest)?;
    Ok(recorder.oblivious.commit_store(&mut memory)?)
}

/// Copies or fills a range. `room` and `readable` say how many bytes from each pointer are ordinary
/// memory. That is less than the rest of the object if some of it is poisoned.
fn transfer(
    mut guest: Guest,
    to: u64,
    room: u64,
    from: u64,
    readable: u64,
    byte: u32,
    size: u64,
) -> Result<()> {
    let (recorder, mut memory) = enter(&mut guest)?;
    let is_copy = from != 0;
    let [to, from] = [(to, room), (from, readable)].map(|(pointer, room)| {
        let (region, offset) = Region::find(&memory, pointer, pointer)?;
        Some((region.shortened(offset, room), offset))
    });
    Ok(recorder.oblivious.transfer(&mut memory, to, is_copy.then_some(from), byte as u8, size)?)
}

fn valued_bytes(mut guest: Guest, pointer: u64) -> Result<u64> {
    let (recorder, memory) = enter(&mut guest)?;
    Ok(recorder.oblivious.valued_bytes(&memory, pointer))
}

fn reallocated(mut guest: Guest, old: u64, new: u64) -> Result<()> {
    let (recorder, mut memory) = enter(&mut guest)?;
    Ok(recorder.oblivious.reallocated(&mut memory, old, new)?)
}

fn misuse(mut guest: Guest, misuse: u32, subject: u64) -> Result<()> {
    let (recorder, mut memory) = enter(&mut guest)?;
    Ok(recorder.misuse(&mut memory, misuse, subject)?)
}

/// Grants more steps to a recursion that has gone deeper. The host enforces the total, so that even
/// a damaged module cannot run for ever.
fn grant_steps(mut guest: Guest) -> Result<()> {
    let steps = guest.get_export("steps").and_then(|export| export.into_global());
    let earned = &mut guest.data_mut().steps_earned;
    if let Some(steps) = steps
        && *earned < RECURSION_GRANTS_MAX as i64 * RECURSION_GRANT_STEPS
    {
        *earned += RECURSION_GRANT_STEPS;
        let left = steps.get(&mut guest).i64().unwrap_or(0);
        steps.set(&mut guest, left.saturating_add(RECURSION_GRANT_STEPS).into())?;
    }
    Ok(())
}

fn print_double(
    mut guest: Guest,
    to: u64,
    room: u64,
    value: f64,
    letter: u32,
    precision: i32,
    alternate: u32,
) -> Result<u64> {
    let text = numbers::print(value, letter as u8, precision, alternate != 0);
    let size = room.min(text.len() as u64);
    let (_, mut memory) = enter(&mut guest)?;
    memory.at(to, size).ok_or(Stop::Exhausted)?.copy_from_slice(&text.as_bytes()[..size as usize]);
    Ok(size)
}

fn parse_double(mut guest: Guest, text: u64, size: u64) -> Result<f64> {
    let (recorder, memory) = enter(&mut guest)?;
    Ok(numbers::parse(&recorder.oblivious.text(&memory, text, size)?))
}

fn math(store: &mut Store<Host>, ty: FuncType, function: numbers::Math, copies_sign: bool) -> Func {
    let returns = ty.results().next();
    Func::new(store, ty, move |_, arguments, results| {
        let [x, y, z] = [0, 1, 2].map(|index| match arguments.get(index) {
            Some(Val::F64(bits)) => f64::from_bits(*bits),
            Some(Val::F32(bits)) => {
                f64::from(f32::from_bits(*bits)).copysign((*bits as i32).into())
            }
            Some(Val::I32(whole)) => (*whole).into(),
            _ => 0.0,
        });
        let result = function(x, y, z);
        // Processors differ in the bits of a NaN. As on x86-64, it gets the sign of an argument that is
        // a NaN, and is otherwise negative.
        let given = [x, y, z].into_iter().find(|it| it.is_nan());
        let is_negative =
            if copies_sign { Some(y) } else { given }.is_none_or(f64::is_sign_negative);
        results.fill(match returns {
            Some(ValType::F32) if result.is_nan() => {
                Val::F32(u32::from(is_negative) << 31 | 0x1ff << 22)
            }
            Some(ValType::F64) if result.is_nan() => {
                Val::F64(u64::from(is_negative) << 63 | 0xfff << 51)
            }
            Some(ValType::F32) => (result as f32).into(),
            Some(ValType::I32) => (result as i32).into(),
            _ => result.into(),
        });
        Ok(())
    })
}

/// Wraps a 128-bit operation. Its arguments are the address for the result, and then each operand's
/// two halves, low first.
fn wide(store: &mut Store<Host>, ty: FuncType, function: fn(u128, u128) -> Option<u128>) -> Func {
    Func::new(store, ty, move |mut guest, arguments, _| {
        let [to, a_low, a_high, b_low, b_high] =
            [0, 1, 2, 3, 4].map(|index| match arguments.get(index) {
                Some(Val::I64(half)) => u128::from(*half as u64),
                Some(Val::I32(shift)) => u128::from(*shift as u32),
                _ => 0,
            });
        let result = function(a_high << 64 | a_low, b_high << 64 | b_low).ok_or(Stop::Exhausted)?;
        let (_, mut memory) = enter(&mut guest)?;
        memory.at(to as u64, 16).ok_or(Stop::Exhausted)?.copy_from_slice(&result.to_le_bytes());
        Ok(())
    })
}
