//! Tests that the files which a service lists can be read, and that nothing else can.

mod common;

use std::fs;

use cordon_sandbox::build;
use tempfile::TempDir;

fn service(source: &str, files: &str) -> TempDir {
    let dir = common::folder(source, &[b"--"]);
    let config = fs::read_to_string(dir.path().join("service.toml")).unwrap();
    fs::write(dir.path().join("service.toml"), format!("{config}files = {{ {files} }}")).unwrap();
    fs::write(dir.path().join("conf"), b"limit 12\nname \"a@b\\c\"\n\0\xffz").unwrap();
    dir
}

#[test]
fn listed_files_are_read_through_streams_and_descriptors_and_the_reads_are_checked() {
    let paths = ["app.conf", "sites/b.conf", "sites/a.conf"];
    let files = paths.map(|path| format!("'/etc/app/{path}' = 'conf'")).join(", ");
    let unlisted =
        "\nunlisted = ['/etc/services', '/etc/ap', '/srv/logs']\ndefines = ['HAS_UNLISTED']";
    for (offsets, keys) in [("", ""), ("", unlisted), ("#define _FILE_OFFSET_BITS 64\n", unlisted)]
    {
        let dir = service(include_str!("cases/files.c"), &files);
        common::configure(dir.path(), keys);
        let harness = fs::read_to_string(dir.path().join("harness.c")).unwrap();
        fs::write(dir.path().join("harness.c"), format!("{offsets}{harness}")).unwrap();
        let program = common::load(dir.path());
        for letter in *b"rfwe" {
            let faults = [10, 11].map(|size| common::bugs(&program, &[letter, size]).len());
            assert_eq!(faults, [0, 1], "{}", letter as char);
        }
        assert!((0..4).all(|path| program.run(&[b'?', path]).unwrap().is_unfinished()));
    }
}

#[test]
fn a_changed_file_changes_the_module_and_a_missing_one_is_named() {
    let source = r#"int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
        if (!fopen("/etc/app/conf", "r")) fprintf(stderr, "no %s\n", "settings"), exit(1);
        return 0;
    }"#;
    let dir = service(source, "'/etc/app/conf' = 'conf'");
    let before = build(dir.path()).unwrap().digest;
    fs::write(dir.path().join("conf"), "other").unwrap();
    assert_ne!(build(dir.path()).unwrap().digest, before);

    let refusal = |files| build(service(source, files).path()).unwrap_err().to_string();
    assert!(refusal("").contains("/etc/app/conf, which is not in `files`"));
    assert!(refusal("'/etc/app/other' = 'conf'").contains("no benign request returns"));
    assert!(refusal("'/etc/app/conf' = 'absent'").contains("absent"));
}

#[test]
fn a_path_that_the_service_does_not_describe_is_a_warning_or_with_unlisted_an_error() {
    let calls = [r#"fopen("/proc/self/status", "r")"#, r#"chdir("/no/such/folder")"#];
    for call in calls {
        let source = format!(
            "#include <dirent.h>\n#include <glob.h>\n#include <unistd.h>
            int LLVMFuzzerInitialize(int *count, char ***words) {{ return {call}, 0; }}
            int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {{ return 0; }}"
        );
        let dir = service(&source, "'/etc/app/conf' = 'conf'");
        let warnings = build(dir.path()).unwrap().warnings;
        assert!(warnings.len() == 1 && warnings[0].contains("`unlisted`"), "{call}");
        common::configure(dir.path(), "\nunlisted = []");
        let refusal = build(dir.path()).unwrap_err();
        assert!(refusal.to_string().contains("Add it to `files`, or to `unlisted`"), "{refusal}");
    }
}

/// Calls that miss a file in the service's own folder. Start-up may need that file, and each request
/// would then have a fault that no server has.
const MISSES: [&str; 5] = [
    r#"getc(fopen("/etc/app/more", "a+"))"#,
    r#"fseek(fopen("/etc/app/more", "a+"), 0, SEEK_END)"#,
    r#"fopen("/etc/app/more", "r")"#,
    r#"glob("/etc/app/more", 0, 0, &(glob_t){0})"#,
    r#"glob("/etc/app/more/*.conf", 0, 0, &(glob_t){0})"#,
];

/// Builds a service whose start-up makes these calls, and returns its warnings.
fn start_with(calls: &str, key: &str) -> Result<Vec<String>, String> {
    let source = format!(
        "#include <glob.h>
        int LLVMFuzzerInitialize(int *count, char ***words) {{ return {calls}, 0; }}
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {{ return 0; }}"
    );
    let dir = service(&source, "'/etc/app/conf' = 'conf'");
    common::configure(dir.path(), &format!("\n{key}"));
    build(dir.path()).map(|built| built.warnings).map_err(|error| error.to_string())
}

#[test]
fn a_file_that_start_up_misses_in_the_services_own_folder_is_a_warning() {
    for call in MISSES {
        assert!(start_with(call, "").unwrap().concat().contains("`unlisted`"), "{call}");
    }
}

#[test]
fn with_unlisted_a_file_that_start_up_misses_in_the_services_own_folder_is_an_error() {
    for call in MISSES {
        assert!(start_with(call, "unlisted = []").unwrap_err().contains("`files`"), "{call}");
    }
    let named = start_with(&MISSES.join(", "), "unlisted = ['/etc/app/more']");
    assert_eq!(named, Ok(Vec::new()));
}

#[test]
fn a_path_that_start_up_misses_is_a_warning_even_with_no_benign_request() {
    let source = r#"int LLVMFuzzerInitialize(int *count, char ***words) { return !fopen("/a", "r"); }
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) { return 0; }"#;
    let warnings = build(common::folder(source, &[]).path()).unwrap().warnings;
    assert!(warnings.concat().contains("`unlisted`"), "{warnings:?}");
}

