//! Finds a bug of the retired WebAssembly engine on a native build, without running the old module.
//!
//! That engine named a bug by hashing a class with the number of the misused object, or of the function at fault.
//! Its module begins with the table of those numbers. So the name that it would have given a native fault can be
//! worked out, and another fault of the same input is never taken for the bug.

use std::collections::BTreeSet;
use std::ffi::CStr;

use anyhow::{Context, Result};
use bytes::Bytes;
use cordon_ledger::{BugId, decode_start};
use cordon_native::{BugName, Class, Site, SiteKey};
use cordon_sandbox::{Elsewhere, Fault, Program};

/// A retired module's sites, in the order of their numbers, each with the number of its function.
pub struct RetiredSites(pub Vec<(u32, Site)>);

impl RetiredSites {
    pub fn read(module: &[u8]) -> Result<Self> {
        let body = module.splitn(2, |&byte| byte == b'\n').nth(1);
        let (records, texts): (Bytes, Bytes) =
            body.and_then(decode_start).context("a retired module is malformed")?;
        let text = |at: u32| {
            let text = CStr::from_bytes_until_nul(texts.get(at as usize..).unwrap_or_default());
            text.unwrap_or_default().to_str().unwrap_or_default()
        };
        let site = |[number, function, file, line, variable]: [u32; 5]| {
            let variable = Some(text(variable)).filter(|it| !it.is_empty()).map(Into::into);
            let (function, file) = (text(function).into(), text(file).into());
            (number, Site { function, file, line, variable })
        };
        // Site 0 is not stored. It stands for the request.
        let request =
            Site { function: "".into(), file: "".into(), line: 0, variable: Some(REQUEST.into()) };
        let records = records.as_chunks().0.as_chunks().0.iter();
        let sites = records.map(|it| site(it.map(u32::from_le_bytes)));
        Ok(Self([(0, request)].into_iter().chain(sites).collect()))
    }

    /// Like [`Program::follow`]. Each edit takes the sources further from the old table, so the bug is first sought
    /// on the build that replaced the old one, `via`, if the service has that already.
    pub fn follow_via(
        &self,
        bug: BugId,
        evidence: &Bytes,
        via: Option<&Program>,
        new: &Program,
    ) -> Result<(Elsewhere, Bytes)> {
        if let Some(via) = via
            && let (Elsewhere::Named(bug), evidence) = self.follow(bug, evidence, via)?
        {
            return Ok(via.follow_closely(bug, &evidence, new)?);
        }
        self.follow(bug, evidence, new)
    }

    pub fn follow(
        &self,
        bug: BugId,
        evidence: &Bytes,
        new: &Program,
    ) -> Result<(Elsewhere, Bytes)> {
        let evidence = new.evidence_from_harness(evidence)?;
        if new.check_size(&evidence).is_err() {
            return Ok((Elsewhere::TooLarge, evidence));
        }
        let (outcome, faults) = (new.run(&evidence)?, new.explain(&evidence)?);
        let find = |is_exact| faults.iter().find(|it| self.names(bug, it, new, is_exact));
        // One overrun often faults at several sites.
        let is_alone = |own: &&Fault| {
            faults.iter().all(|other| {
                let names = BugName::from_id(own.bug).zip(BugName::from_id(other.bug));
                !other.tolerated && names.is_some_and(|(own, other)| own.covers(other))
            })
        };
        let found = match (find(true).or_else(|| find(false).filter(is_alone)), outcome) {
            (Some(fault), _) if fault.tolerated => Elsewhere::Tolerated,
            (Some(fault), _) => Elsewhere::Named(fault.bug),
            (None, it) if !it.reportable.is_empty() => Elsewhere::OtherBug(it.reportable[0]),
            (None, it) if !it.bugs.is_empty() => Elsewhere::OtherRead,
            (None, it) if it.is_unfinished() => Elsewhere::Unfinished,
            (None, _) => Elsewhere::Unmapped,
        };
        Ok((found, evidence))
    }

