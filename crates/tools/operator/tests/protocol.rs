//! Keeps `docs/protocol-vector.txt` true. If this fails a format has changed, and
//! `docs/protocol.md` must change with it.

use std::sync::Arc;

use cordon_agent::setup::{HostPublicKeys, Secret, sign_roster};
use cordon_host::{Message, Presence, Record, gossip};
use cordon_ledger::{
    Accept, Batch, Block, BuildId, Chain, Command, Digest, Ed25519, Entry, Epoch, Genesis, Height,
    HostId, LogIndex, Module, Phase, Roster, Round, SecretKey, Signature, Statement, Time, encode,
};
use cordon_link::{Frame, Link};
use cordon_memory_disk::MemoryDisk;
use cordon_store::Store;

const VECTOR: &str = include_str!("../../../../docs/protocol-vector.txt");
const OPERATOR: Secret = Secret([0xff; 32]);

fn secret(host: HostId) -> Secret {
    Secret([host.0 as u8; 32])
}

fn term_seed(host: HostId, epoch: u8) -> [u8; 32] {
    [16 * (epoch + 1) + host.0 as u8; 32]
}

fn roster() -> Roster {
    let genesis = Genesis {
        operators: vec![OPERATOR.operator()],
        operators_needed: 1,
        names: Default::default(),
        allows_redraws: false,
        committee: 4,
        seed: Digest([7; 32]),
        round_trip: Time::from_millis(80),
        rotate_every: Time::from_secs(3600),
        replace_after: Time::from_secs(30),
        retention: Default::default(),
        datacenters: vec!["east".into(), "west".into()],
        services: vec![Module { name: "mail".into(), digest: Digest([9; 32]), bytes: 1000 }],
    };
    let record = |host: HostId| {
        let address = ([127, 0, 0, 1], 7000 + host.0 as u16).into();
        HostPublicKeys::new(&secret(host), term_seed(host, 0)).record(
            address,
            host.0 as u8 / 3,
            true,
        )
    };
    sign_roster(genesis, &(0..6).map(HostId).map(record).collect::<Vec<_>>(), &OPERATOR).unwrap()
}

struct Log {
    chain: Chain,
    blocks: Vec<Block>,
    lines: Vec<String>,
}

impl Log {
    fn note(&mut self, name: &str, bytes: impl AsRef<[u8]>) {
        self.lines.push(format!("{name} {}", hex::encode(bytes)));
    }

    fn certify(&mut self, entries: &[Entry]) {
        let (chain, batch) = (&self.chain, Batch::select(entries).unwrap());
        let (committee, fleet) = (chain.committee().clone(), chain.fleet().id());
        let (height, head) = (chain.height().next(), chain.head(&batch));
        let vote = chain.vote(Round(1), Phase::Precommit, Some(head));
        let seal = |member: &cordon_ledger::SeatHolder| {
            let mut keys = (0..3).map(|epoch| SecretKey::from_seed(term_seed(member.host, epoch)));
            keys.find(|key| key.public() == member.key).unwrap().seal(fleet, &vote)
        };
        let seals = committee.seats().zip(committee.members().iter().map(seal));
        let block = Block::new(batch, Round(1), committee.gather(seals.skip(1)).unwrap());
        self.chain.install(self.chain.certify(std::slice::from_ref(&block)).unwrap().remove(0));
        self.note(
            &format!("committee-{height}"),
            committee.hosts().map(|host| host.0 as u8).collect::<Vec<_>>(),
        );
        self.note(&format!("head-{height}"), head.0);
        self.note(&format!("sealed-{height}"), vote.digest(fleet).0);
        self.blocks.push(block);
    }

    fn hand_over(&mut self) {
        let (epoch, fleet) = (self.chain.committee().epoch().next(), self.chain.fleet().id());
        let accept = |host| {
            let key = SecretKey::from_seed(term_seed(host, epoch.0 as u8)).public();
            let seal = secret(host).signing().seal(fleet, &Statement::Accept { epoch, key });
            Entry::Accept(Box::new(Accept { host, epoch, key, seal }))
        };
        let waiting = self.chain.nominees().iter().filter(|nominee| nominee.key.is_none());
        self.certify(&waiting.map(|nominee| accept(nominee.host)).collect::<Vec<_>>());
    }

