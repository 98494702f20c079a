//! A bug's name depends only on the source of the functions that it is in.

use std::collections::BTreeSet;
use std::process::Command;

use cordon_native::{BugName, FAULT_BYTES, Fault, Sites, SitesError};

use crate::rig::{Armed, Folder, INCLUDE, Program, absent_key, source, succeeds};

fn names(program: &Program) -> Vec<(String, BugName)> {
    program.cases().into_iter().map(|case| (case.clone(), program.name_of(&case))).collect()
}

#[test]
fn names_survive_other_flags_and_folders() {
    for files in ["bugs.c allocators.c", "bugs.cpp"] {
        let first = names(&Program::build(&format!("-O0 {files}")));
        for flags in [
            "-O1 -g",
            "-O2 -g0 -D_FORTIFY_SOURCE=2 -fstack-protector-strong -flto",
            "-O3 -fPIC",
            "-Os -fno-builtin",
        ] {
            for (found, wanted) in
                names(&Program::build(&format!("{flags} {files}"))).iter().zip(&first)
            {
                assert_eq!(found, wanted, "{flags}");
            }
        }
    }
}

#[test]
fn names_survive_edits_to_other_functions() {
    let edited = Folder::new();
    let addition = "\nint added(char *to) { static int name; return to[0] = \"text\"[name++]; }\n\n/* Bounds poke . */\n";
    edited.write("bugs.c", &source("bugs.c").replacen("/* Bounds poke . */\n", addition, 1));
    let line = "-O2 bugs.c allocators.c";
    assert_eq!(names(&edited.build(line)), names(&Program::build(line)));
}

#[test]
fn a_merged_access_answers_to_each_of_its_keys() {
    let [separate, merged] =
        ["-O0", "-O2"].map(|level| Program::build(&format!("{level} variants.c allocators.c")));
    let names = ["left_store", "right_store"].map(|case| (case, separate.name_of(case)));
    assert_ne!(names[0].1.site, names[1].1.site);
    for (case, name) in names {
        assert!(names.iter().any(|(_, either)| either.site == merged.name_of(case).site));
        let by_site = BugName { object: absent_key(), ..name };
        assert_eq!(merged.run(case, Armed::For(by_site)).unwrap().name, name);
    }
}

#[test]
fn sites_and_variables_that_share_a_position_differ() {
    const DRIVER: &str = r#"
        #include <setjmp.h>
        #include <stddef.h>
        int LLVMFuzzerTestOneInput(const unsigned char *data, size_t size);
        static jmp_buf next;
        void after_fault(void) { longjmp(next, 1); }
        int main(void) {
            for (volatile int route = 0; route < 16384; route++) {
                if (!setjmp(next)) LLVMFuzzerTestOneInput((unsigned char[]){'R', route >> 8, route, 16 + route % 240}, 4);
            }
        }"#;
    let folder = Folder::new();
    folder.write("driver.c", DRIVER);
    folder.write("harness.c", include_str!("../../../../../services/fresh/harness.c"));
    folder.compile(&format!("-O2 {INCLUDE} arm_everything.c driver.c harness.c -o fresh"));
    let records = succeeds(&mut Command::new(folder.path("fresh"))).stdout;
    let names = records
        .as_chunks::<FAULT_BYTES>()
        .0
        .iter()
        .map(|record| Fault::decode(record).unwrap().name);
    let (sites, objects): (BTreeSet<_>, BTreeSet<_>) =
        names.map(|name| (name.site, name.object)).unzip();
    assert_eq!((sites.len(), objects.len()), (16384, 16384));
}

#[test]
fn the_table_survives_stripping_and_gives_lines() {
    let program = Program::build(
        "-O2 -ffunction-sections -fdata-sections -Wl,--gc-sections bugs.c allocators.c",
    );
    program.0.run("strip program");
    let (sites, name) = (program.sites(), program.name_of("stack_in_a_callee"));
    let line_of = |text| source("bugs.c").lines().position(|line| line.contains(text)).unwrap() + 1;
    assert_eq!(
        sites.get(name.site).unwrap().to_string(),
        format!("poke (bugs.c:{})", line_of("void poke("))
    );
    assert!(
        sites
            .get(name.object)
            .unwrap()
            .to_string()
            .starts_with("name in stack_in_a_callee (bugs.c:")
    );
    assert!(sites.has_allocator("pool_alloc") && !sites.has_allocator("checked_malloc"));
}

#[test]
fn a_missing_or_damaged_table_is_an_error() {
    let folder = Folder::new();
    let read = |name| Sites::read(&std::fs::read(folder.path(name)).unwrap());
    assert_eq!(read("probe.h"), Err(SitesError::NotElf));
    folder.run("clang-19 -c allocators.c -o plain.o");
    assert_eq!(read("plain.o"), Err(SitesError::NoTable));

    folder.compile("-c allocators.c");
    folder.run("objcopy --dump-section cordon_sites=table allocators.o");
    let table = std::fs::read(folder.path("table")).unwrap();
    let object = std::fs::read(folder.path("allocators.o")).unwrap();
    let start = object.windows(table.len()).position(|window| window == table).unwrap();
    let mut refused = 0;
    for at in start..start + table.len() {
        let mut damaged = object.clone();
        damaged[at] ^= 0x81;
        refused += usize::from(Sites::read(&damaged).is_err());
    }
    assert!(refused >= 16, "no damage may panic, and damage to the header must be noticed");
}

#[test]
fn each_atoi_has_its_own_name_and_all_clones_have_one() {
    let folder = Folder::new();
    folder.write(
        "twins.c",
        r#"#include "probe.h"
        CASE(port) { number(atoi(opaque(0))); }
        CASE(count) { number(atoi(opaque(0))); }
        __attribute__((target_clones("sse3", "default"))) void shout(void) {
            char word[8];
            ((char *)opaque(word))[8] = 1;
        }
        CASE(newer) { shout(); }
        CASE(older) { 
            void (*clone)(void);
            __asm__("lea shout.default.1(%%rip), %0" : "=r"(clone));
            clone();
        }"#,
    );
    let program = folder.build("-O2 twins.c");
    assert_ne!(program.name_of("port"), program.name_of("count"));
    assert_eq!(program.name_of("newer"), program.name_of("older"));
}

#[test]
fn the_table_has_each_allocators_whole_setting() {
    let folder = Folder::new();
    folder.compile("-c allocators.c");
    let sites = Sites::read(&std::fs::read(folder.path("allocators.o")).unwrap()).unwrap();
    let differs = ["2 false", "1 false", "2 true"]
        .map(|it| sites.has_other_settings("pool_alloc", &[format!("{it} pool_alloc")]));
    assert_eq!(differs, [false, true, true]);
}