    /// Whether `evidence` trips a fault that surely had the name `bug`, and not merely a like one.
    pub fn is_exact(&self, bug: BugId, evidence: &Bytes, new: &Program) -> bool {
        let faults = new.evidence_from_harness(evidence).ok().and_then(|it| new.explain(&it).ok());
        faults.into_iter().flatten().any(|fault| self.names(bug, &fault, new, true))
    }

    /// Whether `name` stands for all that `bug` did, which takes an object that both are named after. A function's
    /// name stood for any number of sites, in its callees too, and the evidence shows only its own.
    pub fn is_whole(&self, bug: BugId, name: BugId) -> bool {
        let is_object =
            |class| (0..self.0.len() as u32).any(|it| retired_name(class, it, 0) == bug);
        BugName::from_id(name).is_some_and(|name| match name.class {
            _ if name.object == SiteKey::NONE => false,
            Class::Bounds => is_object("bounds"),
            Class::Freed => is_object("freed"),
            _ => false,
        })
    }

    /// Whether `bug` was the name of this fault. Unless it `is_exact`, an allocation may be on another line of
    /// its function, and any function may be at fault, since that engine could blame a caller or a field.
    fn names(&self, bug: BugId, fault: &Fault, new: &Program, is_exact: bool) -> bool {
        let Some((name, sandbox)) = BugName::from_id(fault.bug).zip(new.native()) else {
            return false;
        };
        let object = sandbox.bundle().sites().get(name.object);
        let is_object = |old: &Site| object.as_ref().is_some_and(|it| is_same(old, it, is_exact));
        let is_at_fault = |old: &Site| !is_exact || *old.function == fault.function;
        let numbers = |test: &dyn Fn(&Site) -> bool| {
            Vec::from_iter((0..).zip(&self.0).filter(|it| test(&it.1.1)).map(|it| it.0))
        };
        let functions = self.0.iter().filter(|it| is_at_fault(&it.1)).map(|it| it.0);
        let (functions, objects) =
            (Vec::from_iter(BTreeSet::from_iter(functions)), numbers(&is_object));
        let any = |class, firsts: &[u32], second| {
            firsts.iter().any(|&first| retired_name(class, first, second) == bug)
        };
        match name.class {
            // A read of the request, or of a whole copy, was named after its function too.
            Class::Bounds => {
                let mut read = objects.iter().chain((!fault.write).then_some(&0));
                any("bounds", &objects, 0) || read.any(|&it| any("request", &functions, it))
            }
            Class::Freed => any("freed", &objects, 0),
            Class::StackOverflow => {
                any("bounds", &numbers(&|it| it.variable.is_none() && is_at_fault(it)), 0)
            }
            Class::BadFree => any("bad free", &functions, 0),
            Class::Overlap => any("overlap", &functions, 0),
            Class::Stale => any("stale", &functions, 0),
            Class::Wild => any("wild", &functions, 0),
            Class::Division => any("division", &functions, 0),
            Class::Abort | Class::Unwritten => false,
        }
    }
}

/// What a harness's table calls its input.
const REQUEST: &str = "the request";

fn is_same(old: &Site, new: &Site, is_exact: bool) -> bool {
    // One table numbers a file's string literals, and the other gives them all one name.
    if old.variable.as_ref().is_some_and(|it| it.starts_with(".str")) {
        let is_literal = new.variable.as_deref() == Some("a constant");
        return !is_exact && is_literal && old.file.ends_with(&*new.file);
    }
    // Only the old table numbers a function's variables that share a name.
    let stem = old.variable.as_deref().map(|it| it.trim_end_matches(|c: char| c.is_ascii_digit()));
    (old.variable == new.variable || (!is_exact && stem == new.variable.as_deref()))
        && match old.variable.as_deref() {
            Some(REQUEST) => true,
            Some(_) => old.function == new.function,
            None => old.function == new.function && (old.line == new.line || !is_exact),
        }
}

/// The name that the retired engine gave a bug of this class, from the numbers of its sites.
pub fn retired_name(class: &str, first: u32, second: u32) -> BugId {
    let (mut hasher, mut bug) = (blake3::Hasher::new(), BugId::default());
    hasher.update(class.as_bytes()).update(&first.to_le_bytes()).update(&second.to_le_bytes());
    hasher.finalize_xof().fill(&mut bug);
    bug
}
