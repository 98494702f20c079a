//! A voucher as one MuSig2 signature (BIP 327, in libsecp256k1), timed beside today's 21 half-aggregated seals.
//!
//!     cargo run --release
//!
//! The voucher names its signers, who are the first 21 of 31 to have replayed the bug. So each has another set of
//! keys, and a host must combine those before it can check.

use std::hint::black_box;
use std::time::{Duration, Instant};

use secp256k1::musig::{AggregatedNonce, KeyAggCache, Session, SessionSecretRand, new_nonce_pair};
use secp256k1::rand::{self, seq::IndexedRandom};
use secp256k1::{Keypair, PublicKey, schnorr};

const MESSAGE: &[u8; 32] = &[7; 32];

/// The least time that each step has taken, which other work on the machine cannot raise.
#[derive(Default)]
struct Times(std::collections::BTreeMap<&'static str, Duration>);

impl Times {
    fn of<T>(&mut self, step: &'static str, work: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = black_box(work());
        let took = began.elapsed();
        self.0.entry(step).and_modify(|it| *it = took.min(*it)).or_insert(took);
        result
    }
}

fn main() {
    let (mut rng, mut times) = (rand::rng(), Times::default());
    let members = Vec::from_iter((0..31).map(|_| Keypair::new(&mut rng)));
    let (checker, today) = (certificate::Checker::default(), certificate::make());
    for _ in 0..300 {
        let signers = Vec::from_iter(members.choose_multiple(&mut rng, 21));
        let keys = Vec::from_iter(signers.iter().map(|it| it.public_key()));
        let key_refs = Vec::from_iter(&keys);

        // The first trip: each member that has replayed the bug sends a nonce.
        let nonce = |&key: &PublicKey| {
            new_nonce_pair(
                SessionSecretRand::from_rng(&mut rng),
                None,
                None,
                key,
                Some(MESSAGE),
                None,
            )
        };
        let (secrets, nonces): (Vec<_>, Vec<_>) = keys.iter().map(nonce).unzip();

        // The second trip: those whose nonces were chosen sign. If one of them is silent, both trips are made again.
        let combined =
            times.of("a host or a member combines the keys", || KeyAggCache::new(&key_refs));
        let session = times.of("a member combines the nonces", || {
            Session::new(&combined, AggregatedNonce::new(&Vec::from_iter(&nonces)), MESSAGE)
        });
        let sign = |(secret, signer)| session.partial_sign(secret, signer, &combined);
        let parts = Vec::from_iter(secrets.into_iter().zip(signers).map(sign));
        assert!(times.of("a member checks the 21 parts, to name a traitor", || {
            (0..21).all(|it| session.partial_verify(&combined, &parts[it], &nonces[it], keys[it]))
        }));
        let signature = session.partial_sig_agg(&Vec::from_iter(&parts)).assume_valid();

        let key = combined.agg_pk();
        assert!(times.of("a host checks the signature", || {
            schnorr::verify(&signature, MESSAGE, &key).is_ok()
        }));
        times.of("a host only adds the keys, as it could with proofs of possession", || {
            PublicKey::combine_keys(&key_refs).unwrap()
        });
        assert!(times.of("a host checks today's voucher", || checker.accepts(&today)));
    }
    times.0.iter().for_each(|(step, took)| println!("{:6} µs  {step}", took.as_micros()));
}
