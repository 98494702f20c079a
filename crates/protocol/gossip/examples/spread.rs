//! Simulates the delivery of one block to more hosts than we can run, and prints the time it took.
//!
//! Every host is the shipping [`Gossip`]. The rest is a model: the lab's ring of datacenters, a core
//! for each host with the costs below, and links that never queue. It has no pulses, so a host that the
//! flood misses waits for a poll of one random peer a second, which is slower than the product's repair.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use clap::Parser;
use cordon_gossip::{Gossip, Message, Output};
use cordon_ledger::{
    Batch, Block, BuildId, Chain, ConfirmedSignatures, Context, Digest, Entry, Genesis, Height,
    HostId, HostRecord, Module, Operator, PublicKey, Roster, Round, Seal, SealClaim, Sequence,
    Signature, Time, Verifier,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const DATACENTERS: u32 = 12;
const FARTHEST: Time = Time::from_millis(80);
/// The delay that is added to every datagram, even inside a datacenter.
const HOP: Time = Time::from_micros(250);
/// The CPU time to send or to receive one datagram.
const DATAGRAM: Time = Time::from_micros(15);
const CHECK: Time = Time::from_micros(400);

#[derive(Parser)]
struct Options {
    hosts: u32,
    /// The number of runs. Each run has its own overlay, committee and faults.
    #[arg(long, default_value_t = 20)]
    outbreaks: u64,
    /// The share of ordinary hosts that are dead.
    #[arg(long, default_value_t = 0.0)]
    dead: f64,
    /// The share of hosts that announce the block but neither push nor serve it.
    #[arg(long, default_value_t = 0.0)]
    swallowing: f64,
    /// The share of datagrams that are lost.
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
}

/// Nothing is forged here, and [`CHECK`] stands for the work.
struct Credulous;

impl Verifier for Credulous {
    fn verify(&self, _: &[SealClaim]) -> bool {
        true
    }
}

struct Host {
    gossip: Gossip,
    swallows: bool,
    installed: bool,
    busy_until: Time,
    alarm: Time,
}

/// Messages without their blocks, since there is only one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Decided,
    Tick,
    Block(HostId),
    Have(HostId, Height),
    Poll(HostId, Height),
    Pull(HostId, Height),
}

struct World {
    block: Block,
    /// The log before and after the block, which all hosts share.
    chains: [Chain; 2],
    /// Each host's state, or `None` if the host is dead.
    hosts: Vec<Option<Host>>,
    events: BinaryHeap<Reverse<(Time, HostId, Event)>>,
    loss: f64,
    rng: StdRng,
    /// The packets sent, not counting polls and their answers, which are sent all the time.
    packets: u64,
    installs: Vec<Time>,
}

impl World {
    fn new(options: &Options, seed: u64) -> Self {
        let (chain, mut rng) = (found(options.hosts, seed), StdRng::seed_from_u64(seed));
        let committee = chain.committee().clone();
        let entry = Entry::Signature(Signature { build: BuildId(0), bug: [1; 16] });
        let seals = committee.seats().map(|seat| (seat, Seal::default()));
        let certificate = committee.gather(seals).expect("every seat has sealed");
        let block = Block::new(Batch([entry].into()), Round(0), certificate);
        let mut after = chain.clone();
        let run = after.certify(std::slice::from_ref(&block));
        after.install(run.expect("the block is well formed").remove(0));

        let mut events = BinaryHeap::new();
        let start = |me| {
            let draw = if committee.has(me) { 1.0 } else { rng.random() };
            if draw < options.dead {
                return None;
            }
            let swallows = draw < options.dead + options.swallowing;
            let cx = Context {
                now: Time::ZERO,
                me,
                chain: &chain,
                confirmed: ConfirmedSignatures::NONE,
            };
            let gossip = Gossip::new(cx, StdRng::from_rng(&mut rng), &mut Vec::new());
            let alarm = gossip.next_tick(Time::ZERO);
            events.push(Reverse((alarm, me, Event::Tick)));
            Some(Host { gossip, swallows, installed: false, busy_until: Time::ZERO, alarm })
        };
        let hosts = (0..options.hosts).map(HostId).map(start).collect();
        // All members precommit at time 0, and each decides when 2f+1 votes have reached it.
        for member in committee.hosts() {
            let mut votes: Vec<_> = committee.hosts().map(|by| delay(&chain, by, member)).collect();
            votes.sort();
            events.push(Reverse((votes[committee.quorum() - 1], member, Event::Decided)));
        }
        let (chains, loss) = ([chain, after], options.loss);
        Self { block, chains, hosts, events, loss, rng, packets: 0, installs: Vec::new() }
    }

    /// Milliseconds from the first certificate to the last healthy host, and packets per host.
    fn run(mut self) -> (f64, f64) {
        let healthy = self.hosts.iter().flatten().filter(|host| !host.swallows).count();
        while let Some(Reverse((at, me, event))) = self.events.pop() {
            // The run continues after the last install, so that the last copies are counted.
            if self.installs.len() == healthy
                && at > self.installs[healthy - 1] + Time::from_millis(700)
            {
                break;
            }
            self.step(at, me, event);
        }
        self.installs.sort();
        let took = self.installs[healthy - 1] - self.installs[0];
        (took.as_secs_f64() * 1e3, self.packets as f64 / self.hosts.len() as f64)
    }

