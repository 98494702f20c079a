//! Starts the threads that [stream](cordon_stream) builds to and from this host. The engine sees only each one's first datagram.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use cordon_host::{Host, Input, Message, WantedStream, transfer};
use cordon_ledger::{Digest, HostId, Time};
use cordon_stream::{Conditions, Path, Receiver, Ticket};

use crate::engine::Engine;
use crate::guard::arrivals::find_pieces;
use crate::limits::{
    STREAM_COUNTS_KEPT, STREAM_COUNTS_MAX, STREAM_PROGRESS_EVERY, STREAM_REPEATS_MAX,
    STREAMS_IN_MAX, STREAMS_OUT_MAX, STREAMS_TO_ONE_PEER_MAX, TICKET_LASTS, TICKETS_MAX,
};
use crate::niceness::Urgency;
use crate::shared::{Agent, EngineEvent};

#[derive(Default)]
pub(crate) struct Streams {
    /// The tickets that holders have been sent, with when. The oldest is dropped first.
    tickets: VecDeque<(Ticket, Time, WantedStream)>,
    /// For each module that is arriving, the number of its newest stream. An older one ends when it sees that.
    incoming: BTreeMap<Digest, Weak<AtomicU64>>,
    /// Each thread that sends has its receiver's id, and whether that is one for whom the committee waits.
    outgoing: Vec<Weak<(HostId, bool)>>,
    /// How often each other host has had each build, and since when.
    counts: BTreeMap<(HostId, Digest), (u32, Time)>,
}

impl Streams {
    /// Takes a place for a stream to `peer`, which is free again once the result is dropped.
    fn admit(
        &mut self,
        now: Time,
        (peer, is_awaited): (HostId, bool),
        module: Digest,
    ) -> Option<Arc<(HostId, bool)>> {
        self.outgoing.retain(|it| it.strong_count() > 0);
        let running = || self.outgoing.iter().filter_map(Weak::upgrade);
        if running().filter(|it| it.1 == is_awaited).count() >= STREAMS_OUT_MAX
            || running().filter(|it| it.0 == peer).count() >= STREAMS_TO_ONE_PEER_MAX
        {
            return None;
        }
        self.counts.retain(|_, (_, since)| now < *since + STREAM_COUNTS_KEPT);
        if self.counts.len() >= STREAM_COUNTS_MAX * (1 + usize::from(is_awaited)) {
            return None;
        }
        let (count, _) = self.counts.entry((peer, module)).or_insert((0, now));
        *count = Some(*count + 1).filter(|&it| it <= STREAM_REPEATS_MAX)?;
        let place = Arc::new((peer, is_awaited));
        self.outgoing.push(Arc::downgrade(&place));
        Some(place)
    }
}

impl Engine {
    /// Carries out [`cordon_host::Action::Stream`].
    pub(super) fn ask_for_stream(&mut self, host: &Host, wanted: WantedStream) {
        let (now, ticket) = (self.now(), Digest(rand::random()));
        let message = transfer::Message::WantStream { module: wanted.module.digest, ticket };
        self.net.send(now, host.chain().fleet(), &[wanted.holder], &Message::Transfer(message));
        let tickets = &mut self.state.streams.tickets;
        tickets.truncate(TICKETS_MAX - 1);
        tickets.push_front((Ticket(ticket), now, wanted));
    }

    /// A refusal is silent, and the peer goes on asking for chunks.
    pub(super) fn on_want_stream(
        &mut self,
        host: &Host,
        to: HostId,
        module: Digest,
        ticket: Digest,
    ) {
        let (now, chain, agent) = (self.now(), host.chain(), self.agent.clone());
        let Some(address) = chain.fleet().get(to).map(|it| it.address()) else { return };
        let is_awaited = chain.committee().has(to) || chain.is_nominee(to);
        let place = Some(&mut self.state.streams)
            .filter(|_| agent.programs.can_stream(module))
            .and_then(|it| it.admit(now, (to, is_awaited), module));
        let Some(place) = place else { return };
        let (local, conditions) = (self.net.own_address(), self.net.conditions(to));
        spawn(urgency(is_awaited), move || {
            let _place = place;
            let socket = UdpSocket::bind((local.ip(), 0))?;
            socket.connect(address)?;
            let (path, traffic) = (path(socket, conditions)?, &agent.metrics.traffic);
            let source = agent.programs.stream_source(module)?;
            cordon_stream::send(path, Ticket(ticket), &*source, |it| traffic.on_streamed_out(it))
        });
    }

