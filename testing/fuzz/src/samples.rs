//! Valid conversations for the fuzzer to mutate, with every kind of message and entry in them.

use std::sync::Arc;

use bytes::Bytes;
use cordon_host::committee::{self, Ballot, Equivocation, Polka, Proof, Vote};
use cordon_host::{Census, Message, Presence, freshness, gossip, intake, restoration};
use cordon_ledger::{
    Accept, Applicant, Approval, Batch, Block, BlockCommittee, BuildId, Candidate, Certificate,
    Chain, Command, Committee, Confirmation, Digest, Entry, Epoch, Handover, Height, HostId, Join,
    LogIndex, Module, Operator, Phase, PublicKey, Quorum, Report, Round, Seal, Seat, Sequence,
    Signature, SignedCommand, Time, Token, decode, encode,
};

use crate::fleet::{ROSTER, chain};

pub type Conversation = Vec<(HostId, Message)>;

const SEAL: Seal = Seal([[0; 32]; 2]);

fn candidate(bug: u8) -> Candidate {
    let chain = chain();
    let ordinary = chain.fleet().hosts().filter(|&host| !chain.committee().has(host));
    Candidate {
        signature: Signature { build: BuildId(0), bug: [bug; 16] },
        // The fuzzed host's sandbox finds the bug that an input starts with.
        input: vec![bug; 16].into(),
        reports: ordinary.take(2).map(|host| Report { host, seal: SEAL }).collect(),
    }
}

fn voucher(bug: u8) -> cordon_ledger::Voucher {
    let (signature, epoch) = (candidate(bug).signature, Epoch(0));
    let seals = cordon_ledger::Aggregate { commitments: vec![SEAL.0[0]; 3], sum: SEAL.0[1] };
    cordon_ledger::Voucher { signature, epoch, last_ordered: None, signers: 0b1110, seals }
}

fn quorum() -> Quorum {
    Quorum::new(0b1110, vec![SEAL; 3])
}

pub fn join() -> Join {
    let (identity, address) = (PublicKey([4; 32]), ([127, 0, 0, 9], 9).into());
    let applicant = Applicant {
        token: PublicKey([3; 32]),
        host: None,
        name: "web9".into(),
        identity,
        link: [4; 32],
        first_term: identity,
        address,
        seen: LogIndex(0),
        supersedes: None,
    };
    Join { applicant, seals: [SEAL; 2] }
}

fn append(chain: &mut Chain, entry: &Entry) {
    let block = Block::new(Batch([entry.clone()].into()), Round(0), quorum());
    chain.install(chain.certify(&[block]).expect("any seal is valid here").remove(0));
}

fn entries() -> Vec<Entry> {
    let (record, member) = (ROSTER.hosts()[9], chain().committee().members()[1].host);
    let (key, datacenter) = (PublicKey([3; 32]), "north".into());
    let token = Token { key, datacenter, uses: 2, expires: Time::ZERO, eligible: true };
    let commands = [
        Command::Enrol(Module { name: "toy".into(), digest: Digest([2; 32]), bytes: 4 }),
        Command::Activate {
            build: BuildId(1),
            carried_through: LogIndex(9),
            successors: Vec::new(),
        },
        Command::Successors { build: BuildId(1), kept: 0, successors: Vec::new() },
        Command::Observe { service: "toy".into(), only: true },
        Command::Revoke(LogIndex(1)),
        Command::Allow(LogIndex(1)),
        Command::Join { first: HostId(10), hosts: vec![("new".into(), record)] },
        Command::Update { host: HostId(8), record },
        Command::Leave(HostId(7)),
        Command::Expel(HostId(7)),
        Command::Token(token),
        Command::Operator { name: "bob".into(), keys: Some(Operator { key: None, link: [1; 32] }) },
        Command::Threshold(1),
        Command::Withdraw(PublicKey([3; 32])),
        Command::Rotate { entropy: Digest::default() },
        Command::AddBuild {
            module: Module { name: "toy".into(), digest: Digest([3; 32]), bytes: 4 },
            moved: vec![cordon_ledger::Moved { from: [1; 16], to: [2; 16] }],
            is_newest: true,
        },
        Command::Bar(Signature { build: BuildId(2), bug: [3; 16] }),
        Command::ObserveNew {
            service: "toy".into(),
            observers: cordon_ledger::Observers::everyone(),
        },
        Command::RetireBuilds([BuildId(1)].into()),
        Command::Retire { service: "toy".into() },
    ];
    let mut state = chain();
    let mut entries = vec![Entry::Signature(candidate(1).signature)];
    entries.push(Entry::Replace { epoch: Epoch(0), draw: 0, host: member });
    entries.push(Entry::Draw { epoch: Epoch(0), draw: 0 });
    let (epoch, key) = (Epoch(1), PublicKey([0; 32]));
    let accept =
        |host| Entry::Accept(Box::new(Accept { host: HostId(host), epoch, key, seal: SEAL }));
    entries.extend((0..6).map(accept));
    entries.iter().for_each(|entry| append(&mut state, entry));
    // A command is valid only in the state that it was made for.
    for command in commands {
        let approvals = vec![Approval {
            operator: 0,
            expires: Time::MAX,
            member_expiries: vec![(HostId(1), Time::MAX)],
            randomness: None,
            seal: SEAL,
        }];
        let entry = Entry::Command(Box::new(SignedCommand { approvals, ..state.draft(command) }));
        append(&mut state, &entry);
        entries.push(entry);
    }
    entries.push(Entry::Join(Box::new(join())));
    entries.push(Entry::Lapse { epoch: Epoch(0), height: Height(1) });
    entries.push(Entry::Expire { epoch: Epoch(0), token: PublicKey([3; 32]) });
    entries
}

