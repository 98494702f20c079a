//! What a host must remember across a restart about peers whose clocks are ahead of its own.
//!
//! A new link refuses the timestamps from before its start. That covers all that an earlier one accepted,
//! except from such peers. Saving their timestamps would take a write for each datagram. So the host saves
//! how far ahead each has been, rounded up to a power of two, which no peer can change more than 44 times in a run.
//!
//! A crash can come at any moment, so the host must not act on such a peer's message before the note that
//! covers it is durable, or its own clock has passed the message's timestamp.

use std::collections::BTreeMap;

use cordon_ledger::{HostId, Time, decode, encode};
use serde::{Deserialize, Serialize};

use crate::limits::{CLOCK_LEAD_MIN, CORRECTED_TIMESTAMPS, OWN_CEILING_AHEAD, OWN_NOTE_WAIT_MAX};
use crate::own_clock::{Boot, OwnClock, Renewal};
use crate::replay_window::Timestamp;
use crate::{KeyPrefix, Link, prefix, timestamp_of};

/// The note on this host's own clock is saved under this id, which no host has, and the id of the boot.
const OWN: HostId = HostId::provisional(u8::MAX);

/// Each timestamp accepted from a peer was at most `ceiling`, or at most `lead` ahead of this host's clock.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Note {
    ceiling: Timestamp,
    lead: Timestamp,
    /// The version of the notes in which this one last changed.
    #[serde(skip)]
    since: NotesVersion,
}

/// Counts the changes to the notes during this run.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct NotesVersion(u64);

/// A timestamp that a restarted host could accept again. See [`FastClocks::is_safe`].
#[derive(Clone, Copy)]
pub struct Ahead {
    timestamp: Timestamp,
    noted_in: NotesVersion,
}

impl Ahead {
    /// When this host's clock reaches the timestamp.
    pub fn passed_at(self) -> Time {
        Time::from_nanos(self.timestamp)
    }
}

/// There is at most one note for each key that was ever enrolled.
#[derive(Default)]
pub struct FastClocks {
    notes: BTreeMap<(HostId, KeyPrefix), Note>,
    own: OwnClock,
    /// What every message waits for, since the saved note on this host's own clock fell behind.
    own_wait: Option<Ahead>,
    version: NotesVersion,
    saved: NotesVersion,
}

impl FastClocks {
    /// Has the new `links` refuse whatever an earlier run may have accepted. `saved` is the last result of
    /// [`FastClocks::unsaved`], and counts as empty if it is damaged.
    ///
    /// Each lead becomes a ceiling, which lapses once the clock has passed it. So one run with a
    /// wrong clock does not cost a datagram from every peer at each later start.
    pub fn restore(saved: &[u8], boot: Boot, links: &mut [Link]) -> Self {
        let mut notes: BTreeMap<(HostId, KeyPrefix), Note> = decode(saved).unwrap_or_default();
        let own = notes.extract_if(.., |name, _| name.0 == OWN).last();
        let own = own.map(|((_, boot), Note { ceiling, lead, .. })| OwnClock {
            boot,
            ceiling,
            lead,
            reached: 0,
        });
        let own = own.unwrap_or_default().restored(boot);
        for link in links.iter_mut() {
            (link.started, link.earlier_clock) = (link.started.max(own.reached), own.reached);
        }
        let started = links.iter().map(|link| link.started).max().unwrap_or(0);
        let version = NotesVersion((!notes.is_empty()).into());
        notes.retain(|&name, note| {
            let floor = note.ceiling.max(started.saturating_add(note.lead));
            if floor > started {
                links.iter_mut().for_each(|link| _ = link.evicted_floors.insert(name, floor));
            }
            let ceiling = floor.saturating_add(CORRECTED_TIMESTAMPS);
            *note = Note { ceiling, lead: 0, since: version };
            floor > started
        });
        Self { notes, own, own_wait: None, version, saved: NotesVersion::default() }
    }

    /// How far this host's clock is behind what it showed in an earlier run, beyond what a quick reboot explains.
    pub fn set_back_by(&self, now: Time) -> Option<Time> {
        Time::from_nanos(self.own.reached.saturating_sub(OWN_CEILING_AHEAD)).checked_sub(now)
    }

    /// As [`FastClocks::observe`], for this host's own clock. Call it first.
    #[must_use]
    pub fn observe_own(
        &mut self,
        now: Time,
        uptime: Time,
        link: &Link,
        from: HostId,
    ) -> Option<Ahead> {
        if let Some(renewal) =
            self.own.read(now, uptime, link.peers.peek(&from)?.received.highest())
        {
            self.version.0 += 1;
            if renewal == Renewal::Overdue {
                let timestamp = timestamp_of(now).saturating_add(OWN_NOTE_WAIT_MAX);
                self.own_wait = Some(Ahead { timestamp, noted_in: self.version });
            }
        }
        self.own_wait = self.own_wait.filter(|&it| !self.is_safe(now, it));
        self.own_wait
    }

    /// Takes note of `from`, whose datagram `link` has just accepted, if its clock is ahead. If this
    /// returns a value, the message must wait until [`FastClocks::is_safe`] holds for it.
    #[must_use]
    pub fn observe(&mut self, now: Time, link: &Link, from: HostId) -> Option<Ahead> {
        let peer = link.peers.peek(&from)?;
        let timestamp = peer.received.highest();
        let lead = timestamp.checked_sub(timestamp_of(now)).filter(|&lead| lead > 0)?;
        let note = self.notes.entry((from, prefix(peer.key))).or_default();
        if timestamp > note.ceiling && lead > note.lead {
            let rounded = lead.max(CLOCK_LEAD_MIN).checked_next_power_of_two();
            self.version.0 += 1;
            (note.lead, note.since) = (rounded.unwrap_or(Timestamp::MAX), self.version);
        }
        Some(Ahead { timestamp, noted_in: note.since }).filter(|&it| !self.is_safe(now, it))
    }

    /// Whether a host that restarted now would refuse the timestamp.
    pub fn is_safe(&self, now: Time, ahead: Ahead) -> bool {
        ahead.noted_in <= self.saved || ahead.passed_at() <= now
    }

    /// The bytes to save, unless they have been saved, and the version to give to [`FastClocks::on_saved`].
    pub fn unsaved(&self) -> Option<(NotesVersion, Vec<u8>)> {
        (self.version > self.saved).then(|| {
            let (mut notes, OwnClock { boot, ceiling, lead, .. }) = (self.notes.clone(), &self.own);
            notes
                .insert((OWN, *boot), Note { ceiling: *ceiling, lead: *lead, since: self.version });
            (self.version, encode(&notes))
        })
    }

    pub fn on_saved(&mut self, version: NotesVersion) {
        self.saved = version;
    }
}
