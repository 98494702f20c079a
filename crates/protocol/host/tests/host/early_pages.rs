//! One near neighbour fills the places for early pages with empty or short ones. The host's correct
//! peers are 80 ms away.

use std::collections::BTreeMap;

use cordon_host::gossip::Message::{Blocks, Have, Poll, Pull};

use crate::*;

const BLOCKS: u64 = 10_000;
const PAGE: usize = 43;

struct Credulous;

impl Verifier for Credulous {
    fn verify(&self, _: &[SealClaim]) -> bool {
        true
    }
}

/// As in `paging.rs`, each block is as large as one with 21 seals of its own. The other hosts of
/// the datacenter are silent, and a page takes 5 ms to check. The liar, if there is one, puts
/// `false_blocks` in each page.
fn catch_up(false_blocks: Option<usize>) -> Time {
    let block = |height: u64| {
        let bug = |k: u64| u128::from(height << 8 | k).to_be_bytes();
        let entry = |k| Entry::Signature(Signature { build: BuildId(0), bug: bug(k) });
        let certificate = Quorum::new(0b111, vec![Seal::default(); 3]);
        Block::new(Batch((0..62).map(entry).collect()), Round(0), certificate)
    };
    let (log, chain) =
        (Vec::from_iter((0..BLOCKS).map(block)), genesis_chain_of(24, 4, Arc::new(Credulous)));
    let me = chain.fleet().hosts().find(|&host| !chain.committee().has(host)).unwrap();
    let mut host = start(chain, me, Epoch(0));
    let liar = host.overlay().near()[0];
    let (mut now, mut serial, mut arrivals) = (Time::ZERO, 0.., BTreeMap::new());
    let gossip = |from, message| Input::Message { from, message: Message::Gossip(message) };
    let mut lies_at = Time::ZERO;
    while host.chain().height().0 < BLOCKS && now < Time::from_secs(60) {
        let mut post = |at: Time, input| drop(arrivals.insert((at, serial.next()), input));
        // Every 10 ms, the liar sends 16 pages, for a height a little beyond the host's.
        if let Some(count) = false_blocks
            && lies_at <= now
        {
            let first = Height(host.chain().height().0 + 2 * PAGE as u64);
            (0..16).for_each(|_| {
                post(now, gossip(liar, Blocks { first, blocks: log[..count].to_vec(), more: true }))
            });
            lies_at = now + Time::from_millis(10);
        }
        let tick = host.next_tick();
        let arrival = arrivals.first_entry().filter(|first| first.key().0 <= tick);
        let (at, input) = arrival.map_or((tick, Input::Tick), |it| (it.key().0, it.remove()));
        now = now.max(at);
        let mut post = |after, input| {
            drop(arrivals.insert((now + Time::from_millis(after), serial.next()), input))
        };
        let mut actions = Vec::new();
        host.step(now, input, &mut actions);
        for action in actions {
            match action {
                Action::CheckPage(page) => post(5, Input::PageChecked(page.check())),
                Action::Send { to, message: Message::Gossip(message) } => {
                    for from in to.into_iter().filter(|peer| peer.0 >= 6) {
                        match message {
                            Poll(..) => {
                                post(80, gossip(from, Have(Height(BLOCKS), Default::default())))
                            }
                            Pull { first } if first.0 <= BLOCKS => {
                                let rest = &log[first.0 as usize - 1..];
                                let blocks = rest[..PAGE.min(rest.len())].to_vec();
                                post(
                                    80,
                                    gossip(from, Blocks { first, blocks, more: PAGE < rest.len() }),
                                );
                            }
                            _ => {}
                        }
                    }
                }
                _ => {}
            }
        }
    }
    now
}

#[test]
fn one_neighbours_empty_pages_do_not_slow_a_catch_up() {
    assert!(catch_up(None) < Time::from_secs(5), "the control");
    assert!(catch_up(Some(0)) < Time::from_secs(5), "network-8: the catch-up is late");
}

#[test]
fn one_neighbours_short_pages_do_not_slow_a_catch_up() {
    assert!(catch_up(Some(1)) < Time::from_secs(5));
}
