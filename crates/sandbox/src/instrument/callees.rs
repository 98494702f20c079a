//! Implements function pointers, and calls whose type is not that of the function called.
//!
//! WebAssembly traps on such a call, but on x86-64 it works. There, integers and pointers go in one
//! sequence of registers and floating-point numbers in another, and the callee takes what it wants
//! from each.
//!
//! To imitate that, a function pointer here is `FIRST_CALLEE` plus the offset of a row in a table.
//! The rows are sorted by type, so one comparison tells whether a call has its callee's type. If it
//! has not, the caller stores its arguments in a block of memory that stands for the registers, and
//! the row's *adapter* loads them as the callee's own types. If the two disagree on which arguments
//! are structs, the replay ends.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::link::Linked;
use super::syntax::{Call, Function, Operand, Structs};
use super::text::names;
use super::variadic;
use crate::layout::argument::INTEGER_KIND;
use crate::layout::{CALLEE_BYTES, FIRST_CALLEE};

const TABLE: &str = "@cordon.callees";
const REGISTERS: &str = "@cordon.registers";
/// The least number of registers in each class. x86-64 has this many for floating-point arguments,
/// and fewer for the others.
const REGISTERS_MIN: usize = 8;

/// A call's type as LLVM writes it, and the types of its arguments.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Shape {
    ty: String,
    arguments: Vec<String>,
    structs: Structs,
    /// See [`variadic::kinds`].
    kinds: Vec<u32>,
}

/// A function's type as LLVM writes it, and which of its parameters are structs.
type FunctionType = (String, Structs);

impl Shape {
    fn of(caller: &Function, call: &Call) -> Shape {
        let arguments =
            call.arguments.iter().enumerate().map(|(index, argument)| {
                passed_as(call, index).unwrap_or(&argument.ty).to_string()
            });
        let kinds = variadic::kinds(caller, call);
        Shape { ty: call.ty.clone(), arguments: arguments.collect(), structs: call.structs, kinds }
    }

    fn returns(&self) -> &str {
        self.ty.split(" (").next().unwrap_or_default()
    }

    /// Returns the call's type in the form that [`function_type`] gives, so that the two can be
    /// compared.
    fn function_type(&self) -> FunctionType {
        match variadic::fixed_parameters(&self.ty) {
            Some(fixed) => (self.ty.clone(), Structs(self.structs.0 & Structs::mask(fixed))),
            None => (format!("{} ({})", self.ty, self.arguments.join(", ")), self.structs),
        }
    }
}

fn function_type(function: &Function) -> FunctionType {
    let parameters: Vec<_> = function.parameters.iter().map(|it| it.ty.as_str()).collect();
    (format!("{} ({})", function.returns, parameters.join(", ")), function.structs)
}

/// Returns the type as which a variadic argument must be passed, if that is not its own. On x86-64
/// each fills at least 8 bytes, so a callee that takes an `int` for a `long`, or the reverse, still
/// finds the arguments after it. `va_arg` also expects a 128-bit number to be aligned as a vector.
pub fn passed_as(call: &Call, index: usize) -> Option<&'static str> {
    variadic::fixed_parameters(&call.ty).filter(|fixed| index >= *fixed)?;
    match call.arguments[index].ty.as_str() {
        "i8" | "i16" | "i32" | "float" => Some("i64"),
        "i128" | "fp128" => Some("<2 x i64>"),
        _ => None,
    }
}

pub struct Callees<'a> {
    linked: &'a Linked,
    /// The functions in the table, grouped by type.
    by_type: BTreeMap<FunctionType, Vec<&'a Function>>,
    rows: HashMap<&'a str, u64>,
    /// A number for each shape of call that goes through the table.
    shapes: BTreeMap<Shape, usize>,
}

impl<'a> Callees<'a> {
    pub fn new(linked: &'a Linked) -> Self {
        let (mut taken, mut shapes) = (BTreeSet::new(), BTreeSet::new());
        let mut take = |text: &'a str| taken.extend(names(text).map(|(_, name)| name));
        let body = |function: &'a Function| function.body.iter().map(move |it| (function, it));
        for (caller, instruction) in linked.functions.values().flat_map(body) {
            let Some(call) = instruction.call() else {
                take(&instruction.text);
                continue;
            };
            call.arguments.iter().for_each(|argument| take(&argument.value));
            if !is_plain(linked, caller, call) {
                take(&call.callee);
                shapes.insert(Shape::of(caller, call));
            }
        }
        linked.globals.values().for_each(|global| take(&global.value));

        let mut by_type: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for name in taken {
            if let Some(function) = linked.functions.get(name).or(linked.declarations.get(name)) {
                by_type.entry(function_type(function)).or_default().push(function);
            }
        }
        let rows = by_type.values().flatten().map(|function| function.name.as_str());
        let rows = rows.zip(0..).collect();
        Callees { linked, by_type, rows, shapes: shapes.into_iter().zip(0..).collect() }
    }

