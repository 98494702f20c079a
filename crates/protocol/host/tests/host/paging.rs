//! A long catch-up in virtual time. All honest peers are in another datacenter.

use std::cell::Cell;
use std::collections::BTreeMap;

use super::*;

const BLOCKS: usize = 10_000;
const PAGE: usize = 43;
const ROUND_TRIP: Time = Time::from_millis(80);

struct Credulous;

impl Verifier for Credulous {
    fn verify(&self, _: &[SealClaim]) -> bool {
        true
    }
}

/// Each block is as large as one with 21 seals.
fn log() -> Vec<Block> {
    let block = |height: u128| {
        let bug = |k: u128| (height << 8 | k).to_be_bytes();
        let entry = |k| Entry::Signature(Signature { build: BuildId(0), bug: bug(k) });
        let certificate = Quorum::new(0b111, vec![Seal::default(); 3]);
        Block::new(Batch((0..62).map(entry).collect()), Round(0), certificate)
    };
    (0..BLOCKS as u128).map(block).collect()
}

fn is_near(peer: HostId) -> bool {
    peer.0 < 6
}

/// `serve` gives the delay and the length of a peer's answer to the host's nth pull, if any.
fn catch_up(serve: impl Fn(Time, HostId, usize) -> Option<(Time, usize)>) -> Time {
    let (log, chain) = (log(), genesis_chain_of(24, 4, Arc::new(Credulous)));
    let me = chain.fleet().hosts().find(|&host| !chain.committee().has(host)).unwrap();
    let mut host = start(chain, me, Epoch(0));
    let (mut now, mut pulls, mut sent) = (Time::ZERO, 0.., 0..);
    let mut arrivals = BTreeMap::<(Time, u32), Input>::new();
    while host.chain().height().0 < BLOCKS as u64 && now < Time::from_secs(60) {
        let tick = host.next_tick();
        let arrival = arrivals.first_entry().filter(|first| first.key().0 <= tick);
        let (at, input) = arrival.map_or((tick, Input::Tick), |a| (a.key().0, a.remove()));
        now = now.max(at);
        for action in step(&mut host, now, input) {
            let Action::Send { to, message: Message::Gossip(message) } = action else { continue };
            for from in to {
                let answer = match message {
                    gossip::Message::Poll(..) => {
                        let delay = if is_near(from) { Time::ZERO } else { ROUND_TRIP };
                        Some((
                            delay,
                            gossip::Message::Have(Height(BLOCKS as u64), Default::default()),
                        ))
                    }
                    gossip::Message::Pull { first } if first.0 <= BLOCKS as u64 => {
                        serve(now, from, pulls.next().unwrap()).map(|(delay, length)| {
                            let rest = &log[first.0 as usize - 1..];
                            let blocks = rest[..length.min(rest.len())].to_vec();
                            let more = length < rest.len();
                            (delay, gossip::Message::Blocks { first, blocks, more })
                        })
                    }
                    _ => None,
                };
                if let Some((delay, answer)) = answer {
                    let input = Input::Message { from, message: Message::Gossip(answer) };
                    arrivals.insert((now + delay, sent.next().unwrap()), input);
                }
            }
        }
    }
    now
}

#[test]
fn ten_thousand_certificates_come_from_afar_in_time() {
    let took = catch_up(|_, _, _| Some((ROUND_TRIP, PAGE)));
    println!("the last host took {took:?} for 10,000 blocks");
    assert!(took < Time::from_millis(2500), "{took:?}");
}

#[test]
fn lost_and_short_pages_and_peers_that_never_send_any_cost_little() {
    let met = Cell::new(false);
    let took = catch_up(|_, peer, pull| {
        met.set(met.get() || is_near(peer));
        let length = if pull % 50 == 7 { PAGE / 2 } else { PAGE };
        (pull % 50 != 31 && !is_near(peer)).then_some((ROUND_TRIP, length))
    });
    assert!(met.get() && took < Time::from_secs(5), "{took:?}");
}

#[test]
fn near_liars_that_drip_true_blocks_do_not_set_the_pace() {
    for (delay_ms, blocks) in [(5, 1), (5, 5), (8, 5), (20, 20), (70, PAGE)] {
        // The liars answer the pulls either independently, or one after another.
        for in_turn in [false, true] {
            let last = Cell::new(Time::ZERO);
            let took = catch_up(|now, peer, _| {
                if !is_near(peer) {
                    return Some((ROUND_TRIP, PAGE));
                }
                last.set(
                    if in_turn { last.get().max(now) } else { now } + Time::from_millis(delay_ms),
                );
                Some((last.get() - now, blocks))
            });
            assert!(last.get() > Time::ZERO, "no liar was asked");
            assert!(took < Time::from_secs(5), "{blocks} in {delay_ms} ms, {in_turn}: {took:?}");
        }
    }
}
