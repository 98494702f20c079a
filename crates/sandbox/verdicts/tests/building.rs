//! Tests building and loading: what is reused, what is refused, and what the owner is told.

mod common;

use std::fs;
use std::path::Path;

use cordon_sandbox::cli::{self, CliCommand};
use cordon_sandbox::{Error, Program, build};

const HARNESS: &str = "int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size)";

fn refusal(source: &str, benign: &[&[u8]]) -> String {
    build(common::folder(source, benign).path()).unwrap_err().to_string()
}

fn files(folder: &Path, extension: &str) -> Vec<std::path::PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|found| found == extension)).collect()
}

#[test]
fn the_same_sources_give_the_same_module_in_any_folder_and_at_once() {
    let source = format!(
        "#include <assert.h>\n{HARNESS} {{ assert(size); return puts(__FILE__ __TIME__); }}"
    );
    let [here, there] = [(); 2].map(|()| common::folder(&source, &[b"x"]));
    let builds = std::thread::scope(|scope| {
        [&here, &here, &here, &there]
            .map(|dir| scope.spawn(|| build(dir.path())))
            .map(|b| b.join().unwrap().unwrap())
    });
    for built in &builds {
        assert_eq!(built.digest, builds[0].digest);
        assert_eq!(blake3::hash(&fs::read(&built.path).unwrap()), built.digest);
    }
}

#[test]
fn a_changed_header_or_benign_request_replaces_the_module() {
    let dir = common::folder(
        &format!("#include \"my limit.h\"\n{HARNESS} {{ return size ? data[LIMIT] : 0; }}"),
        &[],
    );
    let mut digests = std::collections::BTreeSet::new();
    for (file, text) in
        [("my limit.h", "#define LIMIT 0"), ("my limit.h", "#define LIMIT 1"), ("benign/new", "ab")]
    {
        fs::write(dir.path().join(file), text).unwrap();
        assert!(digests.insert(build(dir.path()).unwrap().digest));
    }
    assert_eq!(files(&dir.path().join("build"), "module").len(), 1);
}

#[test]
fn a_header_that_hides_another_or_a_sample_in_a_subfolder_replaces_the_module() {
    let source =
        format!("#include \"sysexits.h\"\n{HARNESS} {{ return size > 99 ? data[EX_USAGE] : 0; }}");
    let dir = common::folder(&source, &[]);
    fs::create_dir(dir.path().join("benign/more")).unwrap();
    let mut digests = std::collections::BTreeSet::from([build(dir.path()).unwrap().digest]);
    for (file, text) in [("sysexits.h", "#define EX_USAGE 1"), ("benign/more/new", "ab")] {
        fs::write(dir.path().join(file), text).unwrap();
        assert!(digests.insert(build(dir.path()).unwrap().digest), "{file}");
    }
}

#[test]
fn each_refusal_says_what_to_do() {
    assert!(refusal("int broken(", &[]).contains("harness.c:1:"));
    assert!(refusal("int other;", &[]).contains("LLVMFuzzerTestOneInput"));
    assert!(
        refusal(&format!("{HARNESS} {{ return parse(data); }}"), &[])
            .contains("undefined reference to `parse")
    );
    assert!(
        refusal(&format!("{HARNESS} {{ return 0; }}"), &[&[0; 65_537]])
            .contains("max_request_bytes")
    );

    let dir = common::folder("", &[]);
    for (config, advice) in [
        ("nme = 'x'", "unknown field"),
        ("name = 'a/b'\nsources = []\nmax_request_bytes = 1", "letters"),
    ] {
        fs::write(dir.path().join("service.toml"), config).unwrap();
        assert!(build(dir.path()).unwrap_err().to_string().contains(advice));
    }
    assert!(matches!(build(&dir.path().join("benign")), Err(Error::NotAService(_))));
}

#[test]
fn start_up_code_runs_and_sources_may_replace_the_library() {
    let source = format!(
        "static int ready;
         __attribute__((constructor)) static void first(void) {{ ready = 1; }}
         int LLVMFuzzerInitialize(int *count, char ***words) {{ return ready *= 2; }}
         int atoi(const char *text) {{ return ready; }}
         {HARNESS} {{ return data[atoi(0)]; }}"
    );
    let program = common::load(common::folder(&source, &[]).path());
    assert_eq!(
        [b"ab".as_slice(), b"abc"].map(|request| common::bugs(&program, request).len()),
        [1, 0]
    );
}

#[test]
fn a_new_service_builds_and_is_not_overwritten() {
    let parent = tempfile::tempdir().unwrap();
    let dir = parent.path().join("parcel");
    cli::run(CliCommand::New { dir: dir.clone() }).unwrap();
    assert!(cli::run(CliCommand::New { dir: dir.clone() }).is_err());
    let program = common::load(&dir);
    assert!(program.name() == "parcel" && !program.blocks_unchecked());
}

