//! An ordinary host that lies in gossip. Each kind tries to become the host that its peers pull
//! from.

use cordon_control_block::BadRelay;
use cordon_host::gossip::Message::{
    Answer, Blocks, Certificate, HashedPulse, Have, Poll, Pull, Pulse, Voucher, WantPulse,
};
use cordon_host::{Action, Input, Message};
use cordon_ledger::{Height, Sequence, Time};
use rand::RngExt;

use crate::forge::{BlockPosition, corrupt, forge_certificate};
use crate::{Behaviour, Context};

/// Unprompted claims are this rare because a fifth of the fleet may be making them.
const CLAIM_EVERY_MS: std::ops::Range<u64> = 1000..3000;

pub(crate) struct Relay {
    lie: BadRelay,
    due: Option<Time>,
}

impl Relay {
    pub fn new(lie: BadRelay) -> Self {
        Self { lie, due: None }
    }

    fn claim(&self, cx: &mut Context) -> (Height, Sequence) {
        let which = cx.state.rng.random_range(0..4);
        let falsify = |truth: u64| match self.lie {
            BadRelay::FalseHeight => [0, truth + 1, truth + 10_000, u64::MAX][which],
            BadRelay::Garbage => truth + 1,
            BadRelay::Swallow | BadRelay::Mixed => truth,
        };
        let Sequence { epoch, number } = cx.host.context().sequence();
        (Height(falsify(cx.chain().height().0)), Sequence { epoch, number: falsify(number) })
    }
}

impl Behaviour for Relay {
    fn filter_input(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        let Input::Message { from, message: Message::Gossip(Pull { first }) } = input else {
            return Some(input);
        };
        let chain = cx.chain();
        match self.lie {
            BadRelay::Garbage if first <= chain.height() => return Some(input),
            BadRelay::Garbage => {
                let key = cx.state.env.identity(cx.me());
                let forged = BlockPosition::next(chain).forge(chain, &[key], &mut cx.state.rng);
                cx.lie(vec![from], forged);
            }
            // Answer with an empty page that promises more.
            BadRelay::FalseHeight => {
                let page = Blocks { first, blocks: Vec::new(), more: true };
                cx.lie(vec![from], Message::Gossip(page));
            }
            BadRelay::Swallow | BadRelay::Mixed => cx.count_lie(),
        }
        None
    }

    fn filter_action(&mut self, cx: &mut Context, action: Action) {
        let Action::Send { to, mut message } = action else { return cx.out.push(action) };
        let garbles = self.lie == BadRelay::Garbage;
        match &mut message {
            Message::Gossip(Blocks { blocks, .. }) if garbles => {
                // Corrupt the last block, so that the receiver checks the whole page before it
                // finds the lie.
                let rng = &mut cx.state.rng;
                blocks.last_mut().into_iter().for_each(|b| corrupt(cx.host.chain(), b, rng));
                cx.count_lie();
            }
            Message::Module { bytes, .. } if garbles => *bytes = vec![0; bytes.len()].into(),
            Message::Gossip(Certificate(_)) if garbles => {
                message = forge_certificate(cx.host, &mut cx.state.rng);
                cx.count_lie();
            }
            Message::Gossip(Voucher(voucher)) if garbles => {
                voucher.signature.bug = cx.state.rng.random();
                cx.count_lie();
            }
            Message::Gossip(Pulse(pulse)) if garbles => {
                pulse.beats.iter_mut().for_each(|(_, beat)| beat.clock += 1);
                cx.count_lie();
            }
            Message::Gossip(HashedPulse(pulse, _)) if garbles => {
                // This is the next slot, for which no member has revealed a preimage yet.
                pulse.beats.iter_mut().for_each(|(_, beat)| beat.clock += 500);
                cx.count_lie();
            }
            Message::Gossip(Answer(answer)) => {
                ((answer.height, answer.sequence), answer.pulse) = (self.claim(cx), None)
            }
            Message::Gossip(
                Blocks { .. } | Certificate(_) | Voucher(_) | Pulse(_) | HashedPulse(..),
            )
            | Message::Module { .. } => {
                return cx.count_lie();
            }
            Message::Gossip(
                Have(height, sequence)
                | Poll(height, sequence)
                | WantPulse { height, sequence, .. },
            ) => (*height, *sequence) = self.claim(cx),
            Message::Present { presence, .. } | Message::State(_, presence, _) => {
                let (height, sequence) = self.claim(cx);
                (presence.height, presence.certificate) = (height, sequence.number);
            }
            _ => {}
        }
        cx.send(to, message);
    }

    fn act(&mut self, cx: &mut Context) {
        if self.lie == BadRelay::Swallow || self.due.is_some_and(|due| cx.now < due) {
            return;
        }
        let wait = Time::from_millis(cx.state.rng.random_range(CLAIM_EVERY_MS));
        self.due = Some(cx.now + wait);
        let (height, sequence) = self.claim(cx);
        let (overlay, claim) = (cx.host.overlay(), Have(height, sequence));
        cx.lie([&overlay.children[..], &overlay.neighbours].concat(), Message::Gossip(claim));
    }

    fn next_tick(&self) -> Option<Time> {
        self.due
    }
}
