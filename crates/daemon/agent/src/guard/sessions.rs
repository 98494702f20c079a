//! Sessions: the connections that the guard follows, for attacks that take several messages.
//!
//! This is only a cache. The client keeps what each connection has sent, and sends it again when
//! the guard does not have it. That happens after a restart, an upgrade or an eviction, and when a
//! service gets its first signature, since the guard follows no sessions before then.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use bytes::Bytes;
use cordon_ledger::Digest;
use cordon_sandbox::{Outcome, Program, REQUEST_BYTES_MAX, Session};

use crate::guard::body::Body;
use crate::guard::programs::Programs;
use crate::guard::verdict::{NotRun, Reason};
use crate::limits::{SESSION_MEMORY_MB_DEFAULT, SESSION_OVERHEAD_BYTES};
use crate::locks::lock_mutex;

/// A digest of a service's name and the id that its client chose for one connection.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct SessionId(blake3::Hash);

impl SessionId {
    pub fn new(service: &str, id: &str) -> Self {
        Self(blake3::hash(format!("{service}/{id}").as_bytes()))
    }

    /// Whether this is among the given share of all sessions.
    pub fn is_sampled(self, share: f64) -> bool {
        let [a, b, c, d, ..] = *self.0.as_bytes();
        f64::from(u32::from_le_bytes([a, b, c, d])) < share * 2_f64.powi(32)
    }
}

/// Where a message belongs: `offset` bytes came before it on its connection.
#[derive(Clone, Copy)]
pub(crate) struct SessionOffset {
    pub id: SessionId,
    pub offset: usize,
}

pub(crate) struct Sessions {
    bytes_max: usize,
    table: Mutex<SessionTable>,
}

#[derive(Default)]
struct SessionTable {
    idle: HashMap<SessionId, IdleSession>,
    bytes: usize,
}

struct IdleSession {
    session: Session,
    bytes: usize,
    since: Instant,
}

impl SessionTable {
    fn take(&mut self, id: SessionId) -> Option<Session> {
        let idle = self.idle.remove(&id)?;
        self.bytes -= idle.bytes;
        Some(idle.session)
    }
}

impl Sessions {
    pub fn new(memory_mb: Option<usize>) -> Self {
        let bytes_max = memory_mb.unwrap_or(SESSION_MEMORY_MB_DEFAULT).saturating_mul(1 << 20);
        Self { bytes_max, table: Mutex::default() }
    }

    pub fn forget(&self, id: SessionId) {
        lock_mutex(&self.table).take(id);
    }

    /// Ends the sessions of programs that are no longer loaded. None can be continued, and each
    /// would keep its program's files open. Freeing those can take a while.
    pub fn end_retired(&self, programs: &Programs) {
        let digest = |idle: &IdleSession| Digest(idle.session.program().digest());
        let all: Vec<_> =
            lock_mutex(&self.table).idle.iter().map(|(&id, idle)| (id, digest(idle))).collect();
        for (id, _) in all.into_iter().filter(|&(_, module)| programs.get(module).is_none()) {
            // The session is dropped after the lock.
            let _session = lock_mutex(&self.table).take(id);
        }
    }

    /// Runs the next message of a session, and returns the session's whole input and the outcome.
    /// The input is left empty unless it trips a bug, because copying it is costly.
    pub fn feed(
        &self,
        program: &Arc<Program>,
        SessionOffset { id, offset }: SessionOffset,
        message: &Body,
    ) -> Result<(Bytes, Outcome), NotRun> {
        let known = lock_mutex(&self.table).take(id);
        let room = REQUEST_BYTES_MAX.checked_sub(offset);
        let message = room
            .and_then(|room| message.within(room).ok())
            .ok_or(NotRun::Skipped(Reason::TooLarge))?;
        let continues = |session: &Session| {
            session.input().len() == offset && session.program().digest() == program.digest()
        };
        let mut session = match offset {
            0 => program.session(),
            _ => known.filter(continues).ok_or(NotRun::UnknownSession)?,
        };
        let outcome = session.feed(message)?;
        let input = if outcome.bugs.is_empty() { &[] } else { session.input() };
        let input = Bytes::copy_from_slice(input);
        self.keep(id, session);
        Ok((input, outcome))
    }

    /// Stores a session until its next message. To make room, it evicts the sessions with the
    /// greatest product of size and idle time.
    fn keep(&self, id: SessionId, session: Session) {
        let (mut table, now) = (lock_mutex(&self.table), Instant::now());
        let bytes = session.memory_bytes() + SESSION_OVERHEAD_BYTES;
        table.take(id);
        while table.bytes + bytes > self.bytes_max {
            let waste = |idle: &IdleSession| idle.bytes as u128 * (now - idle.since).as_nanos();
            let Some((&victim, _)) = table.idle.iter().max_by_key(|(_, idle)| waste(idle)) else {
                break;
            };
            table.take(victim);
        }
        table.bytes += bytes;
        table.idle.insert(id, IdleSession { session, bytes, since: now });
    }
}
