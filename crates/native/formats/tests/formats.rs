use std::collections::BTreeSet;
use std::process::Command;

use bytes::Bytes;
use cordon_native::*;
use fastrand::Rng;
use strum::IntoEnumIterator;

fn name(class: Class, site: u64, object: u64) -> BugName {
    BugName { class, site: SiteKey::new(site).unwrap(), object: SiteKey::new(object).unwrap() }
}

fn every_event() -> Transcript {
    let bytes = Bytes::from_static(b"hi");
    let events = vec![
        Event::Open { connection: 7, listener: 2, tls: true },
        Event::Data { connection: 7, bytes: bytes.clone() },
        Event::Close { connection: 7 },
        Event::Datagram { peer: 9, listener: 1, bytes: bytes.clone() },
        Event::Pause { ns: 5 },
        Event::Random { bytes },
        Event::Dial { connection: 8, tls: false },
    ];
    Transcript { clock: Clock { date_ns: 3, uptime_ns: 4 }, events }
}

#[test]
fn an_id_holds_the_whole_name_and_begins_differently_for_each() {
    let mut rng = Rng::with_seed(1);
    let keys: Vec<u64> = (0..30).map(|_| rng.u64(1..1 << SiteKey::BITS)).collect();
    let mut short_names = BTreeSet::new();
    for class in Class::iter() {
        for (site, object) in keys.iter().flat_map(|a| keys.iter().map(move |b| (*a, *b))) {
            let name = name(class, site, object);
            assert_eq!(BugName::from_id(name.id()), Some(name));
            assert!(short_names.insert(name.id()[..6].to_vec()));
        }
    }
}

#[test]
fn ids_never_change_because_logs_store_them() {
    assert_eq!(
        u128::from_be_bytes(name(Class::Freed, 1, 2).id()),
        0x85afb9f72d4eed740200000000000002
    );
}

#[test]
fn a_signature_covers_its_site_and_its_object_in_its_own_class() {
    let signature = name(Class::Bounds, 1, 2);
    assert!(signature.covers(name(Class::Bounds, 1, 3)));
    assert!(signature.covers(name(Class::Bounds, 4, 2)));
    assert!(!signature.covers(name(Class::Bounds, 2, 1)));
    assert!(!signature.covers(name(Class::Freed, 1, 2)));
    assert!(!name(Class::Wild, 1, 0).covers(name(Class::Wild, 2, 0)));
    assert!(
        signature.covers(name(Class::Wild, 1, 0)) && !signature.covers(name(Class::Wild, 2, 0))
    );
}

#[test]
fn a_tolerated_fault_excuses_only_its_own_site_kind_and_extent() {
    let known = Fault {
        name: name(Class::Bounds, 1, 2),
        write: false,
        extent: 3,
        far: false,
        sides: Sides::Before,
    };
    let excused = |fault| Tolerated(known).excuses(&fault);
    assert!(excused(Fault { name: name(Class::Bounds, 1, 9), extent: 1, ..known }));
    assert!(!excused(Fault { extent: 4, ..known }));
    assert!(!excused(Fault { write: true, ..known }));
    assert!(!excused(Fault { name: name(Class::Bounds, 5, 2), ..known }));
    assert!([Sides::After, Sides::Both].iter().all(|&sides| !excused(Fault { sides, ..known })));
    assert!(excused(Fault { sides: Sides::Unknown, ..known }));
    for sides in [Sides::Unknown, Sides::Both] {
        assert!(Tolerated(Fault { sides, ..known }).excuses(&known));
    }
    let idiom = Tolerated(Fault { far: true, extent: u64::MAX, ..known });
    assert!(
        idiom.excuses(&Fault { far: true, extent: 1 << 40, ..known }) && !idiom.excuses(&known)
    );
}

#[test]
fn damaged_bytes_are_refused_or_decode_to_exactly_those_bytes() {
    let mut rng = Rng::with_seed(2);
    let fault = Fault {
        name: name(Class::Bounds, 1, 2),
        write: true,
        extent: 3,
        far: false,
        sides: Sides::Before,
    };
    let mut accepted = 0;
    for _ in 0..20_000 {
        let (mut transcript, mut record) = (every_event().encode(), fault.encode());
        let at = rng.usize(..transcript.len());
        transcript[at] = rng.u8(..10);
        transcript.truncate(rng.usize(..2 * transcript.len()));
        record[rng.usize(..FAULT_BYTES)] = rng.u8(..10);
        if let Ok(decoded) = Transcript::decode(transcript.clone().into()) {
            assert_eq!(decoded.encode(), transcript);
            accepted += 1;
        }
        assert!(Fault::decode(&record).is_none_or(|fault| fault.encode() == record));
    }
    assert!((1000..19_000).contains(&accepted));
}