    fn step(&mut self, at: Time, me: HostId, event: Event) {
        let Some(host) = &mut self.hosts[me.0 as usize] else { return };
        if event == Event::Tick && at != host.alarm {
            return;
        }
        let (mut now, mut out) = (at.max(host.busy_until) + DATAGRAM, Vec::new());
        let cx = Context {
            now,
            me,
            chain: &self.chains[usize::from(host.installed)],
            confirmed: ConfirmedSignatures::NONE,
        };
        let blocks = || vec![self.block.clone()];
        let mut hear =
            |from, message| (Some(from), host.gossip.on_message(cx, from, message, &mut out));
        let (from, news) = match event {
            Event::Block(from) => {
                hear(from, Message::Blocks { first: Height(1), blocks: blocks(), more: false })
            }
            Event::Have(from, height) => hear(from, Message::Have(height, Sequence::default())),
            Event::Poll(from, height) => hear(from, Message::Poll(height, Sequence::default())),
            Event::Pull(from, first) => hear(from, Message::Pull { first }),
            Event::Decided => (None, blocks()),
            Event::Tick => {
                host.gossip.on_tick(cx, &mut out);
                (None, Vec::new())
            }
        };
        if !news.is_empty() && !std::mem::replace(&mut host.installed, true) {
            now += CHECK;
            self.installs.extend((!host.swallows).then_some(now));
            let cx =
                Context { now, me, chain: &self.chains[1], confirmed: ConfirmedSignatures::NONE };
            host.gossip.on_installed(cx, from, (news, true), &mut out);
        }
        let alarm = host.gossip.next_tick(now).max(now);
        if std::mem::replace(&mut host.alarm, alarm) != alarm {
            self.events.push(Reverse((alarm, me, Event::Tick)));
        }
        for (to, sent) in out.into_iter().flat_map(|output| datagrams(me, output)) {
            if host.swallows && sent == Event::Block(me) {
                continue;
            }
            let routine =
                matches!((event, sent), (_, Event::Poll(..)) | (Event::Poll(..), Event::Have(..)));
            self.packets += u64::from(!routine);
            now += DATAGRAM;
            if !self.rng.random_bool(self.loss) {
                self.events.push(Reverse((now + delay(&self.chains[0], me, to), to, sent)));
            }
        }
        host.busy_until = now;
    }
}

fn datagrams(me: HostId, output: Output) -> impl Iterator<Item = (HostId, Event)> {
    let (to, event) = match output {
        Output::Send(to, Message::Blocks { .. }) => (to, Event::Block(me)),
        Output::Send(to, Message::Have(height, _)) => (to, Event::Have(me, height)),
        Output::Send(to, Message::Poll(height, _)) => (to, Event::Poll(me, height)),
        Output::Send(to, Message::Pull { first }) => (to, Event::Pull(me, first)),
        Output::Serve { to, .. } => (vec![to], Event::Block(me)),
        Output::Send(..)
        | Output::Forged(_)
        | Output::Warm(_)
        | Output::ServeCertificate(_)
        | Output::LookAhead(..)
        | Output::CheckCertificate(..) => (Vec::new(), Event::Tick),
    };
    to.into_iter().map(move |to| (to, event))
}

fn delay(chain: &Chain, from: HostId, to: HostId) -> Time {
    let [a, b] = [from, to].map(|host| datacenter(host, chain.fleet().ids()));
    HOP + cordon_control_block::wan::round_trip(a, b, DATACENTERS, FARTHEST) / 2
}

fn datacenter(host: HostId, hosts: u32) -> u32 {
    host.0 * DATACENTERS / hosts
}

fn found(hosts: u32, seed: u64) -> Chain {
    let key = PublicKey([0; 32]);
    let genesis = Genesis {
        operators: vec![Operator { key: Some(key), link: [0; 32] }],
        operators_needed: 1,
        names: Default::default(),
        committee: 31,
        seed: Digest::of("spread", &seed),
        round_trip: FARTHEST,
        rotate_every: Time::from_secs(3600),
        replace_after: Time::from_secs(30),
        retention: Default::default(),
        datacenters: (0..DATACENTERS).map(|number| number.to_string()).collect(),
        services: vec![Module { name: "toy".into(), digest: Digest::default(), bytes: 1 }],
    };
    let record = |id| {
        let (address, datacenter) = (([127, 0, 0, 1], 1).into(), datacenter(HostId(id), hosts));
        HostRecord::new(key, [0; 32], key, address, datacenter as u8, true)
    };
    let roster = Roster::draft(genesis, &(0..hosts).map(record).collect::<Vec<_>>());
    Chain::new(Arc::new(roster.expect("there are at least 42 hosts")), Arc::new(Credulous))
}

fn main() {
    let options = Options::parse();
    let runs = (0..options.outbreaks).map(|seed| World::new(&options, seed).run());
    let (mut ms, packets): (Vec<f64>, Vec<f64>) = runs.unzip();
    ms.sort_by(f64::total_cmp);
    let (median, worst) = (ms[ms.len() / 2], ms[ms.len() - 1]);
    let packets = packets.iter().sum::<f64>() / packets.len() as f64;
    println!(
        "simulated, {} hosts: median {median:.1} ms, worst {worst:.1} ms, {packets:.1} packets a host",
        options.hosts
    );
}
