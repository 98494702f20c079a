//! A correct program behaves as its plain build does, whether it is dormant or armed.

use crate::rig::{Armed, Folder, Program};

#[track_caller]
fn never_faults(program: &Program) {
    for case in program.cases() {
        for armed in [Armed::Not, Armed::Fully] {
            assert_eq!(program.run(&case, armed), None, "{case}, armed {armed:?}");
        }
    }
}

#[test]
fn a_program_may_have_its_own_malloc() {
    never_faults(&Program::build("-O2 -fno-builtin own_malloc.c"));
}

#[test]
fn a_program_may_load_plugins() {
    let folder = Folder::new();
    for kind in ["AWAITS_THREAD", "MENTIONS_ABSENT", "THROWS"] {
        folder.compile(&format!("-O2 -fPIC -shared -D{kind} plugin.cpp -o {kind}.so"));
    }
    never_faults(&folder.build("-O2 -D_GNU_SOURCE -rdynamic plugins.c"));
}

#[test]
fn no_check_takes_correct_code_for_a_fault() {
    for flags in ["-O0", "-O2 -static-libgcc -static-libstdc++"] {
        never_faults(&Program::build(&format!("{flags} ordinary.cpp namesakes.cpp")));
    }
}
