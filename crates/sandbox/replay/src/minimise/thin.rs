//! Takes out of a transcript that has the fault whatever the fault does not need.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cordon_native::{Event, Transcript};

use super::binary::is_made_up;
use super::draft::{CALLERS_MAX, Draft, Kept, Owner};
use super::mask::{SECRET_BYTES_MIN, UNMASKED_READS_MAX, stand_ins};
use super::pieces::{is_filler, length_in};
use super::rounds::{Group, Parts, Version, each_alone, even_groups};
use super::scout::{Expected, Stage};
use super::silent::STARTS_MAX;
use super::{Clients, GaveUp, Search};
use crate::sandbox::Ending;

/// The replays for a step that the search can do without.
const OPTIONAL_REPLAYS_MAX: usize = 64;
/// Joining fewer reads than this would not pay for its trial.
const JOINED_READS_MIN: usize = 4;
/// A read of filler is padding from this size on. It may stay untried in evidence of up to the next.
const PADDING_BYTES_MIN: usize = 4 << 10;
const PADDED_BYTES_MAX: usize = 1 << 20;
/// Framing seldom has so many needed bytes in a row.
const STRETCH_BYTES_MIN: usize = 6;
/// A request that cannot be overwritten has such a stretch among so many of its last bytes.
const STRETCH_TO_END_BYTES_MAX: usize = 128;
/// Once every read is accounted for, the remaining steps get one such share of the time that is left.
const POLISHING_SHARES: u32 = 50;
/// A fault that has been found earns this much more time, since nothing is reported until its reads are overwritten.
pub(super) const OVERWRITING_TIME: Duration = Duration::from_secs(60);
/// The next report waits for a search among [`Clients::Last`], so that gets only one such share of the time that is left.
const HASTY_OVERWRITING_SHARES: u32 = 10;

fn without(kept: &[usize], events: &[usize]) -> Kept {
    let gone = BTreeSet::from_iter(events);
    kept.iter().copied().filter(|it| !gone.contains(it)).collect()
}

fn cut_at_seams(read: &Bytes, seams: &[usize]) -> Vec<Bytes> {
    let mut rest = read.clone();
    let fragments = Vec::from_iter(seams.iter().map(|length| rest.split_to(*length)));
    if seams.is_empty() { vec![rest] } else { fragments }
}

/// Says whether a line can go only with the next. It is given those two, and the one after them.
type GoesOn = fn([Option<&[u8]>; 3]) -> bool;

/// An empty line ends a request of HTTP's.
fn is_in_paragraph([line, ..]: [Option<&[u8]>; 3]) -> bool {
    line != Some(b"")
}

/// A line that gives the next one's length goes with it, and with the one before if it says nothing else.
fn is_in_record([line, next, third]: [Option<&[u8]>; 3]) -> bool {
    let gives_length = |it: Option<&[u8]>, next| {
        it.zip(next).is_some_and(|(it, next)| length_in(it, next).is_some())
    };
    gives_length(line, next)
        || (gives_length(next, third) && next.is_some_and(|it| !it.contains(&b' ')))
}

/// Gathers the lines of each read that has several parts.
fn gather_lines(draft: &Draft, kept: &[usize], goes_on: GoesOn) -> Vec<Kept> {
    let reads = kept.chunk_by(|at, next| draft.sends[*at] == draft.sends[*next]);
    let parts = reads.map(|read| {
        let line = |nth: usize| draft.input(*read.get(nth)?)?.strip_suffix(b"\r\n");
        let mut ends = (0..).map(|nth| !goes_on([nth, nth + 1, nth + 2].map(line)));
        Vec::from_iter(read.split_inclusive(|_| ends.next() == Some(true)).map(<[_]>::to_vec))
    });
    parts.filter(|it| it.len() > 1).flatten().collect()
}

