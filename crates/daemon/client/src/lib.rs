//! Calls a host's agent from another process: for `cordon override`, and for `cordon watch`, which submits
//! what a fuzzer or Suricata has found. That is a process of its own, so that the agent reads no other user's files.

mod client;
mod feed;
mod limits;
mod rotated;

use anyhow::Result;

pub use client::{guarded, reload};
pub use feed::Watch;

/// Runs `cordon watch`. It returns only on an error.
pub fn watch(watch: Watch) -> Result<()> {
    block_on(watch.run())
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}
