//! How one committee becomes the next.
//!
//! A draw or a replacement nominates hosts. Each nominee, once caught up, accepts with a fresh
//! key. The block that fills the last seat is the handover: the old committee certifies it, and
//! the new one certifies the block after it. Until then the old committee keeps working.
//!
//! A draw has a fixed number of substitutes, which its nominees and later its members share. When
//! one more is needed there is a second draw, once in a term. If the second draw runs out too, the
//! committee stays as it is until the next scheduled draw. Only for a member that is leaving is the
//! second draw repeated. A repeat has the same seed, so it gives an attacker no new chance.
//!
//! Nor does a *redraw*, by which the members nominate either of the term's two lists afresh, with all its
//! substitutes. A fleet has those if its roster says so, or once operators have allowed them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::committees::draw::drawn_hosts;
use crate::{Accept, Committee, Digest, Epoch, Fleet, HostId, PublicKey, SeatHolder};

/// A host that is to sit on the next committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nominee {
    pub host: HostId,
    /// The nominee's key, which is known once the host has accepted, or if the host keeps its seat.
    pub key: Option<PublicKey>,
}

/// The sitting committee, and the progress towards the next one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Rotation {
    pub committee: Arc<Committee>,
    /// The committee before this one, or this one if it is the first.
    pub outgoing: Arc<Committee>,
    /// The next committee, by seat. It is empty unless a handover is under way.
    pub nominees: Vec<Nominee>,
    pub draws: u64,
    /// Whether a draw has been given up, and no later draw has been seated.
    pub stalled: bool,
    seed: Digest,
    /// The unused substitutes of the draw that the sitting committee came from.
    substitutes: Vec<HostId>,
    /// The unused substitutes of the nominees, if the nominees come from a new draw.
    drawn_substitutes: Option<Vec<HostId>>,
    /// Whether this term has had its second draw.
    pub redrawn: bool,
    /// How often the last draw has been repeated.
    pub repeats: u32,
    /// It is `None` until the fleet allows redraws. A snapshot has it at its end.
    #[serde(skip)]
    pub redraws: Option<Redraws>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Redraws {
    /// The seed of the term's first list, once the term has had a further draw.
    first_seed: Option<Digest>,
    pub in_term: u32,
    /// How many of all the draws have left their term's age as it was.
    pub within_terms: u64,
}

impl Rotation {
    pub fn first(fleet: &Fleet) -> Self {
        let seed = fleet.genesis().seed;
        let mut hosts = drawn_hosts(fleet, seed);
        let substitutes = hosts.split_off(hosts.len().min(fleet.genesis().committee.into()));
        let member = |&host: &HostId| Some(SeatHolder { host, key: fleet.get(host)?.first_term() });
        let members = hosts.iter().filter_map(member).collect();
        let committee = Arc::new(Committee::new(Epoch(0), members));
        Self {
            outgoing: committee.clone(),
            committee,
            nominees: Vec::new(),
            draws: 0,
            stalled: false,
            seed,
            substitutes,
            drawn_substitutes: None,
            redrawn: false,
            repeats: 0,
            redraws: fleet.genesis().allows_redraws.then(Redraws::default),
        }
    }

    /// Draws from the operators' new seed. The old seed is left out, or the last approver could
    /// choose between outcomes by holding the command back for some terms.
    pub fn draw_afresh(&mut self, fleet: &Fleet, seed: Digest) {
        self.seed = seed;
        self.draw(fleet);
    }

    /// Nominates a whole new committee.
    pub fn draw(&mut self, fleet: &Fleet) {
        (self.redrawn, self.repeats) = (false, 0);
        self.redraws.iter_mut().for_each(|it| (it.first_seed, it.in_term) = (None, 0));
        self.seed = self.next_seed();
        self.nominate(fleet);
    }

    fn next_seed(&self) -> Digest {
        Digest::of("cordon draw", &(self.seed, Digest::default()))
    }

    pub fn next_draw(&self, fleet: &Fleet) -> Vec<HostId> {
        drawn_hosts(fleet, self.next_seed())
    }

    /// The seed of the last draw's list if `same`, and otherwise that of the term's other list. The first list is
    /// forgotten if the second was drawn before the fleet allowed redraws.
    pub fn seed_of_list(&self, same: bool) -> Option<Digest> {
        match (same, self.redrawn) {
            (true, _) => Some(self.seed),
            (false, false) => Some(self.next_seed()),
            (false, true) => self.redraws?.first_seed,
        }
    }

    pub fn can_redraw(&self, same: bool) -> bool {
        self.redraws.is_some() && self.seed_of_list(same).is_some()
    }

    pub fn redraw(&mut self, fleet: &Fleet, same: bool) {
        self.redraws.iter_mut().for_each(|it| it.in_term = it.in_term.saturating_add(1));
        self.draw_within_term(fleet, same);
        self.redrawn ^= !same;
    }