#[test]
fn a_damaged_copy_is_made_again_and_a_damaged_module_is_refused() {
    let (service, dir) = (common::sample_service("mailgate"), tempfile::tempdir().unwrap());
    let module = build(&service).unwrap().path;
    let attack = cordon_fixtures::service("mailgate").unwrap().attack("long-header", 0);
    let outcome = || Program::load(&module, dir.path()).unwrap().run(&attack).unwrap().bugs;
    let expected = outcome();
    let [head] = files(dir.path(), "head").try_into().unwrap();
    let mut flipped = fs::read(&head).unwrap();
    flipped[500] ^= 1;
    for damaged in [flipped, Vec::new()] {
        fs::write(&head, damaged).unwrap();
        assert_eq!(outcome(), expected);
    }

    let bytes = fs::read(&module).unwrap();
    for name in [module.file_name().unwrap(), "unnamed.module".as_ref()] {
        fs::write(dir.path().join(name), &bytes[..500]).unwrap();
        assert!(matches!(
            Program::load(&dir.path().join(name), dir.path()),
            Err(Error::BadBundle { .. })
        ));
    }
}

#[test]
fn a_module_that_tolerates_more_than_its_benign_requests_trip_is_refused() {
    let dir = common::folder(
        &format!("{HARNESS} {{ return data[size - 1] == '!' ? data[size] : 0; }}"),
        &[b"ab!"],
    );
    let mut bytes = fs::read(build(dir.path()).unwrap().path).unwrap();
    let request = bytes.windows(5).position(|window| window == b"\x01\x03ab!").unwrap();
    bytes[request + 4] = b'c';
    let forged = dir.path().join("forged.module");
    fs::write(&forged, bytes).unwrap();
    assert!(matches!(
        Program::load(&forged, dir.path()).unwrap().check_tolerance(),
        Err(Error::Tolerance(_))
    ));
}

#[test]
fn the_settings_of_the_first_release_still_work_and_those_for_its_proxy_get_a_warning() {
    let source = format!("{HARNESS} {{ return data[getc(fopen(\"app.conf\", \"r\")) - '0']; }}");
    let dir = common::folder(&source, &[b"abc"]);
    fs::write(dir.path().join("conf"), "2").unwrap();
    let settings = "include = []\ndefines = []\nallocators = []\nfiles = { 'app.conf' = 'conf' }\nunlisted = []
        session = true\nrequest = 'session'\nblock_unchecked = true\nshort_read_bytes = 0";
    common::configure(dir.path(), settings);
    let [session, request] = build(dir.path()).unwrap().warnings.try_into().unwrap();
    assert!(session.starts_with("`session`") && request.starts_with("`request`"));
    let program = common::load(dir.path());
    assert!(program.blocks_unchecked() && program.screen(b"ab").unwrap().reportable.len() == 1);
}

#[test]
fn a_module_of_the_first_release_loads_whole_and_never_runs() {
    let cache = tempfile::tempdir().unwrap();
    let [module] =
        files(Path::new("../../../testing/samples/0.1.0/modules"), "module").try_into().unwrap();
    let program = Program::load(&module, cache.path()).unwrap();
    assert_eq!(blake3::hash(&fs::read(&module).unwrap()), program.digest());
    assert!(program.is_retired() && matches!(program.screen(b"x"), Err(Error::Retired)));
}

/// Whether a harness finds the over-read of its input, which lies `after` this expression.
fn finds_its_bug(definitions: &str, after: &str) -> bool {
    let source = format!("{definitions}\n{HARNESS} {{ return data[{after}]; }}");
    let program = common::load(common::folder(&source, &[b"ab"]).path());
    [b"a".as_slice(), b"ab"].map(|request| common::bugs(&program, request).len()) == [1, 0]
}

#[test]
fn what_the_harness_never_reaches_need_not_be_defined() {
    let unused = "extern int absent; int gone(void); int unused(void) { return absent + gone(); }
                  int main(void) { return unused(); }";
    assert!(finds_its_bug(unused, "1"));
}

#[test]
fn a_harness_may_refer_to_every_part_of_the_c_library() {
    let calls = "size < 99 || crypt(\"a\", \"bc\") || ns_initparse(data, size, 0)";
    assert!(finds_its_bug("#include <crypt.h>\n#include <resolv.h>", calls));
}

#[test]
fn a_stub_replaces_a_call_only_for_the_service() {
    let stubs = "long read(int file, void *to, size_t size) { return 1; }
                 void *mmap(void *at, size_t size, int a, int b, int file, long offset) { return 0; }";
    assert!(finds_its_bug(stubs, "read(-1, mmap(0, 0, 0, 0, 0, 0), 0)"));
}
