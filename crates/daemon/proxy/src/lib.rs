//! The programs that connect a host's agent to the servers and detectors around it.
//!
//! The agent's API can say whether a request trips a confirmed bug, but an unmodified server never
//! asks. `cordon proxy` asks for it, and forwards only what the guard allows. `cordon auth` does the
//! same check for nginx's `auth_request`. `cordon watch` works in the other direction, and submits
//! what a fuzzer or Suricata has found as detections. Each is a process of its own, so that the agent
//! parses no untrusted HTTP and reads no other user's files.
//!
//! A request takes this path through `cordon proxy`:
//!
//! | Module | Its part |
//! |---|---|
//! | `listener`, `connections` | Accept the client, evicting an idle or slow one if need be. |
//! | `proxy`, `exchange`, `stream` | Run the connection's loop: `exchange` for HTTP, `stream` for the rest. |
//! | `framing`, `http`, `spool` | Find where the request ends, and hold its bytes unchanged. |
//! | `session` | Instead checks a connection piece by piece, if its attacks take several messages. |
//! | `gate`, `client`, `policy` | Ask the agent, and apply `--fail` if there is no verdict. |
//! | `upstream` | Send the server all of a request that was allowed, whatever its client does. |
//! | `refusal`, `metrics` | Answer and count a request that is not forwarded. |
//!
//! `limits` holds every timeout and limit, with its reason.

mod auth;
mod client;
mod connections;
mod exchange;
mod feed;
mod framing;
mod gate;
mod http;
mod limits;
mod listener;
mod metrics;
mod policy;
mod proxy;
mod refusal;
mod session;
mod spool;
mod stream;
#[cfg(test)]
mod tests;
mod upstream;

use anyhow::Result;

pub use client::{guarded, reload};
pub use connections::Connections;
pub use framing::Framing;
pub use http::ResponseScanner;

#[derive(clap::Subcommand)]
pub enum CliCommand {
    /// Guard an unmodified TCP or HTTP server
    Proxy(proxy::Proxy),
    /// Answer nginx's auth_request, with 403 for an attack
    Auth(auth::Auth),
    /// Submit a fuzzer's crashes or Suricata's payloads to the agent as detections
    Watch(feed::Watch),
}

/// Runs one of the three programs, whose clients share one thread. It returns only on an error.
pub fn run(command: CliCommand) -> Result<()> {
    block_on(async {
        match command {
            CliCommand::Proxy(proxy) => proxy.run().await,
            CliCommand::Auth(auth) => auth.run().await,
            CliCommand::Watch(watch) => watch.run().await,
        }
    })
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("a panic aborts")
}
