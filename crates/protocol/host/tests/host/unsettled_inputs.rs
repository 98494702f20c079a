//! A host owns each input that it accepts, until a current log has settled it on every enrolled build.

use std::collections::BTreeSet;

use cordon_host::{LoggedBlock, Record, Reply, RequestId, intake};

use crate::*;

/// A host and its shell. Every input trips bug 1 on the first build. On later builds it trips the bug that its
/// byte names, or none if that is zero.
struct Rig {
    host: Host,
    now: Time,
    /// The fleet's log, of which the host may have less.
    log: (Chain, Vec<Block>),
    store: Vec<Record>,
    replies: Vec<Reply>,
    /// The signatures that the host has begun to submit.
    offered: BTreeSet<Signature>,
    /// The inputs whose replays on later builds fail.
    failing: Vec<u8>,
}

fn on(build: u32, bug: u8) -> Signature {
    Signature { build: BuildId(build), ..signature(bug) }
}

impl Rig {
    fn new() -> Self {
        Self {
            host: start(genesis_chain(), ordinary::<1>()[0], Epoch(0)),
            now: Time::ZERO,
            log: (genesis_chain(), Vec::new()),
            store: Vec::new(),
            replies: Vec::new(),
            offered: BTreeSet::new(),
            failing: Vec::new(),
        }
    }

    fn step(&mut self, input: Input) {
        let actions = step(&mut self.host, self.now, input);
        self.act(actions);
    }

    fn act(&mut self, actions: Vec<Action>) {
        let trips =
            |it: &Detection, _| Vec::from_iter((it.input[0] > 0).then(|| [it.input[0]; 16]));
        let mut answers = Vec::new();
        for action in actions {
            match action {
                Action::Follow { origin, .. } if self.failing.contains(&origin.input[0]) => {
                    answers.push(Input::Followed(None))
                }
                Action::Follow { .. } => answers.extend(followed(&action, trips)),
                Action::LoadModule { module, .. } => {
                    answers.push(Input::Module { digest: module.digest, loaded: true })
                }
                Action::Sync => answers.push(Input::Synced),
                Action::Save(record) => self.store.push(record),
                Action::Install(it) => self.store.push(Record::Block(LoggedBlock::new(&it, 0))),
                Action::Reply(_, reply) => self.replies.push(reply),
                Action::Send { message: Message::Intake(intake::Message::Offer(it)), .. } => {
                    self.offered.insert(it);
                }
                _ => {}
            }
        }
        answers.into_iter().for_each(|answer| self.step(answer));
    }

    fn detect(&mut self, input: u8) {
        let (bugs, input) = (vec![signature(1).bug], vec![input].into());
        let detection = Detection { build: BuildId(0), bugs, input, has_reads: false };
        let (request_id, took) = (RequestId(0), Time::ZERO);
        self.step(Input::Detected { request_id, detection, trimmed: None, took });
    }

    fn wait(&mut self, seconds: u64) {
        self.now += Time::from_secs(seconds);
        self.step(Input::Tick);
    }

    fn order(&mut self, signature: Signature) {
        self.log.1.push(certify(&mut self.log.0, &[Entry::Signature(signature)]));
    }

    fn command(&mut self, next: Command) {
        let entry = command(&self.log.0, next, Time::MAX);
        self.log.1.push(certify(&mut self.log.0, &[entry]));
    }

    fn add_build(&mut self) {
        let module = Module { name: "toy".into(), digest: Digest([1; 32]), bytes: 1 };
        self.command(Command::AddBuild { module, moved: Vec::new(), is_newest: true });
    }

    /// Gives the host the log, one block at a time.
    fn catch_up(&mut self) {
        for end in 1..=self.log.1.len() {
            self.step(first_blocks(members::<1>()[0], self.log.1[..end].to_vec()));
        }
    }

    fn make_current(&mut self) {
        let actions = make_current(&mut self.host, &mut self.now);
        self.act(actions);
    }