fn ballot(round: u32, phase: Phase, bug: Option<u8>) -> Message {
    let batches = bug.map(|bug| Batch([Entry::Signature(candidate(bug).signature)].into()));
    let votes = vec![Vote {
        round: Round(round),
        phase,
        batch: bug.map(|_| 0),
        seal: SEAL,
        cumulative: None,
        unreplayed: Default::default(),
    }];
    let ballot = Ballot {
        height: Height(1),
        batches: batches.into_iter().collect(),
        votes,
        missed: 0,
        tickets: vec![],
    };
    Message::Committee(committee::Message::Ballot(ballot))
}

fn confirmation(bugs: &[u8]) -> Confirmation {
    let signatures = bugs.iter().map(|&bug| candidate(bug).signature).collect();
    Confirmation { sequence: Sequence::default().next(), height: Height(0), signatures }
}

fn agreement(members: &[HostId]) -> Vec<Conversation> {
    use committee::Message::{
        Accuse, Confirm, Countersign, Heartbeat, Polka as ShowPolka, Proof as Prove, WantProofs,
    };
    let all = |message: Message| members.iter().map(|&m| (m, message.clone())).collect::<Vec<_>>();
    let says = |message| vec![(members[0], Message::Committee(message))];
    let submit = vec![(HostId(9), Message::Intake(intake::Message::Candidate(candidate(1))))];
    let parts = vec![(candidate(1).signature, None, SEAL, 8)];
    let admit =
        [submit, all(Message::Committee(committee::Message::Replayed(Epoch(0), parts)))].concat();
    let other = Entry::Signature(candidate(2).signature);
    let polka = Polka { round: Round(0), batch: Batch([other.clone()].into()), prevotes: quorum() };
    let (seat, height, round, phase) = (Seat(2), Height(1), Round(0), Phase::Prevote);
    let votes = [(None, SEAL), (Some(Digest::default()), SEAL)];
    let draw = Entry::Draw { epoch: Epoch(0), draw: 0 };
    let confirming = [
        admit.clone(),
        says(Confirm { list: confirmation(&[1, 2]), seal: SEAL, unreplayed: Default::default() }),
        says(committee::Message::Holds(committee::Holds {
            height: Height(0),
            signatures: confirmation(&[1, 2]).signatures.to_vec(),
            wants_answer: true,
        })),
        all(Message::Committee(Countersign {
            digest: confirmation(&[1]).digest(&chain()),
            seal: SEAL,
            unreplayed: Default::default(),
        })),
        all(Message::Committee(Confirm {
            list: confirmation(&[1]),
            seal: SEAL,
            unreplayed: Default::default(),
        })),
    ];
    let step = |round, phase, bug| all(ballot(round, phase, bug));
    let calm = [admit.clone(), step(0, phase, Some(1)), step(0, Phase::Precommit, Some(1))];
    let contested = [
        admit,
        says(WantProofs(vec![Entry::Signature(candidate(1).signature)])),
        step(0, phase, Some(2)),
        says(ShowPolka { height, polka }),
        says(committee::Message::Replayed(
            Epoch(0),
            vec![(candidate(2).signature, None, Seal::default(), 8)],
        )),
        says(Prove(other.clone(), Proof::Vouched(voucher(2), None))),
        says(committee::Message::WantCandidates(vec![candidate(1).signature])),
        says(Prove(other, Proof::Candidate(candidate(2)))),
        step(1, Phase::Precommit, None),
        step(3, phase, Some(2)),
    ];
    let reconfiguration_votes = [
        says(Accuse(Equivocation {
            seat,
            height,
            round,
            phase,
            votes,
            unreplayed: Default::default(),
        })),
        says(Prove(draw.clone(), Proof::ReconfigurationVote(quorum()))),
        all(Message::Committee(Heartbeat {
            unlisted: vec![candidate(1).signature],
            height,
            sequence: Sequence::default(),
            reconfiguration_votes: vec![(draw, SEAL)],
        })),
    ];
    vec![calm.concat(), contested.concat(), reconfiguration_votes.concat(), confirming.concat()]
}

