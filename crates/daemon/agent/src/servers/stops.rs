//! The latest records of the attacks that this host's servers have stopped. Each start of the agent numbers
//! its own from 0. They are copied to `data/stops`, with no sync, and do without that file if it is damaged.
//! The newest go to its [`latest`] copy at once.
//!
//! A server counts a stopped fault first, and how it was contained afterwards. So a record stays open for
//! a moment, and operators get it only once it is closed.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cordon_host::{Containment, Harm, HarmKind, Stop};
use cordon_ledger::{BuildId, Time};
use cordon_native::BugName;

use crate::files::replace::replace;
use crate::files::{hashed, latest};
use crate::guard::lanes::Lane;
use crate::locks::lock_mutex;
use crate::servers::limits::{
    STOP_OPEN_FOR, STOPS_FILE_BYTES_MAX, STOPS_KEPT_MAX, STOPS_LATEST_MIN, STOPS_SAVED_AFTER,
};
use crate::shared::Agent;

/// A server's number on this host, and its fault.
type Origin = (u64, BugName);
/// When the agent that made a record started, and the record's number.
type Id = (u64, u64);

struct Kept {
    id: Id,
    closes: Time,
    origin: Option<Origin>,
    stop: Stop,
}

pub(crate) struct Stops {
    file: PathBuf,
    next: Id,
    kept: VecDeque<Kept>,
    /// The last record in `file`.
    last_saved: Option<Id>,
    /// The harms whose records a flood has pushed out, each with the date of its latest.
    dropped_harms: Harms,
}

type Harms = BTreeMap<(BuildId, HarmKind), (u64, Harm)>;

fn add_harm(harms: &mut Harms, stop: &Stop) {
    let Some((detail, kind)) = stop.detail.as_ref().and_then(|it| Some((it, it.harm()?))) else {
        return;
    };
    let none = Harm { service: stop.service, kind, count: 0, function: None };
    let (latest_us, harm) = harms.entry((stop.service, kind)).or_insert((0, none));
    *latest_us = stop.at_us;
    harm.count = harm.count.saturating_add(stop.count);
    harm.function = detail.function.clone().or(harm.function.take());
}

/// Saves the records a moment after each new one or failed attempt, until the process ends.
pub(super) async fn keep_saving(agent: Arc<Agent>) {
    let lane = Lane::new(1);
    loop {
        agent.servers.has_new_stop.notified().await;
        tokio::time::sleep(STOPS_SAVED_AFTER).await;
        let shared = agent.clone();
        // A failing disk has its own alert, and the log has had a line for each record.
        if let Some(Err(_)) = lane.turn().await.run(move || save(&shared)).await {
            agent.servers.has_new_stop.notify_one();
        }
    }
}

pub(super) async fn keep_latest(agent: Arc<Agent>) {
    let shared = agent.clone();
    let write = move || {
        let newest = lock_mutex(&shared.servers.stops).latest();
        newest.map_or(Ok(()), |(file, bytes)| latest::write(&file, &bytes))
    };
    latest::keep_writing(&agent.servers.stops_changed, write).await
}

/// Adds what `latest` has beyond the `saved` records. Either may be the newer.
fn merge(mut saved: Vec<(Id, Stop)>, latest: Vec<(Id, Stop)>) -> Vec<(Id, Stop)> {
    let progress = |it: &Stop| (it.count, it.detail.as_ref().map(|it| it.contained));
    let follows = |last: Id| match &latest[..] {
        [(first, _), ..] if latest.len() == STOPS_KEPT_MAX && *first > last => true,
        latest => latest.iter().any(|it| it.0 == last),
    };
    if saved.last().is_none_or(|last| follows(last.0)) {
        for (id, stop) in latest {
            match saved.iter_mut().rfind(|it| it.0 == id) {
                Some(old) if progress(&old.1) < progress(&stop) => old.1 = stop,
                Some(_) => {}
                None => saved.push((id, stop)),
            }
        }
    }
    saved
}

pub(crate) fn save(agent: &Agent) -> io::Result<()> {
    let _alone = lock_mutex(&agent.servers.saving_stops);
    let stops = lock_mutex(&agent.servers.stops);
    let (Some((file, bytes)), last) = (stops.to_save(), stops.kept.back().map(|it| it.id)) else {
        return Ok(());
    };
    drop(stops);
    replace(&file, &[&bytes], false)?;
    lock_mutex(&agent.servers.stops).last_saved = last;
    Ok(())
}

