//! The names that other variants of a fault's bug could have been caught under.
//!
//! No one name suits every variant: a routine's bug moves from buffer to buffer, and a bad pointer
//! from function to function. So a fault is blocked by a signature for any of these names too. They
//! are never certified, so they add nothing to the log, and a clean request has none.

use std::collections::BTreeSet;

use crate::bug::{Judge, Name};
use crate::replay::{Kind, Trip};
use crate::sites::{Relation, Relative};

impl Judge<'_> {
    pub fn suspects(&self, trips: &[Trip]) -> BTreeSet<Name> {
        let real: Vec<_> = trips.iter().filter(|trip| !self.tolerates(trip)).collect();
        let mut names = BTreeSet::new();
        for trip in &real {
            let name = self.identify(trip);
            names.extend(self.names(trip));
            match trip.place.kind {
                Kind::Overrun | Kind::Underrun => {
                    self.on_the_same_line(trip, &mut names);
                    self.in_the_same_struct(trip, &mut names);
                    self.in_the_same_routine(trip, &mut names);
                    self.by_a_related_maker(trip, &mut names);
                    // An index that is far below a variable makes its pointer look stale.
                    names.insert(Name("stale", self.sites.get(trip.blamed).function_id, 0));
                }
                Kind::UseAfterFree => _ = names.insert(Name("freed twice", name.1, 0)),
                Kind::DoubleFree => _ = names.insert(Name("freed", name.1, 0)),
                Kind::WildPointer => self.with_the_same_pointer("wild", trip, &mut names),
                Kind::StaleVariable => self.with_the_same_pointer("stale", trip, &mut names),
                Kind::BadFree => self.with_the_same_pointer("bad free", trip, &mut names),
                Kind::Overlap | Kind::StackExhausted | Kind::Division => {}
            }
            let lookalike = Some(trip.clues.lookalike).filter(|site| *site != 0);
            names.extend(lookalike.map(|site| Name("bounds", self.sites.family(site), 0)));
            // An owner that overruns its own block suspects no other. A lender does, since they
            // may share a faulty macro, or a routine that grows too little.
            if let Name("bounds", family, _) = name {
                let owners = self.sites.functions(Relation::Owners, family);
                let owners = owners.filter(|_| self.refine(trip) == name);
                let all = owners.chain(self.sites.functions(Relation::Lenders, family));
                names.extend(all.map(|owner| Name("owned", family, owner)));
            }
        }
        self.with_the_same_cursor(&real, &mut names);
        names
    }

    fn with_the_same_pointer(&self, class: &'static str, trip: &Trip, names: &mut BTreeSet<Name>) {
        // A pointer that was spoiled in its struct is named after this function when it is null.
        names.insert(Name(class, self.sites.get(trip.blamed).function_id, 0));
        for relative in self.sites.relatives(Relation::Pointer, trip.blamed) {
            names.extend(match relative {
                Relative::Function(user) => Some(Name(class, user, 0)),
                Relative::Family(family) => (class == "wild").then_some(Name("bounds", family, 0)),
            });
        }
    }

    fn on_the_same_line(&self, trip: &Trip, names: &mut BTreeSet<Name>) {
        let arrays: Vec<_> = self.sites.families(Relation::Line, trip.blamed).collect();
        if trip.reads_request() {
            // Whoever promised too much may also have other handlers, which it tells nothing.
            let functions = [trip.reader, trip.blamed].map(|it| self.sites.get(it).function_id);
            let unaware = functions.map(|it| self.sites.functions(Relation::Unaware, it));
            let callers = self.sites.functions(Relation::Line, trip.reader);
            let callers = callers.chain(unaware.into_iter().flatten());
            callers.for_each(|caller| names.extend(self.as_read_by(caller, trip)));
        } else if arrays.contains(&self.sites.family(trip.object())) {
            names.extend(arrays.into_iter().map(|family| Name("bounds", family, 0)));
        }
    }

    fn in_the_same_struct(&self, trip: &Trip, names: &mut BTreeSet<Name>) {
        let function = |site| self.sites.get(site).function_id;
        for site in [trip.place.site, trip.blamed] {
            let buffers: Vec<_> = self.sites.families(Relation::Carried, site).collect();
            if function(site) != function(trip.object())
                && buffers.contains(&self.sites.family(trip.object()))
            {
                names.extend(buffers.into_iter().map(|family| Name("bounds", family, 0)));
            }
        }
    }

    /// Every function above a read of the request knew where that ends, so there only the reader counts.
    fn in_the_same_routine(&self, trip: &Trip, names: &mut BTreeSet<Name>) {
        let given = trip.clues.given;
        let [routine, reader] = [given, trip.blamed].map(|site| self.sites.get(site).function_id);
        if given == 0 || (trip.reads_request() && !trip.clues.obedient && routine != reader) {
            return;
        }
        names.insert(Name("entrusted", routine, 0));
        for family in self.sites.families(Relation::Given, given) {
            names.insert(Name("bounds", family, 0));
            names.extend((!trip.place.write).then_some(Name("copy", reader, family)));
        }
        for caller in self.sites.functions(Relation::Given, given).filter(|_| !trip.place.write) {
            names.extend(self.as_read_by(caller, trip));
        }
    }

    fn by_a_related_maker(&self, trip: &Trip, names: &mut BTreeSet<Name>) {
        let [sized, filled] =
            [Relation::Sized, Relation::Filled].map(|it| self.sites.families(it, trip.object()));
        let filled = filled.filter(|_| trip.clues.unterminated && trip.follows.is_none());
        let kin = self.sites.families(Relation::Kin, self.sites.kin(trip.object()));
        names.extend(sized.chain(filled).chain(kin).map(|family| Name("bounds", family, 0)));
    }

    /// A read through a cursor that was moved past the end may be the mover's bug or the reader's.
    /// Its name holds both, and it blocks whatever shares either.
    fn with_the_same_cursor(&self, trips: &[&Trip], names: &mut BTreeSet<Name>) {
        let (mut readers, mut movers) = (BTreeSet::new(), BTreeSet::new());
        for trip in trips.iter().filter(|trip| trip.reads_request()) {
            readers.insert(self.sites.get(trip.blamed).function_id);
            if trip.clues.mover != 0 {
                let mover = self.sites.get(trip.clues.mover).function_id;
                names.extend(self.as_read_by(mover, trip));
                movers.insert(mover);
            }
        }
        for mover in self.sites.functions(Relation::Movers, 0) {
            names.extend(readers.iter().map(|reader| Name("moved", mover, *reader)));
        }
        for mover in movers {
            names.extend(self.sites.function_ids().map(|reader| Name("moved", mover, reader)));
        }
    }

    fn as_read_by(&self, function: u32, trip: &Trip) -> [Name; 2] {
        [Name("request", function, 0), Name("copy", function, self.sites.family(trip.object()))]
    }
}
