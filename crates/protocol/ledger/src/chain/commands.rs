//! The conditions that an operator's command must meet, and the command's effect on the state.

use crate::{
    Approval, Chain, Command, Digest, HostId, Rejection, SealClaim, SignedCommand, Subject,
};

impl Chain {
    /// Makes `command` the next command, for the present state. It has no approvals yet.
    pub fn draft(&self, command: Command) -> SignedCommand {
        let (serial, basis) = (self.serial + 1, self.basis(&command));
        SignedCommand { serial, basis, command, approvals: Vec::new() }
    }

    /// Covers the log up to the last command, and what this command acts on. Other entries, such
    /// as signatures and handovers, may come between a draft and its last approval.
    fn basis(&self, command: &Command) -> Digest {
        Digest::of("cordon command basis", &(self.commanded, self.subject(command)))
    }

    /// The signature, host or operator that `command` names, as it is now.
    pub fn subject(&self, command: &Command) -> Subject {
        let (fleet, operators) = (self.fleet(), self.fleet.operators());
        let subject = match command {
            Command::Revoke(index) | Command::ObserveEntry { entry: index, .. } => {
                self.services.in_force_at(*index).map(Subject::Signature)
            }
            Command::Allow(index) => self.services.revoked_at(*index).map(Subject::Signature),
            Command::Update { host, .. } => fleet.get(*host).map(Subject::Record),
            // The address is left out, or a host could escape its removal by moving.
            Command::Leave(host) | Command::Expel(host) => {
                fleet.get(*host).map(|it| Subject::Identity(it.identity()))
            }
            Command::Operator { name, .. } => {
                operators.named(name).and_then(|it| operators.get(it)).map(Subject::Operator)
            }
            _ => None,
        };
        subject.unwrap_or(Subject::None)
    }

    pub(super) fn admits_command(&self, signed: &SignedCommand) -> Result<(), Rejection> {
        if signed.serial != self.serial + 1 {
            return refuse("it does not follow the last command in the log; make it again");
        }
        let (fleet, operators) = (self.fleet(), self.fleet.operators());
        match &signed.command {
            Command::Join { first, hosts } => fleet.check_newcomers(*first, hosts)?,
            Command::Update { host, record } => fleet.check_update(*host, record)?,
            Command::Leave(host) => self.check_leave(*host)?,
            Command::Expel(host) => self.check_expel(*host)?,
            Command::Token(token) => fleet.tokens().check_new(token)?,
            Command::Withdraw(key) => drop(fleet.tokens().get(*key).ok_or(Rejection::NoSuchToken)?),
            Command::Operator { name, keys } => drop(operators.with(name, *keys)?),
            Command::Threshold(needed) => drop(operators.with_needed(*needed)?),
            Command::AllowRedraws if self.allows_redraws() => {
                return refuse("the fleet allows redraws already");
            }
            Command::AllowRedraws => {}
            command => self.services.check(command)?,
        }
        if signed.basis != self.basis(&signed.command) {
            return refuse("what it acts on has changed since it was made; make it again");
        }
        // Every host checks the seals, so even a captured committee cannot forge a command.
        if operators.are_enough(signed.approvals.iter().map(|it| it.operator))
            && self.has_genuine_approvals(signed, &signed.approvers())
        {
            Ok(())
        } else {
            Err(Rejection::TooFewOperators)
        }
    }

    /// Whether each approval is well formed, and was given with a present operator's key. Any
    /// randomness must have been made for these `approvers`.
    pub fn has_genuine_approvals(&self, signed: &SignedCommand, approvers: &[u8]) -> bool {
        let (fleet, input) = (self.fleet.id(), signed.random_input(self.fleet.id(), approvers));
        let claim = |approval: &Approval| {
            let key = self.fleet.operators().get(approval.operator)?.key?;
            let has_its_part = match (input, approval.randomness) {
                (Some(input), Some(proof)) => proof.is_valid(key, &input.0),
                (input, proof) => input.is_none() && proof.is_none(),
            };
            let (digest, seal) = (signed.sealed_digest(fleet, approval), approval.seal);
            (has_its_part && approval.member_expiries.len() < self.committee().size())
                .then_some(SealClaim { key, digest, seal })
        };
        let claims = signed.approvals.iter().map(claim).collect::<Option<Vec<_>>>();
        claims.is_some_and(|claims| self.verify(&claims))
    }

    fn check_leave(&self, host: HostId) -> Result<(), Rejection> {
        let (fleet, committee) = (self.fleet(), self.committee());
        let staying = fleet.count() - fleet.state.leaving.iter().filter(|&&it| it != host).count();
        if !fleet.has(host) {
            refuse("that host is not enrolled")
        } else if staying <= committee.size() + committee.weak_quorum() {
            refuse("too few hosts would be left to report; have another join first")
        } else {
            Ok(())
        }
    }

    fn check_expel(&self, host: HostId) -> Result<(), Rejection> {
        self.check_leave(host)?;
        let voters = self.committee().others(host).filter(|&other| self.fleet.has(other));
        if voters.count() < self.committee().quorum() {
            // A host that has left cannot vote, not even for the handover that would replace it.
            refuse(
                "the committee would lose its quorum; first fill the empty seats, with `cordon rotate`",
            )
        } else {
            Ok(())
        }
    }

    /// Removes the leaving members whose seats have just been filled by a handover.
    pub(super) fn remove_unseated_leavers(&mut self) {
        let mut leavers = self.fleet.state.leaving.clone();
        leavers.retain(|&host| !self.committee().has(host));
        leavers.into_iter().for_each(|host| self.fleet.remove(self.last.0, host));
    }

    pub(super) fn apply_command(&mut self, signed: &SignedCommand) {
        let at = self.last.0;
        match &signed.command {
            Command::Rotate { .. } => self.rotation.draw_afresh(&self.fleet, signed.randomness()),
            Command::AllowRedraws => self.rotation.redraws = Some(Default::default()),
            Command::Join { hosts, .. } => {
                hosts.iter().for_each(|(name, record)| self.fleet.add(name, *record, None))
            }
            Command::Update { host, record } => self.fleet.update(at, *host, *record),
            // A leaving member keeps voting until its seat is filled. If f other members are
            // faulty, the handover could not be certified without it. A second `Leave` only tries
            // again to fill the seat, since commands can be repeated by accident.
            Command::Leave(host) if self.committee().has(*host) => {
                self.fleet.state.leaving.insert(*host);
                self.rotation.on_left(&self.fleet, *host);
            }
            Command::Leave(host) | Command::Expel(host) => {
                self.fleet.remove(at, *host);
                self.rotation.on_left(&self.fleet, *host);
            }
            Command::Token(token) => {
                self.fleet.state.tokens.add(token.clone(), signed.randomness())
            }
            Command::Withdraw(key) => self.fleet.state.tokens.remove(*key),
            Command::Operator { name, keys } => {
                self.fleet.state.operators =
                    self.fleet.operators().with(name, *keys).expect(ADMITTED)
            }
            Command::Threshold(needed) => {
                self.fleet.state.operators =
                    self.fleet.operators().with_needed(*needed).expect(ADMITTED)
            }
            command => self.services.apply_command(command, at),
        }
    }
}

const ADMITTED: &str = "a command is applied only once it has been admitted";

fn refuse(why: &'static str) -> Result<(), Rejection> {
    Err(Rejection::Inadmissible(why))
}
