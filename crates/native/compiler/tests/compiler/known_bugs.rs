//! Open bugs. Each test passes only while its bug shows.

use crate::rig::{Armed, Folder, Program};

/// The case is correct, and so is its control.
#[track_caller]
fn expect_to_pass(case: &str, armed: Armed, failure: &str) {
    let program = Program::build("-O2 open_bugs.c");
    assert!(program.passes(&format!("{case}_control"), armed));
    assert!(program.passes(case, armed), "{failure}");
}

/// The case is a variant of its control's bug.
#[track_caller]
fn expect_to_be_stopped(case: &str, failure: &str) {
    let (program, control) = (Program::build("-O2 open_bugs.c"), format!("{case}_control"));
    let armed = Armed::For(program.name_of(&control));
    assert!(program.run(&control, armed).is_some());
    assert!(program.run(case, armed).is_some(), "{failure}");
}

#[test]
#[should_panic(expected = "checks-6: a use after return is missed under a later frame")]
fn a_use_after_return_is_found_under_a_later_frame() {
    let program = Program::build("-O2 gaps.c");
    assert!(program.run("returned", Armed::Fully).is_some());
    let fault = program.run("returned_and_covered", Armed::Fully);
    assert!(fault.is_some(), "checks-6: a use after return is missed under a later frame");
}

#[test]
#[should_panic(expected = "sandbox-41: a server misses a jump that another function makes")]
fn a_server_finds_a_jump_that_another_function_makes() {
    let program = Program::build("-O2 variants.c allocators.c");
    let armed = Armed::For(program.name_of("overrun"));
    assert!(program.run("far_jump", armed).is_some());
    let is_found = |case: &String| case.starts_with("stray") && program.run(case, armed).is_some();
    let has_any = program.cases().iter().any(is_found);
    assert!(has_any, "sandbox-41: a server misses a jump that another function makes");
}

#[test]
#[should_panic(expected = "sandbox-41: a server misses a jump that adds integers")]
fn a_server_finds_a_jump_that_the_named_site_makes_with_integers() {
    let program = Program::build("-O2 variants.c allocators.c");
    let armed = Armed::For(program.name_of("short_sum"));
    assert!(program.run("short_sum", armed).is_some());
    let fault = program.run("long_sum", armed);
    assert!(fault.is_some(), "sandbox-41: a server misses a jump that adds integers");
}

#[test]
#[should_panic(expected = "sandbox-41: a server misses a jump into the named object")]
fn a_server_finds_a_jump_from_another_object_into_the_named_one() {
    let program = Program::build("-O2 variants.c allocators.c");
    let armed = Armed::For(program.name_of("overrun"));
    assert!(program.run("far_jump", armed).is_some());
    let fault = program.run("aimed_at_the_named_block", armed);
    assert!(fault.is_some(), "sandbox-41: a server misses a jump into the named object");
}

#[test]
#[should_panic(expected = "checks-21: a correct jump is blocked at a named site")]
fn a_correct_jump_goes_ahead_at_a_named_site() {
    let program = Program::build("-O2 variants.c allocators.c");
    let case = "coming_back_to_another_block";
    assert_eq!(program.run(case, Armed::Fully), None);
    let fault = program.run(case, Armed::For(program.name_of("overrun")));
    assert!(fault.is_none(), "checks-21: a correct jump is blocked at a named site");
}

#[test]
#[should_panic(expected = "cc-45: a shrunk block moves")]
fn any_number_of_shrunk_blocks_stay_where_they_are() {
    expect_to_pass("shrunk_block", Armed::Not, "cc-45: a shrunk block moves");
}

#[test]
#[should_panic(expected = "cc-47: the arena lacks its data")]
fn a_listed_arena_holds_its_blocks_bytes() {
    expect_to_pass("saved_arena", Armed::Not, "cc-47: the arena lacks its data");
}

#[test]
#[should_panic(expected = "cc-34: rooms trip the guard")]
fn a_guard_in_a_library_sees_little_room() {
    expect_to_pass("guard_in_a_library", Armed::Fully, "cc-34: rooms trip the guard");
}

