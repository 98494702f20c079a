//! Answers the queries of peers and operators that need more than the protocol's own state.

use std::fs::File;
use std::sync::atomic::Ordering::SeqCst;

use cordon_host::{Input, Message, Query, Stop, Timeline};
use cordon_ledger::{Context, Digest, Height, HostId, LogIndex, Time};

use crate::clock::thread_time;
use crate::engine::Engine;
use crate::guard::programs::chunk_of;
use crate::locks::lock_mutex;
use crate::servers::census::{census, harms};
use crate::shared::Agent;

impl Engine {
    /// Carries out [`cordon_host::Action::Serve`].
    pub(super) fn serve(&mut self, cx: Context, to: HostId, query: Query) -> Option<Input> {
        let is_in_memory = matches!(
            query,
            Query::Activity | Query::Census(..) | Query::Harms(_) | Query::Stops { .. }
        );
        let (roster, height) = (cx.chain.fleet().id(), cx.chain.height());
        let serve = move |agent: &Agent| {
            let began = thread_time();
            let message = answer(agent, roster, height, query);
            Some(Input::Served { to, message, took: thread_time() - began })
        };
        if is_in_memory {
            serve(&self.agent)
        } else if self.state.reads.is_full() && to != cx.me {
            Some(Input::Served { to, message: None, took: Time::ZERO })
        } else {
            self.read(serve)
        }
    }
}

/// The answer to `query`, or `None` if this host does not have what it asks for.
pub(super) fn answer(
    agent: &Agent,
    roster: Digest,
    height: Height,
    query: Query,
) -> Option<Message> {
    match query {
        // A joining host downloads the roster in the same way as a module, by its
        // digest.
        Query::Module { digest, offset } if digest == roster => {
            File::open(&agent.config.roster).ok().and_then(|file| chunk_of(&file, digest, offset))
        }
        Query::Module { digest, offset } => agent.programs.chunk(digest, offset),
        Query::ModuleHashes(digest) => agent.programs.hashes(digest),
        Query::Timeline(index) => timeline(agent, index),
        Query::Activity => {
            let stops = lock_mutex(&agent.servers.stops).closed(agent.started.elapsed());
            Some(Message::Activity(agent.event_log.activity(stops)))
        }
        Query::Tallies(at) => Some(Message::Tallies(at, agent.event_log.page(at))),
        Query::Census(nonce, Some(_)) if agent.metrics.disk_failing.get() > 0 => {
            Some(Message::DiskFailing(nonce))
        }
        Query::Census(nonce, Some(presence)) => Some(match harms(agent) {
            harms if harms.is_empty() => Message::State(nonce, *presence, census(agent)),
            harms => Message::Harms(nonce, harms),
        }),
        Query::Harms(nonce) => Some(Message::Harms(nonce, harms(agent))),
        Query::Census(nonce, None) => Some(Message::Census(nonce, census(agent))),
        Query::Stops { started_us, first } => {
            let records = lock_mutex(&agent.servers.stops);
            let next = records.first_after(started_us).filter(|_| first == Stop::NEXT_START);
            let (started_us, first) = next.unwrap_or((started_us, first));
            let stops = records.page(agent.started.elapsed(), (started_us, first));
            Some(Message::Stops { started_us, first, stops })
        }
        Query::Times(first) => Some(times(agent, first, height)),
        query => agent.stored().serve(query),
    }
}

/// When the signature at `index` passed each stage on this host, for the operator's dashboard.
fn timeline(agent: &Agent, index: LogIndex) -> Option<Message> {
    let store = agent.stored();
    let logged = store.block_of(index)?;
    let (_, _, entry) =
        logged.block.batch.hashed(logged.previous).find(|entry| entry.0 == index)?;
    let signature = entry.signature()?;
    let candidate = store.evidence(logged.height, signature);
    let ready_at_us = agent.ready_at_us.load(SeqCst);
    let timeline = Timeline {
        stages: lock_mutex(&agent.stage_times).of(signature, index).unwrap_or_default(),
        enforced_at_us: Some(logged.enforced_at_us(index))
            .filter(|at| (1..*at).contains(&ready_at_us)),
        reporters: candidate.iter().flat_map(|candidate| candidate.reporters()).collect(),
    };
    Some(Message::Timeline(index, timeline))
}

/// When this host logged each block from the height `first` on, for `cordon log`.
fn times(agent: &Agent, first: Height, last: Height) -> Message {
    let store = agent.stored();
    let time = |height| Some(store.block(Height(height))?.logged_at_us).filter(|&at| at > 0);
    Message::Times(first, (first.0..=last.0).take(Message::TIMES_MAX).map(time).collect())
}
