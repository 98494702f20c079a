//! When a host that has caught up stops calling itself ready.

use cordon_host::gossip::{Answer, Beat, Pulse};
use cordon_host::{Detection, NotReady, Reply, RequestId};

use super::*;

fn ready() -> (Host, Time) {
    let (mut host, mut now) = (start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), Time::ZERO);
    assert_eq!(host.not_ready_because(), Some(NotReady::CatchingUp));
    let (from, nonce) = let_it_ask(&mut host, &mut now);
    let freshness_certificate = freshness::Message::FreshnessCertificate(freshness_certificate(
        &genesis_chain(),
        nonce,
        [0; 3],
    ));
    step(&mut host, now, freshness_message(from, freshness_certificate));
    assert_eq!(host.not_ready_because(), None);
    (host, now)
}

fn obey(host: &mut Host, now: Time, command: Command) {
    let mut signed = genesis_chain().draft(command);
    signed.approve(genesis_chain().fleet().id(), 0, &identity(HostId(99)), Time::MAX);
    let block = certify(&mut genesis_chain(), &[Entry::Command(Box::new(signed))]);
    step(host, now, first_blocks(members::<1>()[0], vec![block]));
    assert_eq!(host.chain().serial(), 1);
}

/// The fleet's clock in these tests is far from any host's own.
fn fleet_clock(now: Time) -> u64 {
    now.as_millis() as u64 + 7_000_000
}

/// A pulse of the members for which `height_of` gives a height, or of the first f+1 of them.
fn pulse(chain: &Chain, clock: u64, height_of: impl Fn(HostId) -> Option<u64>) -> Pulse {
    let beat = |(seat, host)| {
        let (height, seal) = (Height(height_of(host)?), Seal::default());
        let statement = Beat { clock, height, number: 0, lag: 0, seal }.statement(Epoch(0));
        let seal = term_key(Epoch(0), host).seal(chain.fleet().id(), &statement);
        Some((seat, Beat { clock, height, number: 0, lag: 0, seal }))
    };
    let beats = (0..).zip(chain.committee().hosts()).filter_map(beat);
    Pulse {
        epoch: Epoch(0),
        is_full: false,
        beats: beats.take(chain.committee().weak_quorum()).collect(),
    }
}

fn gossip_from(from: HostId, message: gossip::Message) -> Input {
    Input::Message { from, message: Message::Gossip(message) }
}

/// Runs for `seconds`, while each poll gets the answer that `answer` gives for that peer and time, if any.
/// Returns the hosts that were polled.
fn polled(
    (host, now): &mut (Host, Time),
    seconds: u64,
    answer: impl Fn(HostId, Time) -> Option<(u64, Option<u64>, Pulse)>,
) -> Vec<HostId> {
    let mut polled = Vec::new();
    for _ in 0..100 * seconds {
        *now += Time::from_millis(10);
        for action in step(host, *now, Input::Tick) {
            let Action::Send { to, message: Message::Gossip(message) } = action else { continue };
            let gossip::Message::WantPulse { nonce, sequence, .. } = message else { continue };
            polled.push(to[0]);
            if let Some((height, clock, pulse)) = answer(to[0], *now) {
                let (height, pulse) = (Height(height), Some(pulse));
                let answer = Answer { nonce, height, sequence, clock, pulse };
                step(host, *now, gossip_from(to[0], gossip::Message::Answer(answer)));
            }
        }
    }
    polled
}

/// As [`polled`], while the hosts for which `height_of` gives a height answer with it, and with their own pulse.
fn answered(
    running: &mut (Host, Time),
    seconds: u64,
    height_of: impl Fn(HostId) -> Option<u64>,
) -> Vec<HostId> {
    let chain = running.0.chain().clone();
    polled(running, seconds, |peer, now| {
        let clock = fleet_clock(now);
        Some((height_of(peer)?, Some(clock), pulse(&chain, clock, &height_of)))
    })
}

