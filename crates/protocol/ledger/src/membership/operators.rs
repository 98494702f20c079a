//! Who may give commands, and how many of them must agree.

use serde::{Deserialize, Serialize};

use crate::limits::OPERATORS_MAX;
use crate::{
    Approval, Digest, Genesis, LinkKey, Operator, Rejection, Seal, SealClaim, SignedCommand,
    Verifier, check_name,
};

/// The fleet's operators, and how many of them must seal a command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operators {
    /// Each operator's name and keys, indexed by its number. A removed operator keeps its name and
    /// number, so that the numbers in an old command's seals still say who gave the command.
    all: Vec<(String, Option<Operator>)>,
    needed: u8,
}

impl Operators {
    pub fn of(genesis: &Genesis) -> Self {
        let named = |(number, &operator): (usize, &Operator)| {
            let name = genesis.names.operators.get(number).cloned();
            (name.unwrap_or_else(|| format!("operator-{number}")), Some(operator))
        };
        let all = genesis.operators.iter().enumerate().map(named).collect();
        Self { all, needed: genesis.operators_needed }
    }

    /// How many operators must seal a command.
    pub fn needed(&self) -> u8 {
        self.needed
    }

    pub fn get(&self, number: u8) -> Option<Operator> {
        self.all.get(usize::from(number))?.1
    }

    /// The names of the operators who sealed `command`, including any that have since been removed.
    pub fn signers(&self, command: &SignedCommand) -> Vec<String> {
        let name = |it: &Approval| Some(self.all.get(usize::from(it.operator))?.0.clone());
        command.approvals.iter().filter_map(name).collect()
    }

    /// The number that this name has, or had.
    pub fn named(&self, name: &str) -> Option<u8> {
        self.all.iter().position(|(other, _)| other == name).map(|number| number as u8)
    }

    /// The number of the operator who has this link key now.
    pub fn find(&self, link: LinkKey) -> Option<u8> {
        Some(self.iter().find(|(_, _, operator)| operator.link == link)?.0)
    }

    /// Each present operator's number, name and keys.
    pub fn iter(&self) -> impl Iterator<Item = (u8, &str, Operator)> {
        let numbered = (0..=u8::MAX).zip(&self.all);
        numbered.filter_map(|(number, (name, keys))| Some((number, name.as_str(), (*keys)?)))
    }

    /// Whether enough distinct operators have sealed `digest`.
    pub(crate) fn have_sealed(
        &self,
        digest: Digest,
        seals: &[(u8, Seal)],
        verifier: &dyn Verifier,
    ) -> bool {
        let claim = |&(number, seal)| Some(SealClaim { key: self.get(number)?.key?, digest, seal });
        self.are_enough(seals.iter().map(|it| it.0))
            && seals
                .iter()
                .map(claim)
                .collect::<Option<Vec<_>>>()
                .is_some_and(|it| verifier.verify(&it))
    }

    /// Whether these numbers are distinct, and as many as the threshold.
    pub(crate) fn are_enough(&self, numbers: impl ExactSizeIterator<Item = u8>) -> bool {
        numbers.len() >= usize::from(self.needed) && numbers.is_sorted_by(|a, b| a < b)
    }

    /// A copy in which the operator `name` has `keys`, or has been removed if `keys` is `None`.
    pub(crate) fn with(&self, name: &str, keys: Option<Operator>) -> Result<Self, Rejection> {
        let mut changed = self.clone();
        match self.named(name) {
            Some(number) if keys != self.get(number) => changed.all[usize::from(number)].1 = keys,
            None if keys.is_some() => changed.all.push((name.to_owned(), keys)),
            _ => return Err(Rejection::Inadmissible("that would change no operator")),
        }
        changed.check().map(|()| changed)
    }

    pub(crate) fn with_needed(&self, needed: u8) -> Result<Self, Rejection> {
        let changed = Self { needed, ..self.clone() };
        changed.check().map(|()| changed)
    }

    /// Refuses a set of operators that could not give commands, or in which one key would count
    /// twice.
    pub(crate) fn check(&self) -> Result<(), Rejection> {
        let refuse = |why| Err(Rejection::Inadmissible(why));
        if self.all.len() > OPERATORS_MAX {
            return refuse("a fleet has 255 operators' names at most; use a removed one's again");
        }
        let signers = self.iter().filter(|(_, _, operator)| operator.key.is_some()).count();
        if !(1..=signers).contains(&usize::from(self.needed)) {
            return refuse("commands must need at least one operator, and no more than there are");
        }
        for (number, name, operator) in self.iter() {
            check_name(name)?;
            let clashes = |(_, other_name, other): (u8, &str, Operator)| {
                let same_key = other.key.is_some() && other.key == operator.key;
                other_name == name || other.link == operator.link || same_key
            };
            if self.iter().filter(|other| other.0 < number).any(clashes) {
                return refuse(
                    "two operators would have the same name or key; give each their own",
                );
            }
        }
        Ok(())
    }
}
