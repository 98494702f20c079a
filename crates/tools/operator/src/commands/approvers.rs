//! Chooses who is to approve a command that needs randomness.
//!
//! Each approver adds a part of that randomness. If any operator could approve, one who had seen the
//! others' parts could choose among outcomes. So the approvers are fixed before the first part is made.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use cordon_ledger::{Command, Operators};

use crate::client::session::Session;
use crate::founding::recovery;

#[derive(Default, clap::Args)]
pub struct Approvers {
    /// Another operator who is to approve this, if it needs several and affects who is drawn for
    /// the committee. May be repeated [default: the first in `cordon operator list`]
    #[arg(long, value_name = "NAME")]
    with: Vec<String>,
}

impl Approvers {
    /// Their numbers in ascending order, this operator's included. There are none if any will do.
    pub(crate) fn of(&self, session: &Session, command: &Command) -> Result<Vec<u8>> {
        if !command.needs_randomness() {
            return Ok(Vec::new());
        }
        let operators = session.chain().fleet().operators();
        let signers = || operators.iter().filter(|it| it.2.key.is_some());
        let (mut chosen, needed) = (BTreeSet::from([session.signer()?]), operators.needed().into());
        for name in &self.with {
            let named = signers().find(|it| it.1 == name);
            chosen.insert(named.with_context(|| format!("no operator named {name} can sign"))?.0);
        }
        ensure!(
            chosen.len() <= needed,
            "--with names too many: a command needs {needed}, with you"
        );
        // The recovery key is locked away, so it comes last.
        let (spare, usual): (Vec<_>, Vec<_>) = signers().partition(|it| it.1 == recovery::NAME);
        for (number, ..) in usual.into_iter().chain(spare) {
            chosen.extend((chosen.len() < needed).then_some(number));
        }
        Ok(Vec::from_iter(chosen))
    }
}

pub(crate) fn names(operators: &Operators, numbers: &[u8]) -> String {
    let named = operators.iter().filter(|it| numbers.contains(&it.0));
    Vec::from_iter(named.map(|it| it.1)).join(", ")
}