    /// From a term's first redraw on, its age is not counted afresh. Otherwise the next scheduled draw could be put
    /// off for ever.
    fn draw_within_term(&mut self, fleet: &Fleet, same: bool) {
        let seed = self.seed_of_list(same).expect("the entry was admitted");
        if let Some(redraws) = &mut self.redraws {
            redraws.within_terms += u64::from(redraws.in_term > 0);
            if !self.redrawn {
                redraws.first_seed = Some(self.seed);
            }
        }
        self.seed = seed;
        self.nominate(fleet);
    }

    /// Counts as a draw even if the seed is the same, which voids the votes against earlier nominees.
    fn nominate(&mut self, fleet: &Fleet) {
        self.draws += 1;
        let mut hosts = drawn_hosts(fleet, self.seed);
        if hosts.len() < self.committee.size() {
            return self.give_up_draw();
        }
        self.drawn_substitutes = Some(hosts.split_off(self.committee.size()));
        self.nominees = hosts.into_iter().map(|host| Nominee { host, key: None }).collect();
    }

    fn give_up_draw(&mut self) {
        (self.nominees, self.drawn_substitutes, self.stalled) = (Vec::new(), None, true);
    }

    /// The hosts that can still be nominated for a seat, in the order in which they would be.
    pub fn substitutes<'a>(&'a self, fleet: &'a Fleet) -> impl Iterator<Item = HostId> {
        let all = self.drawn_substitutes.as_ref().unwrap_or(&self.substitutes);
        let is_eligible = |host| fleet.is_eligible(host);
        all.iter().copied().filter(move |&host| is_eligible(host) && !fleet.is_leaving(host))
    }

    /// `host`'s place in the next committee.
    fn seat_of(&self, host: HostId) -> Option<usize> {
        match self.nominees.as_slice() {
            [] => self.committee.seat_of(host).map(|seat| seat.index()),
            nominees => nominees.iter().position(|nominee| nominee.host == host),
        }
    }

    /// Whether [`Rotation::replace`] would change anything.
    pub fn can_replace(&self, fleet: &Fleet, host: HostId) -> bool {
        let is_nominated = self.drawn_substitutes.is_some() || !self.committee.has(host);
        let is_overstaying = self.nominees.is_empty() && fleet.is_leaving(host);
        self.seat_of(host).is_some()
            && (self.substitutes(fleet).next().is_some()
                || !self.redrawn
                || is_nominated
                || is_overstaying)
    }

    /// Tries to fill the seat of `host`, which 2f+1 members have found to be dead or lying.
    pub fn replace(&mut self, fleet: &Fleet, host: HostId) {
        let Some(seat) = self.seat_of(host) else { return };
        if self.substitute(fleet, seat) {
            return;
        }
        if !self.redrawn {
            self.draw_within_term(fleet, false);
            self.redrawn = true;
        } else if self.drawn_substitutes.is_some() {
            self.give_up_draw();
        } else if !self.nominees.is_empty() {
            // The seat stays with its holder, so that the other seats can still change hands.
            self.nominees[seat] = staying(&self.committee.members()[seat]);
            if self.nominees.iter().map(|nominee| nominee.host).eq(self.committee.hosts()) {
                self.nominees.clear();
            }
        } else if fleet.is_leaving(host) {
            self.repeats += 1;
            self.nominate(fleet);
        }
    }

    /// Fills the seat of `host`, if it has one, because operators have told it to leave. If no
    /// substitute is left, there is a new draw, as after `cordon rotate`.
    pub fn on_left(&mut self, fleet: &Fleet, host: HostId) {
        if self.seat_of(host).is_some_and(|seat| !self.substitute(fleet, seat)) {
            self.draw(fleet);
        }
    }

    /// Nominates the next substitute for `seat`. Returns whether there was one.
    fn substitute(&mut self, fleet: &Fleet, seat: usize) -> bool {
        let Some(host) = self.substitutes(fleet).next() else { return false };
        let left = self.drawn_substitutes.as_mut().unwrap_or(&mut self.substitutes);
        left.retain(|&other| other != host);
        if self.nominees.is_empty() {
            self.nominees = self.committee.members().iter().map(staying).collect();
        }
        self.nominees[seat] = Nominee { host, key: None };
        true
    }

    pub fn awaits(&self, host: HostId) -> bool {
        self.nominees.contains(&Nominee { host, key: None })
    }

    pub fn accept(&mut self, accept: &Accept) {
        for nominee in self.nominees.iter_mut().filter(|nominee| nominee.host == accept.host) {
            nominee.key = Some(accept.key);
        }
    }

    /// Seats the nominees if they have all accepted. It is called at the end of each block.
    pub fn hand_over_if_complete(&mut self) {
        let member = |nominee: &Nominee| Some(SeatHolder { host: nominee.host, key: nominee.key? });
        if let Some(members) = self.nominees.iter().map(member).collect::<Option<Vec<_>>>()
            && !members.is_empty()
        {
            self.outgoing = self.committee.clone();
            self.committee = Committee::new(self.committee.epoch().next(), members).into();
            self.nominees.clear();
            if let Some(substitutes) = self.drawn_substitutes.take() {
                (self.substitutes, self.stalled) = (substitutes, false);
            }
        }
    }
}

fn staying(member: &SeatHolder) -> Nominee {
    Nominee { host: member.host, key: Some(member.key) }
}
