//! Tests native builds of services that have `sources` and a libFuzzer harness.

mod common;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use common::{Blank, configure, folder};
use cordon_fixtures::{SERVICES, fresh};
use cordon_native::BugName;
use cordon_sandbox::{BugId, Outcome, Program};
use tempfile::TempDir;

const ENTRY: &str = "int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size)";
const BOOM: &str = "static void boom(void) { char *block = malloc(4); block[4] = 1; }";

fn load(service: &Path) -> (Arc<Program>, TempDir) {
    let built = cordon_replay::build(service).unwrap_or_else(|error| panic!("{error}"));
    let cache = tempfile::tempdir().unwrap();
    fs::write(cache.path().join("module"), built.bundle).unwrap();
    (Program::load(&cache.path().join("module"), cache.path()).unwrap().into(), cache)
}

fn harness(before: &str, body: &str, benign: &[&[u8]]) -> TempDir {
    folder(&format!("{BOOM}\n{before}\n{ENTRY} {{ {body}; return 0; }}"), benign)
}

fn refusal(service: &TempDir) -> String {
    cordon_replay::build(service.path()).unwrap_err().to_string()
}

fn functions(program: &Program, request: &[u8]) -> Vec<String> {
    program.explain(request).unwrap().into_iter().map(|fault| fault.function).collect()
}

fn blocks(program: &Program, signatures: &[BugId], request: &[u8]) -> bool {
    let mut outcome = program.screen(request).unwrap();
    outcome.match_signatures(|| signatures.into(), |_| true);
    outcome.names(|_| false).any(|name| signatures.contains(&name))
}

fn arm(program: &Program, signatures: &[BugId]) {
    let names = signatures.iter().map(|bug| BugName::from_id(*bug).unwrap());
    program.native().unwrap().arm(&Vec::from_iter(names));
}

#[test]
fn one_detection_of_each_sample_bug_blocks_its_variants_and_nothing_legitimate() {
    for service in SERVICES.iter().filter(|service| !service.bugs.is_empty()) {
        let (program, _cache) = load(&common::sample_service(service.name));
        program.check_tolerance().unwrap();
        for bug in service.bugs {
            let signatures = program.detect_request(&service.attack(bug, 0)).unwrap().bugs;
            assert!(program.proves(&service.attack(bug, 0), signatures[0]).unwrap(), "{bug}");
            arm(&program, &signatures);
            for seed in 1..100 {
                assert!(blocks(&program, &signatures, &service.attack(bug, seed)), "{bug} {seed}");
                assert!(program.screen(&service.legit(seed)).unwrap().is_blank());
            }
        }
    }
}

#[test]
fn no_two_bugs_of_the_stock_share_a_site_or_an_object() {
    let (program, _cache) = load(&common::sample_service(fresh::NAME));
    let sites = program.native().unwrap().bundle().sites();
    let slots = sites.iter().filter(|(_, site)| site.variable.as_deref() == Some("slots"));
    assert_eq!(slots.count(), fresh::BUGS as usize);
    let mut keys = BTreeSet::new();
    // This takes all the bugs of two functions, and some of each other's.
    for bug in (0..128).chain((128..fresh::BUGS).step_by(31)) {
        let [id] = program.run(&fresh::variant(bug, 0)).unwrap().bugs[..] else { panic!("{bug}") };
        assert!(program.proves(&fresh::variant(bug, bug.into()), id).unwrap());
        let name = BugName::from_id(id).unwrap();
        assert!(keys.insert(name.site) && keys.insert(name.object), "{bug}");
    }
    assert!(program.run(&fresh::costly(1)).unwrap().is_unfinished());
}

