//! Tests what a real server's build needs: its own flags, system calls, and casts.

mod common;

use std::fs;
use std::path::Path;

use cordon_sandbox::build;
use serde_json::json;

const HARNESS: &str = "int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size)";

fn write(service: &Path, file: &str, text: &str) {
    let path = service.join(file);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, text).unwrap();
}

fn set_sources(service: &Path, sources: &[&str]) {
    let config = format!("name = 'test'\nsources = {sources:?}\nmax_request_bytes = 99\n");
    write(service, "service.toml", &config);
}

/// A service of three files that give one macro different values, as built in `build/`.
fn recorded_service(limit: u8) -> tempfile::TempDir {
    let harness =
        format!("int a(void), b(void);\n{HARNESS} {{ return size ? data[a() + b()] : 0; }}");
    let dir = common::folder(&harness, &[]);
    set_sources(dir.path(), &["harness.c", "lib/a.c", "lib/b.c"]);
    common::configure(dir.path(), common::AMPLE_BUDGET);
    common::configure(dir.path(), "compile_commands = 'build/compile_commands.json'");
    write(dir.path(), "build/made here/config.h", "static char *where = __FILE__;\n#define ONE 1");
    write(dir.path(), "lib/a.c", "#include <config.h>\nint a(void) { return N * ONE + !*where; }");
    write(dir.path(), "lib/b.c", "int b(void) { int inline = N; return inline * sizeof TEXT; }");
    record(dir.path(), limit);
    dir
}

fn record(service: &Path, limit: u8) {
    let (directory, b) = (service.join("build"), service.join("lib/b.c"));
    let include = format!("-isystem{}/made here", directory.display());
    let database = json!([
        {"directory": directory, "file": "../lib/a.c",
         "arguments": ["gcc", include, "-D", format!("N={limit}"), "-march=native", "-fgcse", "-c", "../lib/a.c"]},
        {"directory": directory, "file": b,
         "command": r#"cc -std=c89 -Werror -DN=1 "-DTEXT=\"a b\"" -MD -MF b.d -o b.o -c ../lib/b.c"#},
        {"directory": "/gone", "file": "other.cc", "command": "c++ other.cc"},
    ]);
    write(service, "build/compile_commands.json", &database.to_string());
}

#[test]
fn each_source_gets_its_recorded_flags_in_any_folder() {
    let [here, there] = [2, 2].map(recorded_service);
    assert_eq!(build(here.path()).unwrap().digest, build(there.path()).unwrap().digest);
    for limit in [2, 3] {
        record(here.path(), limit);
        let (program, index) = (common::load(here.path()), usize::from(limit) + 4);
        let faults = [index, index + 1].map(|size| common::bugs(&program, &vec![0; size]).len());
        assert_eq!(faults, [1, 0]);
    }
    record(here.path(), 2);
    fs::copy(
        here.path().join("build/compile_commands.json"),
        there.path().join("build/compile_commands.json"),
    )
    .unwrap();
    // The compilation database still applies after the service has moved, and the headers in the
    // new folder are the ones used.
    let digest = build(there.path()).unwrap().digest;
    assert_eq!(digest, build(here.path()).unwrap().digest);
    write(there.path(), "build/made here/config.h", "static char *where = \"\";\n#define ONE 2");
    assert_ne!(build(there.path()).unwrap().digest, digest);

    write(there.path(), "build/compile_commands.json", "[]");
    assert!(build(there.path()).unwrap_err().to_string().contains("none of `sources`"));
}

#[test]
fn other_files_in_the_build_folder_are_left_alone() {
    let dir = common::folder(&format!("{HARNESS} {{ return 0; }}"), &[]);
    let lookalike = format!("{}.module", "0".repeat(64));
    let theirs = ["kernel.module", &lookalike, "stamp.json", "stamp.new", "objects/a.o"];
    theirs.iter().for_each(|file| write(dir.path(), &format!("build/{file}"), file));
    build(dir.path()).unwrap();
    for file in theirs {
        assert_eq!(fs::read_to_string(dir.path().join("build").join(file)).unwrap(), file);
    }
}

#[test]
fn a_call_of_the_wrong_type_works_as_on_x86_64() {
    let source = include_str!("cases/casts.c");
    let dir = common::folder(source, &[]);
    let requests: Vec<_> = common::lines_with(source, "CASE(").map(|line| vec![line]).collect();
    let program = common::load(dir.path());
    for request in &requests {
        let outcome = common::outcome(&program, request);
        assert!(outcome.bugs.len() == 1 && !outcome.is_unfinished(), "line {}", request[0]);
    }
    if cfg!(target_arch = "x86_64") {
        assert!(common::Native::unoptimized(dir.path()).faults(&requests).iter().all(|it| *it));
    }
}

#[test]
fn a_harness_may_set_itself_up_as_a_server_and_no_system_call_hides_a_fault() {
    let source = include_str!("cases/server.c");
    let program = common::load(common::folder(source, &[b"x"]).path());
    // What is sent is checked like any other read.
    assert_eq!([&b"1234"[..], b"12345"].map(|it| common::bugs(&program, it).len()), [0, 1]);
    for request in [b"f", b"s"] {
        assert_ne!(common::verdict(&program, &[], request), common::Verdict::Allow);
    }
}
