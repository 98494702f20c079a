//! Targets for the native engine: what a server or its sidecar sends, transcripts from other hosts, and builds.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::{Buf, Bytes};
use cordon_compiler::Language;
use cordon_native::link::{self, Count, Detect, Hello, Outcome, ToAgent, ToSidecar};
use cordon_native::{
    Abstention, BugName, Clock, Event, Fault, Sites, Table, Tolerated, Transcript, Verdict,
};
use cordon_replay::{BUNDLE_FORMAT, Bundle, Sandbox};
use tempfile::TempDir;

use crate::{MARK, pieces};

const REPLAY_BUDGET: Duration = Duration::from_secs(10);

struct Server {
    /// An object file, which is the smallest thing that has a table of sites.
    object: Vec<u8>,
    bundle: Vec<u8>,
    sandbox: Sandbox,
    _folder: TempDir,
}

static SERVER: LazyLock<Server> = LazyLock::new(|| {
    let folder = tempfile::tempdir().expect("a temporary folder");
    let dir = folder.path();
    let settings = "name = 'fuzzed'\ncommand = ['./server']";
    for (name, text) in [("service.toml", settings), ("server.c", include_str!("server.c"))] {
        std::fs::write(dir.join(name), text).expect("a writable folder");
    }
    for arguments in [["-Os", "-c", "server.c"], ["server.o", "-o", "server"]] {
        let mut compiler = cordon_compiler::command(Language::C, dir, &arguments).expect("clang");
        assert!(compiler.status().is_ok_and(|status| status.success()));
    }
    let object = std::fs::read(dir.join("server.o")).expect("it was compiled");
    let bundle = cordon_replay::build(dir).expect("the server starts").bundle;
    let opened = Bundle::open(bundle.clone().into()).expect("it was just built");
    let sandbox = Sandbox::new(Arc::new(opened), dir);
    Server { object, bundle, sandbox, _folder: folder }
});

fn fault() -> Fault {
    match SERVER.sandbox.replay(&Transcript::of_connection("!".into()), REPLAY_BUDGET) {
        Verdict::Faulted(faults) => faults[0],
        verdict => panic!("the planted bug gave {verdict:?}"),
    }
}

fn sample_table() -> Table {
    let fault = fault();
    Table {
        certified: [fault.name].into(),
        revoked: [BugName { site: fault.name.object, ..fault.name }].into(),
        overridden: Some([fault.name].into()),
        tolerated: Some([Tolerated(fault)].into()),
        provisional: true,
        ..Table::default()
    }
}

pub fn transcripts() -> Vec<Vec<u8>> {
    fault();
    let data = |connection, text: &'static str| Event::Data { connection, bytes: text.into() };
    let events = vec![
        Event::Open { connection: 0, listener: 0, tls: false },
        Event::Open { connection: 1, listener: 1, tls: true },
        data(0, "dial"),
        Event::Dial { connection: 2, tls: false },
        data(2, "random"),
        Event::Random { bytes: "abc".into() },
        Event::Pause { ns: 1 << 30 },
        Event::Datagram { peer: 3, listener: 0, bytes: "hello".into() },
        Event::Close { connection: 0 },
        data(1, "!"),
    ];
    let clocks = [0, u64::MAX].map(|ns| Clock { date_ns: ns, uptime_ns: ns });
    clocks.map(|clock| Transcript { clock, events: events.clone() }.encode()).into()
}

pub fn transcript(input: &[u8]) {
    if let Ok(transcript) = Transcript::decode(Bytes::copy_from_slice(input)) {
        assert_eq!(transcript.encode(), input, "a transcript has one encoding, and so one digest");
        let verdict = SERVER.sandbox.replay(&transcript, REPLAY_BUDGET);
        let is_excused =
            verdict == Verdict::Abstained(Abstention::Inconclusive) && starts_tls_late(&transcript);
        assert!(
            is_excused || !matches!(verdict, Verdict::Abstained(_)),
            "{verdict:?} for {transcript:?}"
        );
    }
}

/// Whether a connection begins TLS after its opening. This server never answers that, so the input cannot be called clean.
fn starts_tls_late(transcript: &Transcript) -> bool {
    let mut opened = std::collections::BTreeSet::new();
    transcript.events.iter().any(|event| match *event {
        Event::Open { connection, tls, .. } => !opened.insert(connection) && tls,
        Event::Dial { connection, .. } => {
            opened.insert(connection);
            false
        }
        _ => false,
    })
}

pub fn messages() -> Vec<Vec<u8>> {
    let fault = fault();
    let client = Some(([127, 0, 0, 1], 7).into());
    let frames = [
        link::frame(&Hello::V1 { service: "a".into(), program: [1; 32], detect: Detect::Always }),
        link::frame(&ToAgent::Report(fault)),
        link::frame(&ToAgent::Counts(vec![Count {
            fault,
            outcome: Outcome::Blocked,
            times: 1,
            client,
        }])),
        link::frame(&ToAgent::Transcript("input".into())),
        link::frame(&ToSidecar::Table { table: sample_table(), chosen: true }),
    ];
    frames.iter().map(|frame| frame[4..].to_vec()).chain([fault.encode().to_vec()]).collect()
}

pub fn message(input: &[u8]) {
    link::parse::<Hello>(input).ok();
    link::parse::<ToAgent>(input).ok();
    link::parse::<ToSidecar>(input).ok();
    if let Some(fault) = input.first_chunk().and_then(Fault::decode) {
        assert_eq!(BugName::from_id(fault.name.id()), Some(fault.name));
    }
}

pub fn tables() -> Vec<Vec<u8>> {
    let file = sample_table().encode();
    vec![file[..file.len() - blake3::OUT_LEN].to_vec()]
}

/// The input gets a checksum, or no mutation would reach the decoder.
pub fn table(input: &[u8]) {
    if let Some(table) = Table::decode(&[input, blake3::hash(input).as_bytes()].concat()) {
        assert_eq!(Table::decode(&table.encode()), Some(table));
    }
}

pub fn objects() -> Vec<Vec<u8>> {
    vec![SERVER.object.clone()]
}

pub fn sites(input: &[u8]) {
    Sites::read(input).ok();
}

pub fn bundles() -> Vec<Vec<u8>> {
    let mut rest = &SERVER.bundle[BUNDLE_FORMAT.len()..];
    let [manifest, sites] = [(); 2].map(|()| {
        let length = rest.get_u32_le() as usize;
        rest.split_off(..length).expect("it was just built")
    });
    let sample = [&zstd::decode_all(manifest).expect("it was just built"), sites].join(MARK);
    assert!(open(&sample).is_some());
    vec![sample]
}

/// The input has a bundle's parts with marks between them, and its manifest is not yet compressed.
fn open(input: &[u8]) -> Option<Bundle> {
    let mut parts = pieces(input);
    let manifest = zstd::bulk::compress(parts[0], 1).expect("any bytes can be compressed");
    parts[0] = &manifest;
    parts.resize(3, &[]);
    let mut file = BUNDLE_FORMAT.to_vec();
    for part in parts {
        file.extend((part.len() as u32).to_le_bytes().iter().chain(part));
    }
    Bundle::open(file.into()).ok()
}

pub fn bundle(input: &[u8]) {
    if let Some(bundle) = open(input) {
        bundle.benign();
        bundle.sites().iter().for_each(|(key, _)| drop(bundle.sites().get(key)));
    }
}
