//! Peers that keep to the rules of each message, and use them against the host.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use cordon_host::{Detection, RequestId, committee, intake};

use super::*;

/// Counts the seals that a host checks, which is most of what a peer can make it spend.
#[derive(Default)]
struct Meter(AtomicUsize);

impl Verifier for Meter {
    fn verify(&self, claims: &[SealClaim]) -> bool {
        self.0.fetch_add(claims.len(), SeqCst);
        Ed25519.verify(claims)
    }
}

#[test]
fn a_nominee_that_names_a_members_old_key_does_not_stop_its_erasure() {
    let mut later = genesis_chain();
    rotate(&mut later, |host| term_key(Epoch(1), host).public());
    let me = members::<4>().into_iter().find(|&host| !later.committee().has(host)).unwrap();
    let (mine, traitor) = (term_key(Epoch(0), me).public(), later.committee().members()[0].host);
    let key_of = |host| if host == traitor { mine } else { term_key(Epoch(1), host).public() };

    let (mut host, now) = seated(genesis_chain(), me);
    let from = members::<4>().into_iter().find(|&host| host != me).unwrap();
    step(&mut host, now, first_blocks(from, rotate(&mut genesis_chain(), key_of)));
    let mut after_syncs = (0..4).flat_map(|_| step(&mut host, now, Input::Synced));
    assert!(after_syncs.any(|action| matches!(action, Action::EraseTermKey(key) if key == mine)));
}

#[test]
fn a_forged_page_costs_one_certificate() {
    let (meter, [me, traitor]) = (Arc::new(Meter::default()), members());
    let (mut host, now) = seated(genesis_chain_with(meter.clone()), me);
    let mut block = certify(&mut genesis_chain(), &[Entry::Signature(signature(1))]);
    block.round = Round(1);
    step(&mut host, now, first_blocks(traitor, vec![block; 200]));
    assert_eq!((host.status().forged_blocks, meter.0.load(SeqCst)), (1, 3));
}

#[test]
fn a_forger_can_hurry_a_host_once() {
    let [me, traitor] = members();
    let (mut host, now) = seated(genesis_chain(), me);
    let mut block = certify(&mut genesis_chain(), &[Entry::Signature(signature(1))]);
    block.round = Round(1);
    let push = gossip::Message::Blocks { first: Height(1), blocks: vec![block], more: false };
    let message = Message::Gossip(push);
    assert!(host.is_news(traitor, &message) && !host.is_news(HostId(99), &message));
    step(&mut host, now, Input::Message { from: traitor, message: message.clone() });
    assert!(!host.is_news(traitor, &message));
}

#[test]
fn a_traitor_gets_one_try_at_proving_a_reconfiguration_vote() {
    let (meter, [me, traitor]) = (Arc::new(Meter::default()), members());
    let (mut host, now) = seated(genesis_chain_with(meter.clone()), me);
    let (chain, entry) = (genesis_chain(), Entry::Draw { epoch: Epoch(0), draw: 0 });
    let (batch, round, phase) = (Batch::select([&entry]).unwrap(), Round(0), Phase::Prevote);
    let vote = chain.vote(round, phase, Some(chain.head(&batch)));
    let seal = term_key(Epoch(0), traitor).seal(chain.fleet().id(), &vote);
    let votes = vec![committee::Vote {
        round,
        phase,
        batch: Some(0),
        seal,
        cumulative: None,
        unreplayed: Default::default(),
    }];
    let ballot = committee::Ballot {
        height: Height(1),
        batches: vec![batch],
        votes,
        missed: 0,
        tickets: vec![],
    };
    let forged = committee::Proof::ReconfigurationVote(Quorum::new(0b111, vec![seal; 3]));
    let said = [committee::Message::Ballot(ballot), committee::Message::Proof(entry, forged)];
    for message in said.into_iter().cycle().take(200).map(Message::Committee) {
        step(&mut host, now, Input::Message { from: traitor, message });
    }
    assert_eq!(meter.0.load(SeqCst), 1 + 3);
}

/// Whether the host answers a pull from `first`. The answer weighs as much as a full page.
fn is_served(host: &mut Host, now: Time, from: HostId, first: u64) -> bool {
    is_served_in(host, now, from, first, Time::ZERO)
}

