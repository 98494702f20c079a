//! A recording, with whose each event is, from which any choice of events can be made into a transcript.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cordon_native::{Clock, Event, Transcript};

use super::mask::SECRET_BYTES_MIN;
use super::pieces::{is_text, lines};
use crate::sandbox::is_answer;

/// A shorter pause between two reads may be only the time that a busy server took.
const REQUEST_GAP_NS: u64 = 10_000_000;
/// How many events before a dial may be the request that caused it. Other threads' can come between.
pub const CALLERS_MAX: usize = 8;
/// The steps into which [`Manner::Ticking`] cuts a pause, and the most pauses that it cuts.
const TICKS: usize = 64;
const TICKING_PAUSES_MAX: usize = 8;

/// A request is read piecemeal if it has so many reads of a byte or two, or so many of any size, in so few bytes.
const TINY_READS_MIN: usize = 4;
const FRAGMENTS_MIN: usize = 16;
const FRAGMENTED_BYTES_MAX: usize = 32 << 10;

/// Whose an event is. Time belongs to nobody.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    Nobody,
    Connection(u32),
    BackEnd(u32),
    Peer(u32),
}

impl Owner {
    pub fn is_client(self) -> bool {
        matches!(self, Self::Connection(_) | Self::Peer(_))
    }

    pub fn is_back_end(self) -> bool {
        matches!(self, Self::BackEnd(_))
    }
}

/// A recording does not say where its server waited, or how often a timer woke it. These are the guesses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    /// The server waited before each read.
    AsRead,
    /// A read that is as long as any on its connection filled the buffer, so the next was already there.
    FullReadsJoined,
    /// It waited only where there is a pause.
    Joined,
    /// Timers woke it many times in each pause.
    Ticking,
}

/// Positions in the recording, in order.
pub type Kept = Vec<usize>;

#[derive(Clone)]
pub struct Draft {
    pub events: Vec<Event>,
    pub owners: Vec<Owner>,
    pub by_owner: BTreeMap<Owner, Kept>,
    /// Whom the faulting thread was serving, if the recording says, and who sent the last event.
    pub suspects: Vec<Owner>,
    pub clock: Clock,
    /// Neighbouring reads or pauses that have the same number here are played as one.
    pub sends: Vec<usize>,
    /// For each event that was joined from many small reads of binary data, the length of each.
    pub seams: BTreeMap<usize, Vec<usize>>,
    /// What comes before the first client is the end of a worker's start-up, without which it serves nobody.
    pub has_start_up: bool,
    is_ticking: bool,
    /// The time from the first event to each.
    times_ns: Vec<u64>,
}

impl Draft {
    pub fn of_recording(events: &[Event]) -> Self {
        let (served, events) = match events.split_last() {
            Some((Event::Data { connection, bytes }, rest)) if bytes.is_empty() => {
                (Some(*connection), rest)
            }
            _ => (None, events),
        };
        let mut draft = Self::new(with_tokens_of_tls_greetings(&with_prompt_answers(events)));
        draft.set_manner(Manner::AsRead);
        let kinds = [Owner::Connection, Owner::BackEnd, Owner::Peer];
        let served = served.into_iter().flat_map(|number| kinds.map(|kind| kind(number)));
        let last = draft.owners.iter().copied().rfind(|owner| *owner != Owner::Nobody);
        draft.suspects = served.filter(|it| draft.by_owner.contains_key(it)).chain(last).collect();
        draft.suspects.dedup();
        draft
    }

    pub fn new(events: Vec<Event>) -> Self {
        let (owners, mut by_owner) = (owners(&events), BTreeMap::<_, Kept>::new());
        by_owner.entry(Owner::Nobody).or_default();
        owners.iter().enumerate().for_each(|(at, it)| by_owner.entry(*it).or_default().push(at));
        let times_ns = events.iter().scan(0u64, |time, event| {
            *time = time.saturating_add(if let Event::Pause { ns } = event { *ns } else { 0 });
            Some(*time)
        });
        let (times_ns, sends) = (times_ns.collect(), (0..events.len()).collect());
        let (suspects, clock, seams, has_start_up, is_ticking) = Default::default();
        Self {
            events,
            owners,
            by_owner,
            suspects,
            clock,
            sends,
            seams,
            has_start_up,
            is_ticking,
            times_ns,
        }
    }