#[test]
fn packets_that_answer_no_poll_do_not_keep_a_host_ready() {
    let (mut host, start) = ready();
    let mut hear = |seconds, from| {
        let (height, sequence) = Default::default();
        let clock = fleet_clock(start + Time::from_secs(seconds));
        let pulse = pulse(&genesis_chain(), clock, |_| Some(0));
        let answer =
            Answer { nonce: 0, height, sequence, clock: Some(clock), pulse: Some(pulse.clone()) };
        let gossip = [gossip::Message::Answer(answer), gossip::Message::Pulse(pulse)];
        for message in
            gossip.map(Message::Gossip).into_iter().chain([Message::RecoveryQuery { nonce: 0 }])
        {
            step(&mut host, start + Time::from_secs(seconds), Input::Message { from, message });
        }
        step(&mut host, start + Time::from_secs(seconds), Input::Tick);
        assert!(host.is_ready(), "it goes on giving verdicts");
        (host.not_ready_because(), host.status().presence.isolated)
    };
    assert_eq!(hear(4, HostId::of_operator(0)), (None, false));
    for from in [HostId::of_operator(0), HostId::provisional(0)].into_iter().chain(members::<4>()) {
        assert_eq!(hear(6, from), (Some(NotReady::Isolated), true));
    }
}

#[test]
fn a_host_needs_the_word_of_more_than_f_members() {
    let (mut running, [traitor, correct]) = (ready(), members());
    answered(&mut running, 8, |host| (host == traitor).then_some(0));
    assert_eq!(running.0.not_ready_because(), Some(NotReady::Isolated));
    answered(&mut running, 3, |host| (host == traitor || host == correct).then_some(0));
    assert_eq!(running.0.not_ready_because(), None);
}

#[test]
fn liars_cannot_keep_a_host_ready_that_the_correct_members_show_to_be_behind() {
    let (mut running, [traitor]) = (ready(), members());
    let is_correct = |host| host != traitor && members::<4>().contains(&host);
    answered(&mut running, 10, |host| Some(u64::from(is_correct(host))));
    assert_eq!(running.0.not_ready_because(), Some(NotReady::Isolated));
}

#[test]
fn a_traitors_false_height_leaves_a_host_ready_and_costs_the_others_little() {
    let (mut running, [traitor]) = (ready(), members());
    let correct = |host| (host != traitor).then_some(0);
    let polled = polled(&mut running, 60, |peer, now| {
        let (clock, chain) = (fleet_clock(now), genesis_chain());
        let lie = |host| Some(if host == traitor { u64::MAX } else { 0 });
        let pulse =
            if peer == traitor { pulse(&chain, clock, lie) } else { pulse(&chain, clock, correct) };
        members::<4>().contains(&peer).then(|| (lie(peer).unwrap(), Some(clock), pulse))
    });
    assert_eq!(running.0.not_ready_because(), None);
    // No flood reaches this host, so it needs one poll for each of two pulses a second.
    assert!((110..=130).contains(&polled.len()), "{}", polled.len());
}

/// The liars answer every poll, with true pulses that they have recorded and held back for 6 s.
#[test]
fn old_pulses_keep_no_host_ready_even_if_a_traitor_says_that_they_are_new() {
    let (mut running, [traitor]) = (ready(), members());
    answered(&mut running, 3, |_| Some(0));
    polled(&mut running, 6, |_, _| None);
    for _ in 0..20 {
        polled(&mut running, 1, |peer, now| {
            let old = fleet_clock(now) - 6000;
            let is_liar = peer == traitor || !members::<4>().contains(&peer);
            is_liar.then(|| (0, Some(old), pulse(&genesis_chain(), old, |_| Some(0))))
        });
        assert_eq!(running.0.not_ready_because(), Some(NotReady::Isolated));
    }
}

/// The fleet's clock gains 8 s while the host is cut off. Liars then give it a pulse that is 8 s old, and looks new.
#[test]
fn a_host_that_has_seen_its_clock_to_be_wrong_renews_no_lease_by_it() {
    let not_ready_because = |has_seen_it: bool| {
        let (mut running, [traitor]) = (ready(), members());
        answered(&mut running, 3, |_| Some(0));
        polled(&mut running, 9, |_, _| None);
        for ahead in has_seen_it.then_some(8000).into_iter().chain([0]) {
            polled(&mut running, 3, |peer, now| {
                let is_liar = peer == traitor || !members::<4>().contains(&peer);
                is_liar.then(|| {
                    (0, None, pulse(&genesis_chain(), fleet_clock(now) + ahead, |_| Some(0)))
                })
            });
        }
        running.0.not_ready_because()
    };
    assert_eq!(not_ready_because(false), None, "the control, which the threat model describes");
    assert_eq!(not_ready_because(true), Some(NotReady::Isolated));
}