#[test]
fn a_transcript_past_a_limit_or_of_another_version_is_refused() {
    let decode =
        |events| Transcript::decode(Transcript { events, ..every_event() }.encode().into());
    let closes = |count| vec![Event::Close { connection: 0 }; count];
    assert!(decode(closes(TRANSCRIPT_EVENTS_MAX)).is_ok());
    assert_eq!(decode(closes(TRANSCRIPT_EVENTS_MAX + 1)), Err(TranscriptError::TooLarge));
    let long = Event::Random { bytes: vec![0; TRANSCRIPT_BYTES_MAX].into() };
    assert_eq!(decode(vec![long]), Err(TranscriptError::TooLarge));
    let next = Bytes::from_static(b"cordon transcript 2\n0123456789abcdef");
    assert_eq!(Transcript::decode(next), Err(TranscriptError::UnknownFormat));
}

#[test]
fn the_c_header_declares_the_same_layouts() {
    let (root, folder) = (env!("CARGO_MANIFEST_DIR"), tempfile::tempdir().unwrap());
    let program = folder.path().join("layouts");
    let mut compile = Command::new("cc");
    compile.arg(format!("-I{root}/../runtime/include")).arg(format!("{root}/tests/layouts.c"));
    assert!(compile.arg("-o").arg(&program).status().unwrap().success());

    let mut expected = Vec::new();
    let limits = [TRANSCRIPT_BYTES_MAX as u64, TRANSCRIPT_EVENTS_MAX as u64];
    for number in [SiteKey::BITS.into(), SHORT_READ_BYTES].into_iter().chain(limits) {
        expected.extend(number.to_le_bytes());
    }
    for class in Class::iter() {
        let fault = Fault {
            name: name(class, 1, 2),
            write: true,
            extent: 3,
            far: false,
            sides: Sides::Before,
        };
        expected.extend(fault.encode());
    }
    expected.extend(every_event().encode());
    assert_eq!(Command::new(program).output().unwrap().stdout, expected);
}

#[test]
fn only_new_signatures_may_wait_to_be_saved() {
    let [old, new] = [1, 2].map(|site| name(Class::iter().next().unwrap(), site, 0));
    let saved = Table { certified: [old].into(), tolerated: Some([].into()), ..Table::default() };
    let grown =
        Table { certified: [old, new].into(), observed_names: [new].into(), ..saved.clone() };
    let provisional = Table { provisional: true, ..grown.clone() };
    assert!(grown.clone().only_adds_to(&saved) && provisional.clone().only_adds_to(&saved));
    assert!(!grown.only_adds_to(&provisional));

    let revoked_and_allowed = Table { certified: [new].into(), ..saved.clone() };
    assert!(!revoked_and_allowed.only_adds_to(&saved));
    assert!(!Table::default().only_adds_to(&saved), "the service is retired");
    let overridden = Table { overridden: Some([old].into()), ..saved };
    let revoked = Table { certified: [].into(), revoked: [old].into(), ..overridden.clone() };
    assert!(!revoked.only_adds_to(&overridden));
}

#[test]
fn copies_of_a_table_count_in_the_order_of_their_serial_numbers_wherever_they_are() {
    use cordon_native::Edition;
    let [old, new] = [1, 2].map(|site| name(Class::iter().next().unwrap(), site, 0));
    let signed = Table { certified: [old].into(), tolerated: Some([].into()), ..Table::default() };
    let revoked = Table { certified: [].into(), revoked: [old].into(), ..signed.clone() };
    let behind = Table { certified: [old, new].into(), provisional: true, ..signed.clone() };
    let enforced = |copies: [(u64, &Table); 2]| {
        let files = copies.map(|(serial, table)| Edition { serial, table: table.clone() }.encode());
        Vec::from_iter(
            Edition::latest(files.map(|it| Edition::decode(&it))).unwrap().table.enforced(),
        )
    };
    for (earlier, later, expected) in [
        (&signed, &revoked, vec![]),
        (&revoked, &signed, vec![old]),
        (&revoked, &behind, vec![new]),
    ] {
        assert_eq!(enforced([(1, earlier), (2, later)]), expected);
        assert_eq!(enforced([(2, later), (1, earlier)]), expected);
        assert_eq!(enforced([(0, earlier), (0, later)]), expected);
    }
    assert_eq!(Edition::decode(&signed.encode()), Some(Edition { serial: 0, table: signed }));
}

#[test]
fn the_table_of_sites_in_a_program_of_0_3_0_is_read() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../testing/samples/0.3.0/depot-1/depot");
    let sites = Sites::read(&std::fs::read(path).unwrap()).unwrap();
    assert!(sites.iter().any(|(_, site)| site.to_string().starts_with("main (depot.c:")));
}
