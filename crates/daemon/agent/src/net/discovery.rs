//! The agent's part in discovery, the unencrypted exchange by which a host finds the fleet.
//!
//! A host answers the queries of joining hosts and operators. While it is catching up or isolated,
//! it also *searches*: it sends queries of its own to saved addresses, seeds and unknown senders.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::thread::{self, JoinHandle};

use cordon_host::{Host, Input, Message, NotReady, gossip, transfer};
use cordon_ledger::{Chain, Digest, Entry, HostId, Join, LinkKey, RateLimiter, Rejection, Time};
use cordon_link::discovery::{ADDRESSES_MAX, Answer, EnrolmentState, Question};
use cordon_link::{Bootstrap, Packet};
use rand::seq::IteratorRandom;

use crate::clock::wall_clock;
use crate::files::peers::{self, PeersFile};
use crate::limits::{
    DISCOVERY_QUERY_BURST, DISCOVERY_QUERY_INTERVAL, ROAMING_INFORMANTS, SEARCH_ADDRESSES,
    SEARCH_INTERVAL_MAX, SEARCH_INTERVAL_MIN, SEED_LOOKUP_INTERVAL,
};
use crate::net::roaming::{Roaming, has_or_awaits_seat};

/// Something that discovery asks the network to do.
pub(crate) enum DiscoveryAction {
    Datagram(SocketAddr, Packet),
    Send(HostId, Message),
    Input(Input),
    /// Find out whether the host is at this address.
    Try(HostId, SocketAddr),
}

pub(crate) struct Discovery {
    pub(super) link: LinkKey,
    pub bootstrap: Bootstrap,
    /// The configuration's `seeds`. A separate thread resolves them, since DNS may be slow or down.
    seeds: Vec<String>,
    lookup: Option<JoinHandle<Vec<SocketAddr>>>,
    lookup_at: Time,
    /// Limits the time spent on answering queries.
    queries: RateLimiter,
    /// When the next search is due, and the wait after it. It is `None` while there is no need to
    /// search.
    search: Option<(Time, Time)>,
}

impl Discovery {
    pub fn new(chain: &Chain, link: LinkKey, saved: &PeersFile, seeds: &[String]) -> Self {
        let bootstrap = Bootstrap::new(chain.fleet().id(), saved.addresses().collect());
        Self {
            link,
            bootstrap,
            seeds: seeds.to_vec(),
            lookup: None,
            lookup_at: Time::ZERO,
            queries: RateLimiter::new(DISCOVERY_QUERY_BURST),
            search: None,
        }
    }

