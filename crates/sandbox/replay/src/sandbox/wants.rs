//! What a minimiser's trial has asked for in vain.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use cordon_native::Transcript;

use super::lacks::{BACK_END, Lack, names_a_thread};
use super::player::lingering;
use super::watch::Watch;
use super::{BENIGN_PROCESSOR, Sandbox};

/// A replay with so many misses may have had any other too.
const MISSES_MAX: usize = 128;

/// What a real machine might have given a replay: a helper's answer, a system call or a file.
#[derive(Clone, Default)]
pub struct Wants {
    /// Whether it wanted an answer or a call as soon as it had its input. Later on, that may be a timer's doing.
    pub is_prompt: bool,
    /// A hash of a thing's name for each time that it was missed.
    things: Box<[u64]>,
}

fn hash(name: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(name)
}

/// Adds a miss to those that a replay has had.
pub(super) fn note_miss(misses: &mut Vec<u64>, name: &str, lack: Lack) {
    let counts = lack == Lack::BackEnd || (lack >= Lack::Asked && !names_a_thread(name));
    misses.extend((counts && misses.len() < MISSES_MAX).then(|| hash(name)));
}

impl Wants {
    pub(super) fn note(&mut self, watch: &Watch) {
        let answer = wants_answer(watch).then(|| hash(BACK_END));
        self.things = watch.heard.misses.iter().copied().chain(answer).collect();
    }

    /// Whether it has missed something more often than is `usual`.
    pub fn go_beyond(&self, usual: &Self) -> bool {
        let times = |wants: &Self, thing| wants.things.iter().filter(|it| *it == thing).count();
        self.is_prompt
            || self.things.len() >= MISSES_MAX
            || self.things.iter().any(|it| times(self, it) > times(usual, it))
    }

    pub fn and(&self, other: Self) -> Self {
        Self {
            is_prompt: self.is_prompt || other.is_prompt,
            things: [&self.things[..], &other.things].concat().into(),
        }
    }
}

pub(super) fn wants_answer(watch: &Watch) -> bool {
    watch.heard.lacks.contains_key(BACK_END)
        || watch.heard.has_met_limit()
        || watch.peers.has_open_question()
        || watch.has_called_for_help()
}

impl Sandbox {
    /// What the server's timers want while it has no client.
    pub(crate) fn idle_wants(&self) -> Wants {
        let idle = Transcript { events: lingering().into(), ..Transcript::default() };
        let play = |it: &super::Snapshot| it.replay(&idle, BENIGN_PROCESSOR);
        self.0.with_snapshot(play).map(|it| it.progress.wants).unwrap_or_default()
    }
}