    pub(super) fn on_dial(&mut self, host: &Host, source: SocketAddr, dial: Vec<u8>) {
        let (now, agent) = (self.now(), self.agent.clone());
        let Streams { tickets, incoming, .. } = &mut self.state.streams;
        tickets.retain(|it| now < it.1 + TICKET_LASTS);
        incoming.retain(|_, it| it.strong_count() > 0);
        let is_full = incoming.values().map(Weak::strong_count).sum::<usize>() >= STREAMS_IN_MAX;
        let at = tickets.iter().position(|it| !is_full && it.0.admits(&dial));
        let Some((ticket, _, wanted)) = at.and_then(|it| tickets.remove(it)) else {
            return agent.metrics.traffic.on_dropped("stream");
        };
        let newest =
            incoming.get(&wanted.module.digest).and_then(Weak::upgrade).unwrap_or_default();
        incoming.insert(wanted.module.digest, Arc::downgrade(&newest));
        let (socket, conditions) = (self.net.connect(source), self.net.conditions(wanted.holder));
        spawn(urgency(host.chain().committee().has(host.id())), move || {
            let outcome =
                receive(&agent, (path(socket?, conditions)?, ticket, &dial), &wanted, &newest);
            let (digest, holder) = (wanted.module.digest, wanted.holder);
            outcome.inspect_err(|_| {
                agent.post(EngineEvent::Input(Input::Streamed { digest, holder, extent: None }))
            })
        });
    }
}

fn receive(
    agent: &Agent,
    call: (Path, Ticket, &[u8]),
    WantedStream { module, holder, hashes, first_chunks }: &WantedStream,
    newest: &AtomicU64,
) -> io::Result<()> {
    let arrival = agent.programs.begin_arrival(module)?;
    let report = || {
        let (digest, extent) = (module.digest, Some(arrival.file.chunks()));
        agent.post(EngineEvent::Input(Input::Streamed { digest, holder: *holder, extent }));
        agent.started.elapsed() + STREAM_PROGRESS_EVERY
    };
    // Only a holder that has sent a true tail takes over from another.
    let (own, report_at, mut has_pieces) =
        (AtomicU64::new(0), std::cell::Cell::new(Time::ZERO), false);
    let on_tail = |tail: &[u8]| {
        own.store(newest.fetch_add(1, SeqCst) + 1, SeqCst);
        report_at.set(report());
        let mut wanted = cordon_replay::pieces(tail, module.bytes);
        wanted.retain(|_| !arrival.doubts_pieces.load(SeqCst));
        let found = find_pieces(wanted, agent.programs.files_like(&module.name));
        has_pieces = !found.is_empty();
        found
    };
    let go_on = |received| {
        agent.metrics.traffic.on_streamed_in(received);
        let is_newest = own.load(SeqCst) == newest.load(SeqCst);
        if is_newest && !arrival.file.is_whole() && agent.started.elapsed() >= report_at.get() {
            report_at.set(report());
        }
        is_newest && agent.programs.get(module.digest).is_none()
    };
    let receiver = Receiver { module, hashes, first_chunks, file: &arrival.file };
    let outcome = cordon_stream::receive(call, &receiver, on_tail, go_on);
    if has_pieces && outcome.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::InvalidData) {
        arrival.doubts_pieces.store(true, SeqCst);
    }
    arrival.file.is_whole().then(report);
    outcome
}

fn path(socket: UdpSocket, conditions: Option<Conditions>) -> io::Result<Path> {
    crate::net::buffers::enlarge_buffers(&socket, cordon_stream::SOCKET_BUFFER_BYTES)?;
    Path::new(socket, conditions)
}

/// Another host is waiting in either case. In the background, a stream would all but stop on a full machine.
fn urgency(is_for_committee: bool) -> Urgency {
    if is_for_committee { Urgency::Usual } else { Urgency::Check }
}

/// If a stream fails, or the system refuses its thread, the build comes in chunks or from another holder.
fn spawn(urgency: Urgency, work: impl FnOnce() -> io::Result<()> + Send + 'static) {
    _ = std::thread::Builder::new().name("stream".into()).spawn(move || {
        urgency.assume();
        work().inspect_err(|error| tracing::debug!(%error, "a stream has ended early"))
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ordinary_hosts_cannot_take_a_members_place_nor_have_one_build_over_and_over() {
        let (mut streams, module) = (Streams::default(), Digest::default());
        let mut admit =
            |now, peer, is_awaited| streams.admit(now, (HostId(peer), is_awaited), module);
        let by_one = Vec::from_iter((0..9).filter_map(|_| admit(Time::ZERO, 0, false)));
        let by_others = Vec::from_iter((1..9).filter_map(|it| admit(Time::ZERO, it, false)));
        assert_eq!(
            (by_one.len(), by_one.len() + by_others.len()),
            (STREAMS_TO_ONE_PEER_MAX, STREAMS_OUT_MAX)
        );
        assert!(admit(Time::ZERO, 9, true).is_some());
        drop((by_one, by_others));
        let repeats = (0..9).filter(|_| admit(Time::ZERO, 10, false).is_some()).count();
        assert_eq!(repeats, STREAM_REPEATS_MAX as usize);
        assert!(admit(STREAM_COUNTS_KEPT, 10, false).is_some());
    }
}
