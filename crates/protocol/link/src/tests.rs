//! Tests of delivery under loss, and of refusing forged and recorded datagrams.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::limits::FRAME_BYTES_MAX;

fn key(host: HostId) -> Option<LinkKey> {
    (host.0 < 3).then(|| LinkSecret::from_seed([host.0 as u8 + 1; 32]).public())
}

const NOW: Time = Time::from_secs(1_000_000);
const SECOND: Time = Time::from_secs(1);

fn link(host: u32) -> Link {
    started_at(host, Time::ZERO)
}

fn started_at(host: u32, started: Time) -> Link {
    Link::new(HostId(host), LinkSecret::from_seed([host as u8 + 1; 32]), 8, started)
}

fn send(from: &mut Link, to: u32, message: &[u8]) -> Vec<Vec<u8>> {
    let key = key(HostId(to)).unwrap();
    Frame::split(message)
        .iter()
        .map(|frame| from.encrypt(NOW, HostId(to), key, frame).to_vec())
        .collect()
}

/// One datagram for host 1, with the timestamp `now`.
fn heartbeat(from: &mut Link, now: Time) -> Vec<u8> {
    from.encrypt(now, HostId(1), key(HostId(1)).unwrap(), &Frame::split(b"ping")[0]).to_vec()
}

fn accepts(receiver: &mut Link, datagram: &[u8]) -> bool {
    receiver.open(&mut datagram.to_vec(), key).is_ok()
}

#[test]
fn any_size_arrives_once_despite_loss_and_reordering() {
    let mut rng = StdRng::seed_from_u64(1);
    let (mut sender, mut receiver) = (link(0), link(1));
    for size in
        [0, 1, FRAME_BYTES_MAX - 1, FRAME_BYTES_MAX, 5000, 36_960, 36_961, 45_024, 45_025, 65_536]
    {
        let mut message = vec![0; size];
        rng.fill_bytes(&mut message);
        let mut datagrams = send(&mut sender, 1, &message);
        assert!(datagrams.iter().all(|datagram| datagram.len() <= DATAGRAM_BYTES_MAX));
        datagrams.shuffle(&mut rng);
        let lost = if datagrams.len() > 1 { 2 } else { 0 };
        let opened = datagrams[lost..].iter_mut().filter_map(|d| receiver.open(d, key).unwrap().1);
        assert_eq!(opened.collect::<Vec<_>>(), [message]);
    }
}

#[test]
fn no_datagram_exceeds_1200_bytes_and_every_size_arrives() {
    let (mut sender, mut receiver) = (link(0), link(1));
    for size in (0..5000).chain(36_950..36_970).chain([MESSAGE_BYTES_MAX]) {
        let mut datagrams = send(&mut sender, 1, &vec![7; size]);
        assert!(datagrams.iter().all(|datagram| datagram.len() <= 1200), "{size}");
        let opened = datagrams.iter_mut().filter_map(|d| receiver.open(d, key).unwrap().1);
        assert!(opened.eq([vec![7; size]]), "{size}");
    }
    assert_eq!(sender.encrypt(NOW, HostId(1), [9; 32], &vec![0; 9000].into()).len(), 1200);
}

/// Padding the second datagram would send 2,400 bytes.
#[test]
fn a_pushed_certificate_of_21_seals_takes_two_datagrams_and_no_padding() {
    let frames = Frame::split_without_parity(&[7; 1400]);
    let sizes = frames.iter().map(|frame| OVERHEAD_BYTES + frame.bytes().len());
    assert_eq!(Vec::from_iter(sizes), [745, 745]);
}

