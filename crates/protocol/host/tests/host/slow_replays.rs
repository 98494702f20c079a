//! A submitter waits for its peers in proportion to how long its own replay took.

use cordon_host::{Detection, Reply, RequestId, intake};

use super::*;

/// Returns a submitter whose replay `took` this long, its aggregators, and its first actions.
fn submitter(took: Time) -> (Host, Vec<HostId>, Vec<Action>) {
    let chain = genesis_chain_of(250, 1, Arc::new(Ed25519));
    let me = (0..).map(HostId).find(|&host| !chain.committee().has(host)).unwrap();
    let aggregators = intake::aggregators(&chain, me, signature(1));
    let mut host = start(chain, me, Epoch(0));
    let detection = Detection {
        build: BuildId(0),
        bugs: vec![signature(1).bug],
        input: vec![0].into(),
        has_reads: false,
    };
    let actions = step(
        &mut host,
        Time::ZERO,
        Input::Detected { request_id: RequestId(1), detection, trimmed: None, took },
    );
    (host, aggregators, actions)
}

/// When a submitter that nobody answers sends its first claim, and how many it sends in ten seconds.
fn claims(took: Time) -> (Time, usize) {
    let (mut host, _, mut actions) = submitter(took);
    let (mut now, mut claims) = (Time::ZERO, Vec::new());
    while now < Time::from_secs(10) {
        for action in &actions {
            match action {
                Action::Send { message: Message::Intake(intake::Message::Claim(_)), .. } => {
                    claims.push(now)
                }
                Action::Send { message: Message::Intake(message), .. } => {
                    assert!(matches!(message, intake::Message::Offer(_)), "{message:?}")
                }
                _ => {}
            }
        }
        now = now.max(host.next_tick());
        actions = step(&mut host, now, Input::Tick);
    }
    (claims[0], claims.len())
}

#[test]
fn silence_asks_for_no_replay_and_a_slow_replay_never_puts_a_claim_past_the_deadline() {
    let ms = Time::from_millis;
    for (took, first) in [(0, 170), (10, 200), (100, 420), (5000, 170)] {
        let (at, count) = claims(ms(took));
        assert!(at <= ms(first) && at >= ms(170) && count <= 32, "{took} ms: {at:?}, {count}");
    }
}

#[test]
fn a_late_reply_from_the_aggregators_starts_no_fresh_hold() {
    let (mut host, aggregators, _) = submitter(Time::ZERO);
    for &from in &aggregators[..2] {
        let message = Message::Intake(intake::Message::Adopted(signature(1)));
        step(&mut host, Time::from_millis(450), Input::Message { from, message });
    }
    let claims = |action: &Action| matches!(action, Action::Send { to, message: Message::Intake(intake::Message::Claim(_)) } if to.len() == 4);
    assert!(step(&mut host, Time::from_millis(500), Input::Tick).iter().any(claims));
}

#[test]
fn a_detection_is_answered_in_time_though_its_submission_gets_no_retry() {
    let (mut host, ..) = submitter(Time::ZERO);
    for bug in 2..=200 {
        let (bugs, input) = (vec![signature(bug).bug], vec![0; 60_000].into());
        let (request_id, took) = (RequestId(bug.into()), Time::ZERO);
        let detection = Detection { build: BuildId(0), bugs, input, has_reads: false };
        step(&mut host, Time::ZERO, Input::Detected { request_id, detection, trimmed: None, took });
    }
    let mut kept = 0;
    for now in (0..=4000).map(Time::from_millis) {
        let actions = step(&mut host, now, Input::Tick);
        for _ in actions.iter().filter(|action| matches!(action, Action::Sync)) {
            let is_kept = |action: &&Action| matches!(action, Action::Reply(_, Reply::Kept));
            kept += step(&mut host, now, Input::Synced).iter().filter(is_kept).count();
        }
    }
    assert_eq!(kept, 200);
}
