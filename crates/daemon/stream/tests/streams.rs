//! Whole streams, over the loopback interface.

use std::io::{self, Write};
use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cordon_ledger::{Digest, MODULE_CHUNK_BYTES, Module, chunk_hashes};
use cordon_stream::{BuildFile, Conditions, LocalPiece, Path, Receiver, Source, Ticket};

const TICKET: Ticket = Ticket(Digest([7; 32]));

struct Build {
    bytes: Bytes,
    module: Module,
    hashes: Vec<Digest>,
}

fn build(length: usize) -> Build {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    let module =
        Module { name: "toy".into(), digest: Digest::of_bytes(&bytes), bytes: length as u32 };
    Build { hashes: chunk_hashes(&bytes), bytes: bytes.into(), module }
}

/// Loses one datagram in this many.
fn losing(one_in: u32) -> Option<Conditions> {
    let mut count = 0;
    Some(Box::new(move || {
        count += 1;
        (count % one_in != 0).then_some(Duration::ZERO)
    }))
}

impl Build {
    fn empty_file(&self) -> BuildFile {
        BuildFile::empty(tempfile::tempfile().unwrap(), self.module.bytes)
    }

    /// Returns the receiver's outcome, and how many bytes the holder sent.
    fn stream(
        &self,
        (source, file): (&(impl Source + Sync), &BuildFile),
        pieces: Vec<LocalPiece>,
        go_on: impl FnMut(usize) -> bool,
    ) -> (io::Result<()>, usize) {
        let [near, far] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        far.connect(near.local_addr().unwrap()).unwrap();
        near.connect(far.local_addr().unwrap()).unwrap();
        let mut sent = 0;
        let outcome = std::thread::scope(|scope| {
            let path = Path::new(far, losing(50)).unwrap();
            scope.spawn(|| cordon_stream::send(path, TICKET, source, |bytes| sent += bytes));
            let mut dial = [0; 1500];
            let length = near.recv(&mut dial).unwrap();
            let call = (Path::new(near, None).unwrap(), TICKET, &dial[..length]);
            let (module, hashes) = (&self.module, &self.hashes);
            let receiver = Receiver { module, hashes, first_chunks: &[], file };
            cordon_stream::receive(call, &receiver, |_| pieces, go_on)
        });
        (outcome, sent)
    }

    #[track_caller]
    fn is_in(&self, file: &BuildFile) {
        assert!(file.is_whole() && file.read(0..file.bytes()).unwrap() == Some(self.bytes.clone()));
    }
}

#[test]
fn a_build_of_any_length_arrives_whole_despite_losses() {
    for length in
        [2, 3, 90].into_iter().flat_map(|it| [0, 1].map(|by| it * MODULE_CHUNK_BYTES + by))
    {
        let build = build(length);
        let file = build.empty_file();
        let (outcome, sent) = build.stream((&build.bytes, &file), Vec::new(), |_| true);
        assert_eq!((outcome.unwrap(), sent), ((), length));
        build.is_in(&file);
    }
}

#[test]
fn a_false_chunk_is_not_kept_and_another_holder_sends_only_the_rest() {
    let build = build(40 * MODULE_CHUNK_BYTES);
    let (file, mut lie) = (build.empty_file(), build.bytes.to_vec());
    lie[30 * MODULE_CHUNK_BYTES + 5] ^= 1;
    let (outcome, _) = build.stream((&Bytes::from(lie), &file), Vec::new(), |_| true);
    assert_eq!((outcome.unwrap_err().kind(), file.chunks()), (io::ErrorKind::InvalidData, 30));
    let (outcome, sent) = build.stream((&build.bytes, &file), Vec::new(), |_| true);
    assert_eq!((outcome.unwrap(), sent), ((), 8 * MODULE_CHUNK_BYTES));
    build.is_in(&file);
}

#[test]
fn pieces_that_another_file_has_are_not_sent_even_if_they_overlap_or_reach_the_tail() {
    let (build, mut other) = (build(2_000_000), tempfile::tempfile().unwrap());
    other.write_all(&[&b"abc"[..], &build.bytes].concat()).unwrap();
    let pieces = [900_000..1_000_001, 77..500_000, 400_000..600_000, 1_900_000..u32::MAX];
    let pieces = pieces.map(|range| {
        let offset = 3 + u64::from(range.start);
        LocalPiece { range, file: other.try_clone().unwrap().into(), offset }
    });
    let file = build.empty_file();
    let (outcome, sent) = build.stream((&build.bytes, &file), pieces.into(), |_| true);
    let tail = 2_000_000 - 60 * MODULE_CHUNK_BYTES;
    assert_eq!((outcome.unwrap(), sent), ((), 77 + 300_000 + 899_999 + tail));
    build.is_in(&file);
}

#[test]
fn a_host_passes_a_build_on_while_it_is_still_arriving() {
    let build = build(64 * MODULE_CHUNK_BYTES);
    let (middle, last) = (Arc::new(build.empty_file()), build.empty_file());
    build.stream((&build.bytes, &middle), Vec::new(), |_| middle.chunks() < 16).0.unwrap();
    assert!(!middle.is_whole());
    let fill_the_middle_late = |_| {
        if last.chunks() == 16 && !middle.is_whole() {
            build.stream((&build.bytes, &middle), Vec::new(), |_| true).0.unwrap();
        }
        true
    };
    build.stream((&*middle, &last), Vec::new(), fill_the_middle_late).0.unwrap();
    build.is_in(&last);
}