/// Such a host has never seen a newer pulse to compare them with.
#[test]
fn old_pulses_keep_no_host_ready_that_has_had_only_such_since_its_start() {
    let mut running = ready();
    polled(&mut running, 20, |_, now| {
        let clock = fleet_clock(now);
        Some((0, Some(clock), pulse(&genesis_chain(), clock - 6000, |_| Some(0))))
    });
    assert_eq!(running.0.not_ready_because(), Some(NotReady::Isolated));
}

#[test]
fn a_host_follows_a_fleets_clock_that_has_been_set_forward_or_back() {
    for jump in [3_600_000, -3_600_000] {
        let mut running = ready();
        answered(&mut running, 3, |_| Some(0));
        for _ in 0..20 {
            polled(&mut running, 1, |_, now| {
                let clock = fleet_clock(now).strict_add_signed(jump);
                Some((0, Some(clock), pulse(&genesis_chain(), clock, |_| Some(0))))
            });
            assert_eq!(running.0.not_ready_because(), None, "{jump}");
        }
    }
}

#[test]
fn a_pulse_with_a_false_seal_or_a_repeated_seat_keeps_no_host_ready() {
    let spoilers: [fn(&mut Pulse); 3] = [
        |pulse| pulse.beats[1].1.seal = pulse.beats[0].1.seal,
        |pulse| pulse.beats[1] = pulse.beats[0],
        |pulse| pulse.beats[1].0 = 200,
    ];
    for spoil in spoilers {
        let mut running = ready();
        polled(&mut running, 8, |_, now| {
            let mut pulse = pulse(&genesis_chain(), fleet_clock(now), |_| Some(0));
            spoil(&mut pulse);
            Some((0, Some(fleet_clock(now)), pulse))
        });
        assert_eq!(running.0.not_ready_because(), Some(NotReady::Isolated));
    }
}

#[test]
fn a_host_that_hears_nothing_polls_within_its_budget_and_keeps_trying_members_and_peers() {
    let polled = polled(&mut ready(), 60, |_, _| None);
    let to_members = polled.iter().filter(|it| members::<4>().contains(it)).count();
    assert!((240..=32 + 240).contains(&polled.len()), "{}", polled.len());
    assert!(to_members >= 120 && polled.len() - to_members >= 40, "{to_members}");
}

#[test]
fn a_removed_host_says_so_and_takes_no_detection() {
    let (mut host, now) = ready();
    obey(&mut host, now, Command::Leave(ordinary::<1>()[0]));
    assert_eq!(host.not_ready_because(), Some(NotReady::Removed));
    let detection = Detection {
        build: BuildId(0),
        bugs: vec![[1; 16]],
        input: vec![1].into(),
        has_reads: false,
    };
    let actions = step(
        &mut host,
        now,
        Input::Detected { request_id: RequestId(1), detection, trimmed: None, took: Time::ZERO },
    );
    assert!(actions.iter().any(|action| matches!(action, Action::Reply(_, Reply::Busy))));
}

#[test]
fn a_host_needs_the_module_of_an_active_build_and_not_of_a_staged_one() {
    for (name, expected) in [("other", Some(NotReady::NoModule)), ("toy", None)] {
        let (mut host, now) = ready();
        let digest = Digest([1; 32]);
        obey(&mut host, now, Command::Enrol(Module { name: name.into(), digest, bytes: 1 }));
        assert_eq!(host.not_ready_because(), expected);
        step(&mut host, now, Input::Module { digest, loaded: true });
        assert_eq!(host.not_ready_because(), None);
    }
}