    pub fn count(&self) -> usize {
        self.rows.len()
    }

    /// Returns the constant that represents a pointer to this function.
    pub fn pointer(&self, function: &str) -> Option<String> {
        Some(format!(
            "inttoptr (i64 {} to ptr)",
            FIRST_CALLEE + CALLEE_BYTES * self.rows.get(function)?
        ))
    }

    /// Returns the name and return type of the function to call instead, if the call goes through
    /// the table. That function takes the original callee as an extra first argument.
    pub fn dispatcher(&self, caller: &Function, call: &Call) -> Option<(String, String)> {
        let shape = (!is_plain(self.linked, caller, call)).then(|| Shape::of(caller, call))?;
        Some((format!("@cordon.call.{}", self.shapes[&shape]), shape.returns().to_string()))
    }

    /// Returns an argument to add to a call that has no variadic ones. A wrapper of `open` or `fcntl`
    /// takes one whether it was passed or not, and on x86-64 finds whatever was in a register.
    pub fn spare_argument(&self, call: &Call) -> Option<Operand> {
        let fixed = variadic::fixed_parameters(&call.ty)?;
        let mut body = self.linked.functions.get(&call.callee)?.body.iter();
        let takes_one = body.any(|it| it.text.contains("%argp.next"));
        let junk = || Operand { ty: "i64".to_string(), value: "8".to_string() };
        (call.arguments.len() == fixed && takes_one).then(junk)
    }

    /// Returns the IR of the table, the adapters and the dispatchers.
    pub fn definitions(&self) -> Vec<String> {
        let parameters = self.by_type.values().map(|functions| functions[0].parameters.len());
        let arguments = self.shapes.keys().map(|shape| shape.arguments.len());
        let registers = Registers(parameters.chain(arguments).fold(REGISTERS_MIN, usize::max));
        let rows = self.by_type.values().enumerate().flat_map(|(number, functions)| {
            let row = move |it: &&Function| {
                format!("[2 x ptr] [ptr {}, ptr @cordon.adapt.{number}]", it.name)
            };
            functions.iter().map(row)
        });
        let (count, rows) = (self.count(), rows.collect::<Vec<_>>().join(", "));
        let mut items = vec![
            format!("{TABLE} = internal constant [{count} x [2 x ptr]] [{rows}], align 16"),
            format!("{REGISTERS} = internal global {} zeroinitializer, align 16", registers.ty()),
        ];
        for (number, ((ty, _), functions)) in self.by_type.iter().enumerate() {
            items.push(registers.adapter(number, ty, functions[0]));
        }
        for (shape, number) in &self.shapes {
            items.extend([self.dispatch(shape, *number), registers.cast_call(shape, *number)]);
        }
        items
    }

    /// Returns the IR of a dispatcher. It calls a function directly if that has the call's type,
    /// and through the function's adapter if not.
    fn dispatch(&self, shape: &Shape, number: usize) -> String {
        let functions = self.by_type.get(&shape.function_type()).map_or(&[][..], Vec::as_slice);
        let first = functions.first().map_or(0, |first| self.rows[first.name.as_str()]);
        let (count, returns, mut arguments) = (functions.len(), shape.returns(), arguments(shape));
        let all = ["ptr %callee".to_string()].into_iter().chain(arguments.clone());
        variadic::insert_kinds(&shape.ty, &mut arguments, &shape.kinds, |it| format!("i64 {it}"));
        let (all, arguments) = (all.collect::<Vec<_>>().join(", "), arguments.join(", "));
        let call = |result: &str, call: String| match returns {
            "void" => format!("call {call}\nret void"),
            _ => format!("{result} = call {call}\nret {returns} {result}"),
        };
        let same = call("%direct", format!("{} %function({arguments})", shape.ty));
        let other = call("%adapted", format!("{returns} @cordon.cast.{number}({all})"));
        format!(
            "define internal {returns} @cordon.call.{number}({all}) alwaysinline #0 {{
            {}
            %rank = sub i64 %row, {first}
            %matches = icmp ult i64 %rank, {count}
            br i1 %matches, label %same, label %other
            same:\n{}\n{same}
            other:\n{other}\n}}",
            row(),
            cell("%function", 0),
        )
    }
}

/// Returns whether a call can be made directly: it names its callee and has the callee's type. A
/// call to a function of the host is always direct.
fn is_plain(linked: &Linked, caller: &Function, call: &Call) -> bool {
    match linked.functions.get(&call.callee) {
        Some(callee) => function_type(callee) == Shape::of(caller, call).function_type(),
        None => call.callee.starts_with('@'),
    }
}