    pub fn after_start_up(&self, kept: Kept) -> Kept {
        let start_up =
            self.owners.iter().take_while(|it| self.has_start_up && !it.is_client()).count();
        (0..start_up).chain(kept.into_iter().filter(|at| *at >= start_up)).collect()
    }

    pub fn plain_events_of(&self, owner: Owner) -> Kept {
        let events = self.by_owner[&owner].iter().copied();
        events.filter(|at| !is_random(&self.events[*at])).collect()
    }

    pub fn is_pause(&self, at: usize) -> bool {
        matches!(self.events[at], Event::Pause { .. })
    }

    pub fn opens(&self, at: usize) -> bool {
        matches!(self.events[at], Event::Open { .. } | Event::Dial { .. })
    }

    /// What the server read at this event, if it is a read.
    pub fn input(&self, at: usize) -> Option<&Bytes> {
        match &self.events[at] {
            Event::Data { bytes, .. } | Event::Datagram { bytes, .. } => Some(bytes),
            _ => None,
        }
    }

    /// The bytes of a read, or the random ones. Any other event has none.
    pub fn contents(&self, at: usize) -> Bytes {
        match &self.events[at] {
            Event::Random { bytes } => bytes.clone(),
            _ => self.input(at).cloned().unwrap_or_default(),
        }
    }

    pub fn replace(&mut self, at: usize, contents: Bytes) {
        set_contents(&mut self.events[at], contents);
    }

    /// Whether these are reads of one connection, with hardly a pause between them.
    pub fn runs_on(&self, read: usize, next: usize) -> bool {
        [read, next].iter().all(|at| matches!(self.events[*at], Event::Data { .. }))
            && self.owners[read] == self.owners[next]
            && self.times_ns[next] - self.times_ns[read] < REQUEST_GAP_NS
    }

    pub fn set_manner(&mut self, manner: Manner) {
        self.set_manner_between(manner, &BTreeSet::new());
    }

    /// No read in `answered` is joined to the next.
    pub fn set_manner_between(&mut self, manner: Manner, answered: &BTreeSet<usize>) {
        self.is_ticking = manner == Manner::Ticking;
        for events in self.by_owner.values() {
            let length = |at: usize| self.input(at).map(Bytes::len);
            let longest = events.iter().filter_map(|at| length(*at)).max();
            let is_joined = |pair: &[usize]| match manner {
                _ if self.is_pause(pair[0]) && self.is_pause(pair[1]) => true,
                _ if answered.contains(&pair[0]) => false,
                Manner::AsRead | Manner::Ticking => false,
                Manner::FullReadsJoined if length(pair[0]) != longest => false,
                _ => self.runs_on(pair[0], pair[1]),
            };
            let joins = Vec::from_iter(events.windows(2).map(is_joined));
            for (pair, is_joined) in events.windows(2).zip(joins) {
                self.sends[pair[1]] = if is_joined { self.sends[pair[0]] } else { pair[1] };
            }
        }
    }

    /// Also joins each read of binary data to the next of those `kept`, unless it was `answered`.
    pub fn join_unanswered(&mut self, kept: &[usize], answered: &BTreeSet<usize>) {
        let goes_on = |at: &usize, next: &usize| self.runs_on(*at, *next) && !answered.contains(at);
        let is_binary = |at: &usize| self.input(*at).is_some_and(|it| !is_text(it));
        let requests = kept.chunk_by(goes_on).filter(|it| it.iter().any(is_binary));
        for request in Vec::from_iter(requests) {
            request.iter().for_each(|at| self.sends[*at] = self.sends[request[0]]);
        }
    }

    /// Also joins each read that ends inside a word, or inside one of several lines, to the next of those `kept`.
    pub fn join_cut_text(&mut self, kept: &[usize]) {
        let is_cut = |at: &usize, next: &usize| {
            let (read, rest) = (self.contents(*at), self.contents(*next));
            let is_in_word = [read.last(), rest.first()]
                .iter()
                .all(|it| it.is_some_and(u8::is_ascii_alphanumeric));
            let is_in_line = lines(((*at, 0), &read)).nth(1).is_some() && !read.ends_with(b"\n");
            self.sends[*at] == self.sends[*next]
                || (self.runs_on(*at, *next) && (is_in_word || is_in_line))
        };
        for text in Vec::from_iter(kept.chunk_by(is_cut)) {
            text.iter().for_each(|at| self.sends[*at] = self.sends[text[0]]);
        }
    }

