//! Each way to overrun each kind of object is found, whatever else the function does with the object.

use std::fmt::Write;

use cordon_native::{BugName, Class};

use crate::rig::{Armed, Folder, absent_key};

/// Each declares `OBJECT`, which has 24 bytes.
const OBJECTS: [(&str, &str, &str); 5] = [
    ("array", "char own[24] = {0};", "own"),
    ("record", "struct { long a, b, c; } own = {0};", "((char *)&own)"),
    ("sized", "char own[number(24)]; memset(own, 0, 24);", "own"),
    ("global", "static char own[24];", "own"),
    ("block", "char *own = calloc(number(24), 1);", "own"),
];
/// Each touches the first `count` bytes.
const ACCESSES: [(&str, &str); 6] = [
    ("copy_in", "memcpy(OBJECT, other, count);"),
    ("copy_out", "OBJECT[number(0)] = 1; memcpy(other, OBJECT, count);"),
    ("move_in", "memmove(OBJECT, other, count);"),
    ("fill", "memset(OBJECT, 1, count);"),
    ("loop", "for (long at = 0; at < count; at++) OBJECT[at] = other[at];"),
    ("text", "strncpy(OBJECT, other, count);"),
];
const OTHER_USES: [(&str, &str); 2] = [("kept", ""), ("lent", "opaque(OBJECT);")];

fn source() -> String {
    let mut source =
        "#include <string.h>\n#include \"probe.h\"\nchar other[64];\nlong count;\n".to_owned();
    for (object, declaration, address) in OBJECTS {
        for (access, statement) in ACCESSES {
            for (other_use, last) in OTHER_USES {
                let name = format!("{access}_{other_use}_{object}");
                let body = format!("{declaration} {statement} number(OBJECT[number(0)]); {last}");
                let body = body.replace("OBJECT", address);
                writeln!(
                    source,
                    "APART void {name}(void) {{ {body} }}
                    CASE({name}_fits) {{ count = 24; {name}(); }}
                    CASE({name}_overruns) {{ count = 40; {name}(); }}"
                )
                .unwrap();
            }
        }
    }
    source
}

#[test]
fn every_kind_of_overrun_is_found_and_then_stopped() {
    for flags in ["-O0", "-O2", "-O2 -D_FORTIFY_SOURCE=2"] {
        let folder = Folder::new();
        folder.write("overruns.c", &source());
        let program = folder.build(&format!("{flags} overruns.c"));
        for name in program.cases().iter().filter_map(|case| case.strip_suffix("_fits")) {
            assert_eq!(program.run(&format!("{name}_fits"), Armed::Fully), None, "{name} {flags}");
            let case = format!("{name}_overruns");
            let bug = program.name_of(&case);
            let stopped = program.run(&case, Armed::For(bug)).map(|fault| fault.name);
            assert_eq!((bug.class, stopped), (Class::Bounds, Some(bug)), "{name} {flags}");
        }
    }
}

#[test]
fn a_call_with_no_prototype_is_checked() {
    let folder = Folder::new();
    folder.write(
        "old.c",
        "#include \"probe.h\"\nCASE(reads) { read(open(\"/dev/zero\", 0), malloc(8), 9); }",
    );
    assert_eq!(folder.build("-O2 old.c").name_of("reads").class, Class::Bounds);
}

#[test]
fn no_disguise_slips_past_a_signature() {
    for line in ["-O0 disguises.c", "-O2 -D_FORTIFY_SOURCE=2 disguises.c", "-O2 disguises.cpp"] {
        let program = Folder::new().build(line);
        for (case, extent) in [("appending_plainly", 402), ("sorting_plainly", 8)] {
            if line.ends_with(".c") {
                let fault = program.run(case, Armed::Fully).unwrap();
                assert_eq!((fault.write, fault.extent), (true, extent), "{case}, {line}");
            }
        }
        for case in program.cases() {
            let bug = program.name_of(&format!("{}_plainly", case.split('_').next().unwrap()));
            let fault = program.run(&case, Armed::For(bug));
            let wanted = (!case.ends_with("_rightly")).then_some(bug);
            assert_eq!(fault.map(|fault| fault.name), wanted, "{case}, {line}");
        }
    }
}