fn arguments(shape: &Shape) -> Vec<String> {
    shape.arguments.iter().enumerate().map(|(index, ty)| format!("{ty} %a{index}")).collect()
}

/// Returns IR that computes `%row` from `%callee`, which `cordon_callee` has checked.
fn row() -> String {
    format!(
        "%number = ptrtoint ptr %callee to i64
        %offset = sub i64 %number, {FIRST_CALLEE}
        %row = udiv i64 %offset, {CALLEE_BYTES}"
    )
}

fn cell(name: &str, column: u8) -> String {
    format!(
        "{name}.at = getelementptr [2 x ptr], ptr {TABLE}, i64 %row, i64 {column}
        {name} = load ptr, ptr {name}.at"
    )
}

/// The number of simulated registers in each of the two classes. Each register can hold any
/// argument.
struct Registers(usize);

impl Registers {
    fn ty(&self) -> String {
        format!("[2 x [{} x i128]]", self.0)
    }

    /// Assigns a register to each of these types in turn, and returns the registers' addresses.
    fn assign<'t>(&self, types: impl IntoIterator<Item = &'t str>) -> Vec<String> {
        let mut used = [0, 0];
        let addresses = types.into_iter().map(|ty| {
            let class = usize::from(ty == "float" || ty == "double");
            let index = class * self.0 + used[class];
            used[class] += 1;
            format!("ptr getelementptr (i128, ptr {REGISTERS}, i64 {index})")
        });
        addresses.collect()
    }

    /// Returns IR that zeroes the registers, so that a missing argument is the same in every
    /// replay.
    fn clear(&self) -> String {
        let bytes = super::text::size_of(&self.ty());
        format!("call void @llvm.memset.p0.i64(ptr {REGISTERS}, i8 0, i64 {bytes}, i1 false)")
    }

    /// Returns the IR of the caller's half of a call of the wrong type, which fills the registers.
    fn cast_call(&self, shape: &Shape, number: usize) -> String {
        let (returns, arguments) = (shape.returns(), arguments(shape));
        let all: String = arguments.iter().map(|argument| format!(", {argument}")).collect();
        let header = format!("{returns} @cordon.cast.{number}(ptr %callee{all}) cold noinline #0");
        let mut lines = vec![format!("define internal {header} {{"), self.clear()];
        let places = self.assign(shape.arguments.iter().map(String::as_str));
        lines
            .extend(arguments.iter().zip(places).map(|(it, place)| format!("store {it}, {place}")));
        lines.extend([row(), cell("%function", 0), cell("%adapter", 1)]);
        lines.push(format!("call void %adapter(ptr %function, i64 {})", shape.structs.0 as i64));
        lines.push(match returns {
            "void" => "ret void\n}".to_string(),
            _ => {
                let place = &self.assign([returns])[0];
                format!("%result = load {returns}, {place}\nret {returns} %result\n}}")
            }
        });
        lines.join("\n")
    }

    /// Returns the IR of the callee's half, which serves all functions of one type. A variadic
    /// function is passed all the remaining integer registers.
    fn adapter(
        &self,
        number: usize,
        ty: &str,
        Function { parameters, returns, structs, .. }: &Function,
    ) -> String {
        let mut types: Vec<_> = parameters.iter().map(|Operand { ty, .. }| ty.as_str()).collect();
        if types.pop_if(|last| *last == "...").is_some() {
            types.resize(self.0, "i64");
        }
        let (mask, structs) = (Structs::mask(types.len()) as i64, structs.0 as i64);
        let mut lines = vec![
            format!("define internal void @cordon.adapt.{number}(ptr %function, i64 %all) #0 {{"),
            format!("%structs = and i64 %all, {mask}"),
            format!("call void @cordon_check_structs(i64 %structs, i64 {structs})"),
        ];
        let mut arguments = Vec::new();
        for (index, (ty, place)) in types.iter().zip(self.assign(types.clone())).enumerate() {
            lines.push(format!("%a{index} = load {ty}, {place}"));
            arguments.push(format!("{ty} %a{index}"));
        }
        let kinds = vec![INTEGER_KIND; (types.len() + 1).saturating_sub(parameters.len())];
        variadic::insert_kinds(ty, &mut arguments, &kinds, |it| format!("i64 {it}"));
        let call = format!("call {ty} %function({})", arguments.join(", "));
        lines.extend(match returns.as_str() {
            "void" => vec![call, self.clear()],
            _ => {
                let store = format!("store {returns} %result, {}", self.assign([&**returns])[0]);
                vec![format!("%result = {call}"), self.clear(), store]
            }
        });
        lines.join("\n") + "\nret void\n}"
    }
}
