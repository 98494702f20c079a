//! `cordon cc` does what build systems expect of a compiler.

use std::fs;
use std::process::Command;

use cordon_compiler::Error;
use cordon_native::{BugName, Class, Sites};

use crate::rig::{Armed, Folder, Program, absent_key, succeeds};

const LIBRARY: &str = "
    #include <stdlib.h>
    char *make(void) { return malloc(8); }
    int fill(long count) {
        volatile char *block = make();
        while (count--) block[count] = 1;
        return block[0];
    }";

fn with_library() -> Folder {
    let folder = Folder::new();
    folder.write("fill.c", LIBRARY);
    folder.write("fill.map", "{ global: fill; local: *; };");
    folder.compile(
        "-O2 -fPIC -shared -Wl,-z,defs -Wl,--version-script=fill.map fill.c -o libfill.so",
    );
    folder
}

#[test]
fn a_library_that_is_loaded_later_is_armed_too() {
    let folder = with_library();
    let sites = Sites::read(&fs::read(folder.path("libfill.so")).unwrap()).unwrap();
    folder.write(
        "loader.c",
        r#"#include <dlfcn.h>
        #include "probe.h"
        CASE(loads) {
            dlclose(dlopen("./libfill.so", RTLD_NOW));
            probe_arm();
            ((int (*)(long))dlsym(dlopen("./libfill.so", RTLD_LAZY), "fill"))(9);
        }"#,
    );
    let program = folder.build("-O2 -no-pie -fno-pie loader.c");
    let name = program.name_of("loads");
    assert_eq!((name.class, &*sites.get(name.object).unwrap().function), (Class::Bounds, "make"));
    assert_eq!(program.run("loads", Armed::For(name)).unwrap().name, name);
}

#[test]
fn a_library_runs_in_a_program_with_no_runtime() {
    let folder = with_library();
    folder.write("user.c", "int fill(long); int main(void) { return fill(8) != 1; }");
    folder.run("clang-19 user.c -L. -lfill -Wl,-rpath,$ORIGIN -o user");
    folder.run(folder.path("user").to_str().unwrap());
}

#[test]
fn each_mode_of_the_compiler_is_quiet() {
    let folder = Folder::new();
    folder.write("main.c", "#include <stdio.h>\nint main(void) { return puts(\"hello\") < 0; }\n");
    folder.write("start.S", ".text\n.section .note.GNU-stack,\"\",@progbits\n");
    folder.write("arguments", "-c main.c -o from-file.o");
    let lines = [
        "--version",
        "-E main.c",
        "-MM main.c",
        "-std=c89 -pedantic -Wextra -c main.c",
        "-S main.c",
        "-fsyntax-only main.c",
        "-c start.S",
        "@arguments",
        "-c -MD main.c",
        "-r main.o start.o -o both.o",
        "-no-pie -nostdlib -Wl,-r main.o -o partial.o",
        "partial.o -o whole",
        "-nostartfiles -Wl,-shared start.o -o start.so",
        "-fsanitize=address -fno-sanitize=all -c main.c",
        "-x c main.c -o direct",
        "-o dashes -- main.c",
        "both.o -fuse-ld=lld-19 -o linked",
    ];
    for line in lines {
        let output = folder.compile(&format!("-Wall -Werror {line}"));
        assert_eq!(String::from_utf8_lossy(&output.stderr), "", "{line}");
    }
    for program in ["direct", "dashes", "linked"] {
        assert_eq!(folder.run(folder.path(program).to_str().unwrap()).stdout, b"hello\n");
    }
}

#[test]
fn the_same_source_gives_the_same_program_in_any_folder() {
    let [first, second] = [(); 2].map(|()| {
        let program = Folder::new().build("-O2 bugs.c allocators.c");
        fs::read(program.0.path("program")).unwrap()
    });
    assert!(first == second);
}

