//! Fuzz targets for all code that reads untrusted bytes. No input may cause a panic or an unbounded
//! allocation.
//!
//! `scripts/fuzz` runs these targets under libFuzzer, and `cargo test` runs each on seeded
//! mutations. Both start from samples that the code itself makes, so they follow every format.

mod api;
mod files;
mod fleet;
mod host;
mod native;
mod samples;
mod wire;

#[global_allocator]
static HEAP: peak_alloc::PeakAlloc = peak_alloc::PeakAlloc;

/// What an input of n bytes may allocate is this many times n, plus the target's own allowance.
const HEAP_PER_INPUT_BYTE: usize = 128;

pub struct Target {
    pub name: &'static str,
    pub samples: fn() -> Vec<Vec<u8>>,
    feed: fn(&[u8]),
    heap_kib: usize,
}

pub const TARGETS: &[Target] = &[
    Target { name: "datagram", samples: wire::datagrams, feed: wire::datagram, heap_kib: 64 },
    Target { name: "discovery", samples: wire::discoveries, feed: wire::discovery, heap_kib: 64 },
    Target {
        name: "fragments",
        samples: wire::fragmented_messages,
        feed: wire::fragmented_message,
        heap_kib: 16 << 10,
    },
    Target { name: "message", samples: wire::messages, feed: wire::message, heap_kib: 4 << 10 },
    Target { name: "host", samples: host::scripts, feed: host::play, heap_kib: 8 << 10 },
    Target { name: "roster", samples: files::rosters, feed: files::roster, heap_kib: 2 << 10 },
    Target { name: "record", samples: files::records, feed: files::record, heap_kib: 4 << 10 },
    Target { name: "store", samples: files::stores, feed: files::store, heap_kib: 2 << 10 },
    Target { name: "api", samples: api::requests, feed: api::request, heap_kib: 8 << 10 },
    Target {
        name: "transcript",
        samples: native::transcripts,
        feed: native::transcript,
        heap_kib: 1 << 10,
    },
    Target { name: "sidecar", samples: native::messages, feed: native::message, heap_kib: 64 },
    Target { name: "table", samples: native::tables, feed: native::table, heap_kib: 64 },
    Target { name: "sites", samples: native::objects, feed: native::sites, heap_kib: 64 },
    Target { name: "bundle", samples: native::bundles, feed: native::bundle, heap_kib: 1 << 10 },
];

impl Target {
    /// The heap is the whole process's, so run one input at a time, after `samples`.
    pub fn run(&self, input: &[u8]) {
        HEAP.reset_peak_usage();
        let before = HEAP.current_usage();
        (self.feed)(input);
        let used = HEAP.peak_usage().saturating_sub(before);
        let allowed = (self.heap_kib << 10) + HEAP_PER_INPUT_BYTE * input.len();
        assert!(used <= allowed, "{}: {} bytes in took {used} of heap", self.name, input.len());
    }
}

/// Cuts an input into pieces at a mark, which a mutation can move, add or remove.
const MARK: &[u8] = b"\xfe|\xfe";

fn pieces(mut input: &[u8]) -> Vec<&[u8]> {
    let mut pieces = Vec::new();
    while let Some(at) = input.windows(MARK.len()).position(|window| window == MARK) {
        pieces.push(&input[..at]);
        input = &input[at + MARK.len()..];
    }
    pieces.push(input);
    pieces
}
