//! Evidence that no host can replay, of which liars have a harmless copy with sound reports.

use cordon_host::{Rivals, Testimony};

use super::*;

/// What a host has saved within a minute, as it would send it, and whether it says that it lacks the evidence.
struct Kept {
    message: Option<Message>,
    lacks: bool,
}

impl Kept {
    fn inputs(&self) -> Vec<String> {
        let copies = self.message.clone().and_then(Message::into_copies);
        let all = copies.iter().flat_map(|it| it.iter());
        all.map(|it| String::from_utf8_lossy(&it.0.input).trim_end().to_owned()).collect()
    }

    fn has_exploit(&self) -> bool {
        self.inputs().iter().any(|it| it.starts_with("exploit"))
    }
}

/// What a replica keeps. `answer` gives a host's copy, by its seat on the committee that ordered the
/// signature and by how often it has been asked. The first request goes to seat 0, and lower seats answer sooner.
fn kept(answer: impl Fn(Option<usize>, usize) -> Option<&'static str>) -> Kept {
    kept_by(replica(vec![]), |seat, asks| answer(seat, asks).map(reported))
}

fn replica(records: Vec<Record>) -> Host {
    evidence_replica(&[vec![Entry::Signature(signature(1))]], records)
}

fn log() -> Chain {
    let mut chain = genesis_chain();
    certify(&mut chain, &[Entry::Signature(signature(1))]);
    chain
}

/// A member that ordered the signature, and has lost its copy.
fn certifier(seat: usize) -> Host {
    start(log(), members::<4>()[seat], Epoch(0))
}

/// This also checks that the host vouches for no false copy, and says so if it has no true one.
fn kept_by(mut host: Host, answer: impl Fn(Option<usize>, usize) -> Option<Message>) -> Kept {
    let seats = members::<4>();
    let seat = |host| seats.iter().position(|&it| it == host);
    let (mut asked, mut message) = (Vec::new(), None);
    for now in (0..60_000).step_by(10).map(Time::from_millis) {
        let mut inputs = std::collections::VecDeque::from([Input::Tick]);
        while let Some(input) = inputs.pop_front() {
            for action in step(&mut host, now, input) {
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
                            let message = answer(seat(from), asks);
                            inputs.extend(message.map(|message| Input::Message { from, message }));
                        }
                    }
                    Action::Replay { .. } => inputs.push_back(Input::Unreplayable),
                    Action::Save(Record::Candidate(_, it)) => message = Some(Message::Evidence(it)),
                    Action::Save(Record::Rivals(_, it)) => message = Some(Message::Rivals(it)),
                    _ => {}
                }
            }
        }
    }
    let is_sure =
        message.as_ref().is_some_and(|it| !matches!(it, Message::Rivals(it) if !it.is_sure));
    let message = message.map(|it| Message::decode(&cordon_ledger::encode(&it)).unwrap());
    assert!(cordon_ledger::encode(&message).len() <= Message::BYTES_MAX);
    let kept = Kept { message, lacks: host.status().candidates_missing > 0 };
    assert!(kept.lacks != is_sure && (kept.lacks || kept.has_exploit()), "{:?}", kept.inputs());
    kept
}

/// Harmless copies, each of which every certifier is said to have had.
fn false_rivals(inputs: impl IntoIterator<Item = &'static str>) -> Message {
    let lie = |it| (reported(it).into_copies().unwrap().first().unwrap().clone(), u128::MAX);
    Message::Rivals(Rivals { all: inputs.into_iter().map(lie).collect(), is_sure: true })
}

fn padded(text: &str, bytes: usize) -> &'static str {
    (text.to_owned() + &" ".repeat(bytes - text.len())).leak()
}

#[test]
fn a_traitor_and_every_ordinary_host_cannot_replace_evidence_that_has_no_replay() {
    let kept = kept(|seat, _| Some(if seat > Some(0) { "exploit" } else { "harmless" }));
    assert_eq!(kept.message, Some(reported("exploit")));
}

#[test]
fn lost_requests_do_not_leave_the_choice_to_the_liars() {
    for lost in [1, 8] {
        let kept = kept(|seat, asks| match seat {
            None | Some(0) => Some("harmless"),
            _ => (asks > lost).then_some("exploit"),
        });
        assert!(kept.has_exploit() && !kept.lacks);
        assert!(lost > 1 || kept.message == Some(reported("exploit")));
    }
}

#[test]
fn every_member_s_copy_is_kept_if_no_two_members_have_the_same() {
    let kept = kept(|seat, _| Some(seat.map_or("harmless", |it| &"exploit 1234"[..9 + it])));
    assert_eq!(kept.inputs(), ["exploit 1", "exploit 12", "exploit 123", "exploit 1234"]);
    assert!(!kept.lacks);
}