    /// Whether these reads have binary data, and are so many or so small that the server must have chosen where they end.
    fn is_piecemeal(&self, reads: &[usize]) -> bool {
        let reads = Vec::from_iter(reads.iter().filter_map(|at| self.input(*at)));
        let bytes: usize = reads.iter().map(|it| it.len()).sum();
        let are_tiny = reads.len() >= TINY_READS_MIN && bytes < SECRET_BYTES_MIN * reads.len();
        (are_tiny || reads.len() >= FRAGMENTS_MIN)
            && bytes <= FRAGMENTED_BYTES_MAX
            && reads.iter().any(|it| !is_text(it))
    }

    /// The runs of such reads that are played as one. Hardly any of them can go by itself.
    pub fn piecemeal<'a>(&'a self, kept: &'a [usize]) -> impl Iterator<Item = &'a [usize]> {
        let sends = kept.chunk_by(|one, next| self.sends[*one] == self.sends[*next]);
        sends.filter(|it| self.is_piecemeal(it))
    }

    /// Has later cuts remember where those reads end.
    pub fn note_seams(&mut self, kept: &[usize]) {
        let lengths = |reads: &[usize]| reads.iter().map(|at| self.contents(*at).len()).collect();
        let seams = self.piecemeal(kept).map(|reads| (reads[reads.len() - 1], lengths(reads)));
        self.seams.extend(Vec::from_iter(seams));
    }

    /// Makes the draft hold only what is `kept`, with each event as it is played, and then cut into what `cut` returns.
    /// That is given the bytes of each read, and its seams. The pieces are still played as one.
    pub fn recut(&mut self, kept: &mut Kept, cut: impl Fn(&Bytes, &[usize]) -> Vec<Bytes>) {
        let mut seams = std::mem::take(&mut self.seams);
        let (Transcript { clock, events }, positions) = self.transcript(kept);
        let (mut pieces, mut sends, mut uncut) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (nth, (event, at)) in events.into_iter().zip(positions).enumerate() {
            if let Event::Data { connection, bytes } = event {
                let seams = seams.remove(&at).unwrap_or_default();
                let reads = cut(&bytes, &seams);
                uncut.extend(
                    (reads.len() == 1 && !seams.is_empty()).then_some((pieces.len(), seams)),
                );
                pieces.extend(reads.into_iter().map(|bytes| Event::Data { connection, bytes }));
            } else {
                pieces.push(event);
            }
            sends.resize(pieces.len(), nth);
        }
        *kept = Vec::from_iter(0..pieces.len());
        *self = Self {
            clock,
            sends,
            seams: uncut,
            has_start_up: self.has_start_up,
            ..Self::new(pieces)
        };
    }

    /// Also returns the position in the recording of each event, or of its last part.
    pub fn transcript(&self, kept: &[usize]) -> (Transcript, Kept) {
        self.transcript_with(kept, &BTreeMap::new())
    }

    /// The same, with `other` contents for some events.
    pub fn transcript_with(
        &self,
        kept: &[usize],
        other: &BTreeMap<usize, Bytes>,
    ) -> (Transcript, Kept) {
        let (mut events, mut positions) = (Vec::new(), Vec::new());
        let is_one = |one: &usize, next: &usize| self.sends[*one] == self.sends[*next];
        let mut cuts = 0..if self.is_ticking { TICKING_PAUSES_MAX } else { 0 };
        // It goes backwards, so that the pauses nearest to the fault are those that are cut.
        for parts in self.with_late_greetings(kept).chunk_by(is_one).rev() {
            let last = parts[parts.len() - 1];
            match &self.events[last] {
                Event::Pause { .. } => {
                    let ns = |at: &usize| {
                        if let Event::Pause { ns } = self.events[*at] { ns } else { 0 }
                    };
                    let ns = parts.iter().map(ns).fold(0, u64::saturating_add);
                    let steps =
                        if ns >= REQUEST_GAP_NS && cuts.next().is_some() { TICKS } else { 1 };
                    events.extend(vec![Event::Pause { ns: ns.div_ceil(steps as u64) }; steps]);
                }
                Event::Data { connection, .. } if parts.len() > 1 => {
                    let reads = Vec::from_iter(
                        parts.iter().filter_map(|at| Some(&other.get(at).or(self.input(*at))?[..])),
                    );
                    events.push(Event::Data {
                        connection: *connection,
                        bytes: reads.concat().into(),
                    });
                }
                event => {
                    let mut event = event.clone();
                    other.get(&last).inspect(|it| set_contents(&mut event, (*it).clone()));
                    events.push(event);
                }
            }
            positions.resize(events.len(), last);
        }
        events.reverse();
        positions.reverse();
        (Transcript { clock: self.clock, events }, positions)
    }