#[test]
fn an_answer_of_another_version_gives_that_version_and_nothing_else() {
    let (fleet, address) = (cordon_ledger::Digest([1; 32]), ([127, 0, 0, 1], 1).into());
    let mut asker = Bootstrap::new(fleet, Vec::new());
    let query = asker.query(address, &discovery::Question::Hello([2; 32])).unwrap();
    let (nonce, _) = discovery::Question::from_datagram(fleet, &query).unwrap();
    let answer = discovery::Answer { id: HostId(1), link: [3; 32], addresses: vec![], state: None };
    let ours = answer.to_datagram(nonce).unwrap();
    assert!(asker.other_version(address, &ours).is_none());
    assert!(asker.on_answer(None, address, &ours).is_some());
    for (version, datagram) in [
        (2, cordon_ledger::encode(&(0x81_u8, nonce, &answer))),
        (9, cordon_ledger::encode(&(0x82_u8, nonce, 9_u8, &answer))),
        (9, cordon_ledger::encode(&(0x82_u8, nonce, 9_u8, "another layout"))),
    ] {
        assert_eq!(asker.other_version(address, &datagram), Some(version));
        assert_eq!(asker.other_version(([127, 0, 0, 2], 1).into(), &datagram), None);
        assert!(asker.on_answer(None, address, &datagram).is_none());
    }
}

#[test]
fn the_message_is_not_on_the_wire() {
    let datagram = send(&mut link(0), 1, b"a working exploit").remove(0);
    assert!(!datagram.windows(7).any(|window| window == b"exploit"));
}

#[test]
fn bad_packets_are_dropped_for_the_right_reason() {
    let mut receiver = link(1);
    let good = send(&mut link(0), 1, b"hello").remove(0);
    let mut open = |change: fn(&mut Vec<u8>)| {
        let mut datagram = good.clone();
        change(&mut datagram);
        receiver.open(&mut datagram, key).map(drop)
    };
    assert_eq!(open(|d| d.truncate(20)), Err(Dropped::Truncated));
    assert_eq!(open(|d| d.resize(2000, 0)), Err(Dropped::Oversized));
    assert_eq!(open(|d| d[0] = 9), Err(Dropped::Version(9)));
    assert_eq!(open(|d| *d = vec![2; 1452]), Err(Dropped::Version(2)));
    assert_eq!(open(|d| d[1] = 7), Err(Dropped::Stranger));
    assert_eq!(open(|d| d[1] = 2), Err(Dropped::Forged));
    assert_eq!(open(|d| d[13] += 1), Err(Dropped::Forged));
    assert_eq!(open(|d| *d.last_mut().unwrap() ^= 1), Err(Dropped::Forged));
    assert_eq!(open(|_| ()), Ok(()));
    assert_eq!(open(|_| ()), Err(Dropped::Replayed));
    assert_eq!(link(2).open(&mut good.clone(), key), Err(Dropped::Forged));
    assert_eq!(link(0).open(&mut good.clone(), key), Err(Dropped::Stranger));
}

#[test]
fn each_run_of_a_sender_is_heard_at_once_and_never_again() {
    let mut receiver = link(1);
    let recorded: Vec<_> =
        (0..300).map(|run| heartbeat(&mut link(0), NOW + SECOND * run)).collect();
    assert!(recorded.iter().all(|datagram| accepts(&mut receiver, datagram)));
    assert!(recorded.iter().all(|datagram| !accepts(&mut receiver, datagram)));
}

#[test]
fn a_peer_that_has_left_the_cache_cannot_be_replayed() {
    let (mut sender, mut receiver) = (link(0), link(1));
    receiver.set_peers_max(1);
    let recorded = heartbeat(&mut sender, NOW);
    assert!(
        accepts(&mut receiver, &recorded) && accepts(&mut receiver, &heartbeat(&mut link(2), NOW))
    );
    assert!(!accepts(&mut receiver, &recorded));
    assert!(receiver.is_warm(HostId(2)), "a replay pushes nobody out of the cache");
    assert!(accepts(&mut receiver, &heartbeat(&mut sender, NOW)));
}