fn reporting() -> Conversation {
    use intake::Message::{
        Adopted, Ask, Busy, Check, Claim, Handoff, Offer, Recruit, Report, Want, Willing,
    };
    let Candidate { signature, input, .. } = candidate(3);
    let messages = [
        Offer(signature),
        Check { signature, input: input.clone() },
        Handoff { signature, input },
        Want(signature),
        Report { signature, seal: SEAL },
        Adopted(signature),
        Busy(signature),
        Claim(intake::Claim { signature, seal: SEAL, input_bytes: 4, has_candidate: false }),
        Recruit(signature),
        Ask(signature),
        Willing(signature),
    ];
    let from_two =
        |message| [0, 8].map(|host| (HostId(host), Message::Intake(Clone::clone(message))));
    messages.iter().flat_map(from_two).collect()
}

pub fn freshness_certificate(nonce: u64) -> Message {
    let (attestations, nonces) = (quorum(), vec![nonce]);
    let progress = vec![Default::default(); attestations.seals.len()];
    Message::Freshness(freshness::Message::FreshnessCertificate(freshness::FreshnessCertificate {
        epoch: Epoch(0),
        nonces,
        progress,
        attestations,
    }))
}

fn freshness_message(members: &[HostId]) -> Conversation {
    use freshness::Message::{Ask, Call, HeightAttestation};
    let (callers, progress, seal) = (freshness::callers(&[7]), Default::default(), Seal::default());
    let mut said = vec![(HostId(9), Ask { nonce: 7 }), (members[0], Call(callers))];
    said.extend(
        members.iter().map(|&member| (member, HeightAttestation { callers, progress, seal })),
    );
    let said = said.into_iter().map(|(from, message)| (from, Message::Freshness(message)));
    said.chain([(members[0], freshness_certificate(7))]).collect()
}

fn gossiping(member: HostId, entries: Vec<Entry>) -> Conversation {
    use gossip::Message::{Blocks, Have, Poll, Pull, PullCertificate};
    let block = |e| Block::new(Batch([e].into()), Round(0), quorum());
    let (first, blocks) = (Height(1), entries.into_iter().map(block).collect());
    let (digest, signature) = (Digest([2; 32]), candidate(1).signature);
    let certificate = Certificate { confirmation: confirmation(&[1, 2]), quorum: quorum() };
    let (height, sequence) = (Height(0), Sequence::default());
    let beat = gossip::Beat { clock: 1000, height, number: 0, lag: 1, seal: Default::default() };
    let pulse =
        gossip::Pulse { epoch: Epoch(0), is_full: false, beats: vec![(0, beat), (1, beat)] };
    let answer = gossip::Answer {
        nonce: 1,
        height,
        sequence,
        clock: Some(1000),
        pulse: Some(pulse.clone()),
    };
    let (hashed, seal) = (beat.with([0; 16]), beat.seal);
    let ends = gossip::ChainEnds { first_slot: 1, height, number: 0, ends: <_>::default(), seal };
    let proofs = [gossip::Proof::Seal(seal), gossip::Proof::Preimage(hashed.seal)];
    let beats = Vec::from_iter((0..).zip(proofs.map(|it| beat.with(it))));
    let gossip = [
        gossip::Message::HashedBeat(Epoch(0), hashed, ends.clone().into()),
        gossip::Message::HashedPulse(
            gossip::Pulse { epoch: Epoch(0), is_full: false, beats },
            vec![(1, ends)],
        ),
        gossip::Message::WantChainEnds,
        gossip::Message::Voucher(voucher(1)),
        gossip::Message::HandBack(voucher(2)),
        gossip::Message::DoNotHold,
        gossip::Message::Foster,
        gossip::Message::Beat(Epoch(0), beat),
        gossip::Message::Pulse(pulse),
        gossip::Message::Graft { rank: 0 },
        gossip::Message::WantPulse { nonce: 1, height, sequence, rank: 0 },
        gossip::Message::Answer(answer),
        Have(Height(9), certificate.sequence()),
        gossip::Message::Certificate(certificate),
        PullCertificate,
        Blocks { first, blocks, more: true },
        Poll(first, Sequence::default()),
        Pull { first },
    ];
    let rest = [
        Message::RecoveryQuery { nonce: 0 },
        Message::Present { nonce: 0, presence: Presence::default(), unordered: vec![signature] },
        Message::Evidence(candidate(1)),
        Message::Rivals(cordon_host::Rivals { all: vec![(candidate(1), 1)], is_sure: false }),
        Message::WantEvidence(signature),
        Message::WantModule { digest, offset: 0 },
        Message::Transfer(cordon_host::transfer::Message::WantModuleHashes(digest)),
        Message::Transfer(cordon_host::transfer::Message::ModuleHashes(digest, vec![digest; 2])),
        Message::Transfer(cordon_host::transfer::Message::ModuleExtent(digest, 1)),
        Message::Transfer(cordon_host::transfer::Message::WantStream {
            module: digest,
            ticket: digest,
        }),
        Message::Module { digest, offset: 0, bytes: Bytes::from_static(b"wasm") },
    ];
    gossip.map(Message::Gossip).into_iter().chain(rest).map(|message| (member, message)).collect()
}

