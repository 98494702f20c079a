//! Long messages cross paths that have a rate, a queue, loss and reordering. Time is virtual.

use std::collections::BTreeMap;
use std::sync::Arc;

use cordon_ledger::{HostId, LinkKey, Time};
use cordon_link::{Frame, Link, LinkSecret, SentMessages};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

const RECEIVER: HostId = HostId(0);
const ROUND_TRIP: Time = Time::from_millis(80);
const MIB: usize = 1 << 20;

/// The way to the receiver. The way back has only the delay and the loss.
#[derive(Clone, Copy)]
struct Path {
    megabits: u64,
    /// A datagram that would wait longer than this is dropped.
    queue: Time,
    jitter: Time,
    loss: f64,
}

const CLEAR: Path = Path { megabits: 10_000, queue: Time::MAX, jitter: Time::ZERO, loss: 0.0 };
const SHALLOW: Path = Path { megabits: 200, queue: Time::from_millis(20), ..CLEAR };

struct Network {
    path: Path,
    now: Time,
    free_at: Time,
    rng: StdRng,
    keys: Vec<LinkKey>,
    ends: Vec<(Link, SentMessages)>,
    /// By the time of arrival, and a serial number.
    in_flight: BTreeMap<(Time, usize), (HostId, Vec<u8>)>,
    datagrams: usize,
    requests: usize,
    delivered: Vec<Vec<u8>>,
}

impl Network {
    fn new(path: Path, senders: u8) -> Self {
        let secret = |host| LinkSecret::from_seed([host + 1; 32]);
        let link = |host: u8| Link::new(HostId(host.into()), secret(host), 256, Time::ZERO);
        Self {
            path,
            now: Time::from_secs(1),
            free_at: Time::ZERO,
            rng: StdRng::seed_from_u64(1),
            keys: (0..=senders).map(|host| secret(host).public()).collect(),
            ends: (0..=senders).map(|host| (link(host), SentMessages::default())).collect(),
            in_flight: BTreeMap::new(),
            datagrams: 0,
            requests: 0,
            delivered: Vec::new(),
        }
    }

    fn transmit(&mut self, from: HostId, to: HostId, frame: &Frame) {
        let link = &mut self.ends[from.0 as usize].0;
        let datagram = link.encrypt(self.now, to, self.keys[to.0 as usize], frame).to_vec();
        self.datagrams += 1;
        let mut leaves = self.now;
        if to == RECEIVER {
            if self.free_at.saturating_sub(self.now) > self.path.queue {
                return;
            }
            let takes = Time::from_nanos(datagram.len() as u64 * 8000 / self.path.megabits);
            self.free_at = self.free_at.max(self.now) + takes;
            leaves = self.free_at + self.path.jitter.mul_f64(self.rng.random());
        }
        if !self.rng.random_bool(self.path.loss) {
            self.in_flight.insert((leaves + ROUND_TRIP / 2, self.datagrams), (to, datagram));
        }
    }

    fn send(&mut self, from: HostId, message: &[u8]) {
        let sent = &mut self.ends[from.0 as usize].1;
        if !sent.is_being_fetched(self.now, RECEIVER, message) {
            let frames = Arc::from(Frame::split(message));
            sent.keep(self.now, RECEIVER, &frames);
            frames.iter().for_each(|frame| self.transmit(from, RECEIVER, frame));
        }
    }

    fn run_a_millisecond(&mut self) {
        self.now += Time::from_millis(1);
        while let Some(next) = self.in_flight.first_entry().filter(|it| it.key().0 <= self.now) {
            let (to, mut datagram) = next.remove();
            let (link, sent) = &mut self.ends[to.0 as usize];
            if let Ok((from, message)) =
                link.open(&mut datagram, |it| Some(self.keys[it.0 as usize]))
            {
                self.delivered.extend(message);
                let again = link.take_wanted().map(|want| sent.answer(self.now, from, want));
                again.iter().flatten().for_each(|frame| self.transmit(to, from, frame));
            }
        }
        for (to, request) in self.ends[0].0.repair(self.now, ROUND_TRIP, false) {
            self.requests += 1;
            self.transmit(RECEIVER, to, &request);
        }
    }

    fn run(&mut self, milliseconds: u32) {
        (0..milliseconds).for_each(|_| self.run_a_millisecond());
    }
}

fn message(size: usize) -> Vec<u8> {
    let mut message = vec![0; size];
    StdRng::seed_from_u64(size as u64).fill_bytes(&mut message);
    message
}