    fn restart(&mut self) {
        let mut disk = Recovery::new(genesis_chain());
        self.store.iter().cloned().for_each(|record| disk.add(record));
        self.host = Host::new(self.now, setup(self.host.id(), Epoch(0)), disk).unwrap();
        self.offered.clear();
        self.step(Input::Overridden(false));
    }
}

#[test]
fn an_entry_that_a_host_had_missed_does_not_settle_its_input_on_a_later_build() {
    for restarts in [false, true] {
        let mut rig = Rig::new();
        rig.order(on(0, 1));
        rig.add_build();
        rig.command(Command::RetireBuilds([BuildId(0)].into()));
        rig.detect(7);
        rig.failing.extend(restarts.then_some(7));
        rig.catch_up();
        if rig.failing.pop().is_some() {
            rig.restart();
        }
        rig.make_current();
        assert!(rig.offered.contains(&on(1, 7)) && rig.replies.is_empty(), "{restarts}");
    }
}

#[test]
fn an_entry_that_was_revoked_and_allowed_does_not_settle_a_later_detection() {
    let mut rig = Rig::new();
    rig.order(on(0, 1));
    rig.command(Command::Revoke(LogIndex(1)));
    rig.command(Command::Allow(LogIndex(1)));
    rig.detect(7);
    rig.catch_up();
    rig.make_current();
    assert!(rig.host.is_submitting() && rig.replies.is_empty());
    rig.restart();
    rig.make_current();
    assert!(rig.host.is_submitting());
}

#[test]
fn a_settled_input_is_not_submitted_again_by_a_restart() {
    let mut rig = Rig::new();
    rig.make_current();
    rig.detect(7);
    rig.order(on(0, 1));
    rig.command(Command::Revoke(LogIndex(1)));
    rig.command(Command::Allow(LogIndex(1)));
    rig.add_build();
    rig.catch_up();
    rig.restart();
    rig.make_current();
    assert_eq!((rig.replies, rig.offered), (vec![Reply::Reported], BTreeSet::new()));
}

#[test]
fn each_input_that_is_called_kept_is_tried_on_a_build_that_is_added() {
    let mut rig = Rig::new();
    [0, 11, 12, 13, 14, 15, 16, 17, 18].into_iter().for_each(|input| rig.detect(input));
    rig.wait(4);
    assert_eq!(rig.replies, [&[Reply::Busy][..], &[Reply::Kept; 8]].concat());
    rig.restart();
    rig.add_build();
    rig.catch_up();
    rig.make_current();
    assert_eq!(rig.offered, (11..=17).map(|bug| on(1, bug)).chain([on(0, 1)]).collect());
}

#[test]
fn a_detector_is_released_only_once_every_build_has_its_signature() {
    for (is_ordered_on_both, reply) in [(true, Reply::Reported), (false, Reply::Kept)] {
        let mut rig = Rig::new();
        rig.add_build();
        rig.catch_up();
        rig.make_current();
        rig.detect(7);
        rig.order(on(0, 1));
        if is_ordered_on_both {
            rig.order(on(1, 7));
        }
        rig.catch_up();
        rig.wait(4);
        assert_eq!(rig.replies, [reply]);
        assert_eq!(rig.host.status().presence.keeps_detection, !is_ordered_on_both);
    }
}

#[test]
fn a_replay_that_fails_is_repeated_and_holds_up_no_other_input() {
    for [bad, good] in [[7, 8], [8, 7]] {
        let mut rig = Rig::new();
        rig.failing.push(bad);
        [bad, good].into_iter().for_each(|input| rig.detect(input));
        rig.add_build();
        rig.catch_up();
        assert_eq!(rig.offered, [on(0, 1), on(1, good)].into());
        rig.failing.clear();
        rig.wait(1);
        assert!(rig.offered.contains(&on(1, bad)));
    }
}
