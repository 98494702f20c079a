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
pub(super) struct RetiredSites(Vec<(u32, Site)>);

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

    fn follow(&self, bug: BugId, evidence: &Bytes, new: &Program) -> Result<(Elsewhere, Bytes)> {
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

pub(super) fn retired_name(class: &str, first: u32, second: u32) -> BugId {
    let (mut hasher, mut bug) = (blake3::Hasher::new(), BugId::default());
    hasher.update(class.as_bytes()).update(&first.to_le_bytes()).update(&second.to_le_bytes());
    hasher.finalize_xof().fill(&mut bug);
    bug
}

#[cfg(test)]
pub(super) mod tests {
    use std::path::Path;

    use super::*;
    use crate::founding::roster::build_service;

    /// `mailgate` as 0.1.0 built it, and that version's name for its bug `quoted-boundary`.
    const MODULE: &str = "7f7c9660abbbd4b0b0faa87e0e5013470eabd2e27075caa87e87db44f940001e.module";
    pub const BUG: u128 = 0x10b9c7b357d04b216751643fd887322a;

    /// The old table of `mailgate`, its old build and a native one.
    pub(in super::super) fn mailgate_on_both(folder: &Path) -> (RetiredSites, Program, Program) {
        let cache =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../testing/samples/0.1.0/cache");
        let module = std::fs::read(cache.join(MODULE)).unwrap();
        assert!(RetiredSites::read(&module[..100]).is_err());
        let (mailgate, file) =
            (cordon_fixtures::service("mailgate").unwrap(), folder.join("module"));
        std::fs::write(&file, build_service(&mailgate.unpack(folder).unwrap()).unwrap().1).unwrap();
        let [old, new] = [cache.join(MODULE), file].map(|it| Program::load(&it, folder).unwrap());
        (RetiredSites::read(&module).unwrap(), old, new)
    }

    #[test]
    fn no_other_bug_of_its_evidence_is_taken_for_a_retired_bug() {
        let folder = tempfile::tempdir().unwrap();
        let (sites, _, new) = mailgate_on_both(folder.path());
        let mailgate = cordon_fixtures::service("mailgate").unwrap();
        let follow =
            |input: &[u8]| sites.follow(BUG.to_be_bytes(), &input.to_vec().into(), &new).unwrap().0;

        let [own, other] = ["quoted-boundary", "long-header"].map(|it| mailgate.attack(it, 0));
        let [own_name, other_name] = [&own, &other].map(|it| new.explain(it).unwrap()[0].bug);
        let both = [b"To: a\nResent-From: b\nNotify: c\n", &own[..]].concat();
        assert_ne!(new.explain(&both).unwrap()[0].bug, own_name);
        assert_eq!(follow(&both), Elsewhere::Named(own_name));
        assert_eq!(follow(&other), Elsewhere::OtherBug(other_name));
        assert_eq!(follow(&mailgate.legit(0)), Elsewhere::Unmapped);
    }

    /// A native build of this harness, and the old table of its function and one of that function's variables.
    pub(in super::super) fn both(
        body: &str,
        variable: &str,
        folder: &Path,
    ) -> (RetiredSites, Program) {
        let function = "LLVMFuzzerTestOneInput";
        let source = format!("int {function}(const char *data, unsigned long size) {{ {body} }}");
        let settings = "name = 'x'\nsources = ['harness.c']\nmax_request_bytes = 99";
        std::fs::create_dir(folder.join("benign")).unwrap();
        for (name, text) in
            [("harness.c", &*source), ("service.toml", settings), ("benign/0", "\x01\x01")]
        {
            std::fs::write(folder.join(name), text).unwrap();
        }
        std::fs::write(folder.join("module"), build_service(folder).unwrap().1).unwrap();
        let site = |variable: Option<&str>| {
            let variable = variable.map(Into::into);
            (1, Site { function: function.into(), file: "harness.c".into(), line: 1, variable })
        };
        let sites = RetiredSites([Some(REQUEST), None, Some(variable)].map(site).into());
        (sites, Program::load(&folder.join("module"), folder).unwrap())
    }

    #[test]
    fn a_variable_is_found_without_the_number_that_the_old_table_gave_it() {
        let body = "{ volatile char slots[4]; slots[data[0]] = 1; } { volatile char slots[4]; slots[data[1]] = 1; } return 0;";
        let folder = tempfile::tempdir().unwrap();
        let (sites, new) = both(body, "slots3", folder.path());
        let (bug, evidence) = (retired_name("bounds", 2, 0), Bytes::from_static(&[0, 4]));
        let own = new.explain(&evidence).unwrap()[0].bug;
        assert_eq!(sites.follow(bug, &evidence, &new).unwrap().0, Elsewhere::Named(own));
    }

    #[test]
    fn a_native_name_is_whole_only_if_it_covers_the_old_bug_s_other_variant() {
        let overruns = "volatile char slots[4]; slots[data[0]] = 1; slots[data[1]] = 1; return 0;";
        for (body, bug, value, is_whole) in [
            ("return 9 / data[0] + 9 / data[1];", retired_name("division", 1, 0), 0, false),
            (overruns, retired_name("bounds", 2, 0), 4, true),
        ] {
            let folder = tempfile::tempdir().unwrap();
            let (sites, new) = both(body, "slots", folder.path());
            let [first, second] = [[value, 1], [1, value]].map(|variant| {
                match sites.follow(bug, &variant.to_vec().into(), &new) {
                    Ok((Elsewhere::Named(bug), _)) => BugName::from_id(bug).unwrap(),
                    other => panic!("the control: {other:?}"),
                }
            });
            assert_eq!([first.covers(second), sites.is_whole(bug, first.id())], [is_whole; 2]);
        }
    }
}
