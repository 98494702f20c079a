//! Evidence that no host can replay, of which liars have a harmless copy with sound reports.

use super::*;

/// What a replica keeps within a minute. `answer` gives a host's copy, by its seat on the committee that ordered the
/// signature and by how often it has been asked. The first request goes to seat 0, and lower seats answer sooner.
fn kept(answer: impl Fn(Option<usize>, usize) -> Option<&'static str>) -> Option<String> {
    kept_by(&mut evidence_replica(&[vec![Entry::Signature(signature(1))]], vec![]), answer)
}

fn kept_by(
    host: &mut Host,
    answer: impl Fn(Option<usize>, usize) -> Option<&'static str>,
) -> Option<String> {
    let seats = Vec::from_iter(members::<4>().into_iter().filter(|&it| it != host.id()));
    let seat = |host| seats.iter().position(|&it| it == host);
    let mut asked = Vec::new();
    for now in (0..60_000).step_by(10).map(Time::from_millis) {
        let mut inputs = std::collections::VecDeque::from([Input::Tick]);
        while let Some(input) = inputs.pop_front() {
            for action in step(host, now, input) {
                match action {
                    Action::FindSigners { signature, .. } => {
                        let signers = vec![seats[0]];
                        inputs.push_back(Input::Signers { signature, signers, outgoing: None })
                    }
                    Action::Send { mut to, message: Message::WantEvidence(_) } => {
                        to.sort_by_key(|&it| seat(it));
                        for from in to {
                            asked.push(from);
                            let asks = asked.iter().filter(|&&it| it == from).count();
                            let message = answer(seat(from), asks).map(reported);
                            inputs.extend(message.map(|message| Input::Message { from, message }));
                        }
                    }
                    Action::Replay { .. } => inputs.push_back(Input::Unreplayable),
                    Action::Save(Record::Candidate(_, it)) => {
                        return String::from_utf8(it.input.into()).ok();
                    }
                    _ => {}
                }
            }
        }
    }
    None
}

#[test]
fn a_traitor_and_every_ordinary_host_cannot_replace_evidence_that_has_no_replay() {
    let kept = kept(|seat, _| Some(if seat > Some(0) { "exploit" } else { "harmless" }));
    assert_eq!(kept.unwrap(), "exploit");
}

#[test]
fn lost_requests_do_not_leave_the_choice_to_the_liars() {
    let kept = kept(|seat, asks| match seat {
        None | Some(0) => Some("harmless"),
        _ => (asks > 1).then_some("exploit"),
    });
    assert_eq!(kept.unwrap(), "exploit");
}

#[test]
fn a_member_s_copy_is_kept_though_no_two_members_have_the_same() {
    let kept = kept(|seat, _| Some(seat.map_or("harmless", |it| &"exploit 1234"[..9 + it])));
    assert!(kept.unwrap().starts_with("exploit"));
}

#[test]
fn the_last_copy_is_kept_even_if_a_traitor_shows_its_own_only_once() {
    let kept = kept(|seat, asks| match seat {
        Some(seat) => (seat == 0 && asks == 1).then_some("harmless"),
        None => Some("exploit"),
    });
    assert_eq!(kept.unwrap(), "exploit");
}

/// What a member that ordered the signature keeps, once it has lost its copy, and whether it still wants one.
fn kept_by_certifier(seats: [Option<&'static str>; 3]) -> (Option<String>, usize) {
    let mut chain = genesis_chain();
    certify(&mut chain, &[Entry::Signature(signature(1))]);
    let mut host = start(chain, members::<1>()[0], Epoch(0));
    let kept = kept_by(&mut host, |seat, _| seat.map_or(Some("harmless"), |it| seats[it]));
    (kept, host.status().candidates_missing)
}

#[test]
fn a_member_that_ordered_the_signature_never_takes_a_liar_s_copy() {
    let [lie, true_copy, variant] = ["harmless", "exploit", "exploit 2"].map(Some);
    assert_eq!(kept_by_certifier([lie, true_copy, true_copy]), (Some("exploit".into()), 0));
    assert_eq!(kept_by_certifier([lie, None, None]), (None, 1), "it says that it lacks one");
    assert_eq!(kept_by_certifier([lie, true_copy, variant]), (None, 0), "the others have enough");
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "network-44: a traitor's copy is kept")]
    fn a_traitor_s_copy_is_not_preferred_to_the_replicas() {
        let with = |lie| {
            kept(|seat, _| seat.map_or(Some("exploit"), |it| Option::filter(lie, |_| it == 0)))
        };
        assert_eq!(with(None).unwrap(), "exploit", "the control");
        let is_true = with(Some("harmless")).is_none_or(|it| it == "exploit");
        assert!(is_true, "network-44: a traitor's copy is kept");
    }
}