#[test]
fn a_configure_script_finds_that_it_needs_openssl() {
    let folder = Folder::new();
    folder.write("conftest.c", "char SSL_read(void); int main(void) { return SSL_read(); }");
    assert!(!folder.compiler("conftest.c").unwrap().output().unwrap().status.success());
    folder.compile("conftest.c -Wl,--as-needed -lssl");
}

#[test]
fn what_cannot_work_is_refused() {
    let folder = Folder::new();
    assert!(matches!(folder.compiler("-static probe.c"), Err(Error::Static)));
    assert!(matches!(folder.compiler("-fuse-ld=gold probe.c"), Err(Error::Gold)));
    assert!(matches!(
        folder.compiler("-c -fsanitize=undefined,address bugs.c"),
        Err(Error::Sanitizer(_))
    ));
    folder.write("flags", "-fsanitize=address");
    assert!(matches!(folder.compiler("-c @flags bugs.c"), Err(Error::Sanitizer(_))));
    for script in ["ONE { global: api_*; local: *; };", "ONE { global: *; };"] {
        folder.write("named.map", script);
        assert!(matches!(
            folder.compiler("-Wl,--version-script=named.map probe.c"),
            Err(Error::VersionScript(_))
        ));
    }
    folder.write("service.toml", "allocators = [{ function = 3 }]");
    assert!(matches!(folder.compiler("-c bugs.c"), Err(Error::Service { .. })));
}

#[test]
fn a_version_script_does_not_hide_the_runtime() {
    let folder = with_library();
    folder.write("exports", "/* Only these. */ { global: api_*; local: *; };");
    folder.write(
        "user.c",
        r#"#include <string.h>
        #include "probe.h"
        int fill(long);
        CASE(overruns) { fill(9); }
        CASE(grows) { opaque(realloc(opaque(strdup(opaque("a"))), 99)); }"#,
    );
    let program =
        folder.build("user.c -rdynamic -L. -lfill -Wl,--version-script,exports,-rpath,$ORIGIN");
    assert_eq!(program.name_of("overruns").class, Class::Bounds);
    assert_eq!(program.run("grows", Armed::Not), None);
}

#[test]
fn a_version_script_leaves_the_program_one_heap() {
    for script in ["{ global: main; local: *; };", "{ global: *; };"] {
        let folder = Folder::new();
        folder.write("exports", script);
        folder.write(
            "user.c",
            r#"#include <string.h>
            #include "probe.h"
            CASE(zeroed) { ((char *)opaque(calloc(1, 8)))[8] = 1; }
            CASE(grows) { opaque(realloc(opaque(strdup(opaque("a"))), 99)); }"#,
        );
        let program = folder.build("user.c -Wl,--version-script=exports");
        assert_eq!(program.name_of("zeroed").class, Class::Bounds, "{script}");
        assert_eq!(program.run("grows", Armed::Not), None, "{script}");
    }
}

/// A unit of 0.2.0 calls `cordon_unit_loaded`, and its runtime has `cordon_poll` but no `cordon_unit_added`.
#[test]
fn a_mix_with_an_earlier_releases_code_is_refused_at_start() {
    let folder = with_library();
    folder.write("user.c", "int fill(long); int main(void) { return fill(8) != 1; }");
    folder.write("runtime.c", "void cordon_poll(void) {}");
    folder.write(
        "unit.c",
        "void cordon_unit_loaded(void *);
        __attribute__((constructor)) static void announce(void) { static long unit[16]; cordon_unit_loaded(unit); }",
    );
    folder.run("clang-19 -fPIC -shared unit.c -o libunit.so");
    let line = "user.c -L. -lfill -Wl,-rpath,$ORIGIN,--no-as-needed";
    folder.compile(&format!("{line} -o unmixed"));
    folder.compile(&format!("{line} -lunit -o old_library"));
    folder.run(&format!("clang-19 {line} -rdynamic runtime.c -o old_program"));
    succeeds(&mut Command::new(folder.path("unmixed")));
    for mix in ["old_library", "old_program"] {
        let output = Command::new(folder.path(mix)).output().unwrap();
        assert!(!output.status.success(), "{mix}");
        assert!(
            String::from_utf8_lossy(&output.stderr).contains("an earlier `cordon cc`"),
            "{mix}"
        );
    }
}

