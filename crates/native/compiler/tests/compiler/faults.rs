//! Every planted bug is found, by either half of its name, and nothing else is.

use cordon_native::{BugName, Class, Sides, SiteKey, Sites};

use crate::rig::{Armed, Folder, INCLUDE, Program, absent_key, source};

/// The three words of the last such comment before the case.
fn expected(source: &str, case: &str) -> Vec<String> {
    let before = &source[..source.find(&format!("CASE({case})")).unwrap()];
    let comment = before.rsplit_once("/* ").unwrap().1.split_once(" */").unwrap().0;
    comment.split(' ').map(|word| if word == "." { case } else { word }.to_owned()).collect()
}

fn finds_every_bug(file: &str, line: &str) {
    let program = Program::build(line);
    let (sites, source) = (program.sites(), source(file));
    for case in program.cases() {
        let name = program.name_of(&case);
        let describe = |key| match sites.get(key) {
            None if key == SiteKey::NONE => "-".to_owned(),
            site => site
                .map(|site| site.variable.as_ref().unwrap_or(&site.function))
                .unwrap()
                .replace(' ', ""),
        };
        let found = [format!("{:?}", name.class), describe(name.site), describe(name.object)];
        assert_eq!(found[..], expected(&source, &case), "{case}");

        let by_site = BugName { object: absent_key(), ..name };
        let by_object =
            (name.object != SiteKey::NONE).then_some(BugName { site: absent_key(), ..name });
        for signature in [name, by_site].into_iter().chain(by_object) {
            let fault = program.run(&case, Armed::For(signature));
            assert_eq!(
                fault.map(|fault| fault.name),
                Some(name),
                "{case}, armed for {signature:?}"
            );
        }
    }
}

#[test]
fn finds_bugs_in_unoptimised_c() {
    finds_every_bug("bugs.c", "-O0 bugs.c allocators.c");
}

#[test]
fn finds_bugs_in_optimised_c() {
    finds_every_bug("bugs.c", "-O2 bugs.c allocators.c");
}

#[test]
fn finds_bugs_in_unoptimised_cpp() {
    finds_every_bug("bugs.cpp", "-O0 bugs.cpp");
}

#[test]
fn finds_bugs_in_optimised_cpp() {
    finds_every_bug("bugs.cpp", "-O2 bugs.cpp");
}

