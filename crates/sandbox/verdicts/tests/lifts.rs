//! A write whose signature is lifted goes ahead in a replay, as it does in a server, and hides no later bug.

mod common;

use std::sync::{Arc, Mutex};

use cordon_sandbox::{Error, Program};

/// Each letter of a request overruns a block of its own. `c` crashes, and `l` never ends.
const ROUTINES: &str = "
    static void serve(const unsigned char *letters, long count) {
        for (long at = 0; at < count; at++) {
            if (letters[at] == 'w') ((volatile char *)malloc(9))[letters[at] - 'w' + 9] = 1;
            if (letters[at] == 'x') for (volatile char *it = malloc(9), end = 0; end < 12; end++) it[end] = 2;
            if (letters[at] == 'y') for (volatile char *it = malloc(9), end = 0; end < 12; end++) it[end] = 3;
            if (letters[at] == 'z') for (volatile char *it = malloc(9), end = 0; end < 12; end++) it[end] = 4;
            if (letters[at] == 'v') for (volatile char *it = malloc(1), end = 0; end < 12; end++) it[end] = 5;
            if (letters[at] == 'c') *(volatile char *)(long)letters[at] = 6;
            for (volatile int turns = 0; letters[at] == 'l';) turns = 1;
        }
    }";

fn looks_behind_lifted_writes_only(program: &Program) {
    let bug = |request: &[u8]| program.detect_request(request).unwrap().bugs[0];
    let (x, y, z) = (bug(b"x"), bug(b"y"), bug(b"z"));
    let found = || common::bugs(program, b"xyz");
    let evidence =
        program.detect_request(b"xyz").unwrap().evidence(b"xyz").unwrap_or(b"xyz".into());
    assert_eq!(found(), [x].into());
    assert!(program.confirms(&evidence, y).unwrap(), "an audit has no log of lifts");
    assert!(program.fault(&evidence, y).is_some());

    let lifted = Arc::new(Mutex::new(Vec::new()));
    let log = lifted.clone();
    program.native().unwrap().follow_lifts(move |name| log.lock().unwrap().contains(&name.id()));
    assert!(matches!(program.proves(&evidence, y), Err(Error::BehindWrite)));
    assert!(!program.proves(&evidence, bug(b"w")).unwrap(), "a false claim is still blamed");

    lifted.lock().unwrap().push(x);
    assert_eq!(found(), [x, y].into());
    assert!(program.proves(&evidence, y).unwrap() && program.proves(&evidence, z).is_err());
    assert!(common::is_blocked(program, &[y], b"xy") && !common::is_blocked(program, &[y], b"x"));
    assert!(common::suspects(program, b"zy", y), "an override hides nothing either");
    assert!(common::suspects(program, b"xl", y) && !common::suspects(program, b"x", y));
    assert!(common::suspects(program, b"vcy", y), "a crash after a long write hides nothing");
    assert!(!common::suspects(program, b"v", y) && !common::suspects(program, b"xcy", y));
}

#[test]
fn in_a_server() {
    let main = "int main(void) {
        unsigned char request[8];
        int listener = socket(AF_INET, SOCK_STREAM, 0);
        for (listen(listener, 1);;) serve(request, read(accept(listener, 0, 0), request, 8));
    }";
    let headers = "#include <stdlib.h>\n#include <sys/socket.h>\n#include <unistd.h>\n";
    looks_behind_lifted_writes_only(&common::load_server(&[headers, ROUTINES, main].concat()).0);
}

#[test]
fn in_a_harness() {
    let entry = "int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) { return serve(data, size), 0; }";
    looks_behind_lifted_writes_only(&common::load_with(
        &[ROUTINES, entry].concat(),
        &[],
        common::SHORT_BUDGET,
    ));
}
