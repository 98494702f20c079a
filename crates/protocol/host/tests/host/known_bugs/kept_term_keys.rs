//! 2f+1 members of a retired committee have kept their term keys.

use crate::*;

/// The host's disk and keys are from the first term. It sees nothing of the terms that have followed.
fn is_ready_on_the_old_log(kept_keys: usize) -> bool {
    let (old, mut now) = (genesis_chain(), Time::ZERO);
    let mut host = start(old.clone(), ordinary::<1>()[0], Epoch(0));
    let (asked, nonce) = let_it_ask(&mut host, &mut now);
    let statement = freshness::attestation(&old, progress_at(0), freshness::callers(&[nonce]));
    let key =
        |(seat, host)| if seat < kept_keys { term_key(Epoch(0), host) } else { identity(host) };
    let keys = old.committee().hosts().enumerate().map(key);
    let seals = old.committee().seats().zip(keys.map(|key| key.seal(old.fleet().id(), &statement)));
    let attestations = old.committee().gather(seals).unwrap();
    let lie = FreshnessCertificate { attestations, ..freshness_certificate(&old, nonce, [0; 3]) };
    step(&mut host, now, freshness_message(asked, freshness::Message::FreshnessCertificate(lie)));
    host.is_ready()
}

#[test]
#[should_panic(expected = "network-13: it is ready on an old log")]
fn a_retired_committee_that_kept_its_keys_makes_no_host_ready() {
    assert!(!is_ready_on_the_old_log(2), "the control, with 2f keys");
    assert!(!is_ready_on_the_old_log(3), "network-13: it is ready on an old log");
}
