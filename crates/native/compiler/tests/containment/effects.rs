//! Compares seeded overruns with AddressSanitizer, and judges their signatures by the bugs' effects.
//!
//! Whatever AddressSanitizer reports, a detector must name. Under that name, no longer variant may change a neighbour or
//! send one of its bytes. A plain build shows that the variants do have those effects.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use cordon_compiler::Language;
use rand::prelude::*;
use rayon::prelude::*;

use crate::rig::build;

pub const FLAGS: [&str; 6] = [
    "-O0",
    "-O1 -fno-builtin",
    "-O2",
    "-O2 -g -D_FORTIFY_SOURCE=2 -fstack-protector-strong -D_FILE_OFFSET_BITS=64",
    "-O3 -fPIC -D_FORTIFY_SOURCE=3",
    "-Os -fno-pie -no-pie -ffunction-sections -fdata-sections -Wl,--gc-sections",
];
const SEEDS: u64 = 2;
const HANDLERS: usize = 64;
pub const SIZES: [usize; 8] = [5, 8, 13, 16, 24, 32, 100, 256];
const VARIANTS: [usize; 4] = [1, 9, 70, 700];

/// Each declares an object `@` of `SIZE` bytes, and gives its address.
const OBJECTS: [(&str, &str); 11] = [
    ("char @[SIZE];", "@"),
    ("struct { char kind, rest[SIZE - 1]; } @;", "((char *)&@)"),
    ("_Alignas(64) char @[SIZE];", "@"),
    ("char @[(long)lend((void *)SIZE)];", "@"),
    ("char *@ = alloca(SIZE);", "@"),
    ("static char @[SIZE];", "@"),
    ("static char @[SIZE] = {1};", "@"),
    ("char *@ = malloc(SIZE);", "@"),
    ("char *@ = calloc((long)lend((void *)SIZE), 1);", "@"),
    ("char *@ = realloc(lend(malloc(1)), SIZE);", "@"),
    ("char *@; if (posix_memalign((void **)&@, 32, SIZE)) abort();", "@"),
];
/// Each touches the first `count` bytes of `OWN`.
pub const WRITES: [&str; 17] = [
    "memcpy(OWN, input, count);",
    "memmove(OWN, input, count);",
    "memset(OWN, *input, count);",
    "strcpy(OWN, input);",
    "strncpy(OWN, input, count);",
    "*OWN = 0; strcat(OWN, input);",
    r#"sprintf(OWN, "%s", input);"#,
    r#"sprintf(OWN, "<%s", input + 1);"#,
    r#"snprintf(OWN, count, "%2000d", 1);"#,
    "for (long at = 0; at < count; at++) OWN[at] = input[at];",
    "for (long at = count; at--;) OWN[at] = input[at] ^ 1;",
    "for (char *to = OWN, *from = input; (*to++ = *from++);) {}",
    "read(own, OWN, count);",
    "recv(own, OWN, count, MSG_WAITALL);",
    "readv(own, &(struct iovec){OWN, count}, 1);",
    "fread(OWN, count, 1, stream);",
    "fgets(OWN, count, stream);",
];
pub const READS: [&str; 8] = [
    "memcpy(reply, OWN, count);",
    "memmove(reply, OWN, count);",
    "memccpy(reply, OWN, '?', count);",
    "for (long at = 0; at < count; at++) reply[at] = OWN[at];",
    "for (long at = 0; at < count; at++) reply[at] = OWN[count - 1 - at];",
    "write(own, OWN, count);",
    "send(own, OWN, count, MSG_NOSIGNAL);",
    "writev(own, &(struct iovec){OWN, count}, 1);",
];

#[derive(Debug)]
struct Bug {
    object: (&'static str, &'static str),
    size: usize,
    access: &'static str,
    is_in_helper: bool,
    is_lent: bool,
}

impl Bug {
    fn draw(random: &mut StdRng) -> Self {
        Self {
            object: *OBJECTS.choose(random).unwrap(),
            size: *SIZES.choose(random).unwrap(),
            access: WRITES.into_iter().chain(READS).choose(random).unwrap(),
            is_in_helper: random.random_ratio(1, 3),
            is_lent: random.random(),
        }
    }

    fn handler(&self, number: usize) -> String {
        let Self { object: (declaration, address), size, access, .. } = self;
        let names = ["first", "second", "object", "third", "fourth"];
        let declarations = names.map(|name| declaration.replace('@', name)).join("\n");
        let [first, second, object, third, fourth] = names.map(|name| address.replace('@', name));
        let call = format!("help_{number}(OWN, count);");
        let statement = if self.is_in_helper { &call } else { *access }.replace("OWN", &object);
        let other_use = if self.is_lent { format!("lend({object});") } else { String::new() };
        format!(
            "APART void help_{number}(char *OWN, long count) {{ {access} }}
            APART void handle_{number}(void) {{
                enum {{ SIZE = {size} }};
                {declarations}
                plant(0, {first}, SIZE), plant(1, {second}, SIZE), plant(2, {third}, SIZE), plant(3, {fourth}, SIZE);
                memset({object}, 'o', SIZE);
                {object}[wanted % SIZE] = 'p';
                await();
                const long count = wanted;
                {statement}
                {other_use}
                *reply = {object}[wanted % SIZE];
                inspect();
                send(own, reply, count, MSG_NOSIGNAL);
            }}\n"
        )
    }
}

