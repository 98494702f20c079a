//! Reads what `runtime/checks/clues.h` has noted, to find who else could answer for an overrun.

use super::access::Access;
use super::memory::{Clue, Memory, Object};
use super::trip::{Clues, Kind};
use crate::layout::{BUFFERS, HEAP_END, MOVES, SCRATCH, SLOT_SHIFT, given, label};

/// How many of the innermost buffers are looked at.
const BUFFERS_SEEN: u32 = 32;
/// How far a reader may look beyond its cursor, and how far from its end a string may stop.
const NEAR_BYTES: u64 = 256;

impl Clues {
    pub fn find(memory: &mut Memory, base: u64, object: &Object, access: &Access) -> Clues {
        let (state, write) = (memory.state(), access.writes());
        let mut end = End { pointer: object.start.wrapping_add(object.size), searched: 0 };
        let unterminated = !write
            && access.reach(object.size) == (Kind::Overrun, 1)
            && !end.terminates(memory, object.size);
        let mut clues = Clues { unterminated, ..Clues::default() };
        for depth in (0..state.given).rev().take(BUFFERS_SEEN as usize) {
            let buffer = memory.clue(MOVES + u64::from(depth) % BUFFERS);
            if buffer.value >> SLOT_SHIFT == base >> SLOT_SHIFT
                && knew_the_end(memory, &buffer, object, &mut end, write && access.offset >= 0)
            {
                clues.given = buffer.site & label::SITE_MASK;
                clues.obedient = buffer.site & given::OBEDIENT != 0;
                break;
            }
        }
        if object.label & label::REQUEST != 0 && !write {
            let moves = (0..state.moved).rev().take(MOVES as usize);
            let moves = moves.map(|count| memory.clue(u64::from(count) % MOVES));
            // A position counts from the request's start, or from the pointer that it indexes.
            let led_here = |cursor: &Clue| {
                let origins = [object.start.wrapping_neg(), 0, base.wrapping_sub(object.start)];
                origins.map(|origin| cursor.value.wrapping_add(origin)).into_iter().any(|at| {
                    at > object.size && (access.offset as u64).wrapping_sub(at) < NEAR_BYTES
                })
            };
            let first = moves.skip_while(|cursor| !led_here(cursor)).take_while(led_here).last();
            clues.mover = first.map_or(0, |cursor| cursor.site);
        }
        clues
    }
}

/// The end of an object. Every call under way may hold a string that runs to it.
struct End {
    pointer: u64,
    /// This many bytes before it hold no zero, and are not searched again.
    searched: u64,
}

impl End {
    /// Whether the last `size` bytes end as a string would.
    fn terminates(&mut self, memory: &mut Memory, size: u64) -> bool {
        let tail = size.min(NEAR_BYTES);
        if tail <= self.searched {
            return false;
        }
        // A huge block's end can be anywhere, and only this much is wiped between requests.
        let wiped = (SCRATCH.end as u64 + tail..HEAP_END).contains(&u64::from(self.pointer as u32));
        let bytes = memory.at(self.pointer.wrapping_sub(tail), tail).filter(|_| wiped);
        let Some(bytes) = bytes else { return false };
        let found = bytes[..(tail - self.searched) as usize].contains(&0);
        if !found {
            self.searched = tail;
        }
        found
    }
}

/// A length that falls short may count something larger than bytes, unless there is no loop. A
/// string's terminator says nothing of how much room there is to write.
fn knew_the_end(
    memory: &mut Memory,
    buffer: &Clue,
    object: &Object,
    end: &mut End,
    overflows: bool,
) -> bool {
    let Some(room) = object.size.checked_sub(buffer.value.wrapping_sub(object.start)) else {
        return false;
    };
    if buffer.site & given::STRING != 0 {
        return !overflows && end.terminates(memory, room);
    }
    let simple = buffer.site & given::SIMPLE != 0 && !overflows;
    room.checked_sub(buffer.length.into()).is_some_and(|spare| spare <= 1 || simple)
}
