//! When a member follows the leader of a round. The other three members' votes are made by hand.

use std::collections::VecDeque;

use cordon_host::committee;

use super::*;

const LED_ROUND: Round = Round(3);

/// A member holds three entries. In round 2, `holders` other members prevote the first of them,
/// in different batches. The leader of round 3 prevotes the second alone. Returns whether the member does too.
///
/// If it `cheats`, the seat with the worst ticket acts as the leader, and shows the best ticket as its own.
fn follows_a_leader_who_leaves_out_an_entry_of(holders: usize, cheats: bool) -> bool {
    let mut chain = genesis_chain();
    let blocks = rotate(&mut genesis_chain(), |host| term_key(Epoch(1), host).public());
    chain.install(chain.certify(&blocks[..1]).unwrap().remove(0));
    let entries = &blocks[1].batch.entries()[..3];
    let ticket = |seat| {
        let key = term_key(Epoch(0), chain.committee().host_of(seat));
        committee::Ticket::draw(&chain, &key, seat, LED_ROUND).unwrap()
    };
    let mut seats = Vec::from_iter(chain.committee().seats());
    seats.sort_by_key(|&seat| ticket(seat).number());
    let best = ticket(seats[0]);
    seats.swap(0, if cheats { 3 } else { 0 });
    let [leader, me, second, third] = [0, 1, 2, 3].map(|at| chain.committee().host_of(seats[at]));
    let batch = |places: &[usize]| Batch::select(places.iter().map(|&at| &entries[at]));
    let prevote = |from, round, batch: Option<Batch>| {
        let (phase, head) = (Phase::Prevote, batch.as_ref().map(|batch| chain.head(batch)));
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
        let batches = Vec::from_iter(batch);
        let shown = [(leader, best), (second, ticket(seats[2]))].into_iter();
        let tickets = shown.filter(|it| it.0 == from).map(|it| it.1).collect();
        let ballot =
            committee::Ballot { height: Height(2), batches, votes: vec![vote], missed: 0, tickets };
        (from, Message::Committee(committee::Message::Ballot(ballot)))
    };
    let submit = |entry: &Entry| match entry {
        Entry::Accept(accept) => (accept.host, Message::Submit(entry.clone())),
        _ => unreachable!("a handover holds only acceptances"),
    };
    let mut messages = Vec::from_iter(entries.iter().map(submit));
    messages.extend([leader, second, third].map(|from| prevote(from, Round(1), None)));
    for (nth, from) in [leader, second, third].into_iter().enumerate() {
        messages.push(prevote(from, Round(2), batch(&[0, nth]).filter(|_| nth < holders)));
    }
    messages.extend([prevote(leader, LED_ROUND, batch(&[1])), prevote(second, LED_ROUND, None)]);

    let (mut host, now) = seated(genesis_chain(), me);
    let inputs = messages.into_iter().map(|(from, message)| Input::Message { from, message });
    let mut inputs = VecDeque::from_iter(inputs);
    inputs.push_front(first_blocks(leader, blocks[..1].to_vec()));
    while let Some(input) = inputs.pop_front() {
        for action in step(&mut host, now, input) {
            if let Action::Sync = action {
                inputs.push_front(Input::Synced);
            } else if let Action::Send { message: Message::Committee(message), .. } = action
                && let committee::Message::Ballot(ballot) = message
                && let Some(vote) = ballot.votes.iter().find(|vote| vote.round == LED_ROUND)
            {
                return vote.batch.map(|at| ballot.batches[usize::from(at)].clone()) == batch(&[1]);
            }
        }
    }
    panic!("the member did not vote in the leader's round");
}

#[test]
fn a_leader_who_leaves_out_what_a_quorum_has_prevoted_is_not_followed() {
    assert!(!follows_a_leader_who_leaves_out_an_entry_of(3, false));
}

/// Members do not fetch entries from a convicted member. If that member refused every leader who
/// lacks its entry, the height might never end.
#[test]
fn an_entry_that_few_hold_is_no_reason_to_refuse_a_leader() {
    assert!(follows_a_leader_who_leaves_out_an_entry_of(1, false));
}

#[test]
fn a_seat_that_shows_another_seats_ticket_is_not_followed() {
    assert!(!follows_a_leader_who_leaves_out_an_entry_of(1, true));
}