/// A program that measures its stack gets no such room, and an overrun there may end its worker.
#[test]
fn arrays_get_room_although_a_byte_of_data_is_lent_by_its_address() {
    let folder = Folder::new();
    folder.write(
        "lender.c",
        r#"#include "probe.h"
        void cordon_contain_enable(bool);
        void encode(char **field, char kind) { char byte = kind; *field = &byte; opaque(field); }
        APART static long depth_under(const char *top) { char name[32]; return opaque(name), top - probe_stack_pointer(); }
        CASE(has_room) { cordon_contain_enable(true); EXPECT(depth_under(probe_stack_pointer()) > 32 << 10); }"#,
    );
    assert_eq!(folder.build("-O2 lender.c").run("has_room", Armed::Fully), None);
}

#[test]
fn another_bugs_signature_leaves_a_fortified_read_its_bound() {
    let program = Folder::new().build("-O2 -D_FORTIFY_SOURCE=2 disguises.c");
    for armed in [Armed::Not, Armed::For(program.name_of("size_plainly"))] {
        assert!(!program.passes("fortified_and_long", armed), "{armed:?}");
    }
}

#[test]
fn a_large_function_is_armed_while_it_runs() {
    let settings = r#"settings["key"] = std::string("value") + std::to_string(number(7));"#;
    let source = format!(
        r#"#include <map>
        #include <string>
        #include "probe.h"
        APART static void serve(long at) {{
            std::map<std::string, std::string> settings;
            char name[24] = "ada";
            {}
            probe_arm();
            EXPECT(name[number(1)] == 'd' && settings["key"] == "value7");
            static_cast<volatile char *>(opaque(name))[at] = 0;
        }}
        LATE_CASE(fits) {{ serve(number(23)); }}
        LATE_CASE(overruns) {{ serve(number(24)); }}"#,
        settings.repeat(140)
    );
    let folder = Folder::new();
    folder.write("large.cpp", &source);
    let program = folder.build("-O0 large.cpp");
    assert_eq!(program.run("fits", Armed::Fully), None);
    assert!(program.run("overruns", Armed::For(program.name_of("overruns"))).is_some());
}

#[test]
fn a_running_function_is_armed_and_still_knows_its_caller() {
    for flag in ["-O0", "-O2"] {
        let folder = Folder::new();
        folder.write(
            "caller.c",
            r#"#include "probe.h"
            static void *volatile caller;
            LATE_CASE(overruns) {
                caller = __builtin_return_address(0);
                probe_arm();
                EXPECT(caller == __builtin_return_address(0));
                ((volatile char *)opaque(malloc(8)))[8] = 0;
                EXPECT(caller == __builtin_return_address(0));
            }"#,
        );
        assert_eq!(
            folder.build(&format!("{flag} caller.c")).name_of("overruns").class,
            Class::Bounds
        );
    }
}

#[test]
fn a_running_function_is_armed_and_still_has_its_variable_arguments() {
    for flag in ["-O0", "-O2"] {
        let folder = Folder::new();
        folder.write(
            "variadic.c",
            r#"#include <stdarg.h>
            #include "probe.h"
            APART static void serve(long at, ...) {
                for (long turn = 0; turn < number(3); turn++) {
                    if (turn == 1) probe_arm();
                    va_list rest;
                    va_start(rest, at);
                    for (int each = 1; each <= 7; each++) EXPECT(va_arg(rest, int) == each);
                    EXPECT(va_arg(rest, double) == 0.5);
                    va_end(rest);
                    ((volatile char *)opaque(malloc(8)))[turn == 2 ? at : 0] = 0;
                }
            }
            LATE_CASE(fits) { serve(7, 1, 2, 3, 4, 5, 6, 7, 0.5); }
            LATE_CASE(overruns) { serve(8, 1, 2, 3, 4, 5, 6, 7, 0.5); }"#,
        );
        let program = folder.build(&format!("{flag} variadic.c"));
        assert_eq!(program.run("fits", Armed::Fully), None);
        assert!(program.run("overruns", Armed::For(program.name_of("overruns"))).is_some());
    }
}

