//! Which signatures a member prevotes after round 0, when it holds more than a batch can.

use std::collections::{BTreeMap, VecDeque};

use cordon_host::{committee, intake};

use super::*;

fn numbered(bug: u16) -> Signature {
    Signature { build: BuildId(0), bug: u128::from(bug).to_be_bytes() }
}

fn batch(bugs: std::ops::Range<u16>) -> Option<Batch> {
    Batch::select(&Vec::from_iter(bugs.map(|bug| Entry::Signature(numbered(bug)))))
}

fn candidate(chain: &Chain, bug: u16) -> Input {
    let (signature, input) = (numbered(bug), bug.to_be_bytes().to_vec());
    let statement = Statement::Report { signature, input: Digest::of_bytes(&input) };
    let report = |host| Report { host, seal: identity(host).seal(chain.fleet().id(), &statement) };
    let (reports, input) = (ordinary::<2>().map(report).into(), input.into());
    let candidate = intake::Message::Candidate(Candidate { signature, input, reports });
    Input::Message { from: ordinary::<1>()[0], message: Message::Intake(candidate) }
}

/// The member that leads last holds bugs 0 to 599, and hears `votes`. Each is a prevote, given as its seat's
/// place among the leaders, its round and its batch. Returns the member's own prevote in each round.
fn prevotes(votes: &[(usize, u32, Option<Batch>)]) -> BTreeMap<u32, Option<Batch>> {
    let chain = genesis_chain();
    let ticket = |seat| {
        let key = term_key(Epoch(0), chain.committee().host_of(seat));
        committee::Ticket::draw(&chain, &key, seat, Round(3)).unwrap()
    };
    let mut seats = committee::leaders(&chain, Round(0));
    if votes.iter().any(|vote| vote.1 == 3) {
        seats.sort_by_key(|&seat| ticket(seat).number());
    }
    let hosts = Vec::from_iter(seats.into_iter().map(|seat| chain.committee().host_of(seat)));
    let prevote = |(place, round, batch): &(usize, u32, Option<Batch>)| {
        let (from, round, phase) = (hosts[*place], Round(*round), Phase::Prevote);
        let head = batch.as_ref().map(|batch| chain.head(batch));
        let seal =
            term_key(Epoch(0), from).seal(chain.fleet().id(), &chain.vote(round, phase, head));
        let vote = committee::Vote {
            round,
            phase,
            batch: head.map(|_| 0),
            seal,
            cumulative: None,
            unreplayed: Default::default(),
        };
        let batches = Vec::from_iter(batch.clone());
        let ballot = committee::Ballot {
            height: Height(1),
            batches,
            votes: vec![vote],
            missed: 0,
            tickets: vec![ticket(chain.committee().seat_of(from).unwrap())],
        };
        Input::Message { from, message: Message::Committee(committee::Message::Ballot(ballot)) }
    };
    let (mut host, now) = seated(chain.clone(), hosts[3]);
    let mut inputs = VecDeque::from_iter((0..600).map(|bug| candidate(&chain, bug)));
    for (bug, from) in (0..600).flat_map(|bug| chain.committee().hosts().map(move |it| (bug, it))) {
        let statement = Voucher::statement(&chain, numbered(bug));
        let parts = vec![(
            numbered(bug),
            None,
            term_key(Epoch(0), from).seal(chain.fleet().id(), &statement),
            8,
        )];
        let message = Message::Committee(committee::Message::Replayed(Epoch(0), parts));
        inputs.push_back(Input::Message { from, message });
    }
    inputs.extend(votes.iter().map(prevote));
    let mut own = BTreeMap::new();
    while let Some(input) = inputs.pop_front() {
        for action in step(&mut host, now, input) {
            match action {
                Action::Sync => inputs.push_front(Input::Synced),
                Action::Replay { job, claim, .. } => {
                    inputs.push_front(Input::Replayed { job, bugs: Some(Vec::from_iter(claim)) })
                }
                Action::Send {
                    message: Message::Committee(committee::Message::Ballot(ballot)),
                    ..
                } => {
                    for vote in ballot.votes.iter().filter(|vote| vote.phase == Phase::Prevote) {
                        let batch = vote.batch.map(|at| ballot.batches[usize::from(at)].clone());
                        own.insert(vote.round.0, batch);
                    }
                }
                _ => {}
            }
        }
    }
    assert_eq!(host.status().pending, 600);
    own
}

#[test]
fn lower_signatures_do_not_displace_those_of_the_seat_that_leads_soonest() {
    let (low, high) = (batch(0..256), batch(300..556));
    for [first, second] in [[0, 1], [1, 0]] {
        let of = |place: usize| (place, 0, [&high, &low][place].clone());
        let own = prevotes(&[of(first), of(second), (2, 0, None), (1, 1, None), (2, 1, None)]);
        assert_eq!(own[&1], high, "committee-8");
    }
}

#[test]
fn a_prevote_that_missed_round_1_has_precedence_in_round_2() {
    let (low, high) = (batch(0..256), batch(128..384));
    let own = prevotes(&[
        (1, 0, low.clone()),
        (2, 0, None),
        (1, 1, high.clone()),
        (0, 0, high.clone()),
        (0, 1, low.clone()),
        (2, 1, high.clone()),
        (1, 2, None),
        (2, 2, None),
    ]);
    assert_eq!([&own[&1], &own[&2]], [&low, &high]);
}

/// A correct leader takes the signatures that are oldest in its own pool.
#[test]
fn a_leader_may_leave_out_what_a_quorum_has_prevoted_only_if_its_batch_is_full() {
    for (led, is_followed) in [(batch(300..556), true), (batch(300..555), false)] {
        let mut votes = Vec::from_iter((0..3).map(|place| (place, 1, None)));
        votes.extend((0..3).map(|place| (place, 2, batch(0..1 + place as u16))));
        votes.extend([(0, 3, led.clone()), (1, 3, None)]);
        assert_eq!(prevotes(&votes)[&3] == led, is_followed);
    }
}
