//! The time that members take to recover from an overload does not grow with its length.

use std::collections::{BTreeMap, VecDeque};

use cordon_host::{Input, LagMeter, QueueMeter};

use super::*;

#[derive(Default)]
struct Socket {
    /// Each message with the time at which it arrived, and its sender.
    queue: VecDeque<(Time, HostId, Message)>,
    meter: QueueMeter,
}

/// A member's engine, with a socket for each other member and one for all other hosts.
#[derive(Default)]
struct Engine {
    sockets: BTreeMap<Option<HostId>, Socket>,
    /// The sockets that this turn has yet to read, and what it has yet to handle from the last.
    turn: Vec<Option<HostId>>,
    batch: VecDeque<(Time, HostId, Message)>,
    read_in_turn: usize,
    began: Time,
    lag: LagMeter,
}

impl Engine {
    fn receive(&mut self, world: &mut World, chain: &Chain, me: HostId, now: Time) {
        for (from, message) in world.sockets.entry(me).or_default().drain(..) {
            let member = Some(from).filter(|&it| chain.committee().has(it));
            self.sockets.entry(member).or_default().queue.push_back((now, from, message));
        }
    }

    fn read_one(&mut self, world: &mut World, me: HostId, now: Time) {
        self.take_batch(now);
        if self.batch.is_empty() {
            self.lag.on_turn(if self.read_in_turn > 0 { self.began } else { now }, now);
            self.lag.take_change().into_iter().for_each(|lag| world.step(me, Input::Lag(lag)));
            (self.turn, self.read_in_turn, self.began) =
                (self.sockets.keys().copied().collect(), 0, now);
            self.take_batch(now);
        }
        if let Some((_, from, message)) = self.batch.pop_front() {
            world.step(me, Input::Message { from, message });
        }
    }

    fn take_batch(&mut self, now: Time) {
        while let Some(member) = self.turn.pop_if(|_| self.batch.is_empty()) {
            let Socket { queue, meter } = self.sockets.entry(member).or_default();
            let limit = if member.is_some() { 16 } else { self.read_in_turn.max(16) };
            if let Some(age) = meter.age_limit(now) {
                queue.retain(|it| now < it.0 + age);
            }
            self.batch.extend(queue.drain(..limit.min(queue.len())));
            self.read_in_turn += self.batch.len();
            meter.on_read(now, self.batch.len() == limit);
        }
    }
}

/// Sixty hosts detect a new bug in every two seconds. For `seconds` each member reads 100 messages a second, and then
/// 1,000. Returns how long it takes from then until all those bugs are confirmed.
fn recovery_after(seconds: u64) -> Time {
    let chain = genesis(240, HOUR);
    let mut world = World::start(&chain, |_| true);
    let mut engines = Vec::from_iter(chain.committee().hosts().map(|it| (it, Engine::default())));
    let (hosts, end, bug_at) = (world.ordinary(), seconds * 1000, |now| (now / 2000) as u16 + 1);
    let recovered = (0..end + 60_000).find(|&now| {
        if now % 33 == 0 {
            let host = hosts[Digest::of("detector", &now).word(0) as usize % hosts.len()];
            world.detect(host, input(bug_at(now), 2, 1000));
        }
        for (me, engine) in &mut engines {
            engine.receive(&mut world, &chain, *me, ms(now));
            if now >= end || now % 10 == 0 {
                engine.read_one(&mut world, *me, ms(now));
            }
        }
        world.run(ms(1));
        now >= end && (1..=bug_at(end - 1)).all(|bug| world.enforces(hosts[0], bug))
    });
    ms(recovered.expect("the members never recovered") - end)
}

/// Without the limit on age, the second takes 12 s.
#[test]
fn recovery_has_one_bound_however_long_the_overload_lasted() {
    let times = [5, 30].map(recovery_after);
    println!("{times:?}");
    assert!(times.iter().all(|&took| took <= ms(3000)), "outside-7: {times:?}");
}