#[test]
fn a_host_that_lacks_a_new_build_checks_on_the_old_one_until_the_new_one_has_a_bug_of_its_own() {
    let (mut host, now) = ready();
    let append = |host: &mut Host, entry| {
        let mut chain = host.chain().clone();
        let (first, blocks) = (chain.height().next(), vec![certify(&mut chain, &[entry])]);
        let message = Message::Gossip(gossip::Message::Blocks { first, blocks, more: false });
        step(host, now, Input::Message { from: members::<1>()[0], message });
        assert_eq!(host.chain().height(), first);
        (host.build_for_checks("toy").map(|it| it.0), host.not_ready_because())
    };
    let (digest, on_new) =
        (Digest([1; 32]), |bug| Signature { build: BuildId(1), ..signature(bug) });
    let add = |host: &Host, is_newest| {
        let module = Module { name: "toy".into(), digest, bytes: 1 };
        let moved = vec![cordon_ledger::Moved { from: signature(1).bug, to: on_new(2).bug }];
        command(host.chain(), Command::AddBuild { module, moved, is_newest }, Time::MAX)
    };
    append(&mut host, Entry::Signature(signature(1)));
    let added = add(&host, false);
    assert_eq!(append(&mut host, added), (Some(0), None));
    assert_eq!(append(&mut host, Entry::Signature(on_new(2))), (Some(0), Some(NotReady::NoModule)));
    let newest = add(&host, true);
    assert_eq!(append(&mut host, newest), (Some(0), Some(NotReady::NoModule)));

    assert_eq!(append(&mut host, Entry::Signature(on_new(3))), (None, Some(NotReady::NoModule)));
    step(&mut host, now, Input::Module { digest, loaded: true });
    assert_eq!((host.build_for_checks("toy"), host.not_ready_because()), (Some(BuildId(1)), None));
}

#[test]
fn a_fleets_only_ordinary_host_does_not_vouch_for_itself() {
    let usual = genesis_chain();
    let genesis = Genesis { committee: 1, ..usual.fleet().genesis().clone() };
    let hosts = [0, 1].map(|id| usual.fleet().get(HostId(id)).unwrap());
    let chain = Chain::new(Arc::new(Roster::draft(genesis, &hosts).unwrap()), Arc::new(Ed25519));
    let me = chain.fleet().hosts().find(|&host| !chain.committee().has(host)).unwrap();
    let (mut host, mut now) = (start(chain.clone(), me, Epoch(0)), Time::ZERO);
    let (from, nonce) = let_it_ask(&mut host, &mut now);
    step(&mut host, now, attestation(&chain, from, nonce));
    let mut running = (host, now);
    answered(&mut running, 8, |_| Some(0));
    assert_eq!(running.0.not_ready_because(), None);
    answered(&mut running, 8, |host| (host == me).then_some(0));
    assert_eq!(running.0.not_ready_because(), Some(NotReady::Isolated));
}

fn attestation(chain: &Chain, from: HostId, nonce: u64) -> Input {
    let mut certificate = freshness_certificate(chain, nonce, [0; 3]);
    certificate.progress.truncate(chain.committee().quorum());
    freshness_message(from, freshness::Message::FreshnessCertificate(certificate))
}

/// A traitor may hold the certificate back, and so may a socket while the process is stopped.
#[test]
fn a_freshness_certificate_counts_from_when_it_was_asked_for() {
    for (delay, left) in [(0, 5), (2, 3), (60, 0)] {
        let (mut host, mut now) =
            (start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), Time::ZERO);
        let (from, nonce) = let_it_ask(&mut host, &mut now);
        now += Time::from_secs(delay);
        step(&mut host, now, attestation(&genesis_chain(), from, nonce));
        assert_eq!(host.lease().current_until.saturating_sub(now), Time::from_secs(left));
        let mut running = (host, now);
        answered(&mut running, 2, |_| Some(0));
        assert_eq!(running.0.not_ready_because(), None);
    }
}

/// The certificate's lease is all but over, and the host has yet to ask for the members' clocks.
#[test]
fn a_host_whose_freshness_certificate_was_slow_is_isolated_only_until_its_polls_are_answered() {
    let (mut host, mut now) = (start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), Time::ZERO);
    let (from, nonce) = let_it_ask(&mut host, &mut now);
    now += Time::from_millis(4990);
    step(&mut host, now, attestation(&genesis_chain(), from, nonce));
    assert_eq!(host.not_ready_because(), None);
    now += Time::from_millis(20);
    step(&mut host, now, Input::Tick);
    assert_eq!(host.not_ready_because(), Some(NotReady::Isolated));
    let mut running = (host, now);
    polled(&mut running, 1, |_, at| {
        let (clock, is_in_time) = (fleet_clock(at), at <= now + Time::from_millis(200));
        is_in_time.then(|| (0, Some(clock), pulse(&genesis_chain(), clock, |_| Some(0))))
    });
    assert_eq!(running.0.not_ready_because(), None);
}