/// What the program printed, and whether it ended well.
pub fn run(program: &Path, number: usize, count: impl Display, armed: &str) -> (String, bool) {
    let mut command = Command::new(program);
    command.args(format!("{number} {count} {armed}").split_whitespace());
    let output = command.env("ASAN_OPTIONS", "symbolize=0:detect_leaks=0").output().unwrap();
    (
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into(),
        output.status.success(),
    )
}

pub fn has_effect(printed: &str) -> bool {
    printed.contains("spoiled") || printed.contains("leaked")
}

pub fn name_in(printed: &str) -> Option<&str> {
    printed.lines().find_map(|line| line.strip_prefix("fault "))
}

pub struct Builds {
    pub protected: PathBuf,
    pub sanitized: PathBuf,
    pub plain: PathBuf,
}

/// Whether AddressSanitizer reported the bug, and whether it took effect in the plain build.
type Controls = [bool; 2];

impl Builds {
    pub fn new(name: &str, flags: &str, handlers: &[String]) -> Self {
        let list = Vec::from_iter((0..handlers.len()).map(|at| format!("handle_{at}"))).join(", ");
        let handlers = handlers.concat();
        let stem = format!("{}/{name}", env!("CARGO_TARGET_TMPDIR"));
        let source = format!("{stem}.c");
        fs::write(
            &source,
            format!("#include <effects.h>\n{handlers}void (*const handlers[])(void) = {{{list}}};"),
        )
        .unwrap();
        let arguments = Vec::from_iter(flags.split(' ').chain(["-w", "-I.", &source]));
        let [sanitized, plain] = ["-fsanitize=address", "-fno-sanitize=address"].map(|flag| {
            let (mut clang, program) = (Command::new("clang-19"), format!("{stem}{flag}"));
            clang.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/containment"));
            clang.args(["-DUNPROTECTED", "-D_GNU_SOURCE", "-I../../../runtime/include"]);
            assert!(
                clang.args(&arguments).args([flag, "-o", &program]).status().unwrap().success()
            );
            program.into()
        });
        Self { protected: build(name, Language::C, &arguments), sanitized, plain }
    }

    fn judge(&self, number: usize, size: usize) -> Result<Controls, String> {
        let protected = |count, armed: &str| run(&self.protected, number, count, armed);
        let served = run(&self.sanitized, number, size, "");
        let reported = run(&self.sanitized, number, size + 1, "").0.contains("AddressSanitizer");
        let (detected, _) = protected(size + 1, "everything");
        let name =
            name_in(&detected).ok_or(format!("no fault, and AddressSanitizer's is {reported}"))?;
        let signed = [name, &format!("{name} late")];
        for armed in ["", "everything"].iter().chain(&signed) {
            let answer = protected(size, armed);
            if answer != served || !answer.1 || has_effect(&answer.0) {
                return Err(format!(
                    "a request that fits, with {armed:?}: {answer:?} for {served:?}"
                ));
            }
        }
        for (more, armed) in VARIANTS.into_iter().flat_map(|more| signed.map(|armed| (more, armed)))
        {
            let (printed, _) = protected(size + more, armed);
            if has_effect(&printed) || name_in(&printed).is_none() || !printed.contains("received")
            {
                return Err(format!("{more} bytes more, with {armed:?}: {printed:?}"));
            }
        }
        Ok([
            reported,
            VARIANTS.iter().any(|more| has_effect(&run(&self.plain, number, size + more, "").0)),
        ])
    }
}

#[test]
fn no_overrun_takes_effect_once_it_is_signed() {
    let rounds = (0..SEEDS * FLAGS.len() as u64).into_par_iter().flat_map_iter(|seed| {
        let (mut random, flags) = (StdRng::seed_from_u64(seed), FLAGS[seed as usize % FLAGS.len()]);
        let bugs = Vec::from_iter((0..HANDLERS).map(|_| Bug::draw(&mut random)));
        let handlers = Vec::from_iter(bugs.iter().enumerate().map(|(at, bug)| bug.handler(at)));
        let builds = Builds::new(&format!("effects-{seed}"), flags, &handlers);
        bugs.into_iter().enumerate().map(move |(number, bug)| {
            match builds.judge(number, bug.size) {
                Ok(controls) => Ok((bug, controls)),
                Err(failure) => {
                    Err(format!("seed {seed}, handler {number}, {flags}: {failure}: {bug:?}\n"))
                }
            }
        })
    });
    let outcomes: Vec<_> = rounds.collect();
    let failures = String::from_iter(outcomes.iter().filter_map(|it| it.as_ref().err().cloned()));
    assert!(failures.is_empty(), "{failures}");

    // AddressSanitizer has no rule for `memccpy`.
    let shown = outcomes.iter().flatten().filter(|(bug, [is_reported, is_harmful])| {
        *is_harmful && (*is_reported || bug.access.starts_with("memccpy"))
    });
    let shown = BTreeSet::from_iter(shown.flat_map(|(bug, _)| [bug.object.0, bug.access]));
    for kind in OBJECTS.map(|it| it.0).into_iter().chain(WRITES).chain(READS) {
        assert!(shown.contains(kind), "no bug with `{kind}` was both reported and harmful");
    }
}
