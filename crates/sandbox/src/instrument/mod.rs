//! Turns the LLVM IR of a service, the C library and the runtime into one checked program.
//!
//! `syntax` and `link` parse and join the files. `function_kinds`, `factories` and
//! `declared_bounds` decide which function each fault will be attributed to. `rewrite` then inserts
//! the checks, one function at a time. The checks go in before any optimization, so no fault is
//! optimized away and a bug's name does not depend on what was inlined.

mod addresses;
mod callees;
mod codegen_units;
mod declared_bounds;
mod depth;
mod factories;
mod frame;
mod function_kinds;
mod jumps;
mod link;
mod long_double;
mod pools;
mod rewrite;
mod syntax;
mod system;
mod text;
mod variadic;

use std::collections::{BTreeSet, HashMap};

pub use depth::{CallCosts, CallPlace, NativeCalls};
pub use link::Unit;
pub use pools::Allocator;
pub use syntax::Origin;

use crate::Error;
use crate::layout::{self, FIRST_GLOBAL_SLOT, STACK_TOP, VARARGS_SLOT};
use crate::limits::INLINED_FRAME_BYTES_MAX;
use crate::sites::SiteTable;
use callees::Callees;
use function_kinds::FunctionKinds;
use link::Linked;
use syntax::{Function, Global, Instruction, Op, Operand};

/// Alias metadata for the program's accesses and (below) the runtime's. A checked access cannot
/// touch the object table, and telling LLVM so lets it keep bounds in registers.
const PROGRAM_MEMORY: &str = "!tbaa !3";
const RUNTIME_MEMORY: &str = "!tbaa !4";
/// The same for the marks of `top_bytes.h`, which only the runtime's `marks_load` and `marks_store` access.
const MARKS_MEMORY: &str = "!tbaa !6";

const PREAMBLE: &str = r#"
target triple = "wasm64-unknown-unknown"
!0 = !{!"memory"}
!1 = !{!"program", !0, i64 0}
!2 = !{!"runtime", !0, i64 0}
!3 = !{!1, !1, i64 0}
!4 = !{!2, !2, i64 0}
!5 = !{!"marks", !0, i64 0}
!6 = !{!5, !5, i64 0}
attributes #0 = { nounwind noredzone "no-builtins" }
attributes #1 = { nounwind cold memory(read, inaccessiblemem: readwrite) }
@__heap_base = external global i8
declare void @llvm.memmove.p0.p0.i64(ptr, ptr, i64, i1)
declare void @llvm.memset.p0.i64(ptr, i8, i64, i1)
declare void @cordon_unsupported(i32) nounwind cold noreturn
declare ptr @llvm.stacksave.p0()
"#;

struct GlobalObject<'a> {
    global: &'a Global,
    slot: u64,
    label: u32,
}

/// The facts about the whole program that are needed to rewrite one function.
struct Context<'a> {
    linked: &'a Linked,
    kinds: FunctionKinds<'a>,
    /// See [`factories::find`].
    factories: BTreeSet<&'a str>,
    objects: HashMap<&'a str, GlobalObject<'a>>,
    callees: Callees<'a>,
    native_calls: NativeCalls,
    /// See [`pools::sizes`].
    pool_sizes: HashMap<&'a str, &'a Operand>,
    setjmp: &'a str,
    /// Whether the service calls `ASAN_POISON_MEMORY_REGION`, or may make pages inaccessible.
    poisons: bool,
}

