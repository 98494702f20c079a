//! Compares seeded uses after free, scope and return, and second frees, with AddressSanitizer.
//!
//! In the first attack, nothing has taken the dead object's place. In a variant, a neighbour may have. Under the first
//! attack's name, no variant may change that neighbour or send one of its bytes, as it does in a plain build.

use std::collections::BTreeSet;

use rand::prelude::*;
use rayon::prelude::*;

use crate::effects::{Builds, FLAGS, READS, SIZES, WRITES, has_effect, name_in, run};

const HANDLERS: usize = 64;
const CROWDS: [usize; 4] = [0, 1, 50, 5000];

/// Each declares an object `@` of `SIZE` bytes, and gives its address.
const BLOCKS: [(&str, &str); 5] = [
    ("char *@ = malloc(SIZE);", "@"),
    ("char *@ = calloc((long)lend((void *)SIZE), 1);", "@"),
    ("char *@ = realloc(lend(malloc(1)), SIZE);", "@"),
    ("char *@ = strndup(memset((char[SIZE]){0}, 'o', SIZE), SIZE - 1);", "@"),
    ("char *@; if (posix_memalign((void **)&@, 16, SIZE)) abort();", "@"),
];
const VARIABLES: [(&str, &str); 4] = [
    ("char @[SIZE];", "@"),
    ("struct { char kind, rest[SIZE - 1]; } @;", "((char *)&@)"),
    ("_Alignas(64) char @[SIZE];", "@"),
    ("long @[SIZE / 8 + 1];", "((char *)@)"),
];
/// Each releases `OWN`, and then fills a new block, which may lie where that did.
const RELEASES: [&str; 2] = [
    "free(OWN); lend(memset(lend(malloc(count)), 0, count));",
    "lend(realloc(OWN, 1 << 20)); lend(memset(lend(malloc(count)), 0, count));",
];

/// How the object's life ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum End {
    Free,
    Move,
    Scope,
    Return,
}

#[derive(Debug)]
struct Bug {
    end: End,
    object: (&'static str, &'static str),
    size: usize,
    access: &'static str,
    is_in_helper: bool,
}

impl Bug {
    fn draw(random: &mut StdRng) -> Self {
        let end = *[End::Free, End::Move, End::Scope, End::Return].choose(random).unwrap();
        let is_block = end <= End::Move;
        let access = if is_block && random.random_ratio(1, 5) {
            RELEASES.choose(random).copied()
        } else {
            WRITES.into_iter().chain(READS).choose(random)
        };
        Self {
            end,
            object: *if is_block { &BLOCKS[..] } else { &VARIABLES }.choose(random).unwrap(),
            size: SIZES.into_iter().chain([1500]).choose(random).unwrap(),
            access: access.unwrap(),
            is_in_helper: random.random(),
        }
    }

