//! A member prevotes for an expired command or token only if 2f+1 members already have.

use std::collections::VecDeque;

use cordon_host::committee;

use super::*;

pub const EXPIRES: Time = Time::from_secs(1000);
const EARLY: Time = Time::from_secs(900);

/// A member whose clock says `date` has `log`, is sent `entry`, and hears `messages`. Returns whether
/// it votes for the entry, and whether it still has work for the log.
pub fn reaction(
    date: Time,
    log: &[Block],
    entry: &Entry,
    messages: Vec<(HostId, Message)>,
) -> (bool, bool) {
    let (mut host, now) = seated(genesis_chain(), members::<1>()[0]);
    let mut inputs =
        VecDeque::from([Input::Date(date), first_blocks(members::<2>()[1], log.into())]);
    let submit = (HostId::of_operator(0), Message::Submit(entry.clone()));
    let messages = [submit].into_iter().chain(messages);
    inputs.extend(messages.map(|(from, message)| Input::Message { from, message }));
    let mut has_voted = false;
    for now in [now, now + Time::from_secs(1)] {
        inputs.push_back(Input::Tick);
        while let Some(input) = inputs.pop_front() {
            for action in step(&mut host, now, input) {
                if let Action::Sync = action {
                    inputs.push_front(Input::Synced);
                } else if let Action::Send { message: Message::Committee(message), .. } = action
                    && let committee::Message::Ballot(ballot) = message
                {
                    has_voted |= ballot.batches.iter().any(|it| it.entries().contains(entry));
                }
            }
        }
    }
    (has_voted, host.status().pending > 0)
}

pub fn retirement() -> Entry {
    command(&genesis_chain(), Command::Retire { service: "toy".into() }, EXPIRES)
}

pub fn prevote(from: HostId, round: u32, entry: Option<&Entry>) -> (HostId, Message) {
    let (chain, batch) = (genesis_chain(), Batch::select(entry));
    let (round, phase, head) =
        (Round(round), Phase::Prevote, batch.as_ref().map(|it| chain.head(it)));
    let seal = term_key(Epoch(0), from).seal(chain.fleet().id(), &chain.vote(round, phase, head));
    let votes = vec![committee::Vote {
        round,
        phase,
        batch: head.map(|_| 0),
        seal,
        cumulative: None,
        unreplayed: Default::default(),
    }];
    let ballot = committee::Ballot {
        height: Height(1),
        batches: Vec::from_iter(batch),
        votes,
        missed: 0,
        tickets: vec![],
    };
    (from, Message::Committee(committee::Message::Ballot(ballot)))
}

#[test]
fn a_traitor_cannot_revive_an_expired_command_in_any_round() {
    let ([_, others @ ..], entry) = (members::<4>(), retirement());
    for (round, traitor) in (0..6).flat_map(|round| (0..3).map(move |at| (round, at))) {
        let vote = |(at, &from), round| prevote(from, round, (at == traitor).then_some(&entry));
        let ballots = |round| others.iter().enumerate().map(move |from| vote(from, round));
        let messages = Vec::from_iter((0..=round).flat_map(ballots));
        assert_eq!(reaction(EARLY, &[], &entry, messages.clone()), (true, true));
        assert_eq!(reaction(EXPIRES, &[], &entry, messages), (false, false));
    }
}

/// The others may be locked on the command, and then no other batch can end the height.
#[test]
fn a_polka_is_followed_though_its_command_has_expired() {
    let ([_, others @ ..], entry) = (members::<4>(), retirement());
    let polka = others.map(|from| prevote(from, 0, Some(&entry)));
    assert!(reaction(EXPIRES, &[], &entry, polka.into()).0);
}

/// Two members prevoted in time, and a traitor holds back the third prevote. Unless the others end the
/// height, it can revive the command whenever it likes.
#[test]
fn a_height_is_ended_once_a_command_that_f_plus_1_prevoted_for_has_expired() {
    let ([_, others @ ..], entry) = (members::<4>(), retirement());
    let lapse = Entry::Lapse { epoch: Epoch(0), height: Height(1) };
    let heartbeat = |from: HostId| {
        let statement = Statement::ReconfigurationVote { epoch: Epoch(0), entry: &lapse };
        let seal = term_key(Epoch(0), from).seal(genesis_chain().fleet().id(), &statement);
        let (height, sequence, reconfiguration_votes) =
            (Height(0), Sequence::default(), vec![(lapse.clone(), seal)]);
        (
            from,
            Message::Committee(committee::Message::Heartbeat {
                unlisted: Vec::new(),
                height,
                sequence,
                reconfiguration_votes,
            }),
        )
    };
    let proposes_lapse = |prevotes: usize| {
        let mut messages = vec![(HostId::of_operator(0), Message::Submit(entry.clone()))];
        messages.extend(others[..prevotes].iter().map(|&from| prevote(from, 0, Some(&entry))));
        messages.extend(others[..2].iter().copied().map(heartbeat));
        reaction(EXPIRES, &[], &lapse, messages).0
    };
    assert!(proposes_lapse(2));
    assert!(!proposes_lapse(1), "a traitor's old copy of a command causes no block");
}

#[test]
fn an_expired_token_admits_nobody_though_the_log_still_has_it() {
    let (mut chain, token, newcomer) =
        (genesis_chain(), identity(HostId(98)), identity(HostId(97)));
    let (key, datacenter) = (token.public(), "dc0".into());
    let terms = Token { key, datacenter, uses: 1, expires: EXPIRES, eligible: true };
    let issue = command(&chain, Command::Token(terms), Time::MAX);
    let log = [certify(&mut chain, &[issue])];
    let applicant = Applicant {
        token: key,
        host: None,
        name: "late".into(),
        identity: newcomer.public(),
        link: [0; 32],
        first_term: newcomer.public(),
        address: ([127, 0, 0, 2], 2).into(),
        seen: LogIndex(0),
        supersedes: None,
    };
    let join = Entry::Join(Box::new(Join::new(applicant, chain.fleet().id(), &token, &newcomer)));
    assert!(reaction(EARLY, &log, &join, Vec::new()).0);
    assert!(!reaction(EXPIRES, &log, &join, Vec::new()).0);
}

/// Two correct members prevote for a command in time, and a traitor withholds the third prevote until
/// the command has expired. Others may be locked on that polka, so a member cannot refuse it. This is why an
/// operator who has waited in vain is told that the outcome is unknown.
#[test]
fn a_withheld_prevote_can_revive_an_expired_command() {
    let ([_, others @ ..], entry) = (members::<4>(), retirement());
    let prevotes = others.map(|from| prevote(from, 0, Some(&entry)));
    let votes_after = |count: usize| reaction(EXPIRES, &[], &entry, prevotes[..count].into()).0;
    assert!(!votes_after(2), "the control, in which the traitor stays silent");
    assert!(votes_after(3));
}
