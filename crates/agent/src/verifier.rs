//! Spreads a large check over several cores. Only a long catch-up is large enough.

use cordon_ledger::{Claim, Ed25519, Verifier};

const CLAIMS_PER_THREAD_MIN: usize = 240;
const THREADS_MAX: usize = 4;

pub struct Parallel;

impl Verifier for Parallel {
    fn verify(&self, claims: &[Claim]) -> bool {
        let threads = (claims.len() / CLAIMS_PER_THREAD_MIN).min(THREADS_MAX);
        if threads < 2 {
            return Ed25519.verify(claims);
        }
        std::thread::scope(|scope| {
            let spawn = |part| {
                (
                    part,
                    std::thread::Builder::new().spawn_scoped(scope, move || Ed25519.verify(part)),
                )
            };
            let checks: Vec<_> = claims.chunks(claims.len().div_ceil(threads)).map(spawn).collect();
            checks.into_iter().all(|(part, thread)| match thread {
                Ok(thread) => thread.join().unwrap_or(false),
                Err(_) => Ed25519.verify(part),
            })
        })
    }
}