#[test]
fn a_stranger_who_claims_a_similar_key_cannot_lower_a_floor() {
    let (mut sender, mut receiver) = (link(0), link(1));
    let mut similar = key(HostId(0)).unwrap();
    similar[20] ^= 1;
    assert!(accepts(&mut receiver, &heartbeat(&mut sender, NOW)));
    receiver.warm(HostId(0), [9; 32]);
    let recorded = heartbeat(&mut sender, NOW);
    assert!(accepts(&mut receiver, &recorded));
    receiver.warm(HostId(0), similar);
    receiver.warm(HostId(0), [9; 32]);
    assert!(!accepts(&mut receiver, &recorded));
}

#[test]
fn invented_peers_take_bounded_memory_and_displace_no_enrolled_peers_floor() {
    let (mut receiver, secret) = (link(1), LinkSecret::from_seed([9; 32]));
    let recorded = heartbeat(&mut link(0), NOW);
    assert!(accepts(&mut receiver, &recorded));
    let (link, address) = (secret.public(), ([127, 0, 0, 1], 1).into());
    for id in (10..).map(HostId).take(limits::PROVISIONAL_FLOORS_MAX + 20) {
        let peer = BootstrapPeer { provisional_id: HostId::provisional(0), id, link, address };
        let mut datagram = heartbeat(&mut Link::new(id, secret.clone(), 8, Time::ZERO), NOW);
        assert!(receiver.open_from(peer, &mut datagram).is_ok());
    }
    assert_eq!(receiver.evicted_floors.len(), 1);
    assert_eq!(receiver.provisional_floors.len(), limits::PROVISIONAL_FLOORS_MAX);
    assert!(!accepts(&mut receiver, &recorded));
}

#[test]
fn a_restarted_receiver_refuses_what_was_sent_before_and_needs_no_handshake() {
    let mut sender = link(0);
    let recorded = heartbeat(&mut sender, NOW);
    let mut receiver = started_at(1, NOW + SECOND);
    assert!(!accepts(&mut receiver, &recorded));
    assert!(accepts(&mut receiver, &heartbeat(&mut link(2), NOW + SECOND * 2)));
    assert!(accepts(&mut receiver, &heartbeat(&mut sender, NOW + SECOND * 2)));
}

/// Host 1 after a start, with the notes that it has `saved`.
fn restarted(saved: &[u8], at: Time) -> (Link, FastClocks) {
    restarted_in(Boot { id: [1; 16], uptime: at }, saved, at)
}

fn restarted_in(boot: Boot, saved: &[u8], at: Time) -> (Link, FastClocks) {
    let mut links = [started_at(1, at)];
    let notes = FastClocks::restore(saved, boot, &mut links);
    let [link] = links;
    (link, notes)
}

/// Whether the link accepts the datagram, and if so, what its message must wait for.
fn open_at(
    (link, notes): &mut (Link, FastClocks),
    now: Time,
    datagram: &[u8],
) -> Option<Option<Ahead>> {
    let (from, _) = link.open(&mut datagram.to_vec(), key).ok()?;
    Some(notes.observe(now, link, from))
}

fn accepts_at(receiver: &mut (Link, FastClocks), now: Time, datagram: &[u8]) -> bool {
    open_at(receiver, now, datagram).is_some()
}

/// Saves the notes, and returns them if they had changed.
fn save(notes: &mut FastClocks) -> Option<Vec<u8>> {
    let (version, bytes) = notes.unsaved()?;
    notes.on_saved(version);
    Some(bytes)
}

/// The receiver gets a datagram, and restarts a second later. Returns in how many of its two runs it
/// acts on the message. The second run has time for everything.
fn deliveries(clock_ahead: Time, has_time_to_save: bool) -> usize {
    let (recorded, mut first) =
        (heartbeat(&mut link(0), NOW + clock_ahead), restarted(&[], NOW - SECOND));
    let wait = open_at(&mut first, NOW, &recorded).unwrap();
    let saved = has_time_to_save.then(|| save(&mut first.1)).flatten().unwrap_or_default();
    let by_first = wait.is_none_or(|ahead| first.1.is_safe(NOW + SECOND, ahead));
    let by_second = accepts_at(&mut restarted(&saved, NOW + SECOND), NOW + SECOND, &recorded);
    usize::from(by_first) + usize::from(by_second)
}

