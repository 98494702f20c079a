//! A member that lies. Unless it is silent it keeps sending heartbeats, so that the others keep
//! waiting for it.
//!
//! Most rounds have no leader, so the behaviours that target a leader's round also have a way to
//! harm leaderless ones. The table in [`votes`] lists both.

mod hidden_polka;
mod straddle;
mod tally;
mod votes;

use std::ops::Range;

use cordon_control_block::{Outbreak, TraitorKind};
use cordon_host::committee::{self, Ballot, Proof};
use cordon_host::{Action, Input, Message, gossip};
use cordon_ledger::{Entry, Height, HostId, Round, Statement, Time};

use crate::forge::{BlockPosition, Endorsers, forge_certificate};
use crate::{Behaviour, Context, Sample};
use hidden_polka::HiddenPolka;
use straddle::Straddle;
use tally::Tally;
use votes::Votes;

const FAKE_EVERY: Time = Time::from_millis(500);

pub(crate) struct Traitor {
    traitor_kind: TraitorKind,
    /// The height that `tally`, `votes` and `hidden_polka` belong to.
    height: Height,
    tally: Tally,
    votes: Votes,
    hidden_polka: HiddenPolka,
    fake_at: Time,
    straddle: Option<Straddle>,
}

impl Traitor {
    pub fn new(traitor_kind: TraitorKind) -> Self {
        let (tally, votes, hidden_polka) = Default::default();
        Self {
            traitor_kind,
            height: Height(0),
            tally,
            votes,
            hidden_polka,
            fake_at: Time::ZERO,
            straddle: None,
        }
    }

    pub fn straddling(bugs: Range<u32>) -> Self {
        Self { straddle: Some(Straddle::new(bugs)), ..Self::new(TraitorKind::Straddle) }
    }

    /// Resets the state for one height when the log has moved on.
    fn follow(&mut self, cx: &mut Context) {
        let next = cx.chain().height().next();
        if std::mem::replace(&mut self.height, next) != next {
            (self.tally, self.votes, self.hidden_polka) = Default::default();
        }
        self.straddle.iter_mut().for_each(|straddle| straddle.follow(cx));
    }

    /// A stalling leader says nothing from when its round begins until the round is over.
    fn stalls(&self, cx: &Context) -> bool {
        self.traitor_kind == TraitorKind::Stall && cx.host.status().leads
    }

    /// Answers a request for the proofs of invented entries. Traitors in even seats send a false
    /// proof. The rest send nothing, so that they can never be convicted.
    fn prove(&self, cx: &mut Context, asker: HostId, entries: &[Entry]) {
        let chain = cx.chain();
        if chain.committee().seat_of(cx.me()).is_none_or(|seat| seat.0 % 2 == 1) {
            return;
        }
        let Some((build, input)) = cx.state.env.sample(chain, Sample::Harmless, 0) else { return };
        let endorsers =
            Some(Endorsers::best(cx, build)).filter(|g| g.len() == chain.committee().weak_quorum());
        let endorsers = endorsers.unwrap_or_else(|| Endorsers::impersonated(cx, build));
        for entry in entries.iter().filter(|entry| self.votes.invented(entry)) {
            let Some(signature) = entry.signature() else { continue };
            let proof = Proof::Candidate(endorsers.endorse(chain, signature, input.clone()));
            let message = committee::Message::Proof(entry.clone(), proof);
            cx.lie(vec![asker], Message::Committee(message));
        }
    }

    /// A heartbeat that backs no reconfiguration vote that is due, and instead votes to replace a
    /// correct member and to draw again.
    fn false_heartbeat(cx: &Context, height: Height) -> committee::Message {
        let (chain, key) = (cx.chain(), cx.voting_key());
        let (epoch, draw) = (chain.committee().epoch(), chain.draws());
        let victim = cx.members().1.first().map(|&host| Entry::Replace { epoch, draw, host });
        let seal = |entry: Entry| {
            let reconfiguration_vote = Statement::ReconfigurationVote { epoch, entry: &entry };
            key.as_ref()
                .map(|key| key.seal(chain.fleet().id(), &reconfiguration_vote))
                .map(|seal| (entry, seal))
        };
        let reconfiguration_votes = victim.into_iter().chain([Entry::Draw { epoch, draw }]);
        let sequence = cx.host.context().sequence();
        committee::Message::Heartbeat {
            height,
            sequence,
            reconfiguration_votes: reconfiguration_votes.filter_map(seal).collect(),
            unlisted: Vec::new(),
        }
    }