#[test]
fn no_request_sees_what_an_earlier_one_did() {
    let before = "#include <fenv.h>\n#include <unistd.h>
        static int global, *heap; static __thread int own; static FILE *file; static char big[16 << 20];
        static int deep(int n) { volatile char frame[4000]; frame[0] = 1; return n ? deep(n - 1) : 0; }
        int LLVMFuzzerInitialize(int *c, char ***v) { heap = calloc(1, 4); file = fopen(\"/app/text\", \"r\"); return 0; }";
    let body = "if (global++ || own++ || (*heap)++ || big[4096 * size] || fegetround() != FE_TONEAREST) boom();
        big[4096 * size] = 1; fesetround(FE_UPWARD); puts(\"served\");
        if (data[0] == 'f' && getc(file) != '1') boom();
        if (data[0] == 'b') memset(big, 1, sizeof big);
        if (data[0] == 'd') deep(1000);
        if (data[0] == 's') sleep(100);
        if (data[0] == 'e') exit(1);
        if (data[0] == 'a') abort();
        if (data[0] == '!') boom();
        free(heap)";
    let service = harness(before, body, &[b"x", b"b"]);
    fs::write(service.path().join("text"), "12").unwrap();
    configure(service.path(), "files = { '/app/text' = 'text' }\nunlisted = []");
    configure(service.path(), "budget = { steps = 500_000_000, steps_per_byte = 0 }");
    let (program, _cache) = load(service.path());
    for unusual in [b"f", b"b", b"d", b"s", b"e", b"a", b"!"] {
        for size in (1..8).cycle().take(80) {
            assert!(program.screen(&vec![b'x'; size]).unwrap().is_blank());
        }
        for _ in 0..2 {
            let outcome = program.screen(unusual).unwrap();
            let expected = (usize::from(unusual == b"!"), false);
            assert_eq!((outcome.bugs.len(), outcome.is_unfinished()), expected, "{unusual:?}");
        }
    }
}

#[test]
fn a_request_that_changes_the_arguments_or_environment_gets_no_later_one_blocked() {
    let before = "extern char **environ; static char *name, *first;
        int LLVMFuzzerInitialize(int *c, char ***v) { name = **v, first = *environ; return 0; }";
    let body = "if (*data == '!' || *name == '?' || *environ != first) boom();
        *name = '?', *environ = name";
    let (program, _cache) = load(harness(before, body, &[]).path());
    let signatures = program.run(b"!").unwrap().bugs;
    arm(&program, &signatures);
    for _ in 0..32 {
        assert!(program.screen(b"x").unwrap().is_blank());
    }
    assert!(blocks(&program, &signatures, b"!"));
}

#[test]
fn a_request_that_cannot_be_finished_is_unchecked_and_proves_nothing() {
    let body = "while (data[0] == 'l') {} if (data[0] == 'p') pause();
        if (data[0] == 'm' && !fopen(\"/etc/mime.types\", \"r\")) boom(); if (data[0] == '!') boom()";
    let (program, _cache) = load(harness("#include <unistd.h>", body, &[b"x"]).path());
    let bug = program.run(b"!").unwrap().bugs[0];
    assert!(!program.proves(b"x", bug).unwrap());
    for request in [b"l", b"p", b"m"] {
        (0..50).for_each(|_| assert!(program.screen(b"x").unwrap().is_blank()));
        let outcome = program.screen(request).unwrap();
        assert!(outcome.is_unfinished());
        assert_eq!(Outcome { end: outcome.end, ..Outcome::default() }, outcome);
        assert!(program.proves(request, bug).is_err());
    }
}

#[test]
fn a_benign_fault_is_tolerated_only_as_far_as_it_reached() {
    let service = harness("", "volatile char c = data[size + data[0] - '0']", &[b"1"]);
    let (program, _cache) = load(service.path());
    program.check_tolerance().unwrap();
    let (bug, request) = program.tolerated_request().unwrap().unwrap();
    assert!(!program.proves(request, bug).unwrap() && program.explain(b"0").unwrap()[0].tolerated);
    assert!(program.proves(b"2", bug).unwrap());
}

#[test]
fn over_reads_of_the_request_are_one_bug_only_within_a_function() {
    let before = "static int helper(const uint8_t *p) { return p[2]; }
        static int a(const uint8_t *p, size_t n) { return *p == '1' ? p[1] : *p == '2' ? helper(p) : helper(p + (1 << 30)); }
        static int b(const uint8_t *p, size_t n) { return p[1]; }";
    let (program, _cache) =
        load(harness(before, "*data == 'b' ? b(data, size) : a(data, size)", &[]).path());
    let signatures = program.run(b"1").unwrap().bugs;
    assert!(blocks(&program, &signatures, b"2") && blocks(&program, &signatures, b"3"));
    assert!(!blocks(&program, &signatures, b"b"));
}

#[test]
fn a_function_that_passes_a_wrong_bound_is_blamed_for_the_reads_within_it() {
    let before = "static int last(const uint8_t *p, size_t n) { return p[n - 1]; }
        static int before(const uint8_t *p, const uint8_t *end) { return end[-1]; }
        static int peek(const uint8_t *p, size_t n) { return p[n]; }";
    let body = "if (*data == 'l') last(data, size + 1);
        if (*data == 'b') before(data, data + 2);
        if (*data == 'p') peek(data, size)";
    let (program, _cache) = load(harness(before, body, &[]).path());
    let signatures = program.run(b"l").unwrap().bugs;
    assert!(blocks(&program, &signatures, b"b") && !blocks(&program, &signatures, b"p"));
}

#[test]
fn a_bug_is_found_behind_a_harmless_write_and_suspected_behind_any_other() {
    let body = "char few[4]; for (size_t at = 0; at <= size; at++) few[at] = 1; if (data[0] == '!') boom()";
    let (program, _cache) = load(harness("", body, &[]).path());
    let hidden = program.run(b"!").unwrap().bugs[0];
    assert!(program.proves(b"!234", hidden).unwrap());
    assert!(!blocks(&program, &[hidden], b"!2345"));
    assert!(common::suspects(&program, b"!2345", hidden));
    assert!(!common::suspects(&program, b"12345", hidden));
}

#[test]
fn a_fault_counts_if_it_needs_the_date_but_not_if_it_needs_years_of_running() {
    let before = "#include <time.h>\nstatic time_t started;
        int LLVMFuzzerInitialize(int *c, char ***v) { started = time(0); return 0; }";
    let body = "int is_old = time(0) - started > 86400, is_later = time(0) > 1710000000;
        if (*data == 'd' && is_later || *data == 'o' && is_old || *data == 'y' && !is_old) boom();
        if (*data == 'x' && is_later) { volatile char c = data[size]; }";
    let (program, _cache) = load(harness(before, body, &[b"x"]).path());
    let dated = program.detect_request(b"d").unwrap();
    assert!(program.proves(&dated.evidence(b"d").unwrap(), dated.bugs[0]).unwrap());
    assert!(!program.proves(b"d", dated.bugs[0]).unwrap());
    assert!(blocks(&program, &dated.bugs, b"d") && blocks(&program, &dated.bugs, b"y"));
    assert!(!blocks(&program, &dated.bugs, b"o"));
    assert!(program.detect_request(b"x").unwrap().bugs.is_empty());
}

#[test]
fn recorded_flags_pools_and_cpp_work() {
    let before =
        "void *pool_alloc(void *pool, size_t size); int limit(void); int main() { return 7; }";
    let body = "if (size > 1) ((char *)pool_alloc(0, 8))[limit()] = 1";
    let service = harness(before, body, &[b"x"]);
    let pool = "#include <string>\nstatic char pool[64];
        extern \"C\" void *pool_alloc(void *, size_t size) { return pool; }
        extern \"C\" int limit() { return std::string(LIMIT, 'x').size(); }";
    let database =
        r#"[{"directory": ".", "file": "pool.cc", "command": "c++ -DLIMIT=8 -c pool.cc"}]"#;
    let settings = "name = 'test'\nsources = ['harness.c', 'pool.cc']
        compile_commands = 'commands.json'\nallocators = [{ function = 'pool_alloc', size = 2 }]";
    for (name, text) in [("pool.cc", pool), ("commands.json", database), ("service.toml", settings)]
    {
        fs::write(service.path().join(name), text).unwrap();
    }
    let (program, _cache) = load(service.path());
    assert!(program.screen(b"x").unwrap().is_blank());
    assert_eq!(functions(&program, b"xy"), ["LLVMFuzzerTestOneInput"]);
}

#[test]
fn the_random_device_of_cpp_gives_every_replay_the_same_numbers() {
    let body = "if (size) ((volatile char *)malloc(8))[8 + draw() % 8] = 1";
    let service = harness("unsigned draw(void);", body, &[]);
    let draw = "#include <random>\nextern \"C\" unsigned draw() { return std::random_device()(); }";
    let settings = "name = 'test'\nsources = ['harness.c', 'draw.cc']";
    fs::write(service.path().join("draw.cc"), draw).unwrap();
    fs::write(service.path().join("service.toml"), settings).unwrap();
    let (program, _cache) = load(service.path());
    let extents = [(); 12].map(|()| program.explain(b"x").unwrap()[0].extent);
    assert_eq!(extents, [extents[0]; 12]);
}

#[test]
fn the_same_sources_give_the_same_bundle_in_any_folder() {
    let build = || cordon_replay::build(harness("", "puts(__FILE__)", &[]).path()).unwrap();
    assert!(build().bundle == build().bundle);
}

#[test]
fn a_service_that_cannot_work_is_refused_with_the_reason() {
    assert!(refusal(&harness("", "nonsense(", &[])).contains("harness.c does not compile"));
    assert!(refusal(&harness("", "missing()", &[])).contains("missing"));
    assert!(refusal(&harness("", "exit(0)", &[b"x"])).contains("no benign request returns"));
    let starts = |with: &str| {
        harness(
            &format!("int LLVMFuzzerInitialize(int *c, char ***v) {{ {with}; return 0; }}"),
            "",
            &[],
        )
    };
    assert!(refusal(&starts("fputs(\"bad setting\", stderr); exit(1)")).contains("bad setting"));
    let service = starts("fopen(\"/etc/app.conf\", \"r\")");
    assert!(cordon_replay::build(service.path()).unwrap().warnings[0].contains("/etc/app.conf"));
    configure(service.path(), "unlisted = []");
    assert!(refusal(&service).contains("/etc/app.conf"));
}

#[test]
fn faults_that_need_poison_dirty_blocks_or_room_are_found() {
    let before = "#include <sanitizer/asan_interface.h>\nchar rows[4][4], after[4096];";
    let body = "char *block = malloc(32), *next = malloc(32), *row = rows[size * 40];
        #if __has_feature(address_sanitizer)
        if (*data == 'p' || *data == 'u') ASAN_POISON_MEMORY_REGION(block + 10, 22);
        #endif
        if (*data == 'u') ASAN_UNPOISON_MEMORY_REGION(block + 10, 1);
        block[9] = block[10] = 1;
        if (*data == 'd') return strlen(next);
        if (*data == 'h') block[48] = 1;
        if (*data == 'n') block[size > 1 ? (1L << 42) - (long)block : 32] = 1;
        if (*data == 'g') *row = 1;
        if (*data == 'w') return *(char *)(size << 32);
        if (*data == 'l') memcpy(block, (char *)(size << 40), size);
        if (*data == 'c') block[next - block] = after[size]";
    let (program, _cache) = load(harness(before, body, &[]).path());
    for (requests, bugs) in [("pdhgwl", 1), ("xuc", 0)] {
        for request in requests.as_bytes().chunks(1) {
            assert_eq!(program.run(request).unwrap().bugs.len(), bugs, "{request:?}");
        }
    }
    let near = program.run(b"n").unwrap().bugs;
    arm(&program, &near);
    assert!(blocks(&program, &near, b"h") && blocks(&program, &near, b"nn"));
}

/// Asserts that a fresh copy has the division by zero, and that no guard, detector or member would sign it.
fn assert_never_signed(program: &Program, request: &[u8]) {
    let screened = program.screen(request).unwrap();
    let bug = common::division(&screened);
    assert!(!screened.reportable.contains(&bug) && screened.unreported_read(|_| false).is_some());
    assert!(!program.detect_request(request).unwrap().bugs.contains(&bug));
    assert!(!program.proves(request, bug).unwrap());
    assert!(!program.run(request).unwrap().bugs.contains(&bug));
}

#[test]
fn a_read_outside_an_object_neither_hides_a_bug_nor_invents_one() {
    let body = "int unknown = data[size] | data[size + 1] << 8;
        if (*data == 'm' && (unknown << 8 & 0xff)) boom();
        if (*data == 'c' && unknown == 7) puts(\"seven\");
        if (*data == 'h' && unknown) boom();
        if (*data == '!') printf(\"%d\", unknown), boom();
        if (*data == 'i') return 1000 / unknown;
        if (*data == 'o') return 1000 / (unknown >> 15)";
    for benign in [&[&b"x"[..]][..], &[]] {
        let (program, _cache) = load(harness("", body, benign).path());
        [b"i", b"o"].iter().for_each(|request| assert_never_signed(&program, *request));
        assert!(program.screen(b"!").unwrap().unreported_read(|_| false).is_some());
        let [certain] = program.detect_request(b"!").unwrap().reportable[..] else { panic!() };
        assert!(program.proves(b"!", certain).unwrap());
        assert!(common::suspects(&program, b"h", certain));
        assert_eq!(blocks(&program, &[certain], b"h"), benign.is_empty());
        if !benign.is_empty() {
            for harmless in [b"x", b"m"] {
                assert!(program.screen(harmless).unwrap().is_blank());
            }
            assert!([b"c", b"h"].iter().all(|it| program.screen(*it).unwrap().depends_on_guess));
        }
    }
}

#[test]
fn a_fault_that_needs_what_start_up_read_outside_an_object_is_never_signed() {
    let before = "static int unknown;
        int LLVMFuzzerInitialize(int *c, char ***v) { unknown = ((char *)calloc(1, 24))[28]; return 0; }";
    let body = "if (*data == '!') boom(); return 1000 / (unknown == 1)";
    let (program, _cache) = load(harness(before, body, &[]).path());
    assert_never_signed(&program, b"x");
    assert_eq!(program.screen(b"!").unwrap().reportable.len(), 1);
}

#[test]
fn a_bug_behind_a_tolerated_use_of_a_freed_pointer_is_signed() {
    let body =
        "const uint8_t **kept = malloc(8); *kept = data; free(kept); if (**kept == '!') boom()";
    let (program, _cache) = load(harness("", body, &[b"x"]).path());
    assert_eq!(program.detect_request(b"!").unwrap().bugs.len(), 1);
}

#[test]
fn a_named_site_is_blocked_wherever_its_pointer_lands() {
    let before = "__attribute__((noinline)) void poke(char **at) { **at = 1; }
        static void stored(long at) { char page[100], *to = page + at; poke(&to); }
        static void sized(long at, size_t n) { char room[n]; room[at] = 1; }";
    let body =
        "long at; memcpy(&at, data + 1, 8); *data == 's' ? stored(at) : sized(at, size + 91)";
    let (program, _cache) = load(harness(before, body, &[]).path());
    for (letter, detected) in [(b's', 100), (b's', -1 << 26), (b'v', 100)] {
        let request = |at: i64| [&[letter][..], &at.to_le_bytes()].concat();
        arm(&program, &[]);
        let signatures = program.run(&request(detected)).unwrap().bugs;
        arm(&program, &signatures);
        // The later rounds run in a fork that is reused.
        for _ in 0..20 {
            for at in [detected, -60_000, -100_000, -1 << 26] {
                assert!(blocks(&program, &signatures, &request(at)), "{letter} {detected} {at}");
            }
            assert!(program.screen(&request(99)).unwrap().is_blank());
        }
    }
}

#[test]
fn a_signature_for_a_use_after_free_does_not_rename_a_read_before_the_block() {
    let body = "char *block = malloc(8); if (*data == 'f') free(block); return block[*data == 'f' ? 0 : -1]";
    let (program, _cache) = load(harness("", body, &[]).path());
    let unarmed = program.run(b"r").unwrap();
    arm(&program, &program.run(b"f").unwrap().bugs);
    assert_eq!((unarmed.bugs.len(), program.run(b"r").unwrap()), (1, unarmed));
}

#[test]
fn a_loaded_build_keeps_its_program_on_the_disk_and_survives_the_loss_of_either_copy() {
    let service = harness("", "boom()", &[]);
    for loses_module in [false, true] {
        let (program, cache) = load(service.path());
        let size = |path: &Path| path.metadata().unwrap().len();
        let in_memory: u64 = program.cached_files().iter().map(|path| size(path)).sum();
        assert!(in_memory < size(&cache.path().join("module")) / 100);
        match loses_module {
            true => fs::write(cache.path().join("module"), "").unwrap(),
            false => fs::remove_dir_all(&cache).unwrap(),
        }
        assert_eq!(program.run(b"x").unwrap().bugs.len(), 1);
    }
}

#[test]
fn a_detection_has_one_bug_for_one_object() {
    let (program, _cache) = load(harness("char counts[4];", "counts[size]++", &[]).path());
    assert_eq!(program.run(b"1234").unwrap().bugs.len(), 2);
    assert_eq!(program.detect_request(b"1234").unwrap().bugs.len(), 1);
}

#[test]
fn the_optimiser_hides_no_fault_and_keeps_frames_small() {
    let before = "static volatile long sink;
        static long deep(long n) { long a = n + 1, b = a * 3, c = b ^ a; return n ? deep(n - 1) ^ sink ^ c : 0; }";
    let body = "char unused[4];
        if (*data == 'c') memcpy(unused, data, size);
        if (*data == 'l') strlen((char *)data);
        if (*data == 'w') sink = *(uint32_t *)data;
        if (*data == 'i') unused[size < 2 ? 0 : 4] = 1;
        if (*data == 'd') 100 / (size < 2);
        if (*data == 'r') deep(size == 1 ? 100000 : -1)";
    let (program, _cache) = load(harness(before, body, &[]).path());
    for (requests, bugs) in [("c234 d i r", 0), ("c2345 l w23 dd ii rr", 1)] {
        for request in requests.split(' ') {
            assert_eq!(program.run(request.as_bytes()).unwrap().bugs.len(), bugs, "{request}");
        }
    }
}

#[test]
fn a_request_is_checked_only_at_present_unless_start_up_reads_the_clock() {
    let service = harness("#include <time.h>", "if (time(0) < 1710000000) boom()", &[]);
    assert!(load(service.path()).0.screen(b"x").unwrap().is_blank());
}
