//! Answers the queries of peers and operators that need more than the protocol's own state.

use std::fs::File;
use std::sync::atomic::Ordering::SeqCst;

use cordon_host::{Message, Query, Stop, Timeline};
use cordon_ledger::{Chain, Height, LogIndex};

use crate::guard::programs::chunk_of;
use crate::locks::lock_mutex;
use crate::servers::census::census;
use crate::shared::Agent;

/// The answer to `query`, or `None` if this host does not have what it asks for.
pub(super) fn answer(agent: &Agent, chain: &Chain, query: Query) -> Option<Message> {
    match query {
        // A joining host downloads the roster in the same way as a module, by its
        // digest.
        Query::Module { digest, offset } if digest == chain.fleet().id() => {
            File::open(&agent.config.roster).ok().and_then(|file| chunk_of(&file, digest, offset))
        }
        Query::Module { digest, offset } => agent.programs.chunk(digest, offset),
        Query::ModuleHashes(digest) => agent.programs.hashes(digest),
        Query::Timeline(index) => timeline(agent, index),
        Query::Activity => {
            let stops = lock_mutex(&agent.servers.stops).closed(agent.started.elapsed());
            Some(Message::Activity(agent.event_log.activity(stops)))
        }
        Query::Census(nonce, Some(presence)) => {
            Some(Message::State(nonce, *presence, census(agent)))
        }
        Query::Census(nonce, None) => Some(Message::Census(nonce, census(agent))),
        Query::Stops { started_us, first } => {
            let records = lock_mutex(&agent.servers.stops);
            let next = records.first_after(started_us).filter(|_| first == Stop::NEXT_START);
            let (started_us, first) = next.unwrap_or((started_us, first));
            let stops = records.page(agent.started.elapsed(), (started_us, first));
            Some(Message::Stops { started_us, first, stops })
        }
        Query::Times(first) => Some(times(agent, chain, first)),
        query => lock_mutex(&agent.store).serve(query),
    }
}

/// When the signature at `index` passed each stage on this host, for the operator's dashboard.
fn timeline(agent: &Agent, index: LogIndex) -> Option<Message> {
    let store = lock_mutex(&agent.store);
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
fn times(agent: &Agent, chain: &Chain, first: Height) -> Message {
    let store = lock_mutex(&agent.store);
    let time = |height| Some(store.block(Height(height))?.logged_at_us).filter(|&at| at > 0);
    Message::Times(first, (first.0..=chain.height().0).take(Message::TIMES_MAX).map(time).collect())
}