impl Context<'_> {
    /// Returns the alignment to give an object. Poisoning works in granules of 8 bytes, so in a
    /// service that uses it no two objects may share a granule.
    fn alignment<'t>(&self, asked: &'t str) -> &'t str {
        let small = ["align 1", "align 2", "align 4"].contains(&asked);
        if small && self.poisons { "align 8" } else { asked }
    }

    /// Rewrites `text` so that each global's address carries its object's slot, and each function's
    /// address is its number in the table of callees.
    fn tagged(&self, text: &str) -> String {
        // The address of a label names its function, and that name must be left as it is.
        const LABEL_ADDRESS: &str = "blockaddress(@";
        let pointer = |name: &str| match self.objects.get(name) {
            Some(GlobalObject { slot, .. }) => {
                Some(format!("getelementptr (i8, ptr {name}, i64 {})", layout::tag(*slot)))
            }
            None => self.callees.pointer(name),
        };
        let pieces = text.split(LABEL_ADDRESS).map(|piece| text::rename(piece, pointer));
        pieces.collect::<Vec<_>>().join(LABEL_ADDRESS)
    }
}

pub struct Instrumented {
    /// The IR of each codegen unit. See [`codegen_units::divide`].
    pub codegen_units: Vec<String>,
    pub sites: SiteTable,
    pub static_slots: u64,
    /// Whether the service has constructors or an `LLVMFuzzerInitialize`.
    pub starts_up: bool,
}

impl Instrumented {
    /// Returns the IR of one codegen unit. The quick and thorough copies differ only in the
    /// constant `cordon_thorough`, and the optimizer removes the code that each does not need.
    pub fn ir(&self, unit: usize, thorough: bool) -> String {
        format!(
            "{PREAMBLE}\n{}\n{}",
            self.codegen_units[unit],
            constant("thorough", thorough.into())
        )
    }
}

/// `measure` is given the numbers of the units that have recursive functions.
pub fn instrument(
    units: &[Unit],
    allocators: &[Allocator],
    measure: impl FnOnce(&[usize]) -> Result<NativeCalls, Error>,
) -> Result<Instrumented, Error> {
    let mut linked = link::link(units)?;
    system::supply(&mut linked)?;
    inline_small_copies(&mut linked);
    let mut sites = SiteTable::default();
    for function in linked.functions.values() {
        sites.declare(&function.name, &function.source_name, &function.file, function.line);
    }
    let mut globals: Vec<_> =
        linked.globals.values().filter(|g| g.origin != Origin::Runtime).collect();
    globals.sort_by_key(|global| !global.constant);
    let objects = globals.iter().zip(FIRST_GLOBAL_SLOT..).map(|(global, slot)| {
        let name = text::bare(&global.name).split(':').next().unwrap_or_default();
        (
            global.name.as_str(),
            GlobalObject { global, slot, label: sites.global(&global.file, name) },
        )
    });
    let setjmp = linked.functions.values().find(|f| f.source_name == "cordon_setjmp");
    let setjmp = &setjmp.expect("the C library defines it").name;
    let calls = |name: &str| linked.functions.values().any(|it| it.source_name == name);
    let poisons = calls("__asan_poison_memory_region") || protects_pages(&linked);
    let pool_sizes = pools::sizes(allocators, units, &linked)?;
    let (kinds, objects) =
        (FunctionKinds::new(&linked, pool_sizes.keys().copied()), objects.collect());
    let callees = Callees::new(&linked);
    let factories = factories::find(&linked, &kinds);
    let context = Context {
        linked: &linked,
        native_calls: measure(&NativeCalls::units_to_measure(&kinds))?,
        kinds,
        factories,
        objects,
        callees,
        pool_sizes,
        setjmp,
        poisons,
    };

    let mut ir = Vec::new();
    ir.extend(linked.types.iter().map(|(name, ty)| format!("{name} = type {ty}")));
    ir.extend(object_table(&globals, &context));
    ir.push(constant("poisons", poisons.into()));
    ir.push(constant("maps_pages", (calls("mmap") || calls("mprotect")).into()));
    ir.push(constant("callees", context.callees.count()));
    ir.extend(context.callees.definitions());
    ir.extend(linked.globals.values().map(|global| define_global(global, &context)));
    // Each cycle of recursive functions has its own depth counter, so that a stack overflow is
    // named after the cycle that went too deep.
    let recursions = context.kinds.cycles.iter().filter(|(function, first)| function == first);
    ir.extend(
        recursions.map(|(first, _)| text::derived(first, "depth") + " = internal global i64 0"),
    );
    ir.extend(linked.declarations.values().filter_map(declare));
    ir.extend(linked.functions.values().map(|function| define(function, &context, &mut sites)));
    ir.push(construct(&context));
    let static_slots = FIRST_GLOBAL_SLOT + globals.len() as u64;
    let mut services = linked.functions.values().filter(|f| f.origin == Origin::Service);
    let starts_up = !linked.constructors.is_empty()
        || services.any(|function| function.source_name == "LLVMFuzzerInitialize");
    Ok(Instrumented { codegen_units: codegen_units::divide(&ir), sites, static_slots, starts_up })
}

