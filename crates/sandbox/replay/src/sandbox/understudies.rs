//! Answers a worker as its back ends did in a [rehearsal](crate::rehearsal), wherever its transcript does not.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use cordon_native::{Event, Transcript};

use crate::rehearsal::BackEnd;

/// A worker that asks for ever is soon left waiting.
const ANSWERS_MAX: usize = 1024;

#[derive(Default)]
pub struct Understudies {
    pub back_ends: Arc<[BackEnd]>,
    /// The back end of each connection that they answer, and whether it has greeted.
    parts: BTreeMap<u32, (usize, bool)>,
    dials: u16,
    answers: usize,
}

impl Understudies {
    /// Returns the number of a new connection to the `nth` back end.
    pub fn dialled(&mut self, nth: usize, has_greeted: bool) -> u32 {
        let number = Event::FIRST_OF_START_UP + u32::from(self.dials);
        self.dials = self.dials.wrapping_add(1);
        self.parts.insert(number, (nth, has_greeted));
        number
    }

    /// Leaves to the transcript those connections of start-up on which it says anything.
    pub fn give_way(&mut self, transcript: &Transcript) {
        let speaker = |it: &Event| {
            if let Event::Data { connection, .. } = it { Some(*connection) } else { None }
        };
        let speakers = BTreeSet::from_iter(transcript.events.iter().filter_map(speaker));
        self.parts.retain(|number, _| !speakers.contains(number));
    }

    /// What to send next, if this is one of their connections. It takes the `question` that it answers.
    pub fn next(&mut self, number: u32, question: &mut Vec<u8>) -> Option<Bytes> {
        let (nth, has_greeted) =
            self.parts.get_mut(&number).filter(|_| self.answers < ANSWERS_MAX)?;
        let back_end = self.back_ends.get(*nth)?;
        let greeting = back_end.answer(&[]).filter(|_| !std::mem::replace(has_greeted, true));
        let answer = match greeting {
            None if question.is_empty() => None,
            None => back_end.answer(&std::mem::take(question)),
            greeting => greeting,
        };
        self.answers += usize::from(answer.is_some());
        answer.map(Bytes::copy_from_slice)
    }
}
