//! From what a request tripped to the bugs that it proves. `docs/signatures.md` argues the rules.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::layout::label;
use crate::replay::{Kind, Place, Trip};
use crate::sites::Sites;

/// Names a bug within one module.
pub type BugId = [u8; 16];

/// A fault that the owner's benign requests trip: on this line, in this way, at most this far.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tolerated {
    bug: BugId,
    place: Place,
    extent: u64,
}

/// A fault, explained.
#[derive(Clone, Debug, Serialize)]
pub struct Fault {
    #[serde(serialize_with = "as_hex")]
    pub bug: BugId,
    /// As AddressSanitizer would call it.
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

fn as_hex<S: serde::Serializer>(bug: &BugId, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&hex::encode(bug))
}

/// Hashes a class of bug, and the one or two things that a bug of that class is named after.
fn bug_id(class: &str, first: u32, second: u32) -> BugId {
    let (mut hasher, mut bug) = (blake3::Hasher::new(), BugId::default());
    hasher.update(class.as_bytes()).update(&first.to_le_bytes()).update(&second.to_le_bytes());
    hasher.finalize_xof().fill(&mut bug);
    bug
}

pub struct Judge<'a> {
    pub sites: Sites<'a>,
    pub tolerated: &'a [Tolerated],
}

impl Judge<'_> {
    /// What must be tolerated for these trips to be clean.
    pub fn tolerance<'t>(&self, trips: impl IntoIterator<Item = &'t Trip>) -> Vec<Tolerated> {
        let mut extents = BTreeMap::new();
        for trip in trips {
            for name in self.names(trip) {
                let extent = extents.entry((name, trip.place)).or_insert(0);
                *extent = trip.extent.max(*extent);
            }
        }
        extents.into_iter().map(|((bug, place), extent)| Tolerated { bug, place, extent }).collect()
    }

    /// Under any of its names, or a harmless slip would be a bug whenever its block held the whole request.
    pub fn tolerates(&self, trip: &Trip) -> bool {
        self.tolerated.iter().any(|known| {
            known.place == trip.place
                && trip.extent <= known.extent
                && self.names(trip).contains(&known.bug)
        })
    }

    /// A fault's name, and those that it could have in another variant of its bug: a copy of the
    /// whole request may be a copy of a part (or the other way round) or the request itself, and a
    /// field that holds too long a length may hold a true one.
    pub fn names(&self, trip: &Trip) -> [BugId; 4] {
        let blamed = if self.sites.is_field(trip.blamed) { trip.reader } else { trip.blamed };
        let label = if trip.object() == 0 { trip.label } else { trip.label ^ label::REQUEST };
        let original = if trip.reads_request() { label::REQUEST } else { trip.label };
        let [copy, original] = [label, original].map(|label| Trip { label, ..*trip });
        [*trip, copy, original, Trip { blamed, ..*trip }].map(|trip| self.name(&trip))
    }

    /// A bug is named after the object that it misuses, whichever instruction does so. Where the
    /// object says nothing (there is none, or it is the request, which all the code reads), the bug
    /// is named after the function that is to blame.
    pub fn name(&self, trip: &Trip) -> BugId {
        let (object, function) = (trip.object(), self.sites.get(trip.blamed).function_id);
        match trip.place.kind {
            Kind::Overrun | Kind::Underrun if object == 0 || trip.reads_request() => {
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

    pub fn explain(&self, trips: &[Trip]) -> Vec<Fault> {
        let explained = trips.iter().map(|trip| {
            let (site, object) = (self.sites.get(trip.place.site), self.sites.get(trip.object()));
            let (overrun, object) = match (object.variable, object.function) {
                // Only the arguments of a variadic call can be overrun and have no label.
                _ if trip.label == 0 => ("stack-buffer-overflow", None),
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
            let kind = match trip.place.kind {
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
                bug: self.name(trip),
                kind,
                write: trip.place.write,
                extent: trip.extent,
                function: site.function.to_string(),
                file: site.file.to_string(),
                line: site.line,
                object,
                tolerated: self.tolerates(trip),
            }
        });
        explained.collect()
    }
}

impl Fault {
    /// Such as `lib/parser.c:120`.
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