/// Returns whether the program calls `mprotect`, or `mmap` with `PROT_NONE`.
fn protects_pages(linked: &Linked) -> bool {
    linked.functions.values().flat_map(Function::calls).any(|call| {
        let callee = linked.functions.get(&call.callee).map(|it| it.source_name.as_str());
        let is_none = call.arguments.get(2).is_some_and(|protection| protection.value == "0");
        callee == Some("mprotect") || (callee == Some("mmap") && is_none)
    })
}

/// Returns the IR of the function that start-up runs first. It tells the runtime what constant
/// expressions do with addresses, and then calls the constructors.
fn construct(context: &Context) -> String {
    let (exposed, subtracted) = addresses::constant_addresses(context.linked);
    let notes = [("expose", exposed), ("note_subtracted", subtracted)].into_iter();
    let notes = notes.flat_map(|(function, globals)| {
        let objects = globals.into_iter().filter(|name| context.objects.contains_key(name));
        objects.map(move |it| context.tagged(&format!("call void @cordon_{function}(ptr {it})\n")))
    });
    let constructors = context.linked.constructors.iter();
    let body: String =
        notes.chain(constructors.map(|(_, it)| format!("call void {it}()\n"))).collect();
    format!("define internal void @cordon_construct() #0 {{\n{body}ret void\n}}")
}

/// Replaces calls such as `memcpy(&word, p, 4)` with the intrinsic. C programs write unaligned
/// loads in this way, and the intrinsic compiles to one load.
fn inline_small_copies(linked: &mut Linked) {
    let library = linked.functions.values().filter(|function| function.origin == Origin::Library);
    let memcpy = library.into_iter().find(|f| f.source_name == "memcpy").map(|f| f.name.clone());
    for function in linked.functions.values_mut() {
        let bodies = function.body.iter().flat_map(|instruction| text::names(&instruction.text));
        let used: std::collections::HashSet<_> = bodies.map(|(_, name)| name.to_string()).collect();
        for Instruction { result, op, .. } in &mut function.body {
            if let Op::Call(call) = op
                && Some(&call.callee) == memcpy.as_ref()
                && call.arguments.get(2).is_some_and(|size| matches!(size.value.parse(), Ok(1..=8)))
                && result.take_if(|result| !used.contains(result)).is_some()
            {
                call.callee = "@llvm.memcpy".to_string();
            }
        }
    }
}

