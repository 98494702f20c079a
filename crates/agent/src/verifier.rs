//! Spreads a large check over several cores. Only a long catch-up is large enough.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use cordon_ledger::{Claim, Ed25519, Verifier};

/// Threads cost a host more than they save it until it has this much to check: 200 certificates.
const CLAIMS_BEFORE_THREADS: usize = 4200;
/// A larger batch is hardly faster, and has to ask the system for memory.
const CLAIMS_PER_BATCH: usize = 256;
const CLAIMS_PER_THREAD_MIN: usize = 240;
const THREADS_MAX: usize = 4;

#[derive(Default)]
pub struct Parallel {
    /// How many claims have come in large checks.
    checked: AtomicUsize,
}

impl Verifier for Parallel {
    fn verify(&self, claims: &[Claim]) -> bool {
        let threads = (claims.len() / CLAIMS_PER_THREAD_MIN).min(THREADS_MAX);
        if threads < 2 || self.checked.fetch_add(claims.len(), Relaxed) < CLAIMS_BEFORE_THREADS {
            return claims.chunks(CLAIMS_PER_BATCH).all(|batch| Ed25519.verify(batch));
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