/// As `is_served`, for an answer that `took` this long to read.
fn is_served_in(host: &mut Host, now: Time, from: HostId, first: u64, took: Time) -> bool {
    let message = Message::Gossip(gossip::Message::Pull { first: Height(first) });
    let actions = step(host, now, Input::Message { from, message });
    let served = actions.iter().any(|action| matches!(action, Action::Serve { .. }));
    if served {
        let bytes = vec![0; 64_000].into();
        let message = Message::Module { digest: Digest::default(), offset: 0, bytes };
        step(host, now, Input::Served { to: from, message: Some(message), took });
    }
    served
}

fn with_two_blocks(me: HostId) -> Host {
    let mut chain = genesis_chain();
    (1..=2).for_each(|bug| drop(certify(&mut chain, &[Entry::Signature(signature(bug))])));
    start(chain, me, Epoch(0))
}

#[test]
fn a_flood_of_pulls_for_the_newest_block_leaves_no_debt_behind() {
    let [me, liar, straggler] = ordinary();
    let mut host = with_two_blocks(me);
    (0..10_000).for_each(|_| assert!(is_served(&mut host, Time::ZERO, liar, 2)));
    assert!(is_served(&mut host, Time::from_secs(1), straggler, 1));
}

#[test]
fn one_greedy_peer_gets_its_share_of_the_pages_and_no_more() {
    let [me, liar, straggler] = ordinary();
    let (mut host, mut pages) = (with_two_blocks(me), [0, 0]);
    for now in (0..4000).map(Time::from_millis) {
        while is_served(&mut host, now, liar, 1) {
            pages[0] += 1;
        }
        pages[1] += u32::from(is_served(&mut host, now, straggler, 1));
    }
    // 16 MB/s is 250 pages a second. Each of two shares of the reserve is a quarter of that, and
    // the burst comes on top.
    assert!(pages[1] >= 250 && pages[0] + pages[1] <= 1125, "{pages:?}");
}

#[test]
fn pulls_for_pages_that_are_slow_to_read_leave_a_member_most_of_its_time() {
    let ([me, traitors @ ..], [liar, straggler]) = (members::<4>(), ordinary());
    let (mut host, mut now, took) = (with_two_blocks(me), Time::ZERO, Time::from_millis(9));
    let (mut reading, mut stragglers_pages) = (Time::ZERO, 0);
    while now < Time::from_secs(20) {
        for from in traitors.into_iter().chain([liar, straggler]) {
            if is_served_in(&mut host, now, from, 1, took) {
                (now, reading) = (now + took, reading + took);
                stragglers_pages += u32::from(from == straggler);
            }
        }
        now += Time::from_millis(1);
    }
    assert!(reading < now * 3 / 10, "it spent {reading:?} of {now:?} on reading");
    assert!(stragglers_pages >= 60, "the straggler got {stragglers_pages} pages");
}

#[test]
fn one_true_bug_does_not_keep_a_witness_replaying_for_ever() {
    let [me, liar, submitter] = ordinary();
    let (mut host, mut actions) = (start(genesis_chain(), me, Epoch(0)), VecDeque::new());
    for (from, bug) in [(liar, 1); 64].into_iter().chain([(submitter, 2)]) {
        let check = intake::Message::Check { signature: signature(bug), input: vec![bug].into() };
        let message = Message::Intake(check);
        actions.extend(step(&mut host, Time::ZERO, Input::Message { from, message }));
    }
    let mut replayed = Vec::new();
    while let Some(action) = actions.pop_front() {
        if let Action::Replay { job, input, .. } = action {
            replayed.push(input[0]);
            let bugs = Some(vec![signature(input[0]).bug]);
            actions.extend(step(&mut host, Time::ZERO, Input::Replayed { job, bugs }));
        }
    }
    let place = replayed.iter().position(|&bug| bug == 2).unwrap();
    assert!(place <= 4, "the submitter waited for {place} replays");
}

