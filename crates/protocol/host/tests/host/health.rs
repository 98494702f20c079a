//! When a host that has caught up stops calling itself ready.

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

/// Runs for `seconds`, while each probe is answered with the height that `answer` gives, if any.
/// Returns the hosts that were probed.
fn probed(
    (host, now): &mut (Host, Time),
    seconds: u64,
    answer: impl Fn(HostId) -> Option<u64>,
) -> Vec<HostId> {
    let mut probed = Vec::new();
    for _ in 0..100 * seconds {
        *now += Time::from_millis(10);
        let mut actions = step(host, *now, Input::Tick);
        while let Some(action) = actions.pop() {
            let Action::Send { to, message: Message::Probe { nonce } } = action else { continue };
            probed.push(to[0]);
            if let Some(height) = answer(to[0]).map(Height) {
                let message = Message::Progress { nonce, height, sequence: Sequence::default() };
                actions.extend(step(host, *now, Input::Message { from: to[0], message }));
            }
        }
    }
    probed
}

#[test]
fn packets_that_answer_no_probe_do_not_keep_a_host_ready() {
    let (mut host, start) = ready();
    let mut hear = |seconds, from| {
        let (height, sequence) = Default::default();
        for message in
            [Message::RecoveryQuery { nonce: 0 }, Message::Progress { nonce: 0, height, sequence }]
        {
            step(&mut host, start + Time::from_secs(seconds), Input::Message { from, message });
        }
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
    probed(&mut running, 8, |host| (host == traitor).then_some(0));
    assert_eq!(running.0.not_ready_because(), Some(NotReady::Isolated));
    probed(&mut running, 3, |host| (host == traitor || host == correct).then_some(0));
    assert_eq!(running.0.not_ready_because(), None);
}

#[test]
fn liars_cannot_keep_a_host_ready_that_the_correct_members_show_to_be_behind() {
    let (mut running, [traitor]) = (ready(), members());
    let is_correct = |host| host != traitor && members::<4>().contains(&host);
    probed(&mut running, 10, |host| Some(u64::from(is_correct(host))));
    assert_eq!(running.0.not_ready_because(), Some(NotReady::Isolated));
}

#[test]
fn a_traitors_false_height_leaves_a_host_ready_and_costs_the_others_little() {
    let (mut running, [traitor]) = (ready(), members());
    let probed = probed(&mut running, 60, |host| Some(if host == traitor { u64::MAX } else { 0 }));
    assert_eq!(running.0.not_ready_because(), None);
    for member in members::<4>() {
        assert!(
            (15..=23).contains(&probed.iter().filter(|&&it| it == member).count()),
            "{probed:?}"
        );
    }
    assert!(probed.iter().all(|host| members::<4>().contains(host)));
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
fn a_fleets_only_ordinary_host_does_not_vouch_for_itself() {
    let usual = genesis_chain();
    let genesis = Genesis { committee: 1, ..usual.fleet().genesis().clone() };
    let hosts = [0, 1].map(|id| *usual.fleet().get(HostId(id)).unwrap());
    let chain = Chain::new(Arc::new(Roster::draft(genesis, &hosts).unwrap()), Arc::new(Ed25519));
    let me = chain.fleet().hosts().find(|&host| !chain.committee().has(host)).unwrap();
    let (mut host, mut now) = (start(chain.clone(), me, Epoch(0)), Time::ZERO);
    let (from, nonce) = let_it_ask(&mut host, &mut now);
    step(&mut host, now, attestation(&chain, from, nonce));
    let mut running = (host, now);
    probed(&mut running, 8, |_| Some(0));
    assert_eq!(running.0.not_ready_because(), None);
    probed(&mut running, 8, |host| (host == me).then_some(0));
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
        probed(&mut running, 2, |_| Some(0));
        assert_eq!(running.0.not_ready_because(), None);
    }
}

/// The certificate's lease is all but over, and the probes that renew it have only just been sent.
#[test]
fn a_host_whose_freshness_certificate_was_slow_is_isolated_only_until_its_probes_are_answered() {
    let (mut host, mut now) = (start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), Time::ZERO);
    let (from, nonce) = let_it_ask(&mut host, &mut now);
    now += Time::from_millis(4990);
    let actions = step(&mut host, now, attestation(&genesis_chain(), from, nonce));
    assert_eq!(host.not_ready_because(), None);
    now += Time::from_millis(20);
    step(&mut host, now, Input::Tick);
    assert_eq!(host.not_ready_because(), Some(NotReady::Isolated));
    for action in actions {
        if let Action::Send { to, message: Message::Probe { nonce } } = action {
            let (height, sequence) = Default::default();
            let message = Message::Progress { nonce, height, sequence };
            step(&mut host, now, Input::Message { from: to[0], message });
        }
    }
    assert_eq!(host.not_ready_because(), None);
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
        probed(&mut running, 20, |_| answer);
        let (mut host, now) = running;
        assert_eq!(host.not_ready_because(), Some(NotReady::CatchingUp));
        step(&mut host, now, Input::Module { digest: Digest::default(), loaded: true });
        assert_eq!(host.not_ready_because(), expected);
    }
}

/// After a restart of the whole fleet, its peers are as slow, and have only such hosts to ask.
#[test]
fn a_host_answers_probes_once_its_log_is_current_though_it_has_yet_to_load_its_module() {
    let [me, peer] = ordinary();
    let (setup, recovery) = (setup(me, Epoch(0)), Recovery::new(genesis_chain()));
    let (mut host, mut now) = (Host::new(Time::ZERO, setup, recovery).unwrap(), Time::ZERO);
    let answers = |host: &mut Host, now| {
        let probe = Input::Message { from: peer, message: Message::Probe { nonce: 1 } };
        let is_answer =
            |it: &Action| matches!(it, Action::Send { message: Message::Progress { .. }, .. });
        step(host, now, probe).iter().any(is_answer)
    };
    let (from, nonce) = let_it_ask(&mut host, &mut now);
    assert!(!answers(&mut host, now));
    step(&mut host, now, attestation(&genesis_chain(), from, nonce));
    assert_eq!(host.not_ready_because(), Some(NotReady::CatchingUp));
    assert!(answers(&mut host, now));
}