    /// A signature, a whole draw, a replacement and a command.
    fn write(&mut self) {
        let signature = Entry::Signature(Signature { build: BuildId(0), bug: [0xab; 16] });
        self.certify(&[signature, Entry::Draw { epoch: Epoch(0), draw: 0 }]);
        self.hand_over();
        let host = self.chain.committee().members()[1].host;
        self.certify(&[Entry::Replace { epoch: Epoch(1), draw: 1, host }]);
        self.hand_over();
        let mut signed = self.chain.draft(Command::Revoke(LogIndex(1)));
        let expires = Time::from_secs(1_800_000_000);
        signed.approve(self.chain.fleet().id(), 0, &OPERATOR.signing(), expires);
        self.certify(&[Entry::Command(Box::new(signed))]);
    }
}

#[test]
fn the_code_makes_the_vector() {
    let roster = Arc::new(roster());
    let chain = Chain::new(roster.clone(), Arc::new(Ed25519));
    let mut log = Log { chain, blocks: Vec::new(), lines: Vec::new() };
    log.note("operator-secret", OPERATOR.0);
    log.note("roster", roster.to_bytes());
    log.note("fleet", roster.id().0);
    log.write();
    log.note("page", encode(&page(log.blocks.clone())));
    let presence = Presence {
        height: Height(5),
        entries: LogIndex(9),
        epoch: Epoch(2),
        ready: true,
        run: 300,
        ..Presence::default()
    };
    log.note("present", encode(&Message::Present { nonce: 1, presence, unordered: Vec::new() }));
    let disk = Arc::new(MemoryDisk::default());
    let (mut store, _) = Store::open(disk.clone(), [1; 32]).unwrap();
    store.append(&Record::Lost(true));
    store.flush().run(true).unwrap();
    log.note("store-frame", &*disk.store());

    let made = |line: &&str| !line.starts_with('#') && !line.starts_with("datagram");
    let published: Vec<_> = VECTOR.lines().filter(made).collect();
    assert!(published == log.lines, "the code now makes:\n{}", log.lines.join("\n"));
}

fn page(blocks: Vec<Block>) -> Message {
    Message::Gossip(gossip::Message::Blocks { first: Height(1), blocks, more: false })
}

fn published(name: &str) -> impl Iterator<Item = Vec<u8>> {
    let values = VECTOR.lines().filter_map(move |line| line.strip_prefix(name)?.strip_prefix(' '));
    values.map(|value| hex::decode(value).unwrap())
}

/// Salts and the numbers of fragmented messages are random, so datagrams are opened and not made again.
#[test]
fn the_code_opens_the_datagrams() {
    let (host, operator) = (HostId(0), HostId::of_operator(0));
    let (host_secret, operator_secret) = (secret(host).link(), OPERATOR.link());
    let (host_key, operator_key) = (host_secret.public(), operator_secret.public());

    let mut pull = published("datagram-pull").next().unwrap();
    let opened =
        Link::new(host, host_secret, 1, Time::ZERO).open(&mut pull, |_| Some(operator_key));
    let message = Message::Gossip(gossip::Message::Pull { first: Height(1) });
    let mut asker = Link::new(operator, operator_secret.clone(), 1, Time::ZERO);
    let made =
        asker.encrypt(Time::from_secs(1), host, host_key, &Frame::split(&encode(&message))[0]);
    let advice = format!("the code now makes:\ndatagram-pull {}", hex::encode(&*made));
    assert_eq!(opened, Ok((operator, Some(encode(&message)))), "{advice}");

    let mut link = Link::new(operator, operator_secret, 1, Time::ZERO);
    let open = |mut shard: Vec<u8>| link.open(&mut shard, |_| Some(host_key)).ok()?.1;
    let (opened, page) =
        (published("datagram-page").find_map(open), published("page").next().unwrap());
    let mut sender = Link::new(host, secret(host).link(), 1, Time::ZERO);
    let shards = Frame::split(&page).into_iter().skip(1);
    let line = |shard| {
        format!(
            "datagram-page {}\n",
            hex::encode(&*sender.encrypt(Time::from_secs(1), operator, operator_key, &shard))
        )
    };
    assert!(opened == Some(page), "the code now makes:\n{}", shards.map(line).collect::<String>());
}