#[test]
fn a_host_that_is_slow_to_load_its_module_is_then_ready_only_if_it_is_still_in_touch() {
    for (answer, expected) in [(Some(0), None), (None, Some(NotReady::Isolated))] {
        let (setup, recovery) =
            (setup(ordinary::<1>()[0], Epoch(0)), Recovery::new(genesis_chain()));
        let (mut host, mut now) = (Host::new(Time::ZERO, setup, recovery).unwrap(), Time::ZERO);
        let (from, nonce) = let_it_ask(&mut host, &mut now);
        step(&mut host, now, attestation(&genesis_chain(), from, nonce));
        let mut running = (host, now);
        answered(&mut running, 20, |_| answer);
        let (mut host, now) = running;
        assert_eq!(host.not_ready_because(), Some(NotReady::CatchingUp));
        step(&mut host, now, Input::Module { digest: Digest::default(), loaded: true });
        assert_eq!(host.not_ready_because(), expected);
    }
}

/// After a restart of the whole fleet, its peers are as slow, and have only such hosts for neighbours.
#[test]
fn a_host_passes_pulses_on_once_its_log_is_current_though_it_has_yet_to_load_its_module() {
    let (setup, recovery) = (setup(ordinary::<1>()[0], Epoch(0)), Recovery::new(genesis_chain()));
    let (mut host, mut now) = (Host::new(Time::ZERO, setup, recovery).unwrap(), Time::ZERO);
    let passes_on = |host: &mut Host, now| {
        let neighbour = host.overlay().near().iter().find(|&&it| it != members::<1>()[0]).copied();
        step(host, now, gossip_from(neighbour.unwrap(), gossip::Message::Graft { rank: 0 }));
        let pulse = pulse(&genesis_chain(), fleet_clock(now), |_| Some(0));
        step(host, now, gossip_from(members::<1>()[0], gossip::Message::Pulse(pulse)));
        let is_pulse = |it: &Action| {
            matches!(it, Action::Send { message: Message::Gossip(gossip::Message::Pulse(_)), .. })
        };
        step(host, now, Input::Tick).iter().any(is_pulse)
    };
    let (from, nonce) = let_it_ask(&mut host, &mut now);
    assert!(!passes_on(&mut host, now));
    step(&mut host, now, attestation(&genesis_chain(), from, nonce));
    assert_eq!(host.not_ready_because(), Some(NotReady::CatchingUp));
    assert!(passes_on(&mut host, now));
}

#[test]
fn a_host_passes_on_no_pulse_that_it_has_held_for_long() {
    let (mut running, chain) = (ready(), genesis_chain());
    let answer =
        |_, now| Some((0, Some(fleet_clock(now)), pulse(&chain, fleet_clock(now), |_| Some(0))));
    let serves = |(host, now): &mut (Host, Time), peer| {
        let (height, sequence) = Default::default();
        let poll = gossip::Message::WantPulse { nonce: 1, height, sequence, rank: 0 };
        step(host, *now, gossip_from(peer, poll)).iter().any(|it| {
            matches!(it, Action::Send { message: Message::Gossip(gossip::Message::Answer(it)), .. } if it.pulse.is_some())
        })
    };
    let [_, first, second] = ordinary();
    polled(&mut running, 2, answer);
    assert!(serves(&mut running, first));
    polled(&mut running, 2, |_, _| None);
    assert!(!serves(&mut running, second));
}

mod known_bugs {
    use super::*;

    /// The members' clocks gain 8 s while the host is cut off, so a pulse that is 8 s old shows the time that it expects.
    #[test]
    #[should_panic(expected = "K35: the host is ready on a pulse that is 8 s old")]
    fn an_old_pulse_gives_no_lease_after_the_members_clocks_have_gained() {
        let is_ready = |gain_ms: u64| {
            let mut running = ready();
            answered(&mut running, 3, |_| Some(0));
            polled(&mut running, 9, |_, _| None);
            polled(&mut running, 3, |peer, now| {
                let old = pulse(&genesis_chain(), fleet_clock(now) + gain_ms - 8000, |_| Some(0));
                (!members::<4>().contains(&peer)).then_some((0, None, old))
            });
            running.0.not_ready_because().is_none()
        };
        assert!(!is_ready(0));
        assert!(!is_ready(8000), "K35: the host is ready on a pulse that is 8 s old");
    }
}