/// Returns the IR of the globals' entries in the object table, and of the constants that count
/// them. The last slot comes first, because the table grows downwards.
fn object_table(globals: &[&Global], context: &Context) -> [String; 3] {
    const OBJECT: &str = "{ ptr, i32, i32 }";
    let mut entries = vec![format!("{OBJECT} zeroinitializer"); VARARGS_SLOT as usize];
    // Variadic arguments share one object that spans the stack. It excludes the scratch memory,
    // which is never cleared and so holds bytes of earlier requests.
    let floor = layout::SCRATCH.end as u64;
    let (stack, size) = (layout::tag(VARARGS_SLOT) + floor, STACK_TOP - floor);
    entries.push(format!("{OBJECT} {{ ptr inttoptr (i64 {stack} to ptr), i32 {size}, i32 0 }}"));
    entries.extend(globals.iter().map(|Global { name, ty, .. }| {
        let (start, label) = (context.tagged(name), context.objects[name.as_str()].label);
        let size = format!("ptrtoint (ptr getelementptr ({ty}, ptr null, i32 1) to i32)");
        format!("{OBJECT} {{ ptr {start}, i32 {size}, i32 {label} }}")
    }));
    entries.reverse();
    let (slots, entries) = (entries.len(), entries.join(",\n"));
    let read_only = FIRST_GLOBAL_SLOT as usize + globals.iter().filter(|g| g.constant).count();
    let table = format!("@cordon_objects = constant [{slots} x {OBJECT}] [{entries}], align 16");
    [table, constant("static_slots", slots), constant("read_only_slots", read_only)]
}

/// Returns the IR of a constant that tells the runtime something about this program.
fn constant(name: &str, value: usize) -> String {
    format!("@cordon_{name} = internal constant i32 {value}")
}

fn define_global(global: &Global, context: &Context) -> String {
    let Global { name, ty, value, align, .. } = global;
    let linkage = if name == "@cordon_state" { "" } else { "internal" };
    let kind = if global.constant { "constant" } else { "global" };
    let align = context.alignment(align);
    format!("{name} = {linkage} {kind} {ty} {}, {align}", context.tagged(value))
}

fn declare(function: &Function) -> Option<String> {
    let attributes = match function.source_name.as_str() {
        "cordon_construct" | "llvm.memmove.p0.p0.i64" | "llvm.stacksave.p0" => return None,
        "cordon_unsupported" | "llvm.memset.p0.i64" => return None,
        "cordon_fault" | "cordon_overrun" | "cordon_host_valued_bytes" | "cordon_misuse" => "#1",
        "cordon_commit_store" | "cordon_transfer" | "cordon_reallocated" => "nounwind cold",
        "cordon_give_up" | "cordon_restart" | "cordon_diverge" => "nounwind cold noreturn",
        _ => "",
    };
    Some(format!("declare {} {attributes}", function.signature()))
}

fn define(function: &Function, context: &Context, sites: &mut SiteTable) -> String {
    let exported = ["@cordon_start", "@cordon_run"].contains(&function.name.as_str());
    let linkage = if exported { "" } else { "internal" };
    let signature = function.signature();
    if function.origin != Origin::Runtime {
        let body = rewrite::rewrite(function, context, sites);
        let noinline = if function.inlining == "noinline" { "noinline" } else { "" };
        let limit = match context.kinds.cycles.contains_key(function.name.as_str()) {
            true => format!(r#""inline-max-stacksize"="{INLINED_FRAME_BYTES_MAX}""#),
            false => String::new(),
        };
        return format!("define {linkage} {signature} {noinline} #0 {limit} {{\n{body}\n}}");
    }
    let accesses_marks = ["marks_load", "marks_store"].contains(&function.source_name.as_str());
    let memory = if accesses_marks { MARKS_MEMORY } else { RUNTIME_MEMORY };
    let body = function.body.iter().map(|instruction| {
        let result =
            instruction.result.as_ref().map(|name| format!("{name} = ")).unwrap_or_default();
        match &instruction.op {
            Op::Call(call) if call.callee == "@cordon_commit_store" => {
                format!("{call}, {PROGRAM_MEMORY}\n")
            }
            Op::Call(call) => format!("{result}{call}\n"),
            Op::Access { .. } => format!("{result}{}, {memory}\n", instruction.text),
            _ => format!("{result}{}\n", instruction.text),
        }
    });
    let inline = function.inlining;
    format!("define {linkage} {signature} {inline} #0 {{\n{}}}", body.collect::<String>())
}
