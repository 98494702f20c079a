//! The daemon: the sockets, disk, sandbox and API around one [`cordon_host::Host`].
//!
//! The host is a state machine that does no I/O and has no clock. This crate feeds it datagrams,
//! detections and the time, and carries out the actions that it returns. It also runs the *guard*,
//! which tells a service whether a request trips a confirmed bug. [`run`] starts an agent.
//!
//! # Layout
//!
//! A module uses only those in lower rows.
//!
//! | Modules | Their part |
//! |---|---|
//! | `start`, `join` | Put an agent together, for `cordon agent` and for `cordon join`. |
//! | `engine`, `api` | Run the protocol's loop, and serve HTTP. |
//! | `servers` | Arms this host's protected servers, and takes their reports. |
//! | `shared` | Holds the state that those two share, and the operations that clients ask for. |
//! | `net`, `guard` | Exchange messages with peers, and run inputs in the sandbox. |
//! | `files`, `seals`, `monitoring` | Keep keys and the store, check seals, and record events. |
//! | `limits`, `hooks`, `clock`, `locks`, `niceness` | Hold every timing and limit, the lab's hooks, and helpers. |
//!
//! A detection enters in `api`, is replayed by `shared::detections`, and reaches the engine as an
//! event. A certificate enters in `net::receive`, and the engine steps the host with it. Gossip queues
//! it, and makes the next tick due at once. In that tick the host checks it and answers with
//! `Action::Enforce`, and `engine::actions` adds its signatures to the guard's table. From then on,
//! `shared::checks` blocks every request that trips those bugs. `docs/architecture.md` has every step.
//!
//! # Threads
//!
//! An idle agent has only the first four of these, and a timer for each sandbox that is yet to stop.
//!
//! - The **engine** is the thread that called [`run`]. It owns the UDP sockets, and is the only
//!   thread that steps the host. It never waits for a sync or a replay.
//! - An **API thread** serves HTTP. It runs no replay, and never waits for the engine. More start under load.
//! - A **writer** writes and syncs the store.
//! - A **spare** takes the jobs of the workers below, if they have ended and the system refuses a new thread.
//! - **Replay workers** run the checks, the detections and the samples, each kind in its own lane.
//!   A further lane shows the status, the log and the metrics, which may have to wait for the engine.
//!   Another reads the override file.
//! - **Workers** do whatever may block: replays for peers, compiling, and writing
//!   other files. They come from a pool, and end when they have been idle for a moment.
//! - During a catch-up one thread checks pages of blocks, at a lower priority. Short-lived threads resolve DNS names.
//! - Each **stream** of a build, in or out, has a thread and a socket for as long as it lasts.
//! - A **metrics thread** serves the TCP port for Prometheus, if one is configured.
//!
//! Other threads reach the engine only by posting an `EngineEvent` to its queue.
//!
//! # Locks
//!
//! A thread that needs several locks of the shared `Agent` takes them in this order.
//!
//! 1. `protocol`. The engine holds it for the whole of each turn. Other threads take it briefly, to
//!    show the status, the log or the metrics, or to write a log line.
//! 2. `store`. It is held to append in memory and to read a record, but not during a write or sync.
//! 3. The rest: the guard's overrides and then its signatures, the programs, the
//!    stage times, the event log and the queue of events.
//!
//! Checking a request takes only locks of the third group, so it never waits for a turn of the
//! engine or for the store.

mod allocator;
mod api;
mod clock;
mod engine;
mod files;
mod guard;
mod hooks;
mod join;
mod limits;
mod locks;
mod monitoring;
mod net;
mod niceness;
mod resident;
mod seals;
mod servers;
mod shared;
mod start;
mod workers;

pub use clock::wall_clock;
pub use files::config::Config;
pub use files::key_folder::KeyFolder;
pub use files::overrides::{Guarded, Overrides};
pub use files::replace::replace_file;
pub use files::{formats, peers, setup};
pub use guard::programs::chunk_of;
pub use guard::retired_sites::{RetiredSites, retired_name};
pub use hooks::{Conditions, Datagram, Hooks, Wire};
pub use join::{OwnRecord, catch_up};
pub use net::buffers::enlarge_buffers;
pub use net::sockets::in_family_of;
pub use resident::keep_program_in_memory;
pub use seals::parallel::ParallelVerifier;
pub use start::{run, start_logging};