    fn send_to_members(&mut self, cx: &mut Context, to: Vec<HostId>, message: committee::Message) {
        use committee::Message::{
            Accuse, Ballot, Confirm, Countersign, Heartbeat, Holds, Polka, Proof, WantCandidates,
            WantProofs,
        };
        let newest =
            || cx.state.env.outbreak_signature(cx.chain(), Outbreak::Newest).map(Entry::Signature);
        let message = match message {
            Heartbeat { .. } | WantProofs(_) | WantCandidates(_) | Proof(..)
                if self.straddle.is_some() =>
            {
                message
            }
            // A straddler withholds every vote and confirmation of the wrapped host.
            _ if self.straddle.is_some() => return,
            Ballot(ballot) => return self.on_own_ballot(cx, &ballot),
            Heartbeat { height, .. } if self.traitor_kind == TraitorKind::Fake => {
                Self::false_heartbeat(cx, height)
            }
            Heartbeat { height, sequence, unlisted, .. } => {
                Heartbeat { height, sequence, reconfiguration_votes: Vec::new(), unlisted }
            }
            // Only a slow traitor sends its seals, and they arrive too late to help.
            Confirm { .. } | Countersign { .. } | Holds(_) | committee::Message::Replayed(..)
                if self.traitor_kind != TraitorKind::Slow =>
            {
                return cx.count_lie();
            }
            // A polka would reveal the wrapped host's honest votes, and an accusation would expose
            // another traitor.
            Polka { .. } | Accuse(_) => return,
            Proof(entry, _)
                if self.traitor_kind == TraitorKind::Censor
                    && Some(&entry) == newest().as_ref() =>
            {
                return cx.count_lie();
            }
            message => message,
        };
        self.pass_on(cx, to, Message::Committee(message));
    }

    fn on_own_ballot(&mut self, cx: &mut Context, ballot: &Ballot) {
        if ballot.height == self.height {
            self.votes.on_own_ballot(cx, self.traitor_kind, &self.tally, ballot);
        }
    }

    fn pass_on(&self, cx: &mut Context, to: Vec<HostId>, message: Message) {
        match self.traitor_kind {
            TraitorKind::Slow => cx.send_after(just_inside_timeout(cx, Round(0)), to, message),
            _ => cx.send(to, message),
        }
    }
}

impl Behaviour for Traitor {
    fn filter_input(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        self.follow(cx);
        if let Input::Message { from, message: Message::Committee(message) } = &input {
            match message {
                committee::Message::Ballot(ballot) if ballot.height == self.height => {
                    self.tally.add(*from, ballot);
                    self.straddle.iter_mut().for_each(|it| it.on_ballot(cx, ballot));
                }
                committee::Message::WantCandidates(signatures) => {
                    let entries = Vec::from_iter(signatures.iter().copied().map(Entry::Signature));
                    if self.traitor_kind == TraitorKind::Fake {
                        self.prove(cx, *from, &entries);
                    }
                    self.straddle.iter().for_each(|it| it.prove(cx, *from, &entries));
                }
                _ => {}
            }
        }
        Some(input)
    }

    fn filter_action(&mut self, cx: &mut Context, action: Action) {
        self.follow(cx);
        let Action::Send { to, message } = action else { return cx.out.push(action) };
        match message {
            _ if self.traitor_kind == TraitorKind::Silent || self.stalls(cx) => cx.count_lie(),
            _ if self.traitor_kind == TraitorKind::Stall => cx.send(to, message),
            Message::Committee(message) => self.send_to_members(cx, to, message),
            // The traitor starts gossip in no datacenter, and withholds any certificate that it
            // completes.
            Message::Gossip(
                gossip::Message::Blocks { .. }
                | gossip::Message::Certificate(_)
                | gossip::Message::Voucher(_)
                | gossip::Message::Pulse(_)
                | gossip::Message::HashedPulse(..),
            ) if self.traitor_kind != TraitorKind::Slow => {
                cx.count_lie();
            }
            message => self.pass_on(cx, to, message),
        }
    }

    fn act(&mut self, cx: &mut Context) {
        self.follow(cx);
        if self.traitor_kind == TraitorKind::Partial {
            self.hidden_polka.advance(cx, &mut self.tally);
        }
        if self.traitor_kind == TraitorKind::Fake && self.fake_at <= cx.now {
            self.fake_at = cx.now + FAKE_EVERY;
            let (chain, (traitors, correct)) = (cx.chain(), cx.members());
            let theirs = traitors.iter().flat_map(|&host| cx.state.env.term_keys(host));
            let keys: Vec<_> = cx.voting_key().into_iter().chain(theirs).collect();
            let forged = BlockPosition::next(chain).forge(chain, &keys, &mut cx.state.rng);
            let to = [&correct[..], &cx.host.overlay().roots].concat();
            let certificate = forge_certificate(cx.host, &mut cx.state.rng);
            // Receivers shun the sender after its first forgery, so each traitor sends only one of
            // the two kinds.
            let even = chain.committee().seat_of(cx.me()).is_some_and(|seat| seat.0 % 2 == 0);
            cx.lie(to, if even { forged } else { certificate });
        }
    }

    fn next_tick(&self) -> Option<Time> {
        (self.traitor_kind == TraitorKind::Fake).then_some(self.fake_at)
    }
}

fn leads(cx: &Context, round: Round) -> bool {
    let status = cx.host.status();
    status.leads && status.round == Some(round)
}

fn just_inside_timeout(cx: &Context, round: Round) -> Time {
    committee::timeout(cx.chain(), round) * 9 / 10
}