impl Stops {
    /// Begins with the records that earlier agents left in `file`.
    pub(super) fn load(file: PathBuf, started_us: u64) -> Self {
        let read = |path: &Path| hashed::read(path, STOPS_FILE_BYTES_MAX).unwrap_or_default();
        let saved: Vec<(Id, Stop)> = read(&file);
        let last_saved = saved.last().map(|it| it.0);
        let saved = merge(saved, read(&latest::path(&file)));
        let dropped = saved.len().saturating_sub(STOPS_KEPT_MAX);
        let closed = |(id, stop)| Kept { id, closes: Time::ZERO, origin: None, stop };
        let kept = saved.into_iter().skip(dropped).map(closed).collect();
        Self { file, next: (started_us, 0), kept, last_saved, dropped_harms: Harms::new() }
    }

    fn to_save(&self) -> Option<(PathBuf, Vec<u8>)> {
        self.newest(STOPS_KEPT_MAX)
    }

    /// It reaches back to the last saved record, by which [`merge`] knows it to be the newer.
    fn latest(&self) -> Option<(PathBuf, Vec<u8>)> {
        let unsaved = self.kept.iter().rev().take_while(|it| Some(it.id) != self.last_saved);
        self.newest(STOPS_LATEST_MIN.max(unsaved.count() + 1))
    }

    fn newest(&self, count: usize) -> Option<(PathBuf, Vec<u8>)> {
        (self.next.1 > 0).then(|| {
            let newest = self.kept.range(self.kept.len().saturating_sub(count)..);
            let records = Vec::from_iter(newest.map(|it| (it.id, &it.stop)));
            (self.file.clone(), hashed::to_bytes(&records))
        })
    }

    /// A record with no `origin` is of a flood, and joins any like record that is open.
    pub(super) fn add(&mut self, now: Time, origin: Option<Origin>, stop: Stop) {
        let sums_up = |it: &&mut Kept| {
            it.origin.is_none()
                && (it.stop.service, &it.stop.detail) == (stop.service, &stop.detail)
        };
        if origin.is_none()
            && let Some(summary) = self.open(now).find(sums_up)
        {
            summary.stop.count = summary.stop.count.saturating_add(stop.count);
            return;
        }
        if self.kept.len() == STOPS_KEPT_MAX
            && let Some(oldest) = self.kept.pop_front()
        {
            let since_us = stop.at_us.saturating_sub(Harm::COUNTS_FOR_US);
            add_harm(&mut self.dropped_harms, &oldest.stop);
            self.dropped_harms.retain(|_, it| it.0 >= since_us);
        }
        self.kept.push_back(Kept { id: self.next, closes: now + STOP_OPEN_FOR, origin, stop });
        self.next.1 += 1;
    }

    pub(super) fn contain(&mut self, now: Time, origin: Origin, how: Containment) {
        let same = self.open(now).filter(|it| it.origin == Some(origin));
        for (age, detail) in same.filter_map(|it| it.stop.detail.as_mut()).enumerate() {
            if age == 0 || detail.contained.is_none() {
                detail.contained = detail.contained.max(Some(how));
            }
        }
    }

    pub(super) fn awaits_containment(&mut self, now: Time, origin: Origin) -> bool {
        let newest = self.open(now).find(|it| it.origin == Some(origin));
        newest.and_then(|it| it.stop.detail.as_ref()).is_some_and(|it| it.contained.is_none())
    }

    /// The open records, newest first.
    fn open(&mut self, now: Time) -> impl Iterator<Item = &mut Kept> {
        self.kept.iter_mut().rev().take_while(move |it| it.closes > now)
    }

    /// Sums up the harms from this date on.
    pub(super) fn harms_since(&self, since_us: u64) -> Vec<Harm> {
        let mut harms = self.dropped_harms.clone();
        harms.retain(|_, it| it.0 >= since_us);
        let recent = self.kept.iter().filter(|it| it.stop.at_us >= since_us);
        recent.for_each(|it| add_harm(&mut harms, &it.stop));
        // The newest builds matter most.
        harms.into_values().rev().take(Harm::LIST_MAX).map(|it| it.1).collect()
    }

    /// How many records have been closed since the agent started.
    pub fn closed(&self, now: Time) -> u64 {
        self.next.1 - self.kept.iter().rev().take_while(|it| it.closes > now).count() as u64
    }

    /// The first record of the agents that came after this one. The clock may have gone back between them.
    pub fn first_after(&self, started_us: u64) -> Option<Id> {
        let mut ids = self.kept.iter().map(|it| it.id);
        match ids.clone().rposition(|id| id.0 == started_us) {
            Some(last) => ids.nth(last + 1),
            None => ids.find(|id| id.0 > started_us),
        }
    }