    /// Handles a query or an answer. Returns `None` if the datagram is dropped.
    pub(super) fn on_datagram(
        &mut self,
        now: Time,
        host: &Host,
        roaming: &Roaming,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Option<Vec<DiscoveryAction>> {
        let chain = host.chain();
        let Some((nonce, question)) = Question::from_datagram(chain.fleet().id(), datagram) else {
            if let Some(hints) = self.bootstrap.on_hints(datagram) {
                let others = hints.into_iter().filter(|hint| hint.0 != host.id());
                return Some(others.map(|(id, at)| DiscoveryAction::Try(id, at)).collect());
            }
            let (peer, _) = self
                .search
                .and_then(|_| self.bootstrap.on_answer(Some(chain.fleet()), source, datagram))?;
            let poll = Message::Gossip(gossip::Message::poll(host.context()));
            return Some(vec![DiscoveryAction::Send(peer.provisional_id, poll)]);
        };
        if !self.queries.admit(now, DISCOVERY_QUERY_INTERVAL) {
            return None;
        }
        let state = match (&question, host.not_ready_because()) {
            (Question::WhoIsAway, _) => Some(EnrolmentState::Away(roaming.hints(chain))),
            (_, Some(NotReady::CatchingUp | NotReady::Removed)) => None,
            // An operator must be able to read the log while the committee is down.
            (Question::Hello(key), _) => {
                Some(EnrolmentState::Operator(chain.fleet().operators().find(*key)))
            }
            (Question::Join { .. }, Some(NotReady::Isolated)) => None,
            (Question::Join { join, .. }, _) => Some(enrolment_state(chain, join)),
        };
        let mut actions = Vec::new();
        if let (Question::Join { join, submit: true }, Some(EnrolmentState::Pending)) =
            (question, &state)
            && chain.verify(&join.claims(chain.fleet().id()))
        {
            actions.push(DiscoveryAction::Input(Input::Join(join)));
        }
        let room = if matches!(state, Some(EnrolmentState::Away(_))) { 0 } else { ADDRESSES_MAX };
        let addresses = peers::sample(chain, room).into_values().collect();
        let answer = Answer { id: host.id(), link: self.link, addresses, state };
        actions.extend(
            answer.to_datagram(nonce).map(|bytes| DiscoveryAction::Datagram(source, bytes)),
        );
        Some(actions)
    }

    /// Notes the address of a sender that the log does not know. If every host that this one knows
    /// was replaced while it was down, such datagrams are its only way to find the fleet.
    pub fn on_stranger(&mut self, source: SocketAddr) {
        if self.search.is_some() {
            self.bootstrap.learn(source);
        }
    }

    /// Sends the next queries, if the host is catching up or isolated and a search is due.
    pub fn advance(&mut self, now: Time, host: &Host) -> Vec<DiscoveryAction> {
        if !matches!(host.not_ready_because(), Some(NotReady::CatchingUp | NotReady::Isolated)) {
            if self.search.take().is_some() {
                self.bootstrap.clear();
            }
            return Vec::new();
        }
        // A host that has a log delays its first search, because the hosts in that log nearly
        // always answer.
        let has_log = host.chain().height().0 > 0 && host.chain().fleet().has(host.id());
        let first = if has_log {
            (now + SEARCH_INTERVAL_MAX, SEARCH_INTERVAL_MAX)
        } else {
            (now, SEARCH_INTERVAL_MIN)
        };
        let (due, wait) = *self.search.get_or_insert(first);
        if now < due {
            return Vec::new();
        }
        self.search = Some((now + wait, (2 * wait).min(SEARCH_INTERVAL_MAX)));
        self.look_up_seeds(now);
        let (hello, addresses) =
            (Question::Hello(self.link), self.bootstrap.next_addresses(SEARCH_ADDRESSES));
        addresses
            .into_iter()
            .filter_map(|to| Some(DiscoveryAction::Datagram(to, self.bootstrap.query(to, &hello)?)))
            .collect()
    }

    /// Asks a few hosts which others are away. Two hosts that are both away can meet in no other way.
    ///
    /// Members know of the most. Only hosts that have a seat, or are about to, single them out, so their load does
    /// not grow with the fleet.
    pub fn ask_who_is_away(&mut self, now: Time, host: &Host) -> Vec<DiscoveryAction> {
        let (chain, me, mut rng) = (host.chain(), host.id(), rand::rng());
        let random = chain.fleet().shuffled(Digest(rand::random())).filter(|&it| it != me);
        let mut hosts = Vec::from_iter(random.take(ROAMING_INFORMANTS));
        if has_or_awaits_seat(chain, me) {
            hosts.extend(chain.committee().hosts().sample(&mut rng, ROAMING_INFORMANTS));
            hosts.extend(chain.outgoing().hosts().sample(&mut rng, ROAMING_INFORMANTS));
        }
        self.look_up_seeds(now);
        let mut addresses = BTreeSet::from_iter(self.bootstrap.next_addresses(1));
        addresses.extend(hosts.into_iter().filter_map(|it| Some(chain.fleet().get(it)?.address())));
        let query = |to| {
            Some(DiscoveryAction::Datagram(to, self.bootstrap.query(to, &Question::WhoIsAway)?))
        };
        addresses.into_iter().filter_map(query).collect()
    }

    fn look_up_seeds(&mut self, now: Time) {
        if let Some(done) = self.lookup.take_if(|lookup| lookup.is_finished()) {
            done.join().into_iter().flatten().for_each(|address| self.bootstrap.learn(address));
        }
        if self.lookup.is_none() && self.lookup_at <= now && !self.seeds.is_empty() {
            let seeds = self.seeds.clone();
            self.lookup = thread::Builder::new().spawn(move || peers::resolve(&seeds)).ok();
            self.lookup_at = now + SEED_LOOKUP_INTERVAL;
        }
    }

    pub fn next_tick(&self) -> Option<Time> {
        self.search.map(|(due, _)| due)
    }
}

/// How far the enrolment that `join` asks for has come.
fn enrolment_state(chain: &Chain, join: &Join) -> EnrolmentState {
    let fleet = chain.fleet();
    if let Some(host) = fleet.granted(join) {
        return EnrolmentState::Enrolled { host, fleet: fleet.id() };
    }
    // The token's expiry is checked against the wall clock, because the log records an expiry only
    // a moment later, and not at all while the committee is paused.
    let token = fleet.tokens().get(join.applicant.token).filter(|it| wall_clock() < it.expires);
    let entry = Entry::Join(Box::new(join.clone()));
    let version = if chain.allows_redraws() { join.applicant.check_version() } else { Ok(()) };
    match version.and(token.ok_or(Rejection::NoSuchToken)).and_then(|_| chain.admits(&entry)) {
        Ok(()) => EnrolmentState::Pending,
        Err(why) => EnrolmentState::Refused(why.to_string()),
    }
}

/// Whether `message` is an answer by which a host catches up. These are checked against certificates, and
/// ask for nothing, so they are the only messages accepted from a peer that is not in this host's log.
pub(crate) fn is_catch_up(message: &Message) -> bool {
    use gossip::Message::{Answer, Blocks, Certificate, Have};
    use transfer::Message::{Certificates, Chunk, Handovers, Offer, Pruned};
    matches!(
        message,
        Message::Gossip(Blocks { .. } | Have(..) | Certificate(_) | Answer(_))
            | Message::Transfer(Pruned | Offer(_) | Handovers(_) | Chunk(..) | Certificates(_))
    )
}
