//! The target that sends a running host any message, in any peer's name. At the end the host's disk is
//! damaged, and it starts again.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};

use cordon_host::{
    Action, Detection, Host, Input, LoggedBlock, Message, Presence, Protocol, Record, RequestId,
    Setup, committee, freshness,
};
use cordon_ledger::{BugId, BuildId, Epoch, Height, HostId, Round, SecretKey, Time, encode};
use cordon_memory_disk::MemoryDisk;
use cordon_store::Store;

use crate::fleet::{HOSTS, chain, first_term, secret};
use crate::{MARK, pieces, samples};

/// f+1 traitors can send a member to any round, and it gets there one round at a time.
const ROUND_MAX: Round = Round(40);
const TICKS_PER_PAUSE_MAX: usize = 8;
/// This value in place of a sender marks an input from the host's own detector.
const DETECTOR: u8 = 0xfd;
const OPERATOR: u8 = 0xfc;

/// One member and one ordinary host.
static SETUPS: LazyLock<[Setup; 2]> = LazyLock::new(|| {
    [chain().committee().members()[0].host, HostId(9)].map(|me| Setup {
        me,
        identity: secret(me.0 as u8).signing(),
        term_keys: vec![(Epoch(0), SecretKey::from_seed(first_term(me.0 as u8)))],
        high_water: Height(0),
        limits: Default::default(),
        seed: [0; 32],
    })
});

pub struct Shell {
    now: Time,
    host: Host,
    store: Store<MemoryDisk>,
    pub saved: Vec<Record>,
}

impl Shell {
    pub fn start(ordinary: bool, file: Vec<u8>) -> Self {
        let disk = Arc::new(MemoryDisk::holding(file));
        let (store, recovery) = Store::recover(disk, [0; 32], chain()).expect("damage is skipped");
        let host = Host::new(Time::ZERO, SETUPS[usize::from(ordinary)].clone(), recovery);
        let host = host.expect("it wrote this log");
        let mut shell = Self { now: Time::ZERO, host, store, saved: Vec::new() };
        shell.step(Input::Tick);
        shell
    }

    pub fn file(&self) -> Vec<u8> {
        let disk = Arc::new(MemoryDisk::default());
        let (mut store, _) = Store::open(disk.clone(), [0; 32]).expect("it is empty");
        self.saved.iter().for_each(|record| store.append(record));
        store.flush().run(true).expect("memory takes any write");
        std::mem::take(&mut disk.store())
    }

    fn step(&mut self, input: Input) {
        let (mut inputs, mut actions) = (VecDeque::from([input]), Vec::new());
        while let Some(input) = inputs.pop_front() {
            self.host.step(self.now, input, &mut actions);
            actions.drain(..).for_each(|action| self.act(action, &mut inputs));
        }
        self.host.status();
    }

    fn act(&mut self, action: Action, answers: &mut VecDeque<Input>) {
        match action {
            Action::Send { to, message: Message::RecoveryQuery { nonce } } => {
                let presence = Presence { ready: true, ..Presence::default() };
                let message = || Message::Present { nonce, presence, unordered: Vec::new() };
                answers.extend(to.iter().map(|&from| Input::Message { from, message: message() }));
            }
            Action::Send { to, message: Message::Freshness(freshness::Message::Ask { nonce }) } => {
                answers.push_back(Input::Message {
                    from: to[0],
                    message: samples::freshness_certificate(nonce),
                });
            }
            Action::Install(installed) => self.save(Record::Block(LoggedBlock::new(&installed, 0))),
            Action::Save(record) => self.save(record),
            Action::KeepCheckpoint(keep) => self.store.keep(keep),
            Action::CheckPage(page) => answers.push_back(Input::PageChecked(page.check())),
            Action::Sync => answers.push_back(Input::Synced),
            Action::Replay { job, input, .. } => {
                answers.push_back(Input::Replayed { job, bugs: Some(bugs(&input)) });
            }
            Action::Serve { to, query } => {
                answers.extend(self.store.reader().serve(query).map(|message| Input::Served {
                    to,
                    message: Some(message),
                    took: Time::ZERO,
                }));
            }
            Action::MakeTermKey(epoch) => {
                let key = SETUPS[0].identity.clone();
                answers.push_back(Input::TermKey { epoch, key });
            }
            Action::LoadModule { module: cordon_ledger::Module { digest, .. }, .. } => {
                answers.push_back(Input::Module { digest, loaded: digest.0[0] % 2 == 1 });
            }
            _ => {}
        }
    }

