//! From what a request tripped to the bugs that it proves. `docs/signatures.md` argues the rules.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::layout::label;
use crate::replay::{Kind, Place, Run, Trip};
use crate::sites::{Relation, Sites};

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

/// A class of bug, and the one or two things that a bug of that class is named after.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name(pub &'static str, pub u32, pub u32);

impl Name {
    pub fn id(self) -> BugId {
        let (Name(class, first, second), mut bug) = (self, BugId::default());
        let mut hasher = blake3::Hasher::new();
        hasher.update(class.as_bytes()).update(&first.to_le_bytes()).update(&second.to_le_bytes());
        hasher.finalize_xof().fill(&mut bug);
        bug
    }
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
                let extent = extents.entry((name.id(), trip.place)).or_insert(0);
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
                && self.names(trip).any(|name| name.id() == known.bug)
        })
    }

    /// A run's trips, and each spill that may have caused one, since a longer spill would be a
    /// fault of its own. A real fault must follow it, and none must name its struct already.
    pub fn with_causes(&self, run: &Run) -> Vec<Trip> {
        let real = || run.trips.iter().enumerate().filter(|(_, trip)| !self.tolerates(trip));
        let last = real().next_back().map(|(index, _)| index);
        let named: BTreeSet<_> = real().map(|(_, trip)| trip.object()).collect();
        let causes = run.spills.iter().filter(|spill| Some(spill.after) <= last);
        let causes = causes.map(|spill| spill.trip);
        let causes = causes.filter(|it| !named.contains(&it.object()) && !self.tolerates(it));
        run.trips.iter().copied().chain(causes).collect()
    }

    /// Each trip's bug. One that only carries on where a bug left off belongs to that bug, unless
    /// its own function moved the cursor there: it would have faulted whoever had read first.
    fn bugs_of(&self, trips: &[Trip]) -> Vec<BugId> {
        let mut bugs: Vec<BugId> = Vec::with_capacity(trips.len());
        for trip in trips {
            let function = |site| self.sites.get(site).function_id;
            let moved = |trip: &Trip| {
                trip.clues.mover != 0 && function(trip.clues.mover) == function(trip.blamed)
            };
            let cause = trip.follows.filter(|earlier| {
                let other = function(trips[*earlier].blamed) != function(trip.blamed);
                let own = other && moved(trip);
                !own && !self.tolerates(&trips[*earlier])
            });
            bugs.push(cause.map_or_else(|| self.refine(trip).id(), |earlier| bugs[earlier]));
        }
        bugs
    }

    /// The bugs that these trips prove, and the other names that they go by.
    pub fn bugs(&self, trips: &[Trip]) -> (Vec<BugId>, Vec<BugId>) {
        let (mut bugs, mut names) = (BTreeSet::new(), BTreeSet::new());
        for (trip, bug) in trips.iter().zip(self.bugs_of(trips)) {
            if !self.tolerates(trip) {
                bugs.insert(bug);
                names.extend(self.names(trip).map(Name::id));
            }
        }
        let echoes = names.difference(&bugs).copied().collect();
        (bugs.into_iter().collect(), echoes)
    }

    pub fn reportable(&self, trips: &[Trip]) -> Vec<BugId> {
        let all = trips.iter().zip(self.bugs_of(trips));
        let serious = all.filter(|(trip, _)| !trip.is_short_read() && !self.tolerates(trip));
        serious.map(|(_, bug)| bug).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// What a trip would be named in another variant of its bug: a copy of the whole request may be a
    /// copy of a part (or the other way round) or the request itself, and a field may not lie.
    pub fn names(&self, trip: &Trip) -> impl Iterator<Item = Name> {
        let blamed = if self.sites.is_field(trip.blamed) { trip.reader } else { trip.blamed };
        let label = if trip.object() == 0 { trip.label } else { trip.label ^ label::REQUEST };
        let original = if trip.reads_request() { label::REQUEST } else { trip.label };
        let relabelled = [trip.label, label, original].map(|label| Trip { label, ..*trip });
        let guises = relabelled.into_iter().chain([Trip { blamed, ..*trip }]);
        guises.map(|guise| self.identify(&guise)).chain([self.refine(trip)])
    }

    /// A bug is named after the object that it misuses, whichever instruction does so. Where the
    /// object says nothing (there is none, it is the request, which all the code reads, or it was
    /// handed over with its true size), the bug is named after the function that is to blame.
    pub fn identify(&self, trip: &Trip) -> Name {
        let object = trip.object();
        let function = self.sites.get(trip.blamed).function_id;
        let accessor = self.sites.get(trip.place.site).function_id;
        let entrusted =
            [accessor, function].into_iter().find(|id| self.sites.is_entrusted(*id, object));
        let (class, subject) = match trip.place.kind {
            Kind::Overrun | Kind::Underrun if object == 0 => ("request", function),
            Kind::Overrun | Kind::Underrun if trip.reads_request() => {
                return Name("copy", function, self.sites.family(object));
            }
            Kind::Overrun | Kind::Underrun if let Some(routine) = entrusted => {
                ("entrusted", routine)
            }
            Kind::Overrun | Kind::Underrun | Kind::StackExhausted => {
                ("bounds", self.sites.family(object))
            }
            Kind::UseAfterFree => ("freed", self.sites.kin(object)),
            Kind::DoubleFree => ("freed twice", self.sites.kin(object)),
            Kind::Overlap => ("overlap", function),
            Kind::BadFree => ("bad free", function),
            Kind::StaleVariable => ("stale", function),
            Kind::Division => ("division", function),
            // A pointer that was spoiled inside this struct: the same bug as overrunning it.
            Kind::WildPointer if object != 0 => ("bounds", self.sites.family(object)),
            Kind::WildPointer => {
                let family = self.sites.expected_family(trip.place.site, trip.place.write);
                family.map_or(("wild", function), |family| ("bounds", family))
            }
        };
        Name(class, subject, 0)
    }

    /// Two names that are finer, and that `suspects.rs` keeps from letting a variant through.
    pub fn refine(&self, trip: &Trip) -> Name {
        let [blamed, mover, maker] = [trip.blamed, trip.clues.mover, trip.object()]
            .map(|site| self.sites.get(site).function_id);
        let owns = |family| {
            let owners =
                [Relation::Owners, Relation::Lenders].map(|it| self.sites.functions(it, family));
            owners.into_iter().flatten().any(|owner| owner == maker)
        };
        match self.identify(trip) {
            Name("request" | "copy", ..) if trip.first && mover != 0 && mover != blamed => {
                Name("moved", mover, blamed)
            }
            Name("bounds", family, _) if maker == blamed && owns(family) => {
                Name("owned", family, maker)
            }
            name => name,
        }
    }

    pub fn explain(&self, trips: &[Trip]) -> Vec<Fault> {
        let explained = trips.iter().zip(self.bugs_of(trips)).map(|(trip, bug)| {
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
                Kind::Overrun if trip.checks == 0 => "intra-object-overflow",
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
                bug,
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