#[test]
fn working_programs_never_fault() {
    for level in ["-O0", "-O2"] {
        for files in ["idioms.c allocators.c", "idioms.cpp"] {
            let program = Program::build(&format!("{level} {files}"));
            for case in program.cases() {
                for armed in [Armed::Not, Armed::Fully] {
                    assert_eq!(
                        program.run(&case, armed),
                        None,
                        "{case} at {level}, armed {armed:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn a_signature_covers_its_variants() {
    let program = Program::build("-O2 variants.c allocators.c");
    for first in ["overrun", "dangling", "pool_overrun", "pool_dangling", "returned"] {
        let signature = program.name_of(first);
        for case in program.cases().iter().filter(|case| case.starts_with(first)) {
            let fault = program.run(case, Armed::For(signature));
            assert!(fault.is_some_and(|fault| signature.covers(fault.name)), "{case}: {fault:?}");
        }
        for case in ["survivors", "grown_in_place"] {
            assert_eq!(program.run(case, Armed::For(signature)), None, "{case}");
        }
    }
}

#[test]
fn a_use_after_return_is_a_fault_in_any_function() {
    for level in ["-O0", "-O2"] {
        let program = Program::build(&format!("{level} variants.c allocators.c"));
        for kind in ["", "_from_a_variadic_function", "_from_a_function_with_a_struct"] {
            let case = format!("returned{kind}");
            let name = program.name_of(&case);
            let fault = program.run(&case, Armed::For(BugName { site: absent_key(), ..name }));
            assert_eq!((name.class, fault.map(|it| it.name)), (Class::Stale, Some(name)));
        }
    }
}

#[test]
fn a_use_after_return_is_found_in_another_thread() {
    let (program, case) = (Program::build("-O2 gaps.c"), "returned_and_used_by_another_thread");
    let name = program.name_of(case);
    assert_eq!(name.class, Class::Stale);
    let by_object = Armed::For(BugName { site: absent_key(), ..name });
    assert_eq!(program.run(case, by_object).map(|it| it.name), Some(name));
    for case in program.cases().iter().filter(|case| case.starts_with("lent")) {
        for armed in [Armed::Fully, by_object] {
            assert_eq!(program.run(case, armed), None, "{case}");
        }
    }
}

#[test]
fn an_under_read_through_a_stored_pointer_has_a_side() {
    let program = Program::build("-O2 gaps.c");
    for case in ["under_read_by_index", "under_read_by_stored_pointer"] {
        assert_eq!(program.run(case, Armed::Fully).unwrap().sides, Sides::Before, "{case}");
    }
}

#[test]
fn an_armed_program_can_look_up_its_functions_names() {
    let program = Program::build("-O2 -rdynamic gaps.c");
    for armed in [Armed::Not, Armed::Fully] {
        assert_eq!(program.run("naming_a_caller", armed), None);
    }
}

#[test]
fn a_named_copy_has_its_files_other_copies_checked_too() {
    let program = Program::build("-O2 variants.c allocators.c");
    let signature = program.name_of("overrun_at_another_site");
    for case in ["other_copy_to_another_block", "other_copy_to_a_variable"] {
        let fault = program.run(case, Armed::For(signature));
        assert!(fault.is_some_and(|fault| !signature.covers(fault.name)), "{case}: {fault:?}");
    }
}

#[test]
fn a_far_jump_counts_only_at_a_named_site() {
    for level in ["-O0", "-O2"] {
        let program = Program::build(&format!("{level} variants.c allocators.c"));
        let signature = program.name_of("overrun");
        for case in program.cases() {
            if case.starts_with("far_jump") {
                assert_eq!(program.run(&case, Armed::Fully), None, "{case} at {level}");
                let fault = program.run(&case, Armed::For(signature));
                let fault = fault.unwrap_or_else(|| panic!("{case} at {level}"));
                assert!(fault.far && fault.write && fault.name.site == signature.site);
            } else if case.starts_with("jump") {
                assert_eq!(program.run(&case, Armed::For(signature)), None, "{case} at {level}");
            }
        }
        let variable = program.name_of("short_hop_from_a_variable");
        let fault = program.run("long_hop_from_a_variable", Armed::For(variable));
        assert_eq!(fault.map(|it| it.name), Some(variable));
        let wild = program.name_of("wild_jump");
        assert_eq!(wild.class, Class::Wild);
        assert_eq!(program.run("far_jump", Armed::For(wild)).unwrap().name, wild);
    }
}

#[test]
fn a_named_site_may_follow_a_relative_link() {
    for level in ["-O0", "-O2"] {
        let program = Program::build(&format!("{level} variants.c allocators.c"));
        let armed = Armed::For(program.name_of("linked_overrun"));
        for case in ["linked_block", "linked_global"] {
            assert_eq!(program.run(case, armed), None, "{case} at {level}");
        }
        assert!(program.run("linked_far_jump", armed).is_some_and(|it| it.far), "{level}");
        let armed = Armed::For(program.name_of("short_sum"));
        assert_eq!(program.run("linked_by_a_sum", armed), None, "{level}");
    }
}

/// Each idiom's overrun is signed as a replay names it, and also as if it had been found on another object.
#[test]
fn a_named_site_may_count_from_one_or_add_a_distance_that_it_measures() {
    for level in ["-O0", "-O2"] {
        let program = Program::build(&format!("{level} jumps.c"));
        let cases = program.cases();
        for idiom in cases.iter().filter_map(|case| case.strip_suffix("_works")) {
            let name = program.name_of(&format!("{idiom}_overruns"));
            assert_eq!(&*program.sites().get(name.object).unwrap().function, "meant", "{idiom}");
            for armed in [name, BugName { object: absent_key(), ..name }].map(Armed::For) {
                let site = |how| Some(program.run(&format!("{idiom}_{how}"), armed)?.name.site);
                let sites = ["works", "overruns", "leaps"].map(site);
                assert_eq!(sites, [None, Some(name.site), Some(name.site)], "{idiom} at {level}");
            }
        }
        for (first, case, is_fault) in [
            ("one_based_records_overruns", "one_based_variables", false),
            ("one_based_records_overruns", "hop_from_the_last_record", true),
            ("shifted_overruns", "distance_between_two_others", true),
            ("from_a_global_overruns", "from_a_global_to_a_mapping", false),
        ] {
            let fault = program.run(case, Armed::For(program.name_of(first)));
            assert_eq!(fault.is_some(), is_fault, "{case} at {level}");
        }
    }
}

#[test]
fn a_named_helper_knows_the_array_whose_element_it_is_given() {
    for level in ["-O0", "-O2"] {
        let program = Program::build(&format!("{level} jumps.c"));
        for case in program.cases() {
            if let Some(place) = case.strip_prefix("far") {
                let name = program.name_of(&format!("near{place}"));
                let fault = program.run(&case, Armed::For(name));
                assert_eq!(fault.map(|it| (it.name, it.far)), Some((name, true)), "{case} {level}");
                assert_eq!(program.run(&case, Armed::Fully).filter(|it| it.far), None);
            } else if case.starts_with("twin") {
                let armed = Armed::For(program.name_of("near_in_an_older_block"));
                assert_eq!(program.run(&case, armed), None, "{case} at {level}");
            }
        }
    }
}

#[test]
fn a_fault_says_how_far_outside_it_reaches() {
    let program = Program::build("-O2 bugs.c allocators.c");
    let cases = [
        ("heap_one_past", 1, true),
        ("heap_one_before", 1, true),
        ("heap_read_past", 1, false),
        ("read_on_both_sides", 89, false),
        ("undersized_struct", 8, true),
        ("stack_in_place", 291, true),
    ];
    for (case, extent, write) in cases {
        let fault = program.run(case, Armed::Fully).unwrap();
        assert_eq!((fault.extent, fault.write, fault.far), (extent, write, false), "{case}");
    }
    let sides = ["heap_one_past", "heap_one_before", "read_on_both_sides"]
        .map(|case| program.run(case, Armed::Fully).unwrap().sides);
    assert_eq!(sides, [Sides::After, Sides::Before, Sides::Both]);
}

#[test]
fn a_program_stays_dormant_without_a_name_of_its_own() {
    let program = Program::build("-O2 bugs.c allocators.c");
    let foreign = BugName { class: Class::Bounds, site: absent_key(), object: absent_key() };
    for armed in [Armed::Not, Armed::For(foreign)] {
        assert_eq!(program.run("global_in_place", armed), None);
    }
}

#[test]
fn random_programs_compute_the_same_and_never_fault() {
    for seed in 1..=6 {
        let folder = Folder::new();
        folder.run(&format!("csmith --seed {seed} --max-funcs 4 --output random.c"));
        let flags = format!("-O{} -w -I/usr/include/csmith random.c", seed % 4);
        folder.run(&format!("clang-19 {flags} -o plain"));
        folder.compile(&format!("{flags} {INCLUDE} arm_everything.c -o checked"));
        let [plain, checked] =
            ["plain", "checked"].map(|name| folder.run(folder.path(name).to_str().unwrap()).stdout);
        assert_eq!(plain, checked, "seed {seed}");
    }
}

#[test]
fn a_crash_in_an_unchecked_library_is_named_after_its_call_and_no_other_access() {
    let shared = "-L. -l:library.so -Wl,-rpath,$ORIGIN";
    for (level, library) in [("-O0", "library.o"), ("-O2", "library.o"), ("-O2", shared)] {
        let folder = Folder::new();
        folder.run("clang-19 -O2 -fPIC -c crashing_library.c -o library.o");
        folder.run("clang-19 -shared library.o -o library.so");
        let program = folder.build(&format!("{level} library_crashes.c {library}"));
        let exempt = program.name_of("in_an_exempt_function").site;
        let (sites, text) = (program.sites(), source("library_crashes.c"));
        assert_eq!(&*sites.get(exempt).unwrap().function, "exempt");
        for case in program.cases().into_iter().filter(|it| it != "in_an_exempt_function") {
            let site = sites.get(program.name_of(&case).site).unwrap();
            let line = text.lines().nth(site.line as usize - 1).unwrap();
            assert!(line.contains("(WILD") && !line.contains("exempt"), "{case}, {level}: {line}");
        }
    }
}

#[test]
fn a_call_of_an_unchecked_library_keeps_its_arguments_results_and_exceptions() {
    for level in ["-O0", "-O2"] {
        let folder = Folder::new();
        folder.run("clang++-19 -O2 -fPIC -shared -DLIBRARY linked_calls.cpp -o library.so");
        let program =
            folder.build(&format!("{level} linked_calls.cpp -L. -l:library.so -Wl,-rpath,$ORIGIN"));
        assert_eq!(program.run("everything_arrives", Armed::Fully), None);
        let overrun = program.name_of("a_block_after_floats_is_overrun");
        assert_eq!(overrun.class, Class::Bounds);
        let by_site = Armed::For(BugName { object: absent_key(), ..overrun });
        assert_eq!(program.run("everything_arrives", by_site), None);
        assert_eq!(program.run("a_block_after_floats_is_overrun", by_site).unwrap().name, overrun);
    }
}

#[test]
fn an_abort_is_a_fault_only_with_its_option() {
    let build = |options: &str| {
        let folder = Folder::new();
        folder.write("aborts.c", "#include \"probe.h\"\nCASE(aborts) { abort(); }");
        folder.build(&format!("-O2 {options} aborts.c"))
    };
    assert_eq!(build("-fcordon-aborts").name_of("aborts").class, Class::Abort);
    assert!(build("").crashes("aborts", Armed::Fully));
}

#[test]
fn containment_that_rests_starts_again_when_a_library_with_a_named_site_is_loaded() {
    let folder = Folder::new();
    folder.write("late.c", "void store(volatile char *at) { *at = 1; }");
    folder.compile("-O2 -fPIC -shared late.c -o late.so");
    let sites = Sites::read(&std::fs::read(folder.path("late.so")).unwrap()).unwrap();
    let site = sites.iter().find(|(_, site)| &*site.function == "store").unwrap().0;
    folder.write(
        "loader.c",
        r#"#include <dlfcn.h>
        #include "cordon_runtime.h"
        #include "probe.h"
        CASE(loads) {
            cordon_contain_rest();
            EXPECT(!cordon_is_armed() && !cordon_contain_enabled);
            EXPECT(dlopen("./late.so", RTLD_NOW) && cordon_is_armed() && cordon_contain_enabled);
        }"#,
    );
    let name = BugName { class: Class::Bounds, site, object: absent_key() };
    assert_eq!(folder.build(&format!("loader.c {INCLUDE}")).run("loads", Armed::For(name)), None);
}

#[test]
fn a_signature_for_unwritten_bytes_leaves_the_program_in_its_plain_code() {
    let folder = Folder::new();
    folder.write(
        "clears.c",
        r#"#include "cordon_runtime.h"
        #include "probe.h"
        CASE(overruns) { ((volatile char *)malloc(8))[number(8)] = 1; }
        CASE(is_dormant) { EXPECT(!cordon_is_armed()); }
        CASE(is_armed) { EXPECT(cordon_is_armed()); }"#,
    );
    let program = folder.build(&format!("-O2 clears.c {INCLUDE}"));
    let object = program.name_of("overruns").object;
    let name = |class| Armed::For(BugName { class, site: object, object });
    assert!(program.passes("is_dormant", name(Class::Unwritten)));
    assert!(program.passes("is_armed", name(Class::Bounds)));
}