    fn save(&mut self, record: Record) {
        self.store.append(&record);
        self.saved.push(record);
    }

    pub fn pause(&mut self, length: Time) {
        let until = self.now + length;
        for _ in 0..TICKS_PER_PAUSE_MAX {
            let Some(tick) = Some(self.host.next_tick()).filter(|&at| at <= until) else { break };
            self.now = self.now.max(tick);
            self.step(Input::Tick);
        }
        self.now = until;
    }

    /// Each piece is a sender, a pause and a message.
    pub fn listen(&mut self, pieces: &[&[u8]]) {
        for piece in pieces {
            let [sender, pause, bytes @ ..] = piece else { continue };
            self.pause(Time::from_micros(u64::from(*pause).pow(2) * 50));
            let from = match *sender {
                DETECTOR => {
                    let input = bytes.to_vec().into();
                    let detection =
                        Detection { build: BuildId(0), bugs: bugs(bytes), input, has_reads: false };
                    self.step(Input::Detected {
                        request_id: RequestId((*pause).into()),
                        detection,
                        trimmed: None,
                        took: Time::ZERO,
                    });
                    continue;
                }
                OPERATOR => HostId::of_operator(0),
                host => HostId((host % HOSTS).into()),
            };
            let message = Message::decode(bytes).filter(|_| from != self.host.id());
            if let Some(message) = message.filter(|message| self.is_near(from, message)) {
                self.step(Input::Message { from, message });
            }
        }
    }

    /// One seat, which is f, may name any round.
    fn is_near(&self, from: HostId, message: &Message) -> bool {
        match message {
            Message::Committee(committee::Message::Polka { polka, .. }) => polka.round <= ROUND_MAX,
            Message::Committee(committee::Message::Ballot(ballot)) => {
                from == HostId(1) || ballot.votes.iter().all(|vote| vote.round <= ROUND_MAX)
            }
            _ => true,
        }
    }
}

fn bugs(input: &[u8]) -> Vec<BugId> {
    input.first_chunk().copied().into_iter().collect()
}

pub fn scripts() -> Vec<Vec<u8>> {
    let piece = |(from, message): &(HostId, Message)| {
        let sender = if from.as_operator().is_some() { OPERATOR } else { from.0 as u8 };
        [&[sender, 20], &encode(message)[..]].concat()
    };
    let mut scripts = Vec::new();
    for conversation in samples::conversations() {
        for ordinary in [0, 1] {
            let opening = [vec![ordinary, 0xff, 0xff], [&[DETECTOR, 0], &[3; 16][..]].concat()];
            let all: Vec<_> = opening.into_iter().chain(conversation.iter().map(piece)).collect();
            scripts.push(all.join(MARK));
        }
    }
    play(&scripts[0]);
    scripts
}

/// The first piece says which host it is, and which of its first 16 records survive.
pub fn first_life(input: &[u8]) -> Option<(bool, Shell)> {
    let pieces = pieces(input);
    let &[who, low, high] = pieces[0].first_chunk()?;
    let mut shell = Shell::start(who % 2 == 1, Vec::new());
    shell.listen(&pieces[1..]);
    let mut survives = (0..16).map(|bit| u16::from_le_bytes([low, high]) >> bit & 1 == 1);
    shell.saved.retain(|_| survives.next().unwrap_or(true));
    Some((who % 2 == 1, shell))
}

pub fn play(input: &[u8]) {
    let Some((ordinary, shell)) = first_life(input) else { return };
    let mut again = Shell::start(ordinary, shell.file());
    again.listen(&pieces(input)[1..]);
    again.pause(Time::from_secs(1));
}