#[test]
fn the_last_copy_is_kept_even_if_a_traitor_shows_its_own_only_once() {
    let kept = kept(|seat, asks| match seat {
        Some(seat) => (seat == 0 && asks == 1).then_some("harmless"),
        None => Some("exploit"),
    });
    assert_eq!(kept.inputs(), ["exploit"]);
}

#[test]
fn a_traitor_s_copy_is_not_preferred_to_the_replicas() {
    let with =
        |lie| kept(|seat, _| seat.map_or(Some("exploit"), |it| Option::filter(lie, |_| it == 0)));
    assert_eq!(with(None).inputs(), ["exploit"], "the control");
    let kept = with(Some("harmless"));
    assert!(kept.has_exploit() && kept.lacks, "network-44: a traitor's copy is kept");

    let Some(Message::Rivals(rivals)) = kept.message else { panic!("it vouches for a guess") };
    let restarted = replica(vec![Record::Rivals(Height(1), rivals)]);
    assert_eq!(restarted.status().candidates_missing, 1);
    assert!(!kept_by(restarted, |_, _| Some(reported("exploit"))).lacks);
}

#[test]
fn a_member_that_ordered_the_signature_never_vouches_for_a_liar_s_copy() {
    let [lie, true_copy, variant] = ["harmless", "exploit", "exploit 2"].map(Some);
    let kept = |seats: [_; 3]| {
        kept_by(certifier(3), |seat, _| seat.map_or(lie, |it| seats[it]).map(reported))
    };
    let agreed = kept([lie, true_copy, true_copy]);
    assert!(!agreed.lacks && agreed.inputs()[0] == "exploit", "the copy of f+1 members is first");
    assert!(!kept([lie, true_copy, variant]).lacks && kept([lie, None, None]).lacks);
}

#[test]
fn a_true_variant_outlasts_the_loss_of_every_disk_in_turn() {
    let lies = [
        None,
        Some(reported("lie")),
        Some(reported("exploit 3")),
        Some(reported(padded("lie", 4 << 20))),
        Some(false_rivals(["a", "b", "c", "d", "e", "f", "g", "h"])),
    ];
    for (first, stride) in (0..lies.len()).flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let mut disks = ["", "exploit 1", "exploit 2", "exploit 3"].map(|it| Some(reported(it)));
        for (turn, seat) in [1, 2, 3, 1, 2, 3].into_iter().enumerate() {
            disks[0] = lies[(first + turn * stride) % lies.len()].clone();
            let kept = kept_by(certifier(seat), |seat, _| disks[seat.unwrap_or(0)].clone());
            assert!(kept.has_exploit(), "network-44: lost in turn {turn} of {first}, {stride}");
            disks[seat] = kept.message;
        }
    }
}

#[test]
fn an_operator_counts_on_a_copy_only_if_a_correct_member_does() {
    let is_sure = |answers: &[Message]| {
        let (chain, mut testimony) = (log(), Testimony::new(signature(1), true));
        let replicas = chain.evidence_replicas(signature(1)).into_iter();
        let lies = Vec::from_iter(replicas.map(|it| (it, false_rivals(["lie"]))));
        let lies = lies.into_iter().filter(|it| !chain.committee().has(it.0));
        for (host, answer) in lies.chain(members::<4>().into_iter().zip(answers.to_vec())) {
            testimony.add(&chain, host, &answer.into_copies().unwrap());
        }
        testimony.has_true_copy(&chain)
    };
    let guess = kept(|seat, _| (seat <= Some(0)).then_some("lie")).message.unwrap();
    assert!(!is_sure(&[false_rivals(["lie"]), guess.clone(), guess.clone(), guess.clone()]));
    assert!(!is_sure(&[reported("lie"), guess.clone(), guess.clone(), guess]));
    assert!(is_sure(&[reported("lie"), reported("exploit")]));
}

mod known_bugs {
    use super::*;

    #[test]
    #[should_panic(expected = "network-44: a large variant is not copied")]
    fn a_lie_does_not_crowd_out_variants_of_megabytes() {
        let with = |bytes| {
            let copies = [0, 1, 2, 3].map(|it| padded(["lie", "exploit"][it.min(1)], bytes + it));
            kept(|seat, _| seat.map(|it| copies[it]))
        };
        assert!(!with((2 << 20) - 1000).lacks, "the bound: f+1 copies fit in a message");
        assert!(with(2 << 20).has_exploit(), "network-44: a large variant is not copied");
    }
}