#[test]
fn a_programs_own_function_is_taken_from_its_archive() {
    let folder = Folder::new();
    folder.write("own.c", "long signal(int number, long handler) { return 7; }");
    folder.write("main.c", "long signal(int, long); int main(void) { return signal(2, 0) != 7; }");
    folder.compile("-w -c own.c");
    folder.run("ar rc libown.a own.o");
    folder.compile("-w main.c libown.a -o main");
    folder.run(folder.path("main").to_str().unwrap());
}

#[test]
fn older_c_compiles_unless_warnings_are_errors() {
    let folder = Folder::new();
    folder.write("old.c", "main() { return !getpid(); }");
    folder.compile("-c old.c");
    assert!(!folder.compiler("-Werror -c old.c").unwrap().output().unwrap().status.success());
}

#[test]
fn a_preloaded_allocator_is_refused_at_start() {
    let folder = Folder::new();
    folder.write(
        "rival.c",
        "void *__libc_malloc(long);
        void *malloc(long bytes) { return __libc_malloc(bytes); }
        void *_Znwm(long bytes) { return __libc_malloc(bytes); }",
    );
    folder.run("clang-19 -w -fPIC -shared rival.c -o rival.so");
    folder.write("main.cpp", "int main() { return !new int; }");
    folder.compile("main.cpp -o main");
    succeeds(&mut Command::new(folder.path("main")));
    let output = Command::new(folder.path("main"))
        .env("LD_PRELOAD", folder.path("rival.so"))
        .output()
        .unwrap();
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("LD_PRELOAD")
    );
}

#[test]
fn a_librarys_global_is_checked_in_a_position_dependent_program() {
    let folder = Folder::new();
    folder.write("shared.c", "char motto[24];");
    folder.compile("-fPIC -shared shared.c -o libshared.so");
    folder.write(
        "user.c",
        "#include \"probe.h\"\nextern char motto[];\nCASE(overruns) { ((char *)opaque(motto))[24] = 1; }",
    );
    let program = folder.build("-no-pie -fno-pie user.c -L. -lshared -Wl,-rpath,$ORIGIN");
    assert_eq!(program.name_of("overruns").class, Class::Bounds);
}

#[test]
fn a_callee_may_only_jump_through_a_null_hook() {
    let folder = Folder::new();
    folder.write("hook.c", "void (*hook)(void); void run_hook(void) { hook(); }");
    folder.run("clang-19 -O2 -c hook.c");
    folder.write(
        "main.c",
        "void run_hook(void); int main(int count, char **words) { if (count > 1) run_hook(); }",
    );
    folder.compile("-O2 -fPIC main.c hook.o -o main");
    folder.run(folder.path("main").to_str().unwrap());
}

#[test]
fn the_linker_drops_an_unused_function() {
    let folder = Folder::new();
    folder.write(
        "main.c",
        "char *absent(void); void unused(void) { ++*absent(); } int main(void) {}",
    );
    let line = "-ffunction-sections -Wl,--gc-sections main.c";
    folder.run(&format!("clang-19 {line}"));
    let linked = folder.compiler(line).unwrap().output().unwrap();
    assert!(linked.status.success(), "the link fails");
}

#[test]
fn a_wrapped_read_reaches_its_wrapper() {
    let folder = Folder::new();
    folder.write(
        "main.c",
        "long read(int, void *, long), __wrap_read(void);
        int main(void) { char byte; return read(-1, &byte, 1) != 7; }",
    );
    folder.write("wrapper.c", "long __wrap_read(void) { return 7; }");
    let line = "-w main.c wrapper.c -Wl,--wrap=read -o";
    folder.run(&format!("clang-19 {line} plain"));
    folder.compile(&format!("{line} checked"));
    let works = |name| Command::new(folder.path(name)).status().unwrap().success();
    assert!(works("plain"));
    assert!(works("checked"), "the wrapper is bypassed");
    folder.compile("-c wrapper.c");
    folder.run("ar rcs wrapper.a wrapper.o");
    folder.compile("-w main.c wrapper.a -Wl,--wrap,read,--wrap=recv -o archived");
    assert!(works("archived"));
}

