//! Everything that is ever sealed. All statements are variants of one type, and are hashed together
//! with the fleet's identity, so a seal made for one purpose or fleet is useless for another.

use serde::{Deserialize, Serialize};

use crate::{
    Applicant, Approval, Command, Confirmation, Digest, Entry, Epoch, Height, HostId, PublicKey,
    Round, Seal, SecretKey, Sequence, Signature, SignedCommand, Time,
};

/// The two votes of a round, under Tendermint's names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Phase {
    /// The first vote, which PBFT calls prepare.
    Prevote,
    /// The second vote, which PBFT calls commit. 2f+1 precommits for one batch in one round are the
    /// certificate of a block.
    Precommit,
}

/// What a [`Seal`] is over. The order of the variants is part of the format.
#[derive(Clone, Debug, Serialize)]
pub enum Statement<'a> {
    /// A member's vote for the batch with this [`crate::Chain::head`], or a nil vote if `head` is
    /// `None`.
    Vote { epoch: Epoch, height: Height, round: Round, phase: Phase, head: Option<Digest> },
    /// A host's statement that it replayed this input and saw the signature's bug.
    Report { signature: Signature, input: Digest },
    /// A member's vote that a rotation is due, that a seat has failed, or that a token has expired.
    ReconfigurationVote { epoch: Epoch, entry: &'a Entry },
    /// A nominee's announcement of the key that it will vote with in `epoch`.
    Accept { epoch: Epoch, key: PublicKey },
    /// An operator's approval of a command.
    Command {
        serial: u64,
        basis: Digest,
        expires: Time,
        member_expiries: &'a [(HostId, Time)],
        command: &'a Command,
    },
    /// An operator's approval of the roster, whose hash is the fleet's identity.
    Roster,
    /// A member's statement of its log's height and its newest certificate of confirmation, made
    /// after the restarted hosts whose nonces hash to `callers` had started. `unordered` is the hash
    /// of that certificate's signatures which the log lacks. `clock` is the member's reading of the fleet's clock.
    HeightAttestation {
        sequence: Sequence,
        height: Height,
        unordered: Option<Digest>,
        callers: Digest,
        clock: Option<u64>,
    },
    /// A member's statement that it has replayed the evidence for these signatures, and synced it.
    Confirmation(&'a Confirmation),
    /// A request to join, which is sealed both by a token and by the applicant.
    Join(&'a Applicant),
    /// A member's precommit for `head`, with its statement that it has itself checked the reports
    /// for every earlier signature in the log, and replayed the input.
    CumulativePrecommit { epoch: Epoch, height: Height, round: Round, head: Digest },
    /// A member's answer to an operator's recovery query, which shows that it still has its term key.
    Presence { nonce: u64, epoch: Epoch, height: Height, head: Digest },
    /// A member's statement of its log's height and its newest certificate of confirmation, when the
    /// fleet's clock showed this many milliseconds.
    Beat { clock: u64, height: Height, sequence: Sequence, lag: u8 },
    /// A member's part of a [`crate::Voucher`]: it has checked f+1 reports, replayed the input and synced the candidate.
    Replayed { epoch: Epoch, signature: Signature, last_ordered: Option<Height> },
    /// Stands for the confirmation or the precommit whose digest is `statement`, from a member that has not replayed
    /// these of its signatures. See [`crate::Abstentions`].
    OnVouchers { statement: Digest, outgoing: Digest, unreplayed: &'a [Signature] },
    /// The last values of a member's hash chains, whose preimages stand for its beats from this slot and this progress on.
    ChainEnds { first_slot: u64, height: Height, sequence: Sequence, ends: &'a [[u8; 16]] },
}

impl Statement<'_> {
    /// The 32 bytes that Ed25519 signs.
    pub fn digest(&self, fleet: Digest) -> Digest {
        Digest::of("cordon statement", &(fleet, self))
    }
}

impl SecretKey {
    pub fn seal(&self, fleet: Digest, statement: &Statement) -> Seal {
        self.seal_digest(statement.digest(fleet))
    }

    fn seal_digest(&self, digest: Digest) -> Seal {
        let signature = self.0.sign(&digest.0);
        Seal([*signature.r_bytes(), *signature.s_bytes()])
    }
}

impl SignedCommand {
    /// The digest that `approval` seals.
    pub(crate) fn sealed_digest(&self, fleet: Digest, approval: &Approval) -> Digest {
        let Self { serial, basis, ref command, .. } = *self;
        let Approval { expires, ref member_expiries, .. } = *approval;
        Statement::Command { serial, basis, expires, member_expiries, command }.digest(fleet)
    }

    /// The input of each operator's part of the randomness. It names all the `approvers`, so a part
    /// is of no use with any others, and nobody can choose an outcome by choosing among approvals.
    pub(crate) fn random_input(&self, fleet: Digest, approvers: &[u8]) -> Option<Digest> {
        let input = (fleet, self.serial, self.basis, &self.command, approvers);
        self.command.needs_randomness().then(|| Digest::of("cordon random input", &input))
    }

    /// Adds an operator's approval, in place of any earlier one by the same operator. If the command
    /// needs randomness, this must be its only approval.
    pub fn approve(&mut self, fleet: Digest, operator: u8, key: &SecretKey, expires: Time) {
        self.approve_with_expiries(fleet, operator, key, expires, Vec::new(), &[operator]);
    }

    /// Like [`Self::approve`], with [`Approval::member_expiries`]. If the command needs randomness, the
    /// approval is valid only once exactly the `approvers` have given theirs. They are in ascending order.
    pub fn approve_with_expiries(
        &mut self,
        fleet: Digest,
        operator: u8,
        key: &SecretKey,
        expires: Time,
        member_expiries: Vec<(HostId, Time)>,
        approvers: &[u8],
    ) {
        let randomness = self.random_input(fleet, approvers).map(|input| key.prove(&input.0));
        let mut approval =
            Approval { operator, expires, member_expiries, randomness, seal: Seal::default() };
        approval.seal = key.seal_digest(self.sealed_digest(fleet, &approval));
        self.approvals.retain(|other| other.operator != operator);
        self.approvals.push(approval);
        self.approvals.sort();
    }
}