#[test]
#[should_panic(expected = "K15: a harmless overrun is a fault")]
fn a_harmless_overrun_is_no_fault() {
    expect_to_pass("harmless_overrun", Armed::Fully, "K15: a harmless overrun is a fault");
}

#[test]
#[should_panic(expected = "public-21: it finds an earlier owner's bytes")]
fn a_short_read_after_the_first_shrunk_block_finds_zeros() {
    expect_to_pass(
        "first_shrunk_block",
        Armed::Not,
        "public-21: it finds an earlier owner's bytes",
    );
}

#[test]
#[should_panic(expected = "cc-5: the yield hides the overrun")]
fn an_array_is_checked_after_a_yield_by_a_librarys_longjmp() {
    expect_to_be_stopped("unseen_yield", "the program's own yield hides the overrun");
    expect_to_be_stopped("yield_in_a_library_by_a_jump", "cc-5: the yield hides the overrun");
}

#[test]
#[should_panic(expected = "K5: the variant passes")]
fn a_variant_with_another_site_and_object_is_stopped() {
    expect_to_be_stopped("other_site_and_object", "K5: the variant passes");
}

#[test]
#[should_panic(expected = "K8: the older array is unchecked")]
fn an_array_in_a_dormant_frame_has_bounds() {
    expect_to_be_stopped("older_frame", "K8: the older array is unchecked");
}

#[test]
#[should_panic(expected = "K9: the address has come round")]
fn a_use_after_free_is_stopped_after_16_gb_of_other_blocks() {
    expect_to_be_stopped("flushed_quarantine", "K9: the address has come round");
}

#[test]
#[should_panic(expected = "K20: the variant passes")]
fn a_variant_that_spoils_half_a_pointer_is_stopped() {
    expect_to_be_stopped("half_a_pointer", "K20: the variant passes");
}

#[test]
#[should_panic(expected = "K22: armed frames overflow it")]
fn arming_does_not_overflow_a_programs_own_stack() {
    expect_to_pass("own_stack", Armed::Fully, "K22: armed frames overflow it");
}

#[test]
#[should_panic(expected = "cc-25: the bug is renamed")]
fn names_survive_separate_preprocessing() {
    let [direct, staged] = ["", "-save-temps"].map(|flag| {
        let folder = Folder::new();
        folder.write("spaced.c", "#include \"probe.h\"\nCASE(wild) {\n*(char *)opaque(0)   = 1; }");
        folder.build(&format!("{flag} spaced.c")).name_of("wild")
    });
    assert!(direct == staged, "cc-25: the bug is renamed");
}

#[test]
#[should_panic(expected = "cc-46: two bugs share a site")]
fn each_copy_into_a_string_is_its_own_site() {
    let folder = Folder::new();
    folder.write("strings.cpp", r#"#include <string>
        #include "probe.h"
        static char *freed() { void *block = malloc(8), *kept = opaque(block); free(block); return (char *)kept; }
        CASE(title) { opaque(std::string(freed(), number(8)).data()); }
        CASE(letter) { opaque(std::string(freed(), number(4)).data()); }"#);
    let program = folder.build("-O2 strings.cpp");
    let [title, letter] = ["title", "letter"].map(|case| program.name_of(case).site);
    assert!(title != letter, "cc-46: two bugs share a site");
}

#[test]
#[should_panic(expected = "cc-49: the link fails")]
fn gnu_ld_drops_a_librarys_unused_function() {
    let folder = Folder::new();
    folder.write("part.c", "char *absent(void); void unused(void) { ++*absent(); }");
    let line =
        "-fPIC -shared -fvisibility=hidden -ffunction-sections -Wl,--gc-sections,-z,defs part.c";
    folder.run(&format!("clang-19 {line}"));
    let linked = folder.compiler(line).unwrap().output().unwrap();
    assert!(linked.status.success(), "cc-49: the link fails");
}

#[test]
#[should_panic(expected = "clients-140: the variant passes")]
fn atoi_is_checked_through_a_pointer_from_elsewhere() {
    expect_to_be_stopped("measuring_by_a_pointer", "strlen is unchecked");
    expect_to_be_stopped("converting_by_a_pointer", "clients-140: the variant passes");
}
