//! Names the bug behind each violation that a replay records, and decides which violations are
//! tolerated. `docs/signatures.md` gives the rules and their reasons.
//!
//! A name is made from places in the program, and not from the input's bytes. The variants of an
//! exploit are therefore stopped in one of three ways:
//!
//! - Usually they get the same name. Every request that overruns one buffer gets the name
//!   `("bounds", that buffer)`, however long it is and whichever instruction overruns it.
//! - Three known differences between variants do change the name. [`Classifier::names`] lists those
//!   other names as *aliases*, and a signature for any of them blocks the request.
//! - A variant with any other name counts as a new bug, which the guard holds and submits.
//!
//! [`Violation`] and `layout::label` define the objects, labels and sites from which names are made.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::layout::label;
use crate::replay::{Kind, Place, Violation};
use crate::sites::Sites;

/// The name of a bug. It has a meaning only within one module. The ledger has its own type for
/// the same bytes, because neither crate depends on the other.
pub type BugId = [u8; 16];

/// A fault that the owner's benign requests trip. A violation is tolerated if it has the same bug
/// and place, and reaches no farther outside its object than `extent`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tolerated {
    pub bug: BugId,
    place: Place,
    extent: u64,
}

/// A violation described for people, with its source location and the object that it misused.
#[derive(Clone, Debug, Serialize)]
pub struct Fault {
    #[serde(with = "hex")]
    pub bug: BugId,
    /// The name that AddressSanitizer gives to this kind of fault.
    pub kind: &'static str,
    pub write: bool,
    /// How many bytes outside its object the farthest access reached.
    pub extent: u64,
    pub function: String,
    pub file: String,
    pub line: u32,
    pub object: Option<String>,
    pub tolerated: bool,
}

/// Hashes a class of bug together with the one or two sites that bugs of that class are named
/// after.
fn bug_id(class: &str, first: u32, second: u32) -> BugId {
    let (mut hasher, mut bug) = (blake3::Hasher::new(), BugId::default());
    hasher.update(class.as_bytes()).update(&first.to_le_bytes()).update(&second.to_le_bytes());
    hasher.finalize_xof().fill(&mut bug);
    bug
}

pub struct Classifier<'a> {
    pub sites: Sites<'a>,
    pub tolerated: Cow<'a, [Tolerated]>,
}

