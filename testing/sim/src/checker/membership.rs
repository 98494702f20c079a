//! Checks joins, by counting the enrolled hosts and the tokens' uses independently of the ledger.

use std::collections::{BTreeMap, BTreeSet};

use cordon_ledger::{Command, Entry, Fleet, Installed, Join, PublicKey, Token};

use super::{Promise, Verdict};

#[derive(Default)]
pub(crate) struct Membership {
    /// All that the holders of tokens have asked for.
    pub requests: Vec<Join>,
    pub granted: BTreeSet<Join>,
    /// Each live token, with the uses that it has left.
    tokens: BTreeMap<PublicKey, Token>,
    /// How many hosts have been added to the founders.
    added: usize,
}

impl Membership {
    /// `fleet` is as the block has left it.
    pub(super) fn on_block(&mut self, block: &Installed, fleet: &Fleet) -> Verdict {
        for entry in block.block.batch.entries() {
            match (entry, entry.command().map(|signed| &signed.command)) {
                (Entry::Join(join), _) => self.on_join(join, fleet)?,
                (Entry::Expire { token, .. }, _) | (_, Some(Command::Withdraw(token))) => {
                    self.tokens.remove(token);
                }
                (_, Some(Command::Token(token))) => {
                    drop(self.tokens.insert(token.key, token.clone()))
                }
                (_, Some(Command::Join { first, hosts })) if self.is_next(first.0, fleet) => {
                    self.added += hosts.len()
                }
                _ => {}
            }
        }
        Promise::Membership.holds(self.is_next(fleet.ids(), fleet), || {
            format!(
                "after #{} there are {} ids, and {} hosts were let in",
                block.height,
                fleet.ids(),
                self.added
            )
        })
    }

    fn is_next(&self, id: u32, fleet: &Fleet) -> bool {
        id as usize == fleet.roster().count() + self.added
    }

    fn on_join(&mut self, join: &Join, fleet: &Fleet) -> Verdict {
        let token = self.tokens.get_mut(&join.applicant.token).filter(|token| token.uses > 0);
        let Some(token) = token.filter(|_| self.granted.insert(join.clone())) else {
            return Ok(());
        };
        (token.uses, self.added) = (token.uses - 1, self.added + 1);
        let is_as_asked = fleet.granted(join).is_some_and(|host| {
            fleet.datacenter_name_of(host) == Some(&token.datacenter)
                && fleet.get(host).is_some_and(|record| record.eligible() == token.eligible)
        });
        Promise::Membership
            .holds(is_as_asked, || format!("{} is not as its token says", join.applicant.name))
    }
}