impl Search<'_> {
    pub(super) fn thin(mut self, mut kept: Kept) -> Result<Transcript, GaveUp> {
        const STAGES: [Stage; 5] = [
            |it, kept| it.drop_events(kept),
            |it, kept| it.drop_lines(kept, false),
            |it, kept| it.overwrite(kept),
            |it, kept| it.drop_fragments(kept),
            |it, kept| it.drop_silent_requests(kept),
        ];
        self.lead(&mut kept, &STAGES)?;
        Ok(self.draft.transcript(&kept).0)
    }

    fn drop_events(&mut self, kept: &mut Kept) -> Result<(), GaveUp> {
        self.drop_parts(kept, Self::clients)?;
        let clock = std::mem::take(&mut self.draft.clock);
        if clock != self.draft.clock && !self.reproduces(kept, Expected::All)? {
            self.draft.clock = clock;
        }
        // A server may take a request in dozens of reads, and a replay waits for it after each.
        let answered = self.shown.answered.clone();
        self.join_reads(kept, JOINED_READS_MIN, |it| it.join_unanswered(kept, &answered))?;
        for step in [Self::overwrite_words, Self::mask] {
            if self.has_many_secrets(kept) {
                self.optionally(|search| step(search, kept));
            }
        }
        self.drop_reads(kept)?;

        let (now, deadline, before) = (Instant::now(), self.deadline, self.changes);
        let left = deadline.saturating_duration_since(now);
        self.deadline = now + left / POLISHING_SHARES;
        self.optionally(|search| search.drop_parts(kept, Self::pauses));
        // A server may read a request's length apart from its body.
        for skipped in 0..2 {
            self.optionally(|search| search.drop_parts(kept, |it, kept| it.pairs(kept, skipped)));
        }
        self.deadline = match self.clients {
            Clients::Last => now + left / HASTY_OVERWRITING_SHARES,
            Clients::Any => deadline + OVERWRITING_TIME,
        };
        if self.changes != before {
            self.drop_reads(kept)?;
        }
        // A word can be overwritten only together with its copies, so none may be left in two halves.
        self.join_reads(kept, 1, |it| it.join_cut_text(kept))?;
        self.draft.note_seams(kept);
        self.hasten(kept)
    }

    /// A part that had to stay may have been needed only by one that went later, so this repeats.
    fn drop_reads(&mut self, kept: &mut Kept) -> Result<(), GaveUp> {
        let mut before = usize::MAX;
        while kept.len() < std::mem::replace(&mut before, kept.len()) {
            self.drop_parts(kept, Self::requests_with_replies)?;
            self.drop_requests_with_other_replies(kept)?;
            self.drop_parts(kept, Self::single_events)?;
            self.drop_parts(kept, Self::clients)?;
        }
        Ok(())
    }

    /// Plays some reads as one, if that saves so many and the fault allows. Each can still be dropped by itself.
    fn join_reads(
        &mut self,
        kept: &[usize],
        saved_min: usize,
        join: impl FnOnce(&mut Draft),
    ) -> Result<(), GaveUp> {
        let (sends, before) = (self.draft.sends.clone(), self.trial(kept).positions.len());
        let shown = self.shown.clone();
        join(&mut self.draft);
        let saves_enough = self.trial(kept).positions.len() + saved_min <= before;
        if !(saves_enough
            && self.reproduces(kept, Expected::All)?
            && self.shown.overrun_bytes >= shown.overrun_bytes)
        {
            (self.draft.sends, self.shown) = (sends, shown);
        }
        Ok(())
    }

    /// Most of the remaining replays lack the fault. If that comes before the clients leave, they need not wait for it.
    /// Among several senders they do, since a word that only speeds the fault may be a victim's.
    fn hasten(&mut self, kept: &[usize]) -> Result<(), GaveUp> {
        if self.has_several_senders(kept) {
            return Ok(());
        }
        let before = self.shown.clone();
        self.ending = Ending::Abrupt;
        if !self.reproduces(kept, Expected::All)? || self.shown.overrun_bytes < before.overrun_bytes
        {
            (self.ending, self.shown) = (Ending::Usual, before);
        }
        Ok(())
    }

    /// Runs a step that leaves a transcript with the fault wherever it stops.
    pub(super) fn optionally(&mut self, step: impl FnOnce(&mut Self) -> Result<(), GaveUp>) {
        self.optional_trials = Some(OPTIONAL_REPLAYS_MAX);
        _ = step(self);
        self.optional_trials = None;
    }

    fn drop_parts(
        &mut self,
        kept: &mut Kept,
        divide: impl Fn(&Self, &[usize]) -> Vec<Kept>,
    ) -> Result<(), GaveUp> {
        let mut parts = divide(self, kept);
        // An attack may need most of its padding, and to find how much takes many slow trials.
        let is_padding = |at: &usize| {
            self.draft.input(*at).is_some_and(|it| it.len() >= PADDING_BYTES_MIN && is_filler(it))
        };
        if parts.iter().any(|it| it.iter().all(is_padding)) && self.may_keep_padding(kept) {
            parts.retain(|it| !it.iter().all(is_padding));
        }
        // Most faults need only the last part.
        let first = match parts.len() {
            count @ ..=2 => even_groups(count),
            count => vec![Vec::from_iter(0..count - 1), vec![count - 1]],
        };
        self.drop_from(first, kept, &parts)
    }

    fn drop_from(
        &mut self,
        first: Vec<Group>,
        kept: &mut Kept,
        parts: &[Kept],
    ) -> Result<(), GaveUp> {
        let spare = |_: &Draft, version: &mut Version, some: &[usize]| {
            let events = some.iter().flat_map(|nth| &parts[*nth]).copied();
            version.kept = without(&version.kept, &Vec::from_iter(events));
        };
        self.rounds(first, kept, Parts::Events(&self.secrets(parts)), &spare).map(drop)
    }

    /// Padding gives away nothing, so it need go only if other hosts would find it too large or too slow.
    fn may_keep_padding(&self, kept: &[usize]) -> bool {
        let transcript = self.trial(kept).transcript;
        transcript.encode().len() <= PADDED_BYTES_MAX && self.replays.is_quick_enough(&transcript)
    }

    fn secrets(&self, parts: &[Kept]) -> Vec<Vec<Bytes>> {
        let secret = |at: &usize| match &self.draft.events[*at] {
            Event::Random { bytes } => Some(bytes.clone()),
            Event::Pause { ns } => Some(Bytes::copy_from_slice(&ns.to_le_bytes())),
            _ => self.draft.input(*at).filter(|_| !self.masked.contains(at)).cloned(),
        };
        parts.iter().map(|part| part.iter().filter_map(secret).collect()).collect()
    }

    /// Takes some events out of `kept` if the fault comes without them.
    fn try_without(&mut self, kept: &mut Kept, events: &[usize]) -> Result<bool, GaveUp> {
        let rest = without(kept, events);
        let reproduces = self.reproduces(&rest, Expected::None)?;
        if reproduces {
            *kept = rest;
        }
        Ok(reproduces)
    }

    /// What a back end says goes with the client whose event it follows, or the next client would get that reply.
    fn clients(&self, kept: &[usize]) -> Vec<Kept> {
        let (mut parts, mut client) = (BTreeMap::<_, Kept>::new(), None);
        for &at in kept {
            let owner = self.draft.owners[at];
            client = Some(owner).filter(|it| it.is_client()).or(client);
            let is_reply = owner.is_back_end() && !self.draft.opens(at);
            parts.entry(client.filter(|_| is_reply).unwrap_or(owner)).or_default().push(at);
        }
        let time = parts.remove(&Owner::Nobody);
        let mut parts = Vec::from_iter(parts.into_values());
        parts.sort_by_key(|events| events.last().copied());
        time.into_iter().chain(parts).collect()
    }

    /// A server may take one request in dozens of reads, so those with no answer or pause between them go as one.
    fn requests_with_replies(&self, kept: &[usize]) -> Vec<Kept> {
        let goes_on = |at: &usize, next: &usize| {
            self.draft.owners[*next].is_back_end()
                || matches!(self.draft.events[*next], Event::Random { .. })
                || (self.draft.runs_on(*at, *next) && !self.shown.answered.contains(at))
        };
        self.droppable(kept).chunk_by(goes_on).map(<[_]>::to_vec).collect()
    }

    fn droppable(&self, kept: &[usize]) -> Kept {
        kept.iter()
            .copied()
            .filter(|at| !self.draft.opens(*at) && !self.draft.is_pause(*at))
            .collect()
    }

    /// The pieces of a request that was read piecemeal are tried later, once most are stand-ins.
    fn single_events(&self, kept: &[usize]) -> Vec<Kept> {
        let pieces = Vec::from_iter(self.draft.piecemeal(kept).flatten().copied());
        self.droppable(&without(kept, &pieces)).into_iter().map(|at| vec![at]).collect()
    }

    fn pairs(&self, kept: &[usize], skipped: usize) -> Vec<Kept> {
        let events = self.single_events(kept).concat();
        events.windows(2).skip(skipped).step_by(2).map(<[_]>::to_vec).collect()
    }

    /// Pauses that have become neighbours are played as one, so they go or stay as one.
    fn pauses(&self, kept: &[usize]) -> Vec<Kept> {
        let runs = kept.split(|at| !self.draft.is_pause(*at));
        runs.filter(|run| !run.is_empty()).map(<[_]>::to_vec).collect()
    }

    /// A request's reply may come after a greeting, or after other threads' requests and replies.
    fn drop_requests_with_other_replies(&mut self, kept: &mut Kept) -> Result<(), GaveUp> {
        let mut requests = self.requests_with_replies(kept);
        requests.iter_mut().for_each(|it| it.retain(|at| self.draft.owners[*at].is_client()));
        let mut known = HashSet::from([Vec::new()]);
        'requests: for (request, secret) in requests.iter().zip(self.secrets(&requests)) {
            if known.contains(&secret) {
                continue;
            }
            let draft = &self.draft;
            let is_reply = |at: &usize| {
                *at > request[0] && draft.owners[*at].is_back_end() && !draft.opens(*at)
            };
            let replies = Vec::from_iter(kept.iter().copied().filter(is_reply));
            let is_one_reply = |at: &usize, next: &usize| {
                !draft.owners[*at..*next].iter().any(|it| it.is_client())
            };
            let rests =
                replies.chunk_by(is_one_reply).flat_map(|it| (0..it.len()).map(|at| &it[at..]));
            for reply in Vec::from_iter(rests.take(CALLERS_MAX).flat_map(|it| [it, &it[..1]])) {
                if self.try_without(kept, &[request, reply].concat())? {
                    continue 'requests;
                }
            }
            known.insert(secret);
        }
        Ok(())
    }

    fn unmasked_reads(&self, kept: &[usize]) -> impl Iterator<Item = (usize, &Bytes)> {
        let unmasked = kept.iter().filter(|at| !self.masked.contains(at));
        unmasked.filter_map(|at| Some((*at, self.draft.input(*at)?)))
    }

    fn has_many_secrets(&self, kept: &[usize]) -> bool {
        let different: HashSet<_> = self.unmasked_reads(kept).map(|it| it.1).collect();
        different.len() > UNMASKED_READS_MAX
    }

    fn mask(&mut self, kept: &[usize]) -> Result<(), GaveUp> {
        let (positions, reads): (Vec<_>, Vec<_>) = self.unmasked_reads(kept).unzip();
        // The last read is the attack's. Headers come first, so padding is likelier at the end.
        let others = positions.into_iter().zip(stand_ins(&reads)).rev().skip(1);
        self.replace_reads(kept, &Vec::from_iter(others))
    }

    /// One read may hold several requests, or a request with a password that the fault does not need.
    /// Reads that came piecemeal are left whole, unless they `are_overwritten` by now.
    fn drop_lines(&mut self, kept: &mut Kept, are_overwritten: bool) -> Result<(), GaveUp> {
        self.draft.recut(kept, |read, seams| {
            let mut cuts = 0..if seams.is_empty() || are_overwritten {
                OPTIONAL_REPLAYS_MAX.pow(2)
            } else {
                0
            };
            let ends_line = |byte: &u8| *byte == b'\n' && cuts.next().is_some();
            read.split_inclusive(ends_line).map(|it| read.slice_ref(it)).collect()
        });
        self.masked.clear();
        let divide =
            |goes_on| move |it: &Self, kept: &[usize]| gather_lines(&it.draft, kept, goes_on);
        self.optionally(|search| search.drop_parts(kept, divide(is_in_paragraph as GoesOn)));
        self.optionally(|search| {
            let mut before = usize::MAX;
            while kept.len() < std::mem::replace(&mut before, kept.len()) {
                search.drop_parts(kept, divide(is_in_record))?;
            }
            Ok(())
        });
        Ok(())
    }

    /// Tries without the reads of binary data that came piecemeal, alone and in pairs, as a header and a body. Most hold
    /// only stand-ins by now, or equal another, and so need no trial.
    fn drop_fragments(&mut self, kept: &mut Kept) -> Result<(), GaveUp> {
        if self.draft.seams.is_empty() {
            return Ok(());
        }
        while !self.draft.seams.is_empty() {
            self.draft.recut(kept, cut_at_seams);
            let before = self.changes;
            self.drop_first_fragments(kept)?;
            while self.drop_some_fragments(kept)? {}
            if self.changes != before {
                self.draft.note_seams(kept);
                self.overwrite(kept)?;
            }
        }
        let before = self.changes;
        self.drop_lines(kept, true)?;
        if self.changes != before {
            return self.overwrite(kept);
        }
        // The refusals' places are those of whole reads.
        self.draft.recut(kept, |read, _| vec![read.clone()]);
        Ok(())
    }

    fn drop_silent_requests(&mut self, kept: &mut Kept) -> Result<(), GaveUp> {
        loop {
            self.find_silent_ends(kept)?;
            self.draft.recut(kept, cut_at_seams);
            let before = self.changes;
            while self.drop_some_fragments(kept)? {}
            if self.changes == before {
                return Ok(());
            }
            self.overwrite(kept)?;
        }
    }

    /// A long stretch that could not be overwritten may be another client's request, with a checksum and no reply. Nothing
    /// says where that ends, so this tries without all that comes before each fragment near it.
    fn drop_first_fragments(&mut self, kept: &mut Kept) -> Result<(), GaveUp> {
        let draft = &self.draft;
        let ends_near_stretch = |reads: &&[usize]| {
            let tail = reads.iter().flat_map(|at| draft.input(*at)).flat_map(|it| &it[..]).rev();
            let tail = Vec::from_iter(tail.copied().take(STRETCH_TO_END_BYTES_MAX));
            tail.split(|it| is_made_up(&[*it])).any(|it| it.len() >= STRETCH_BYTES_MIN)
        };
        let requests = kept.chunk_by(|one, next| draft.sends[*one] == draft.sends[*next]);
        let starts = requests.flat_map(|it| (1..it.len()).map(|end| &it[..end]));
        let parts =
            Vec::from_iter(starts.filter(ends_near_stretch).take(STARTS_MAX).map(<[_]>::to_vec));
        self.drop_from(each_alone(parts.len()), kept, &parts)
    }

    fn drop_some_fragments(&mut self, kept: &mut Kept) -> Result<bool, GaveUp> {
        let (draft, mut seen) = (&self.draft, HashSet::new());
        let requests = kept.chunk_by(|one, next| draft.sends[*one] == draft.sends[*next]);
        let parts =
            requests.filter(|it| it.len() > 1).flat_map(|it| it.windows(1).chain(it.windows(2)));
        let may_tell = |part: &&[usize]| {
            let bytes = Vec::from_iter(part.iter().flat_map(|at| draft.contents(*at)));
            (part.len() == 1 || bytes.len() >= SECRET_BYTES_MIN)
                && !is_made_up(&bytes)
                && seen.insert(bytes)
        };
        let parts = Vec::from_iter(parts.filter(may_tell).map(<[_]>::to_vec));
        let before = self.changes;
        self.drop_from(each_alone(parts.len()), kept, &parts)?;
        Ok(self.changes != before)
    }
}