    /// One agent's closed records from `first` on, or none if that one has been dropped.
    pub fn page(&self, now: Time, first: Id) -> Vec<Stop> {
        let from_first = self.kept.iter().skip_while(|it| it.id != first);
        let closed = from_first.take_while(|it| it.id.0 == first.0 && it.closes <= now);
        closed.take(Stop::PAGE_MAX).map(|it| it.stop.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use cordon_host::StopDetail;

    use super::*;

    fn flood(count: u32) -> Stop {
        Stop { at_us: 0, service: BuildId(0), count, detail: None }
    }

    #[test]
    fn a_flood_is_summed_up_and_only_the_latest_records_are_kept() {
        let (mut stops, records) = (Stops::load(PathBuf::new(), 7), STOPS_KEPT_MAX as u32 + 1);
        for now in (0..records).flat_map(|it| [it * STOP_OPEN_FOR; 3]) {
            stops.add(now, None, flood(2));
        }
        let (end, last) = (records * STOP_OPEN_FOR, u64::from(records) - 1);
        assert_eq!([end - STOP_OPEN_FOR, end].map(|now| stops.closed(now)), [last, last + 1]);
        let counts = |first| Vec::from_iter(stops.page(end, (7, first)).iter().map(|it| it.count));
        assert_eq!([0, 1, last, u64::MAX].map(counts), [&[][..], &[6; Stop::PAGE_MAX], &[6], &[]]);
    }

    #[test]
    fn a_flood_does_not_hide_a_crash_within_its_hour() {
        let mut stops = Stops::load(PathBuf::new(), 7);
        let detail = Some(StopDetail::of_crash(BuildId(0)));
        stops.add(Time::ZERO, None, Stop { at_us: 5, detail, ..flood(2) });
        (1..=STOPS_KEPT_MAX as u32).for_each(|it| stops.add(it * STOP_OPEN_FOR, None, flood(1)));
        let counts =
            |since_us| Vec::from_iter(stops.harms_since(since_us).iter().map(|it| it.count));
        assert_eq!([5, 6].map(counts), [vec![2], vec![]]);
    }

    #[test]
    fn a_killed_agent_s_newest_records_come_from_whichever_file_has_more() {
        let records =
            |counts: &[u32]| Vec::from_iter((0..).zip(counts).map(|(n, &it)| ((7, n), flood(it))));
        for (old, new) in [(&[][..], &[1][..]), (&[1, 2], &[1, 3]), (&[1, 2], &[1, 3, 4])] {
            assert_eq!(merge(records(old), records(new)), records(new));
            assert_eq!(merge(records(new), records(old)), records(new));
        }
    }

    #[test]
    fn a_killed_agent_keeps_a_burst_that_came_after_its_last_save() {
        for burst in [1, STOPS_LATEST_MIN, STOPS_KEPT_MAX + 1] {
            let folder = tempfile::tempdir().unwrap();
            let mut stops = Stops::load(folder.path().join("stops"), 7);
            stops.add(Time::ZERO, None, flood(1));
            let (file, bytes) = stops.to_save().unwrap();
            std::fs::write(&file, bytes).unwrap();

            let mut stops = Stops::load(file.clone(), 8);
            (0..burst as u32).for_each(|it| stops.add(it * STOP_OPEN_FOR, None, flood(1)));
            latest::write(&file, &stops.latest().unwrap().1).unwrap();
            let ids = |stops: &Stops| Vec::from_iter(stops.kept.iter().map(|it| it.id));
            assert!(ids(&Stops::load(file, 9)) == ids(&stops), "a burst of {burst} is lost");
        }
    }

    #[test]
    fn records_keep_their_ids_through_a_restart_unless_their_file_is_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let mut stops = Stops::load(folder.path().join("stops"), 7);
        stops.add(Time::ZERO, None, flood(1));
        let (file, bytes) = stops.to_save().unwrap();
        std::fs::write(&file, &bytes).unwrap();

        let mut stops = Stops::load(file.clone(), 8);
        stops.add(Time::ZERO, None, flood(2));
        assert_eq!([Time::ZERO, STOP_OPEN_FOR].map(|now| stops.closed(now)), [0, 1]);
        let pages = [7, 8].map(|started_us| stops.page(STOP_OPEN_FOR, (started_us, 0)));
        assert_eq!(pages, [[flood(1)], [flood(2)]]);

        for at in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[at] ^= 2;
            for damaged in [&flipped, &bytes[..at]] {
                std::fs::write(&file, damaged).unwrap();
                assert!(Stops::load(file.clone(), 9).kept.is_empty());
            }
        }
        assert!(Stops::load("/dev/zero".into(), 9).kept.is_empty());
    }
}
