//! Finds the bugs of a module that 0.1.0 built on a native build of the same sources.

use std::path::Path;

use crate::founding::roster::build_service;
use bytes::Bytes;
use cordon_agent::{RetiredSites, retired_name};
use cordon_native::{BugName, Site};
use cordon_sandbox::{Elsewhere, Program};

/// `mailgate` as 0.1.0 built it, and that version's name for its bug `quoted-boundary`.
const MODULE: &str = "7f7c9660abbbd4b0b0faa87e0e5013470eabd2e27075caa87e87db44f940001e.module";
pub const BUG: u128 = 0x10b9c7b357d04b216751643fd887322a;

/// The old table of `mailgate`, its old build and a native one.
pub(super) fn mailgate_on_both(folder: &Path) -> (RetiredSites, Program, Program) {
    let cache = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../testing/samples/0.1.0/cache");
    let module = std::fs::read(cache.join(MODULE)).unwrap();
    assert!(RetiredSites::read(&module[..100]).is_err());
    let (mailgate, file) = (cordon_fixtures::service("mailgate").unwrap(), folder.join("module"));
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
pub(super) fn both(body: &str, variable: &str, folder: &Path) -> (RetiredSites, Program) {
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
    let sites = RetiredSites([Some("the request"), None, Some(variable)].map(site).into());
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
