//! What strangers send to the proxy, and what HAProxy sends to its filter.

use std::sync::{Arc, LazyLock};

use clap::{Args, FromArgMatches, ValueEnum};
use cordon_front::{Framing, Spoe};
use tokio::io::{join, sink};
use tokio::runtime::{Builder, Runtime};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().expect("a runtime"));

/// With no agent behind it, so every verdict is `unavailable`.
static SPOE: LazyLock<Arc<Spoe>> = LazyLock::new(|| {
    let arguments = ["spoe", "--api", "/nonexistent"];
    let matches = Spoe::augment_args(clap::Command::new("spoe")).get_matches_from(arguments);
    Arc::new(Spoe::from_arg_matches(&matches).expect("they match"))
});

pub fn requests() -> Vec<Vec<u8>> {
    let sized = "POST / HTTP/1.1\r\nContent-Length: 2\r\nExpect: 100-continue\r\n\r\nhi";
    let chunked =
        "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;a\r\nh\r\n0\r\nA: b\r\n\r\n";
    proxy(b"");
    vec![sized.into(), chunked.into()]
}

pub fn proxy(input: &[u8]) {
    for framing in Framing::value_variants() {
        if let Ok(request) = RUNTIME.block_on(framing.read(&mut join(input, sink()), 1000)) {
            assert!(input.starts_with(&request.raw), "the server gets the bytes that were sent");
        }
    }
}

pub fn conversations() -> Vec<Vec<u8>> {
    let name = |name: &str| [&[name.len() as u8], name.as_bytes()].concat();
    let text = |key, value| [name(key), vec![8], name(value)].concat();
    let number = |key, value| [name(key), vec![3, value]].concat();
    let frame = |kind, parts: &[Vec<u8>]| {
        let body = [&[kind, 0, 0, 0, 1, 0, 0], &parts.concat()[..]].concat();
        [&(body.len() as u32).to_be_bytes(), &body[..]].concat()
    };
    let hello = [
        text("supported-versions", "2.0"),
        number("max-frame-size", 200),
        text("capabilities", ""),
    ];
    let notify = [
        [name("check"), vec![6]].concat(),
        text("service", "toy"),
        text("method", "GET"),
        text("url", "/"),
        text("version", "1.1"),
        text("headers", "transfer-encoding: chunked\r\n\r\n"),
        text("body", "hi"),
    ];
    spoe(b"");
    vec![frame(1, &hello), frame(3, &notify), [frame(1, &hello), frame(3, &notify)].concat()]
}

pub fn spoe(input: &[u8]) {
    RUNTIME.block_on(SPOE.clone().converse(join(input, sink()))).ok();
}
