//! Liars who claim a long log, to keep a host from asking a peer that has one.

use std::collections::VecDeque;

use gossip::Message::{Blocks, Have, Pull};

use super::*;

/// A host in a fleet of 1,200, and the peers that it has asked for blocks, oldest first.
struct Victim {
    host: Host,
    now: Time,
    asked: VecDeque<HostId>,
}

impl Victim {
    fn step(&mut self, input: Input) {
        for action in step(&mut self.host, self.now, input) {
            if let Action::Send { to, message: Message::Gossip(Pull { .. }) } = action {
                self.asked.extend(to);
            }
        }
    }

    fn hear(&mut self, from: HostId, message: gossip::Message) {
        self.step(Input::Message { from, message: Message::Gossip(message) });
    }

    fn tick(&mut self) {
        self.now += Time::from_millis(5);
        self.step(Input::Tick);
    }
}

fn victim() -> (Victim, Chain) {
    let chain = genesis_chain_of(1200, 1, Arc::new(Ed25519));
    let me = (0..).map(HostId).find(|&host| !chain.committee().has(host)).unwrap();
    let host = start(chain.clone(), me, Epoch(0));
    (Victim { host, now: Time::ZERO, asked: VecDeque::new() }, chain)
}

/// How long the victim takes to ask `correct`, which says each second that it has `height` blocks.
/// `lie` is called every 5 ms.
fn time_to_ask(
    victim: &mut Victim,
    (correct, height): (HostId, u64),
    mut lie: impl FnMut(&mut Victim),
) -> Time {
    let began = victim.now;
    for tick in 0..2000 {
        lie(victim);
        if tick % 200 == 0 {
            victim.hear(correct, Have(Height(height), Sequence::default()));
        }
        if victim.asked.contains(&correct) {
            break;
        }
        victim.tick();
    }
    victim.now - began
}

#[test]
fn strangers_that_answer_old_pulls_do_not_crowd_out_a_neighbour() {
    let (mut victim, chain) = victim();
    let peers = Vec::from_iter(victim.host.overlay().peers().chain(chain.committee().hosts()));
    let strangers = (100..).map(HostId).filter(|host| !peers.contains(host));
    for liar in strangers.take(48) {
        victim.hear(liar, Have(Height(u64::MAX), Sequence::default()));
        while !victim.asked.contains(&liar) {
            victim.tick();
        }
    }
    // Each answer claims a long log again. Whenever the victim asks one liar, another takes its place.
    let lie = |victim: &mut Victim| {
        while victim.asked.len() > 16
            && let Some(liar) = victim.asked.pop_front()
        {
            victim.hear(liar, Blocks { first: Height(1000), blocks: Vec::new(), more: true });
        }
    };
    let neighbour = victim.host.overlay().near()[0];
    assert!(time_to_ask(&mut victim, (neighbour, 2), lie) < Time::from_secs(1));
}

#[test]
fn a_member_is_asked_in_time_though_every_other_host_lies() {
    for height in [2, 1000] {
        let (mut victim, chain) = victim();
        let is_ordinary = |host: &HostId| !chain.committee().has(*host);
        let liars = victim.host.overlay().peers().chain((100..164).map(HostId));
        let liars = Vec::from_iter(liars.filter(is_ordinary));
        let lie = |victim: &mut Victim| {
            for &liar in &liars {
                victim.hear(liar, Have(Height(height), Sequence::default()));
            }
        };
        let member = chain.committee().members()[0].host;
        let took = time_to_ask(&mut victim, (member, height), lie);
        let far_delay = Time::from_millis(if height > 4 { 360 } else { 0 });
        assert!(took <= far_delay + Time::from_millis(150), "height {height}: {took:?}");
    }
}