#[test]
fn a_restarted_receiver_refuses_a_recorded_datagram_whatever_the_senders_clock() {
    for ahead in [Time::ZERO, SECOND / 2, SECOND * 2, SECOND * 86_400, SECOND * u32::MAX * 4] {
        assert_eq!(deliveries(ahead, true), 1, "network-14: {ahead:?} ahead");
    }
}

#[test]
fn a_fast_clock_costs_one_write_and_one_datagram_at_each_restart() {
    let (mut sender, ahead) = (link(0), SECOND * 3600);
    let (mut saved, mut recorded) = (Vec::new(), Vec::<Vec<u8>>::new());
    for start in (0..4).map(|run| NOW + SECOND * 1000 * run) {
        let (mut receiver, mut writes, mut lost) = (restarted(&saved, start), 0, 0);
        assert!(recorded.iter().all(|datagram| !accepts_at(&mut receiver, start, datagram)));
        saved = save(&mut receiver.1).unwrap_or(saved);
        for now in (1..100).map(|tick| start + SECOND * 10 * tick) {
            recorded.push(heartbeat(&mut sender, now + ahead));
            if !accepts_at(&mut receiver, now, recorded.last().unwrap()) {
                lost += 1;
                sender.open(&mut receiver.0.take_notice().unwrap().1.to_vec(), key).unwrap_err();
            }
            saved = save(&mut receiver.1).inspect(|_| writes += 1).unwrap_or(saved);
        }
        assert!(writes <= 1 && lost <= 1, "{writes} writes, {lost} lost");
    }
}

#[test]
fn a_liar_can_change_the_notes_only_a_few_times() {
    let (mut liar, mut receiver) = (link(0), restarted(&[], NOW));
    let leads = std::iter::successors(Some(Time::from_micros(1)), |it| Some(it.mul_f64(1.05)));
    let changes = leads.take(800).filter(|&lead| {
        accepts_at(&mut receiver, NOW, &heartbeat(&mut liar, NOW + lead));
        save(&mut receiver.1).is_some()
    });
    assert!(changes.count() <= 45);
}

#[test]
fn one_run_with_a_slow_clock_costs_datagrams_only_after_the_next_start() {
    let (mut sender, slow) = (link(0), NOW - SECOND * 3600);
    let mut receiver = restarted(&[], slow);
    assert!(accepts_at(&mut receiver, slow, &heartbeat(&mut sender, NOW)));
    let now = NOW + SECOND;
    receiver = restarted(&save(&mut receiver.1).unwrap(), now);
    assert!(!accepts_at(&mut receiver, now, &heartbeat(&mut sender, now)));
    sender.open(&mut receiver.0.take_notice().unwrap().1.to_vec(), key).unwrap_err();
    assert!(accepts_at(&mut receiver, now, &heartbeat(&mut sender, now)));

    let now = NOW + SECOND * 7200;
    receiver = restarted(&save(&mut receiver.1).unwrap(), now);
    assert!(accepts_at(&mut receiver, now + SECOND, &heartbeat(&mut sender, now + SECOND)));
}

#[test]
fn a_receiver_that_crashes_just_as_it_meets_a_fast_clock_acts_on_the_datagram_once() {
    for ahead in [Time::ZERO, SECOND / 2, SECOND, SECOND * 2, SECOND * 86_400] {
        assert_eq!(deliveries(ahead, false), 1, "network-14: {ahead:?} ahead");
    }
}