#[test]
fn a_start_up_that_lists_a_shared_folder_is_a_warning() {
    let warnings = start_with(r#"glob("/etc/*.conf", 0, 0, &(glob_t){0})"#, "").unwrap();
    assert!(warnings.concat().contains("/etc/,"));
    assert!(start_with(r#"glob("/etc/*.conf", 0, 0, &(glob_t){0})"#, "unlisted = []").is_err());
}

#[test]
fn every_path_that_start_up_misses_is_named_and_a_crash_that_needs_one_is_no_evidence() {
    let source = r#"static FILE *file;
        __attribute__((constructor)) static void early(void) { file = fopen("/first", "r"); }
        int LLVMFuzzerInitialize(int *count, char ***words) { return !fopen("/second", "r"); }
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) { return *(char *)(*data == '!' ? 0 : file); }"#;
    let service = common::folder(source, &[]);
    let program = common::load(service.path());
    assert!(build(service.path()).unwrap().warnings[0].contains("/first and /second"));
    let crash = program.screen(b"!").unwrap().bugs[0];
    assert!(program.proves(b"!", crash).unwrap());
    assert!(common::bugs(&program, b"x").is_empty() && !program.proves(b"x", crash).unwrap());
}

/// Only the owner knows whether the servers have the file, so this is as far as any build can go.
#[test]
fn a_fault_that_a_missed_file_avoids_is_signed_only_if_the_owner_was_told_and_no_benign_request_has_it()
 {
    let source = r#"static int limit;
        int LLVMFuzzerInitialize(int *count, char ***words) {
            FILE *file = fopen("/etc/app/conf", "r");
            return file && !fscanf(file, "limit %d", &limit);
        }
        int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) { return size == 1 ? 1000 / limit : 0; }"#;
    let listed = service(source, "'/etc/app/conf' = 'conf'");
    assert!(common::bugs(&common::load(listed.path()), b"x").is_empty());

    let [silent, strict, sampled] = [(); 3].map(|()| service(source, ""));
    assert!(build(silent.path()).unwrap().warnings.concat().contains("/etc/app/conf"));
    assert_eq!(common::bugs(&common::load(silent.path()), b"x").len(), 1);
    common::configure(strict.path(), "\nunlisted = []");
    assert!(build(strict.path()).unwrap_err().to_string().contains("/etc/app/conf"));
    fs::write(sampled.path().join("benign/x"), "x").unwrap();
    assert!(build(sampled.path()).unwrap_err().to_string().contains("it crashes"));
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "sandbox-23: the fault is reported")]
    fn a_fault_that_the_contents_of_a_missed_file_avoid_is_no_evidence() {
        let source = r#"static int limit;
            int LLVMFuzzerInitialize(int *count, char ***words) {
                FILE *file = fopen("/etc/app/conf", "r");
                return file && !fscanf(file, "limit %d", &limit);
            }
            int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) { return size == 1 ? 1000 / limit : 0; }"#;
        let bugs = |files| common::bugs(&common::load(service(source, files).path()), b"x");
        assert!(bugs("'/etc/app/conf' = 'conf'").is_empty());
        assert!(bugs("").is_empty(), "sandbox-23: the fault is reported");
    }
}
