//! Runs programs from Csmith (Yang et al., PLDI 2011), which are free of undefined behaviour. Each
//! must trip no fault, and must compute the checksum that it does natively.

mod common;

use std::process::Command;

use common::{Blank, Native, outcome};

/// With Csmith 2.3, these give programs that end soon and have bit-fields.
const SEEDS: [u32; 5] = [10, 12, 26, 46, 55];

/// Prints the checksum if the request is empty, and otherwise faults unless the request is that text.
const HARNESS: &str = r#"
int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    char checksum[9];
    csmith_main(1, 0), sprintf(checksum, "%08X", crc32_context);
    if (!size) return fprintf(stderr, "%s\n", checksum);
    return memcmp(checksum, data, 8) ? data[size] : 0;
}"#;

#[test]
fn random_programs_are_clean_and_give_the_native_checksum() {
    for seed in SEEDS {
        let scratch = tempfile::tempdir().unwrap();
        let mut csmith = Command::new("csmith");
        csmith.current_dir(&scratch).args(["--max-funcs", "4", "--seed", &seed.to_string()]);
        let text = String::from_utf8(csmith.output().expect("csmith is needed").stdout).unwrap();
        let source = format!("#define main csmith_main\n#define printf(...) 0\n{text}{HARNESS}");
        let dir = common::folder(&source, &[]);
        common::configure(dir.path(), "include = ['/usr/include/csmith']");
        common::configure(dir.path(), "budget = { steps = 100_000_000, steps_per_byte = 0 }");
        let checksum = Native::with_sanitizer(dir.path()).lines(&[Vec::new()]).remove(0);
        let program = common::load(dir.path());
        assert!(outcome(&program, checksum.as_bytes()).is_blank(), "seed {seed}");
        assert_eq!(common::bugs(&program, b"a mistake").len(), 1, "seed {seed}");
    }
}