#[test]
fn members_who_always_want_the_input_get_it_at_a_bounded_rate() {
    use intake::Message::{Candidate, Check, Claim, Offer, Report, Want};
    let (chain, input) = (genesis_chain(), bytes::Bytes::from(vec![0; 4 << 20]));
    let (digest, mut host) =
        (Digest::of_bytes(&input), start(genesis_chain(), ordinary::<1>()[0], Epoch(0)));
    let detected = |bug| Input::Detected {
        trimmed: None,
        took: Time::ZERO,
        request_id: RequestId(u64::from(bug)),
        detection: Detection {
            build: BuildId(0),
            bugs: vec![signature(bug).bug],
            input: input.clone(),
            has_reads: false,
        },
    };
    let (mut inputs, mut now, mut sent) =
        (VecDeque::from([1, 2, 3, 4].map(detected)), Time::ZERO, 0);
    while now < Time::from_secs(60) {
        let next = inputs.pop_front().unwrap_or_else(|| {
            now = now.max(host.next_tick());
            Input::Tick
        });
        for action in step(&mut host, now, next) {
            let Action::Send { to, message: Message::Intake(message) } = action else { continue };
            sent += if matches!(message, Candidate(_)) { to.len() * input.len() } else { 0 };
            for from in to {
                let answer = match message {
                    Claim(claim) => Want(claim.signature),
                    Offer(signature) => Want(signature),
                    Check { signature, .. } => {
                        let report = Statement::Report { signature, input: digest };
                        Report { signature, seal: identity(from).seal(chain.fleet().id(), &report) }
                    }
                    _ => continue,
                };
                inputs.push_back(Input::Message { from, message: Message::Intake(answer) });
            }
        }
    }
    // The limit is 24 MB a second, plus a burst.
    assert!((200 << 20..1600 << 20).contains(&sent), "{} MB", sent >> 20);
}

/// While there are nominees, a member applies a batch to a copy of its state to find the batch's head. Each
/// batch here has a command, so the meter counts one seal each time.
#[test]
fn a_traitors_ballots_cost_one_head_for_each_new_vote_and_one_more() {
    let (meter, [me, traitor]) = (Arc::new(Meter::default()), members());
    let mut chain = genesis_chain();
    let draw = certify(&mut chain, &[Entry::Draw { epoch: Epoch(0), draw: 0 }]);
    let (mut host, now) = seated(genesis_chain_with(meter.clone()), me);
    step(&mut host, now, first_blocks(traitor, vec![draw]));
    let rotate = command(&chain, Command::Threshold(1), Time::MAX);
    let batch = |draw| {
        Batch::select([&Entry::Replace { epoch: Epoch(9), draw, host: me }, &rotate]).unwrap()
    };
    let mut cost = |first: u64, votes: &[committee::Vote]| {
        let (batches, votes) = ((first..first + 4).map(batch).collect(), votes.to_vec());
        let ballot =
            committee::Ballot { height: Height(2), batches, votes, missed: 0, tickets: vec![] };
        let message = Message::Committee(committee::Message::Ballot(ballot));
        meter.0.store(0, SeqCst);
        step(&mut host, now, Input::Message { from: traitor, message });
        meter.0.load(SeqCst)
    };
    let (round, phase) = (Round(0), Phase::Prevote);
    let statement = chain.vote(round, phase, Some(chain.head(&batch(0))));
    let seal = term_key(Epoch(0), traitor).seal(chain.fleet().id(), &statement);
    let vote = committee::Vote {
        round,
        phase,
        batch: Some(0),
        seal,
        cumulative: None,
        unreplayed: Default::default(),
    };
    let forged = committee::Vote { phase: Phase::Precommit, ..vote.clone() };

    assert_eq!(cost(4, &[]), 0, "a ballot with no vote");
    assert!(cost(0, std::slice::from_ref(&vote)) > 0, "the control, a new vote");
    assert_eq!(cost(8, std::slice::from_ref(&vote)), 0, "the same seal beside other batches");
    assert_eq!(cost(12, &vec![forged.clone(); 4]), 2, "one head, and the false seal");
    assert_eq!(cost(16, &vec![forged.clone(); 4]), 0, "a forger is not heard again");
}

#[test]
fn a_blocked_exploit_does_not_keep_a_witness_of_lost_evidence_replaying() {
    let ([me, liar], mut chain) = (ordinary(), genesis_chain());
    certify(&mut chain, &[Entry::Signature(signature(1))]);
    let (mut host, mut now, mut replays) = (start(chain, me, Epoch(0)), Time::ZERO, 0);
    // Each replay takes 10 ms, and the liar asks again as soon as it can.
    for _ in 0..500 {
        let check = cordon_host::restoration::Message::Check {
            signature: signature(1),
            input: vec![1].into(),
        };
        let actions = step(
            &mut host,
            now,
            Input::Message { from: liar, message: Message::Restoration(check) },
        );
        now += Time::from_millis(10);
        for action in actions {
            if let Action::Replay { job, .. } = action {
                replays += 1;
                step(&mut host, now, Input::Replayed { job, bugs: Some(vec![signature(1).bug]) });
            }
        }
    }
    assert!((10..=51).contains(&replays), "{replays} replays in 5 s");
}