/// Sends a message again every 300 ms until it has arrived, which must be within `milliseconds`.
fn cross(path: Path, size: usize, milliseconds: u32) -> Network {
    let (mut network, message) = (Network::new(path, 1), message(size));
    let took = (0..milliseconds).find(|now| {
        if now % 300 == 0 {
            network.send(HostId(1), &message);
        }
        network.run(1);
        !network.delivered.is_empty()
    });
    println!("{size} bytes took {took:?} ms and {} datagrams", network.datagrams);
    network.run(300);
    assert!(
        took.is_some() && network.delivered == [message],
        "{} copies arrived",
        network.delivered.len()
    );
    network
}

#[test]
fn a_clear_path_costs_no_request() {
    assert_eq!(cross(CLEAR, 4 * MIB, 300).requests, 0);
}

#[test]
fn a_long_message_crosses_a_short_queue_and_its_repeats_are_not_sent() {
    assert!(cross(SHALLOW, MIB, 600).datagrams < 2000, "stress-2");
    cross(SHALLOW, 4 * MIB, 1500);
    cross(Path { megabits: 10, ..SHALLOW }, 64 << 10, 900);
    cross(Path { megabits: 10, ..SHALLOW }, MIB, 9000);
}

#[test]
fn the_longest_message_crosses_a_lossy_path() {
    assert!(cross(Path { loss: 0.07, ..CLEAR }, 4 * MIB, 900).datagrams < 4500, "core-14");
    cross(Path { loss: 0.3, ..CLEAR }, 4 * MIB, 6000);
}

#[test]
fn reordering_loses_nothing() {
    let path = Path { jitter: Time::from_millis(5), ..CLEAR };
    assert_eq!(cross(path, 4 * MIB, 300).requests, 0, "stress-6");

    let mut network = Network::new(path, 1);
    (0..32).for_each(|_| network.send(HostId(1), &message(32 << 10)));
    network.run(100);
    assert_eq!(network.delivered.len(), 32, "a window of a module's chunks");
}

#[test]
fn a_slow_path_with_a_deep_queue_draws_no_second_copy() {
    let mut network = Network::new(Path { megabits: 2, ..CLEAR }, 3);
    (1..=3).for_each(|from| network.send(HostId(from), &message(MIB / 4)));
    network.run(5000);
    assert_eq!((network.delivered.len(), network.requests), (3, 0));
}

#[test]
fn more_copies_than_fit_in_memory_do_not_keep_each_other_from_arriving() {
    let (mut network, message) = (Network::new(SHALLOW, 6), message(4 * MIB));
    for from in (1..=6).cycle().take(60) {
        if network.delivered.is_empty() {
            network.send(HostId(from), &message);
            network.run(100);
        }
    }
    assert!(network.delivered.contains(&message));
}

#[test]
fn stray_shards_push_out_no_long_message_and_draw_few_requests() {
    for (path, claimed) in [(Path { megabits: 100, ..CLEAR }, 2000), (SHALLOW, 40_000)] {
        let (mut network, mut liars) = (Network::new(path, 71), (2..=71).map(HostId).cycle());
        let mut stray = Frame::split(&message(claimed))[0].bytes().to_vec();
        for number in 0..7000_u32 {
            stray[1..5].copy_from_slice(&number.to_le_bytes());
            network.transmit(liars.next().unwrap(), RECEIVER, &stray.clone().into());
            if number == 700 {
                network.send(HostId(1), &message(MIB));
            }
            network.run((number % 7 == 0).into());
        }
        assert_eq!(network.delivered.len(), 1, "liars-1");
        assert!(network.requests < 400, "{} requests", network.requests);
    }
}

#[test]
fn a_peer_is_sent_again_only_what_it_was_sent_and_only_three_times() {
    let (mut network, frames) = (Network::new(CLEAR, 1), Arc::from(Frame::split(&message(40_000))));
    let mut sent = SentMessages::default();
    sent.keep(Time::ZERO, RECEIVER, &frames);
    network.transmit(HostId(1), RECEIVER, &frames[0]);
    network.run(80);
    let (link, key) = (&mut network.ends[1].0, network.keys[0]);
    link.open(&mut network.in_flight.pop_first().unwrap().1.1, |_| Some(key)).unwrap();
    let want = link.take_wanted().unwrap();
    assert!(sent.answer(Time::ZERO, HostId(2), want).is_empty());
    let again: usize = (0..1000).map(|_| sent.answer(Time::ZERO, RECEIVER, want).len()).sum();
    assert_eq!(again, 3 * frames.len());
}

#[test]
fn a_sender_that_never_answers_is_soon_left_alone() {
    let mut network = Network::new(CLEAR, 1);
    network.transmit(HostId(1), RECEIVER, &Frame::split(&message(MIB))[0]);
    network.run(5100);
    assert!(network.requests < 50 && network.ends[0].0.next_repair(network.now).is_none());
}