    /// Without the request that dialled a back end, a later one dials it. So what the back end said first must wait
    /// for that one.
    fn with_late_greetings(&self, kept: &[usize]) -> Kept {
        let (mut order, mut waiting) = (Vec::new(), BTreeMap::<Owner, Vec<usize>>::new());
        let (mut last_of_client, mut last_request) = (None, None);
        for &at in kept {
            let owner = self.owners[at];
            order.push((at, at));
            if owner.is_client() {
                last_of_client = Some(at);
                last_request = self.input(at).map(|_| at).or(last_request);
            } else if self.opens(at) {
                if last_of_client.map_or(!self.has_start_up, |caller| at - caller > CALLERS_MAX) {
                    waiting.insert(owner, Vec::new());
                }
            } else if let Some(greetings) = waiting.get_mut(&owner) {
                if last_request < self.by_owner[&owner].first().copied() {
                    greetings.push(order.len() - 1);
                } else {
                    greetings.drain(..).for_each(|nth| order[nth].0 = at);
                }
            }
        }
        order.sort_unstable();
        order.into_iter().map(|(_, at)| at).collect()
    }
}

fn set_contents(event: &mut Event, contents: Bytes) {
    if let Event::Data { bytes, .. } | Event::Datagram { bytes, .. } | Event::Random { bytes } =
        event
    {
        *bytes = contents;
    }
}

/// A live server takes time to get from a request to its dial, and a replay takes none. So dials and
/// random bytes move ahead of the pauses before them.
fn with_prompt_answers(events: &[Event]) -> Vec<Event> {
    let is_pause = |event: &Event| matches!(event, Event::Pause { .. });
    let mut events = events.to_vec();
    for run in events.chunk_by_mut(|_, next| is_pause(next) || is_answer(next)) {
        run.sort_by_key(is_pause);
    }
    events
}

/// A TLS connection's opening is recorded at its first read, so the random bytes just before it may have been for its
/// greeting. They are repeated after its notes.
fn with_tokens_of_tls_greetings(events: &[Event]) -> Vec<Event> {
    let (mut all, mut previous) = (Vec::new(), &[][..]);
    for step in events.chunk_by(|_, next| is_answer(next)) {
        all.extend_from_slice(step);
        if matches!(step[0], Event::Open { tls: true, .. }) {
            all.extend(previous.iter().filter(|it| is_random(it)).cloned());
        }
        if !matches!(step[0], Event::Pause { .. }) {
            previous = step;
        }
    }
    all
}

fn is_random(event: &Event) -> bool {
    matches!(event, Event::Random { .. })
        && matches!(event.note_kind(), None | Some(Event::NUMBERS_NOTE))
}

/// Random bytes belong to the client whose event made the server ask for them.
fn owners(events: &[Event]) -> Vec<Owner> {
    let (mut last, mut dialled) = (Owner::Nobody, BTreeMap::new());
    let owner = |event: &Event| {
        last = match *event {
            Event::Dial { connection, .. } => {
                *dialled.entry(connection).or_insert(Owner::BackEnd(connection))
            }
            Event::Open { connection, .. }
            | Event::Data { connection, .. }
            | Event::Close { connection } => {
                dialled.get(&connection).copied().unwrap_or(Owner::Connection(connection))
            }
            Event::Datagram { peer, .. } => Owner::Peer(peer),
            Event::Pause { .. } => Owner::Nobody,
            Event::Random { .. } => last,
        };
        last
    };
    events.iter().map(owner).collect()
}