#[test]
fn collecting_sections_loses_no_fault_and_none_of_the_programs_tables() {
    let folder = Folder::new();
    folder.write(
        "table.c",
        r#"#include "probe.h"
        __attribute__((used, section("table"))) static int row = 7;
        extern int __start_table[];
        __attribute__((constructor)) static void walk(void) { EXPECT(*__start_table == 7); }"#,
    );
    let line = "-O2 bugs.c allocators.c";
    let whole = Program::build(line);
    let collected = folder
        .build(&format!("{line} table.c -ffunction-sections -fdata-sections -Wl,--gc-sections"));
    for case in whole.cases() {
        assert_eq!(collected.name_of(&case), whole.name_of(&case), "{case}");
    }
}

#[test]
fn a_librarys_variable_may_have_the_name_of_a_wrapper() {
    let folder = Folder::new();
    folder.write(
        "counts.c",
        "int clone, select = 1, prctl; int count(void) { return ++clone + ++select + ++prctl; }",
    );
    folder.write(
        "main.c",
        "extern int clone; int count(void); int main(void) { return count() != 4 || clone != 1; }",
    );
    folder.write("hidden.map", "{ local: *; };");
    folder.run("clang-19 -shared -fPIC counts.c -o libcounts.so");
    for line in
        ["libcounts.so", "-L. -lcounts", "-Wl,-L,.,-l,:libcounts.so,--version-script=hidden.map"]
    {
        folder.compile(&format!("main.c {line} -Wl,-rpath,$ORIGIN -o main"));
        assert!(Command::new(folder.path("main")).status().unwrap().success(), "{line}");
    }
}

