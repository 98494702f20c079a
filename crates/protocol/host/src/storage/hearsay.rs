//! Asks the keepers of evidence that no host can replay, and gathers the copies that their [`Testimony`] calls for.

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{Candidate, Context, HostId, Signature};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::evidence::certifiers;
use crate::interface::{Copies, CopyId, Kept, Rivals, Testimony};
use crate::limits::HEARSAY_PASSES;

pub(super) struct Hearsay {
    testimony: Testimony,
    /// How often each keeper has been asked, since the first copy proved impossible to replay.
    asked: BTreeMap<HostId, u8>,
    /// The chosen copies that have come so far.
    gathered: BTreeMap<CopyId, Candidate>,
    /// Whether the disk has copies that may all be false. Only a true one is then worth saving.
    has_doubtful: bool,
}

impl Hearsay {
    pub fn new(cx: Context, signature: Signature, has_doubtful: bool) -> Self {
        let testimony = Testimony::new(signature, !certifiers(cx, signature).contains(&cx.me));
        Self { testimony, asked: BTreeMap::new(), gathered: BTreeMap::new(), has_doubtful }
    }

    /// The keepers that may still answer.
    fn awaited(&self, cx: Context) -> BTreeSet<HostId> {
        let is_awaited = |host: &HostId| {
            *host != cx.me
                && !self.testimony.heard.contains_key(host)
                && self.asked.get(host).is_none_or(|&asks| asks <= HEARSAY_PASSES)
                && cx.chain.fleet().has(*host)
        };
        self.testimony.keepers(cx.chain).into_iter().flatten().filter(is_awaited).collect()
    }

    /// Only 2f+1 of one committee can end the hearing early. With f+1, traitors could back a different true variant at each
    /// new member, and the next committee could not tell those from lies.
    fn choice(&self, cx: Context) -> Option<Kept> {
        let agreed = self.testimony.vouched_by(cx.chain, cx.chain.committee().quorum());
        agreed.map(Kept::One).or_else(|| {
            let kept = self.awaited(cx).is_empty().then(|| self.testimony.weigh(cx.chain));
            kept.filter(|it| (it.is_sure() || !self.has_doubtful) && !it.ids().is_empty())
        })
    }

    pub fn is_gathering(&self) -> bool {
        !self.gathered.is_empty()
    }

    /// Returns what to save, once all of that has come. Unless it `has_room`, no input is held until then.
    pub fn on_copies(
        &mut self,
        cx: Context,
        (from, copies): (HostId, &Copies),
        has_room: bool,
        is_backed: impl Fn(&Candidate) -> bool,
    ) -> Option<Copies> {
        self.testimony.add(cx.chain, from, copies);
        let mut gathered = std::mem::take(&mut self.gathered);
        let choice = self.choice(cx)?;
        let chosen = choice.ids();
        gathered.retain(|id, _| chosen.contains(id));
        for (candidate, id) in copies.iter().map(|it| (it.0, CopyId::of(it.0))) {
            if chosen.contains(&id) && !gathered.contains_key(&id) && is_backed(candidate) {
                gathered.insert(id, candidate.clone());
            }
        }
        if gathered.len() < chosen.len() {
            self.gathered.extend(gathered.into_iter().filter(|_| has_room));
            // The sender is not to blame that it must be asked again.
            self.asked.retain(|&host, _| has_room || host != from);
            return None;
        }
        self.has_doubtful = true;
        let mut take = |(id, had_by)| Some((gathered.remove(&id)?, had_by));
        match choice {
            Kept::One(id) => take((id, 0)).map(|it| Copies::One(it.0)),
            Kept::Rivals(Rivals { all, is_sure }) => {
                let all = all.into_iter().map(take).collect::<Option<_>>()?;
                Some(Copies::Rivals(Rivals { all, is_sure }))
            }
        }
    }

    /// Whom to ask next, in order. No input is held during the hearing, so the chosen ones are fetched again.
    pub fn sources(&mut self, cx: Context, rng: &mut StdRng) -> Vec<HostId> {
        let asks = |host: &HostId| self.asked.get(host).copied().unwrap_or(0);
        // A keeper that will not send its input again must not keep the others' from being saved.
        self.testimony.heard.retain(|host, _| asks(host) <= 3 * HEARSAY_PASSES);
        let mut sources = match self.choice(cx).map(|it| it.ids()) {
            Some(mut lacking) => {
                // Only an answer ends the gathering, so one is needed even if the rest have been given up.
                if lacking.iter().any(|id| !self.gathered.contains_key(id)) {
                    lacking.retain(|id| !self.gathered.contains_key(id));
                }
                let has_one = |kept: &Kept| kept.ids().iter().any(|id| lacking.contains(id));
                self.testimony.heard.iter().filter(|it| has_one(it.1)).map(|it| *it.0).collect()
            }
            None => Vec::from_iter(self.awaited(cx)),
        };
        let [certifiers, ..] = self.testimony.keepers(cx.chain);
        sources.shuffle(rng);
        sources.sort_by_key(|host| (asks(host), !certifiers.contains(host)));
        if sources.is_empty() {
            self.asked.clear();
            self.gathered.clear();
        }
        sources
    }

    pub fn on_asked(&mut self, host: HostId) {
        *self.asked.entry(host).or_default() += 1;
    }
}