/// Host 1 gets a datagram that is sent at `sent`, when its own clock shows `now` and the true time is `uptime`.
/// Returns the datagram, and what its message waits for.
fn hear(
    (link, notes): &mut (Link, FastClocks),
    [sent, now, uptime]: [Time; 3],
) -> (Vec<u8>, Option<Ahead>) {
    let datagram = heartbeat(&mut self::link(0), sent);
    let (from, _) = link.open(&mut datagram.clone(), key).unwrap();
    (datagram, notes.observe_own(now, uptime, link, from))
}

#[test]
fn a_receiver_whose_clock_is_set_back_across_a_restart_refuses_a_recorded_datagram() {
    let (mut first, mut saved, mut writes) = (restarted(&[], NOW - SECOND), Vec::new(), 0);
    for now in (0..200).map(|seconds| NOW + SECOND * seconds) {
        let (recorded, wait) = hear(&mut first, [now; 3]);
        assert_eq!(wait.is_some(), now == NOW, "only the first message waits");
        // The crash comes before any write that the message did not wait for.
        let written = save(&mut first.1).inspect(|_| writes += 1).unwrap_or(saved.clone());
        let on_disk = if wait.is_some() { &written } else { &saved };
        for boot in [Boot { id: [1; 16], uptime: now }, Boot { id: [2; 16], uptime: SECOND }] {
            for start in [now + SECOND, now - SECOND, Time::ZERO] {
                let mut second = restarted_in(boot, on_disk, start);
                let frame = &Frame::split(b"ping")[0];
                second.0.encrypt(start, HostId(2), key(HostId(2)).unwrap(), frame);
                let is_accepted = accepts_at(&mut second, start, &recorded);
                assert!(!is_accepted, "network-14: the datagram is accepted twice");
            }
        }
        saved = written;
    }
    assert_eq!(writes, 4);
}

#[test]
fn a_restart_with_a_true_clock_costs_no_datagram_unless_the_machine_has_rebooted_within_a_minute() {
    // In the second case the first run's clock has jumped a day ahead of the fleet's.
    for (error, down, id) in [(0, 1, 1), (86_400, 61, 1), (0, 61, 2)] {
        let mut first = restarted(&[], NOW - SECOND);
        hear(&mut first, [NOW, NOW + SECOND * error, NOW]);
        let start = NOW + SECOND * down;
        let boot = Boot { id: [id; 16], uptime: start };
        let mut second = restarted_in(boot, &save(&mut first.1).unwrap(), start);
        let now = start + SECOND / 100;
        assert!(accepts_at(&mut second, now, &heartbeat(&mut link(0), now)));
    }
}

#[test]
fn a_disk_that_hangs_holds_messages_up_only_briefly() {
    let mut receiver = restarted(&[], NOW - SECOND);
    let waits =
        (0..2000).filter(|&tick| hear(&mut receiver, [NOW + SECOND / 10 * tick; 3]).1.is_some());
    assert_eq!(waits.count(), 1);
}

#[test]
fn an_answer_counts_for_the_address_that_was_asked_wherever_it_comes_from() {
    let [asked, source] = [1, 2].map(|last| ([10, 0, 0, last], 1).into());
    let fleet = cordon_ledger::Digest([1; 32]);
    let mut asker = Bootstrap::new(fleet, Vec::new());
    let query = asker.query(asked, &discovery::Question::Hello([2; 32])).unwrap();
    let (nonce, _) = discovery::Question::from_datagram(fleet, &query).unwrap();
    let answer = discovery::Answer { id: HostId(1), link: [3; 32], addresses: vec![], state: None };
    assert!(asker.on_answer(None, source, &answer.to_datagram(!nonce).unwrap()).is_none());
    let (peer, _) = asker.on_answer(None, source, &answer.to_datagram(nonce).unwrap()).unwrap();
    assert_eq!(peer.address, asked);
}

