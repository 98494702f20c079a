//! Finds the seats that show their prevotes to only some members, so that the rounds can go on without them.
//!
//! Such seats can split any rule that counts prevotes, and the few members that see those votes cannot tell. So each
//! ballot names the seats whose prevotes its sender has missed, and a seat that f+1 members name is *suspect*. Its
//! prevotes then count only towards polkas, and it is not awaited or followed. Traitors that all hide at once are thus
//! all found at once.
//!
//! One correct member's lost packet and the traitors can make a correct seat suspect. That affects only what is
//! proposed, and nobody is suspect in a late round.

use cordon_ledger::{Committee, Seat};

#[derive(Default)]
pub(crate) struct Suspects {
    /// The bitmap in each seat's latest ballot.
    missed: Vec<u128>,
    suspects: u128,
}

impl Suspects {
    pub fn on_missed(&mut self, committee: &Committee, by: Seat, missed: u128) {
        self.missed.resize(committee.size(), 0);
        if std::mem::replace(&mut self.missed[by.index()], missed) != missed {
            let times_named =
                |seat: &Seat| self.missed.iter().filter(|&it| it >> seat.0 & 1 == 1).count();
            let suspects =
                committee.seats().filter(|it| times_named(it) >= committee.weak_quorum());
            self.suspects = suspects.map(|seat| 1 << seat.0).sum();
            // More than f cannot all be traitors, so the network must be at fault.
            if self.suspects.count_ones() as usize >= committee.weak_quorum() {
                self.suspects = 0;
            }
        }
    }

    pub fn include(&self, seat: Seat) -> bool {
        self.suspects >> seat.0 & 1 == 1
    }
}