impl Classifier<'_> {
    /// Returns the smallest list of tolerated faults under which all these violations are
    /// tolerated.
    pub fn tolerance<'t>(
        &self,
        violations: impl IntoIterator<Item = &'t Violation>,
    ) -> Vec<Tolerated> {
        let mut extents = BTreeMap::new();
        for violation in violations {
            for name in self.names(violation) {
                let extent = extents.entry((name, violation.place)).or_insert(0);
                *extent = violation.extent.max(*extent);
            }
        }
        extents.into_iter().map(|((bug, place), extent)| Tolerated { bug, place, extent }).collect()
    }

    /// Returns whether the benign requests trip this violation under any of its aliases. Comparing
    /// only the main name would turn a harmless over-read into a bug whenever the overrun block
    /// happened to hold the whole request.
    pub fn tolerates(&self, violation: &Violation) -> bool {
        self.tolerated.iter().any(|known| {
            known.place == violation.place
                && violation.extent <= known.extent
                && self.names(violation).contains(&known.bug)
        })
    }

    /// Returns the violation's name, followed by its aliases: the names that the same bug could get
    /// from a different request. There are three such differences.
    ///
    /// - A block may hold the whole request in one variant and only part of it in another.
    /// - The program may read the request itself instead of a whole copy.
    /// - A struct field that holds too long a length in one variant may be correct in another.
    pub fn names(&self, violation: &Violation) -> [BugId; 4] {
        let Violation { label, responsible, accessor, .. } = *violation;
        let responsible = if self.sites.is_field(responsible) { accessor } else { responsible };
        let copy = if violation.object() == 0 { label } else { label ^ label::REQUEST };
        let original = if violation.reads_request() { label::REQUEST } else { label };
        let [copy, original] = [copy, original].map(|label| Violation { label, ..*violation });
        [*violation, copy, original, Violation { responsible, ..*violation }]
            .map(|violation| self.name(&violation))
    }

    /// Names a bug after the object that it misuses, whichever instruction does so. If there is no
    /// object, or the object is the request (which all the code reads), the bug is named after the
    /// function that the violation is attributed to.
    pub fn name(&self, violation: &Violation) -> BugId {
        let (object, function) =
            (violation.object(), self.sites.get(violation.responsible).function_id);
        match violation.place.kind {
            Kind::Overrun | Kind::Underrun if object == 0 || violation.reads_request() => {
                bug_id("request", function, object)
            }
            Kind::Overrun | Kind::Underrun | Kind::StackExhausted => bug_id("bounds", object, 0),
            Kind::UseAfterFree | Kind::DoubleFree => bug_id("freed", object, 0),
            Kind::Overlap => bug_id("overlap", function, 0),
            Kind::BadFree => bug_id("bad free", function, 0),
            Kind::StaleVariable => bug_id("stale", function, 0),
            Kind::Division => bug_id("division", function, 0),
            Kind::WildPointer => bug_id("wild", function, 0),
        }
    }

    pub fn explain(&self, violations: &[Violation]) -> Vec<Fault> {
        let explained = violations.iter().map(|violation| {
            let (site, object) =
                (self.sites.get(violation.place.site), self.sites.get(violation.object()));
            let (overrun, object) = match (object.variable, object.function) {
                // The only object that has no label and can be overrun is the one that holds the
                // arguments of variadic calls.
                _ if violation.label == 0 => ("stack-buffer-overflow", None),
                // A stack overflow is named after a cycle of functions, which is not an object.
                ("", _) if violation.place.kind == Kind::StackExhausted => ("", None),
                ("", "") => ("heap-buffer-overflow", Some("the request".to_string())),
                ("", function) => {
                    let block =
                        format!("a block from {function} at {}:{}", object.file, object.line);
                    ("heap-buffer-overflow", Some(block))
                }
                (name, "") => {
                    ("global-buffer-overflow", Some(format!("`{name}` in {}", object.file)))
                }
                (name, function) => {
                    ("stack-buffer-overflow", Some(format!("`{name}` in {function}")))
                }
            };
            let kind = match violation.place.kind {
                Kind::Overrun => overrun,
                Kind::Underrun if overrun.starts_with("stack") => "stack-buffer-underflow",
                Kind::Underrun => overrun,
                Kind::UseAfterFree => "heap-use-after-free",
                Kind::DoubleFree => "double-free",
                Kind::BadFree => "bad-free",
                Kind::Overlap => "memcpy-param-overlap",
                Kind::StaleVariable => "stack-use-after-scope",
                Kind::StackExhausted => "stack-overflow",
                Kind::WildPointer => "SEGV",
                Kind::Division => "FPE",
            };
            Fault {
                bug: self.name(violation),
                kind,
                write: violation.place.write,
                extent: violation.extent,
                function: site.function.to_string(),
                file: site.file.to_string(),
                line: site.line,
                object,
                tolerated: self.tolerates(violation),
            }
        });
        explained.collect()
    }
}

impl Fault {
    /// Returns the file and line, such as `lib/parser.c:120`.
    pub fn source(&self) -> String {
        format!("{}:{}", self.file, self.line)
    }
}

impl std::fmt::Display for Fault {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let access = if self.write { "write" } else { "read" };
        write!(f, "{} in {} at {}:{}", self.kind, self.function, self.file, self.line)?;
        match &self.object {
            Some(object) if self.extent > 0 => {
                write!(f, ": a {access} to byte {} outside {object}", self.extent)
            }
            Some(object) => write!(f, ": {object}"),
            None => Ok(()),
        }
    }
}