#[test]
fn the_linker_drops_an_unused_table_and_the_others_stay_checked() {
    for flags in ["", "-fPIC -O2", "-fno-pie -no-pie -O2"] {
        let folder = Folder::new();
        folder.write("unused.c", "void absent(void); void (*const unused[])(void) = {absent};");
        folder
            .write("words.c", r#"const char *words[] = {"one", "two"}, *const fixed[] = {"six"};"#);
        folder.write(
            "main.c",
            r#"#include "probe.h"
            extern const char *words[], *const fixed[];
            static void *own[] = {own};
            CASE(fits) { opaque(words[number(1)]), opaque(fixed[number(0)]), opaque(((void **)opaque(own))[0]); }
            CASE(past_words) { opaque(words[number(2)]); }
            CASE(past_fixed) { opaque(fixed[number(1)]); }
            CASE(past_own) { opaque(((void **)opaque(own))[1]); }"#,
        );
        let compiled = flags.replace("-no-pie", "");
        folder.compile(&format!("{compiled} -fdata-sections -r unused.c words.c -o both.o"));
        let program =
            folder.build(&format!("{flags} -fdata-sections -Wl,--gc-sections both.o main.c"));
        assert_eq!(program.run("fits", Armed::Fully), None);
        for table in ["words", "fixed", "own"] {
            let case = format!("past_{table}");
            let name = program.name_of(&case);
            assert_eq!(program.sites().get(name.object).unwrap().variable.as_deref(), Some(table));
            let by_object = Armed::For(BugName { site: absent_key(), ..name });
            assert!(program.run(&case, by_object).is_some(), "{case} with {flags}");
        }
    }
}

#[test]
fn position_independent_code_and_libraries_reach_their_wrappers() {
    let folder = Folder::new();
    folder.write(
        "user.c",
        r#"#include <stdio.h>
        #include <unistd.h>
        int is_wrapped(void) { char byte; return read(-1, &byte, 1) == 7; }
        int formats(char *text) { return snprintf(text, 9, "%d %d %d %d %f", 1, 2, 3, 4, 5.0) == 7; }"#,
    );
    folder.write(
        "wrapper.c",
        "long __wrap_read(void) { return 7; }
        int __wrap_snprintf(char *to, long room, char *format, int a, int b, int c, int d, double e) { return c + d * (e == 5); }",
    );
    let cases = |more| {
        format!(
            "#include \"probe.h\"\nint is_wrapped(void), formats(char *);\nCASE(calls) {{ EXPECT(is_wrapped() {more}); }}"
        )
    };
    folder.write("main.c", &cases("&& formats((char[9]){0})"));
    folder.write("reader.c", &cases(""));
    let wraps = "-O2 -fPIC user.c wrapper.c -Wl,--wrap=read,--wrap=recv";
    folder.compile(&format!("-w {wraps},--wrap=snprintf -shared -Wl,-z,defs -o libuser.so"));
    let mut program = Program(folder);
    for line in ["main.c -L. -luser -Wl,-rpath,$ORIGIN".to_owned(), format!("reader.c {wraps}")] {
        program = program.0.build(&line);
        for armed in [Armed::Not, Armed::Fully] {
            assert_eq!(program.run("calls", armed), None, "{line}");
        }
    }
}

#[test]
fn a_running_function_is_not_handed_the_addresses_of_its_own_fields() {
    let lines = |calls: usize| {
        let folder = Folder::new();
        let fill = "{ struct wide each; lend(&each); while (more()) each.last = more(), lend(&each.last); }\n";
        let source = format!(
            "struct wide {{ long first, last; }}; void lend(void *); long more(void);
            int main(void) {{ while (more()) {{ {} }} }}",
            fill.repeat(calls)
        );
        folder.write("long.c", &source);
        folder.compile("-O2 -S -emit-llvm long.c -o -").stdout.split(|it| *it == b'\n').count()
    };
    let (short, long) = (lines(50), lines(100));
    assert!(long < short * 22 / 10, "twice the source takes {long} lines for {short}");
}

#[test]
fn a_wrapper_is_taken_from_an_archive() {
    let folder = Folder::new();
    folder.write("reader.c", "long __wrap_read(void) { return 7; }");
    folder.write(
        "counter.c",
        "int count; void *__real_malloc(long);
        void *__wrap_malloc(long bytes) { return count++, __real_malloc(bytes); }",
    );
    folder.write("reads.c", "long read(); int main(void) { return read(-1, 0, 0) != 7; }");
    folder.write(
        "allocates.c",
        "#include <stdlib.h>\nint main(void) { void *volatile block = malloc(1); }",
    );
    // An object from an earlier `cordon cc` names only the stand-in.
    folder.run("clang-19 -w -c reader.c counter.c");
    folder.run("clang-19 -w -c -Dread=cordon_logged_read reads.c -o earlier.o");
    folder.run("ar rcs libmocks.a reader.o counter.o");
    let mut broken = Vec::new();
    for linker in ["bfd", "lld-19"] {
        for files in [
            "reads.c libmocks.a -Wl,--wrap=read,--wrap=recv",
            "earlier.o -L. -lmocks -Wl,--wrap=read",
            "allocates.c libmocks.a -Wl,--wrap=malloc",
        ] {
            let line = format!("-w -O2 -fuse-ld={linker} {files}");
            folder.compile(&line);
            if !Command::new(folder.path("a.out")).status().unwrap().success() {
                broken.push(line);
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn a_table_in_its_own_section_survives_an_assemblers_text() {
    let folder = Folder::new();
    folder.write(
        "table.c",
        r#"const char *words[] = {"", ""}; int main(int count, char **all) { return *words[count]; }"#,
    );
    folder.compile("-fdata-sections -S table.c");
    for line in ["table.s", "-save-temps table.c", "-fno-integrated-as table.c"] {
        folder.compile(&format!("-fdata-sections {line}"));
        succeeds(&mut Command::new(folder.path("a.out")));
    }
}
