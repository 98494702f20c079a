//! The lists of signatures that members have proposed for one certificate, and the seals on each.

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{BATCH_ENTRIES_MAX, Confirmation, Context, Digest, Seal, Seat, Signature};

use crate::message::{Message, are_among};

/// A member's seal on a list, with the signatures in it that the member has not replayed.
#[derive(Clone)]
pub(crate) struct ListSeal {
    pub seal: Seal,
    pub unreplayed: Vec<Signature>,
}

impl ListSeal {
    pub fn countersign(self, digest: Digest) -> Message {
        Message::Countersign { digest, seal: self.seal, unreplayed: self.unreplayed }
    }
}

pub(crate) struct List {
    pub confirmation: Confirmation,
    /// The seats that have proposed exactly this list.
    pub authors: BTreeSet<Seat>,
    /// These seals are not checked yet, but the encrypted link has shown that each came from its seat.
    pub seals: BTreeMap<Seat, ListSeal>,
    /// How many of the list's signatures, from the first, this member is known to have durable.
    durable_prefix: usize,
    /// Whether the list lacks a signature that this member had durable when it began.
    refused: bool,
    /// Whether this is some member's first list, and is still to be added to this member's own.
    is_first: bool,
}

impl List {
    /// Keeps a seal, unless no certificate could carry the vouchers that it needs. Returns whether it was kept.
    pub fn add_seal(&mut self, seat: Seat, seal: ListSeal) -> bool {
        let is_usable = seal.unreplayed.len() <= BATCH_ENTRIES_MAX
            && are_among(&seal.unreplayed, |it| self.confirmation.contains(it));
        self.seals.extend(is_usable.then_some((seat, seal)));
        is_usable
    }

    /// Whether `durable` has the whole list. The search resumes where it last stopped.
    fn is_durable(&mut self, durable: &BTreeSet<Signature>) -> bool {
        let rest = &self.confirmation.signatures[self.durable_prefix..];
        self.durable_prefix +=
            rest.iter().take_while(|signature| durable.contains(signature)).count();
        self.durable_prefix == self.confirmation.signatures.len()
    }
}

#[derive(Default)]
pub(crate) struct Lists {
    by_digest: BTreeMap<Digest, List>,
    /// How many different lists each seat has proposed.
    proposed: BTreeMap<Seat, usize>,
    /// The seats that have sent a forged seal.
    ignored: BTreeSet<Seat>,
}

impl Lists {
    fn entry(&mut self, digest: Digest, confirmation: Confirmation) -> &mut List {
        self.by_digest.entry(digest).or_insert_with(|| List {
            confirmation,
            authors: BTreeSet::new(),
            seals: BTreeMap::new(),
            durable_prefix: 0,
            refused: false,
            is_first: false,
        })
    }

    /// The hash of a list. Nearly every list is already known, and comparing is cheaper than hashing.
    fn digest(&self, cx: Context, confirmation: &Confirmation) -> Digest {
        let known = self.by_digest.iter().find(|(_, list)| list.confirmation == *confirmation);
        known.map_or_else(|| confirmation.digest(cx.chain), |(&digest, _)| digest)
    }

    /// Adds another member's list. Returns this member's seal on it, if there is one that the author may lack.
    ///
    /// A correct member extends its list at most once for each other seat, and tops it up a few times.
    /// Any further lists are dropped.
    pub fn add(
        &mut self,
        cx: Context,
        me: Seat,
        author: Seat,
        confirmation: Confirmation,
        seal: ListSeal,
    ) -> Option<Message> {
        let digest = self.digest(cx, &confirmation);
        let is_repeat =
            self.by_digest.get(&digest).is_some_and(|list| list.authors.contains(&author));
        let count = self.proposed.entry(author).or_default();
        *count += usize::from(!is_repeat);
        let is_first = *count == 1 && !is_repeat;
        if *count > cx.chain.committee().size() || self.ignored.contains(&author) {
            return None;
        }
        let list = self.entry(digest, confirmation);
        list.is_first |= is_first;
        list.authors.insert(author);
        list.add_seal(author, seal);
        // If this member proposed the same list, then its seal has already gone to every member. A repeat
        // from the author suggests that the seal was lost.
        let own = list.seals.get(&me).filter(|_| is_repeat || !list.authors.contains(&me));
        own.map(|own| own.clone().countersign(digest))
    }

    pub fn add_own(&mut self, cx: Context, me: Seat, confirmation: Confirmation, seal: ListSeal) {
        let list = self.entry(self.digest(cx, &confirmation), confirmation);
        list.authors.insert(me);
        list.add_seal(me, seal);
    }

    /// Adds a countersignature. Returns whether the list is known and had no seal from that seat.
    pub fn add_seal(&mut self, seat: Seat, digest: Digest, seal: ListSeal) -> bool {
        let list = self.by_digest.get_mut(&digest).filter(|_| !self.ignored.contains(&seat));
        list.is_some_and(|list| !list.seals.contains_key(&seat) && list.add_seal(seat, seal))
    }

    /// Whether `durable` has the whole of some list.
    pub fn has_one_to_seal(&mut self, durable: &BTreeSet<Signature>) -> bool {
        self.by_digest.values_mut().any(|list| list.is_durable(durable))
    }

    /// The signatures of each first list that has become wholly durable since the last call.
    pub fn take_first_lists(&mut self, durable: &BTreeSet<Signature>) -> Vec<Signature> {
        let mut signatures = Vec::new();
        for list in self.by_digest.values_mut().filter(|list| list.is_first) {
            if list.is_durable(durable) {
                list.is_first = false;
                signatures.extend_from_slice(&list.confirmation.signatures);
            }
        }
        signatures
    }

    /// The lists that this member may seal and has not sealed yet. It must have all of such a list durable, and the
    /// list must have all of `required`.
    pub fn sealable(
        &mut self,
        me: Seat,
        required: &[Signature],
        durable: &BTreeSet<Signature>,
    ) -> impl Iterator<Item = (&Digest, &mut List)> {
        self.by_digest.iter_mut().filter_map(move |(digest, list)| {
            if list.refused || list.seals.contains_key(&me) || !list.is_durable(durable) {
                return None;
            }
            list.refused = !required.iter().all(|&needed| list.confirmation.contains(needed));
            (!list.refused).then_some((digest, list))
        })
    }

    /// The lists that have at least `count` seals.
    pub fn with_seals(&self, count: usize) -> impl Iterator<Item = &List> {
        self.by_digest.values().filter(move |list| list.seals.len() >= count)
    }

    /// Drops these seats' seals, and ignores any that they send later.
    pub fn ignore(&mut self, forgers: &[Seat]) {
        self.ignored.extend(forgers);
        for list in self.by_digest.values_mut() {
            list.seals.retain(|seat, _| !forgers.contains(seat));
        }
    }
}