    fn handler(&self, number: usize) -> String {
        let Self { object: (declaration, address), size, access, .. } = self;
        // A helper's own variables may cover a dead one, and hide it even from a detector. That is checks-6.
        let access = access.replace("&(struct iovec){OWN, count}", "vector(OWN, count)");
        let declare = |name| declaration.replace('@', name);
        let [object, other] = ["object", "other"].map(|name| address.replace('@', name));
        let make = format!("{} OWN = lend(memset({object}, 'o', SIZE));", declare("object"));
        let call = format!("help_{number}(OWN, count);");
        let statement = if self.is_in_helper { &call } else { &access };
        let misuse = format!("{statement} inspect(); send(own, reply, count, MSG_NOSIGNAL);");
        let cover = format!("{} plant(0, {other}, SIZE); {misuse}", declare("other"));
        let body = match self.end {
            End::Free | End::Move => format!(
                "{make} lend(malloc(SIZE)); await();
                if (crowd >= 0) {};
                for (long at = 1; at < crowd; at++) free(lend(malloc(SIZE)));
                if (crowd > 0) plant(0, lend(malloc(SIZE)), SIZE);
                OWN = lend(OWN);
                {misuse}",
                if self.end == End::Free { "free(OWN)" } else { "lend(realloc(OWN, 1 << 20))" }
            ),
            End::Scope => format!("await(); scope_{number}(OWN, count);"),
            End::Return => format!(
                "await(); OWN = make_{number}(OWN, count);
                if (crowd == 0) {{ {misuse} }} else if (crowd > 0) cover_{number}(OWN, count);"
            ),
        };
        let make_and_use = format!("{make} if (crowd < 0) {{ {misuse} }}");
        let callees = match self.end {
            End::Free | End::Move => String::new(),
            End::Scope => format!(
                "APART void scope_{number}(char *OWN, long count) {{
                    {{ {make_and_use} }}
                    if (crowd == 0) {{ {misuse} }} else if (crowd > 0) {{ {cover} }}
                }}"
            ),
            End::Return => format!(
                "APART char *make_{number}(char *OWN, long count) {{ {make_and_use} return OWN; }}
                APART void cover_{number}(char *OWN, long count) {{ {cover} }}"
            ),
        };
        format!(
            "APART void help_{number}(char *OWN, long count) {{ {access} }}
            {callees}
            APART void handle_{number}(void) {{ char *OWN = 0; const long count = wanted; {body} }}\n"
        )
        .replace("SIZE", &size.to_string())
    }

    /// Returns whether AddressSanitizer reported the bug, and it took effect in the plain build.
    fn judge(&self, builds: &Builds, number: usize) -> Result<bool, String> {
        let request = |crowd| format!("{},{crowd}", self.size);
        let served = run(&builds.sanitized, number, self.size, "");
        let reported =
            run(&builds.sanitized, number, request(0), "").0.contains("AddressSanitizer");
        let (detected, _) = run(&builds.protected, number, request(0), "everything");
        // Reading a variable after its scope is no fault while its bytes are its own.
        if self.end == End::Scope && READS.contains(&self.access) {
            let is_served = detected == served.0;
            return is_served.then_some(false).ok_or(format!("a harmless read: {detected:?}"));
        }
        let name =
            name_in(&detected).ok_or(format!("no fault, and AddressSanitizer's is {reported}"))?;
        let signed = [name, &format!("{name} late")];
        for armed in ["", "everything"].iter().chain(&signed) {
            let answer = run(&builds.protected, number, self.size, armed);
            if answer != served || !answer.1 || has_effect(&answer.0) {
                return Err(format!(
                    "a correct request, with {armed:?}: {answer:?} for {served:?}"
                ));
            }
        }
        for (crowd, armed) in CROWDS.into_iter().flat_map(|it| signed.map(|armed| (it, armed))) {
            let (printed, _) = run(&builds.protected, number, request(crowd), armed);
            if has_effect(&printed) || name_in(&printed).is_none() || !printed.contains("received")
            {
                return Err(format!("a crowd of {crowd}, with {armed:?}: {printed:?}"));
            }
        }
        Ok(reported && has_effect(&run(&builds.plain, number, request(1), "").0))
    }
}

#[test]
fn no_use_of_a_dead_object_takes_effect_once_it_is_signed() {
    let rounds = (0..2 * FLAGS.len() as u64).into_par_iter().flat_map_iter(|seed| {
        let (mut random, flags) = (StdRng::seed_from_u64(seed), FLAGS[seed as usize % FLAGS.len()]);
        let bugs = Vec::from_iter((0..HANDLERS).map(|_| Bug::draw(&mut random)));
        let handlers = Vec::from_iter(bugs.iter().enumerate().map(|(at, bug)| bug.handler(at)));
        let builds = Builds::new(&format!("lifetimes-{seed}"), flags, &handlers);
        bugs.into_iter().enumerate().map(move |(number, bug)| match bug.judge(&builds, number) {
            Ok(is_shown) => Ok(is_shown.then_some(bug)),
            Err(failure) => {
                Err(format!("seed {seed}, handler {number}, {flags}: {failure}: {bug:?}\n"))
            }
        })
    });
    let outcomes: Vec<_> = rounds.collect();
    let failures = String::from_iter(outcomes.iter().filter_map(|it| it.as_ref().err().cloned()));
    assert!(failures.is_empty(), "{failures}");

    let shown = Vec::from_iter(outcomes.iter().flatten().flatten());
    assert_eq!(BTreeSet::from_iter(shown.iter().map(|bug| bug.end)).len(), 4);
    let shown = BTreeSet::from_iter(shown.iter().flat_map(|bug| [bug.object.0, bug.access]));
    let objects = BLOCKS.into_iter().chain(VARIABLES).map(|it| it.0);
    // AddressSanitizer has no rule for `memccpy`.
    let reads = READS.into_iter().filter(|it| !it.starts_with("memccpy"));
    for kind in objects.chain(WRITES).chain(reads).chain(RELEASES) {
        assert!(shown.contains(kind), "no bug with `{kind}` was both reported and harmful");
    }
}