#[test]
fn a_message_waits_only_for_the_write_that_covers_its_own_sender() {
    let mut receiver = restarted(&[], NOW - SECOND);
    let mut wait =
        |from: u32, ahead| open_at(&mut receiver, NOW, &heartbeat(&mut link(from), NOW + ahead));
    assert!(wait(0, Time::ZERO).unwrap().is_none(), "a correct clock");
    let first = wait(0, SECOND * 5).unwrap().unwrap();
    let (running, _) = receiver.1.unsaved().unwrap();
    let second = open_at(&mut receiver, NOW, &heartbeat(&mut link(2), NOW + SECOND));
    receiver.1.on_saved(running);
    assert!(receiver.1.is_safe(NOW, first) && !receiver.1.is_safe(NOW, second.unwrap().unwrap()));
    let again = open_at(&mut receiver, NOW, &heartbeat(&mut link(0), NOW + SECOND * 6));
    assert!(again.unwrap().is_none(), "a steady clock waits once");
}

#[test]
fn a_clock_that_is_behind_costs_one_datagram() {
    let (mut sender, mut receiver) = (link(0), started_at(1, NOW * 2));
    let refused = heartbeat(&mut sender, NOW);
    assert!(!accepts(&mut receiver, &refused));
    let (to, notice) = receiver.take_notice().unwrap();
    assert_eq!(to, HostId(0));
    for _ in 0..3 {
        assert_eq!(sender.open(&mut notice.to_vec(), key), Err(Dropped::ClockNotice));
        assert_eq!(sender.take_notice(), None);
        assert!(accepts(&mut receiver, &heartbeat(&mut sender, NOW)));
    }
    assert!(!accepts(&mut receiver, &refused));
}

#[test]
fn a_clock_that_is_behind_costs_one_datagram_however_often_the_peer_leaves_the_cache() {
    let (mut sender, mut receiver) = (link(0), started_at(1, NOW * 2));
    sender.set_peers_max(1);
    let evict = |sender: &mut Link| sender.warm(HostId(2), key(HostId(2)).unwrap());
    assert!(!accepts(&mut receiver, &heartbeat(&mut sender, NOW)));
    evict(&mut sender);
    let (_, notice) = receiver.take_notice().unwrap();
    assert_eq!(sender.open(&mut notice.to_vec(), key), Err(Dropped::ClockNotice));
    for _ in 0..3 {
        assert!(accepts(&mut receiver, &heartbeat(&mut sender, NOW)), "network-26");
        evict(&mut sender);
    }
}

#[test]
fn timestamps_under_a_stolen_key_do_not_shut_out_its_successor() {
    let mut receiver = link(1);
    assert!(accepts(&mut receiver, &heartbeat(&mut link(0), Time::MAX)));
    let renewed = LinkSecret::from_seed([9; 32]);
    let mut datagram = heartbeat(&mut Link::new(HostId(0), renewed.clone(), 8, Time::ZERO), NOW);
    assert!(receiver.open(&mut datagram, |_| Some(renewed.public())).is_ok());
}

#[test]
fn a_stalled_message_is_dropped_by_the_second_call_and_not_the_first() {
    for calls in [1, 2] {
        let (mut datagrams, mut receiver) = (send(&mut link(0), 1, &[7; 2000]), link(1));
        assert_eq!(receiver.open(&mut datagrams[0], key), Ok((HostId(0), None)));
        (0..calls).for_each(|_| receiver.sweep());
        assert_eq!(receiver.open(&mut datagrams[1], key).unwrap().1.is_some(), calls == 1);
    }
}

#[test]
fn more_large_messages_at_once_than_fit_in_memory_do_not_all_fail() {
    let mut reassembler = Reassembler::default();
    let frames = Frame::split_without_parity(&vec![7; 4 << 20]);
    let interleaved =
        frames.iter().flat_map(|frame| (0..11).map(move |from| (HostId(from), frame)));
    let whole = interleaved.filter_map(|(from, it)| reassembler.accept(from, it.bytes()).unwrap());
    assert!(whole.count() >= 2);
}
