//! What a minimiser's trial has asked for in vain.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use cordon_native::Transcript;

use super::lacks::{BACK_END, Lack, at_least, names_a_thread};
use super::player::lingering;
use super::watch::Watch;
use super::{BENIGN_PROCESSOR, Sandbox};

/// What a real machine might have given a replay: a helper's answer, a system call or a file.
#[derive(Clone, Default)]
pub struct Wants {
    /// Whether it wanted an answer or a call as soon as it had its input. Later on, that may be a timer's doing.
    pub is_prompt: bool,
    /// A hash of each thing's name.
    things: Box<[u64]>,
}

impl Wants {
    pub(super) fn note(&mut self, watch: &Watch) {
        let files = at_least(&watch.heard.lacks, Lack::Asked);
        let files = files.into_iter().filter(|it| !names_a_thread(it));
        let names = files.chain(wants_answer(watch).then_some(BACK_END));
        self.things =
            names.map(|it| BuildHasherDefault::<DefaultHasher>::new().hash_one(it)).collect();
    }

    pub fn go_beyond(&self, usual: &Self) -> bool {
        self.is_prompt || self.things.iter().any(|it| !usual.things.contains(it))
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