#[test]
fn a_stream_of_forged_claims_costs_few_checks_and_shuts_out_no_other_host() {
    let (meter, [liar, other]) = (Arc::new(Meter::default()), ordinary());
    let (mut host, start) = seated(genesis_chain_with(meter.clone()), members::<1>()[0]);
    let mut cost = |from, ms| {
        let (signature, seal) = (signature(1), Seal::default());
        let claim = intake::Claim { signature, seal, input_bytes: 1, has_candidate: false };
        let message = Message::Intake(intake::Message::Claim(claim));
        meter.0.store(0, SeqCst);
        step(&mut host, start + Time::from_millis(ms), Input::Message { from, message });
        meter.0.load(SeqCst)
    };
    let checks: usize = (0..5000).map(|nth| cost(liar, nth / 5)).sum();
    assert!(checks <= 256 + 90, "{checks} checks in a second");
    assert_eq!(cost(other, 999), 1);
}

#[test]
fn a_witness_of_lost_evidence_gets_one_report_checked_each_time_that_it_is_asked() {
    use cordon_host::restoration::Message::{Check, Report, Wanted};
    let meter = Arc::new(Meter::default());
    let (mut chain, mut now) = (genesis_chain_with(meter.clone()), Time::ZERO);
    certify(&mut chain, &[Entry::Signature(signature(1))]);
    let mut host = start(chain.clone(), ordinary::<1>()[0], Epoch(0));
    let (from, nonce) = let_it_ask(&mut host, &mut now);
    let fresh =
        freshness::Message::FreshnessCertificate(freshness_certificate(&chain, nonce, [1; 3]));
    step(&mut host, now, freshness_message(from, fresh));
    let (bugs, input) = (vec![signature(1).bug], vec![1].into());
    let detection = Detection { build: BuildId(0), bugs, input, has_reads: false };
    step(
        &mut host,
        now,
        Input::Detected { request_id: RequestId(0), detection, took: Time::ZERO, trimmed: None },
    );
    let mut hear = |from, message| {
        step(&mut host, now, Input::Message { from, message: Message::Restoration(message) })
    };
    let actions = members::<2>().map(|member| hear(member, Wanted(signature(1))));
    let liar = actions.into_iter().flatten().find_map(|action| match action {
        Action::Send { to, message: Message::Restoration(Check { .. }) } => Some(to[0]),
        _ => None,
    });
    meter.0.store(0, SeqCst);
    for _ in 0..100 {
        hear(liar.unwrap(), Report { signature: signature(1), seal: Seal::default() });
    }
    assert_eq!(meter.0.load(SeqCst), 1);
}

#[test]
fn a_stream_of_false_evidence_costs_few_checks_and_keeps_no_restored_evidence_out() {
    let (meter, [first, second, liar]) = (Arc::new(Meter::default()), ordinary());
    let (mut host, mut now) = seated(genesis_chain_with(meter.clone()), members::<1>()[0]);
    let block = certify(&mut genesis_chain(), &[Entry::Signature(signature(1))]);
    step(&mut host, now, first_blocks(first, vec![block]));
    for _ in 0..200 {
        now += Time::from_millis(100);
        step(&mut host, now, Input::Tick);
    }
    let evidence = |from, sealed| {
        let (fleet, statement) =
            (genesis_chain().fleet().id(), Statement::detection(signature(sealed)));
        let reports = [first, second]
            .map(|host| Report { host, seal: identity(host).seal(fleet, &statement) });
        let candidate =
            Candidate { signature: signature(1), input: vec![1].into(), reports: reports.into() };
        Input::Message { from, message: Message::Evidence(candidate) }
    };
    meter.0.store(0, SeqCst);
    for _ in 0..100 {
        now += Time::from_millis(1);
        step(&mut host, now, evidence(liar, 2));
    }
    assert_eq!(meter.0.load(SeqCst), 40, "two seals, on each of two statements, in each 10 ms");
    let actions = step(&mut host, now, evidence(first, 1));
    assert!(actions.iter().any(|action| matches!(action, Action::Replay { .. })));
}