/// A host is sent the certificate of a committee that its log has not reached, and then the proof of it.
fn looking_ahead(member: HostId) -> Conversation {
    let sitting = chain().committee().clone();
    let later: Arc<Committee> =
        decode(&encode(&(Epoch(1), sitting.members()))).expect("an epoch and its seats");
    let seats = BlockCommittee { committee: sitting, successor: Some(later.digest()) };
    let (height, hash, round) = (Height(8), Digest::default(), Round(0));
    let handover = Handover { height, hash, round, certificate: quorum(), seats };
    let sequence = Sequence { epoch: Epoch(1), number: 1 };
    let confirmation = Confirmation { sequence, height, ..confirmation(&[1]) };
    let certificate = Certificate { confirmation, quorum: quorum() };
    let messages = [
        Message::Gossip(gossip::Message::Certificate(certificate)),
        Message::LaterCommittee(vec![handover], later),
        Message::WantCommittee(Epoch(0)),
        Message::WantSealedPresence { nonce: 1, padding: [0; 32] },
        Message::FindOriginal(Default::default()),
        Message::HasOriginal { evidence: Default::default(), original: Default::default() },
        restoration::Message::Offer(candidate(1).signature).into(),
        restoration::Message::Wanted(candidate(1).signature).into(),
        restoration::Message::Check { signature: candidate(1).signature, input: vec![1].into() }
            .into(),
        Message::WantState { nonce: 1, padding: [0; 32] },
        Message::State(1, Presence::default(), Census { version: "1".into(), rows: Vec::new() }),
        Message::WantCensus(1),
        Message::Census(1, Census { version: "1".into(), rows: vec![Default::default()] }),
        Message::WantStops { started_us: 1, first: 0 },
        Message::Stops { started_us: 1, first: 0, stops: Vec::new() },
        Message::WantTallies(Default::default()),
        Message::Tallies(Default::default(), Default::default()),
        Message::DiskFailing(1),
        Message::WantHarms(1),
        Message::Harms(1, Vec::new()),
        Message::Leaving { nonce: 1, within: std::time::Duration::from_secs(60) },
        Message::Standby(Signature { build: BuildId(0), bug: [1; 16] }),
        Message::WantOriginal(Default::default()),
        Message::Original(vec![1].into()),
    ];
    messages.map(|message| (member, message)).into()
}

pub fn conversations() -> Vec<Conversation> {
    let members: Vec<_> = chain().committee().hosts().skip(1).collect();
    let submit = |entry| (HostId::of_operator(0), Message::Submit(entry));
    let mut all = agreement(&members);
    all.extend([reporting(), entries().into_iter().map(submit).collect()]);
    all.extend([gossiping(members[0], entries()), freshness_message(&members)]);
    all.push(looking_ahead(members[0]));
    all.extend(entries().into_iter().map(|entry| gossiping(members[0], vec![entry])));
    all
}