#[test]
fn the_library_is_checked_through_a_pointer_from_elsewhere() {
    let calls = [
        ("sprintf", r#"name, "%*d", (int)count - 1, 1"#),
        ("snprintf", r#"name, count, "%20d", 1"#),
        ("read", "fileno(zeros), name, count"),
        ("pread", "fileno(zeros), name, count, 0"),
        ("write", "fileno(zeros), name, count"),
        ("writev", "fileno(zeros), &(struct iovec){name, count}, 1"),
        ("fread", "name, count, 1, zeros"),
        ("fwrite", "name, count, 1, zeros"),
        ("explicit_bzero", "name, count"),
        ("strlen", "memset(name, 'a', count - 1)"),
        ("strnlen", "memset(name, 'a', 8), count"),
        ("strdup", "memset(name, 'a', count - 1)"),
        ("strcmp", r#"memset(name, 'a', count - 1), "aaaaaaaaa""#),
        ("strcasecmp", r#"memset(name, 'a', count - 1), "AAAAAAAAA""#),
        ("memcmp", r#"name, "aaaaaaaaa", count"#),
        ("strncmp", r#"memset(name, 'a', 8), "aaaaaaaaa", count"#),
        ("strncasecmp", r#"memset(name, 'a', 8), "AAAAAAAAA", count"#),
    ];
    let headers = ["dlfcn.h", "stdio.h", "string.h", "sys/uio.h", "unistd.h", "probe.h"];
    let mut source = headers.map(|it| format!("#include \"{it}\"\n")).concat();
    for (callee, arguments) in calls {
        writeln!(
            source,
            r#"APART static void by_{callee}(long count) {{
                char *name = opaque(calloc(8, 1));
                FILE *zeros = fopen("/dev/zero", "r+");
                ((__typeof__(&{callee}))dlsym(RTLD_DEFAULT, "{callee}"))({arguments});
            }}
            CASE({callee}_fits) {{ by_{callee}(number(8)); }}
            CASE({callee}_overruns) {{ by_{callee}(number(9)); }}"#
        )
        .unwrap();
    }
    for flags in ["-O0", "-O2 -D_FORTIFY_SOURCE=2"] {
        let folder = Folder::new();
        folder.write("pointers.c", &source);
        let program = folder.build(&format!("{flags} pointers.c"));
        for (callee, _) in calls {
            assert_eq!(program.run(&format!("{callee}_fits"), Armed::Fully), None);
            let case = format!("{callee}_overruns");
            assert!(
                program.run(&case, Armed::For(program.name_of(&case))).is_some(),
                "{case} {flags}"
            );
        }
    }
}

#[test]
fn sprintf_is_checked_through_a_pointer() {
    let folder = Folder::new();
    folder.write(
        "printer.c",
        r#"#include <stdio.h>
        #include "probe.h"
        APART static void print(bool by_pointer) {
            char *name = opaque(malloc(8));
            number(by_pointer ? ((__typeof__(&sprintf))opaque((void *)sprintf))(name, "%9d", 1) : sprintf(name, "%9d", 1));
        }
        CASE(directly) { print(number(false)); }
        CASE(by_pointer) { print(number(true)); }"#,
    );
    let program = folder.build("-O2 printer.c");
    assert!(program.run("by_pointer", Armed::For(program.name_of("directly"))).is_some());
}

#[test]
fn an_array_is_checked_after_a_yield_by_a_jump() {
    for flags in ["-O0", "-O2", "-O2 -fPIC"] {
        let program = Folder::new().build(&format!("{flags} yields.c"));
        let bug = program.name_of("array_plainly");
        for case in program.cases() {
            for armed in [Armed::Fully, Armed::For(bug)] {
                let wanted = (!case.ends_with("_rightly")).then_some(bug);
                assert_eq!(program.run(&case, armed).map(|it| it.name), wanted, "{case}, {flags}");
            }
        }
    }
}

#[test]
fn a_running_loop_gives_bounds_to_the_arrays_that_it_made_while_dormant() {
    let mut source = r#"#include <alloca.h>
        #include "probe.h"
        static char *volatile buffer;
        APART static void handle(long at) { buffer[at] = 0; }
        APART static void handle_last(long turn, long at) { handle(turn == 2 ? at : 0); }"#
        .to_owned();
    let arrays = ["char own[24]", "char own[number(24)]", "char *own = alloca(number(24))"];
    for (number, array) in arrays.iter().enumerate() {
        writeln!(
            source,
            "APART static void serve_{number}(long at) {{
                {array};
                buffer = own;
                for (long turn = 0; turn < number(3); turn++) probe_arm(), handle_last(turn, at);
            }}
            LATE_CASE(fits_{number}) {{ serve_{number}(number(23)); }}
            LATE_CASE(overruns_{number}) {{ serve_{number}(number(24)); }}"
        )
        .unwrap();
    }
    for flag in ["-O0", "-O2"] {
        let folder = Folder::new();
        folder.write("loops.c", &source);
        let program = folder.build(&format!("{flag} loops.c"));
        for number in 0..arrays.len() {
            assert_eq!(program.run(&format!("fits_{number}"), Armed::Fully), None);
            let case = format!("overruns_{number}");
            assert!(program.run(&case, Armed::For(program.name_of(&case))).is_some());
        }
    }
}

#[test]
fn a_crash_is_named_in_a_thread_that_starts_with_every_signal_blocked() {
    let folder = Folder::new();
    folder.write(
        "pool.c",
        r#"#include <pthread.h>
        #include <signal.h>
        #include "probe.h"
        static void *work(void *unused) { return *(void **)number(0x300000000000); }
        CASE(crashes) {
            pthread_attr_t attributes;
            pthread_t thread;
            sigset_t all;
            sigfillset(&all), pthread_attr_init(&attributes), pthread_attr_setsigmask_np(&attributes, &all);
            pthread_create(&thread, &attributes, work, NULL), pthread_join(thread, NULL);
        }"#,
    );
    let program = folder.build("-O2 -D_GNU_SOURCE pool.c");
    assert!(program.run("crashes", Armed::For(program.name_of("crashes"))).is_some());
}

#[test]
fn a_call_is_checked_on_another_threads_array() {
    for flags in ["-O0", "-O2"] {
        let program = Folder::new().build(&format!("{flags} lenders.c"));
        let bug = program.name_of("index_just");
        for case in program.cases() {
            for armed in [Armed::Fully, Armed::For(bug)] {
                let wanted = (!case.ends_with("_rightly")).then_some(bug.object);
                let found = program.run(&case, armed).map(|it| it.name.object);
                assert_eq!(found, wanted, "{case}, {flags}");
            }
        }
        let by_site = BugName { object: absent_key(), ..program.name_of("sprintf_just") };
        assert!(program.run("sprintf_just", Armed::For(by_site)).is_some(), "{flags}");
    }
}

#[test]
fn a_small_array_has_bounds_on_a_stack_from_the_heap() {
    for flags in ["-O0", "-O2"] {
        let program = Folder::new().build(&format!("{flags} heap_stacks.c"));
        for case in program.cases() {
            if case.ends_with("_rightly") {
                assert_eq!(program.run(&case, Armed::Fully), None, "{case}, {flags}");
                continue;
            }
            let bug = program.name_of(&case);
            let found = program.run(&case, Armed::For(bug)).map(|it| it.name);
            assert_eq!(found, Some(bug), "{case}, {flags}");
        }
    }
}
