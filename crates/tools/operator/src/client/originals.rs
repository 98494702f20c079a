//! Fetches the whole exploits from which a signature's evidence was trimmed.
//!
//! Only the hosts that captured an exploit have it whole, and the log does not say which those are. So every
//! host is asked. Any of them may lie, and an answer counts only once its input has tripped the bug.

use std::collections::BTreeMap;
use std::time::Instant;

use bytes::Bytes;
use cordon_host::Message;
use cordon_ledger::{Digest, HostId};
use rand::seq::SliceRandom;

use crate::client::session::Session;
use crate::limits;

#[derive(Default)]
pub(crate) struct Originals {
    pub inputs: Vec<Bytes>,
    /// Whether there is at least one input, and every capture that was named has arrived.
    pub is_complete: bool,
}

/// Returns the captures behind `evidence` that pass `trips`.
pub(crate) fn fetch_originals(
    session: &mut Session,
    evidence: &[u8],
    trips: impl Fn(&[u8]) -> bool,
) -> Originals {
    let (asked, hosts) =
        (Digest::of_bytes(evidence), Vec::from_iter(session.chain().fleet().hosts()));
    let read = |_, message| match message {
        Message::HasOriginal { evidence, original } if evidence == asked => Some(original),
        _ => None,
    };
    let mut holders = BTreeMap::<Digest, Vec<HostId>>::new();
    for (host, digest) in
        session.survey(&hosts, &Message::FindOriginal(asked), limits::THOROUGH_PASSES, read)
    {
        holders.entry(digest).or_default().push(host);
    }
    collect(holders, |host, digest| fetch(session, host, digest), trips)
}

/// Asks the holders of each capture one at a time, since an answer may be megabytes long, until one sends it.
/// Liars may name a correct host's capture and withhold it, so no holder may be passed over in silence.
/// Nor may a capture that nobody sends, since its holder may be correct and only slow.
fn collect(
    holders: BTreeMap<Digest, Vec<HostId>>,
    mut fetch: impl FnMut(HostId, Digest) -> Option<Bytes>,
    trips: impl Fn(&[u8]) -> bool,
) -> Originals {
    let (mut inputs, mut asked, mut missing) = (Vec::new(), 0, holders.len());
    for (digest, mut hosts) in holders {
        hosts.shuffle(&mut rand::rng());
        for host in hosts {
            if asked == limits::ORIGINALS_MAX {
                return Originals { inputs, is_complete: false };
            }
            asked += 1;
            if let Some(input) = fetch(host, digest) {
                inputs.extend(trips(&input).then_some(input));
                missing -= 1;
                break;
            }
        }
    }
    Originals { is_complete: !inputs.is_empty() && missing == 0, inputs }
}

fn fetch(session: &mut Session, holder: HostId, digest: Digest) -> Option<Bytes> {
    for _ in 0..limits::THOROUGH_PASSES {
        session.send([holder], Message::WantOriginal(digest));
        let until = Instant::now() + session.reply_timeout() + limits::ORIGINAL_TRANSFER_TIME;
        while let Some((_, message)) = session.receive(until) {
            if let Message::Original(input) = message
                && Digest::of_bytes(&input) == digest
            {
                return Some(input);
            }
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Host 0 has the capture. The `liars` name it too and never send it, and one more offers the trimmed input.
    fn among(liars: u32) -> Originals {
        let (whole, trimmed) = (Bytes::from("whole"), Bytes::from("trimmed"));
        let holders = BTreeMap::from([
            (Digest::of_bytes(&whole), Vec::from_iter((0..=liars).map(HostId))),
            (Digest::of_bytes(&trimmed), vec![HostId(u32::MAX)]),
        ]);
        let fetch = |host: HostId, _| match host.0 {
            0 => Some(whole.clone()),
            u32::MAX => Some(trimmed.clone()),
            _ => None,
        };
        collect(holders, fetch, |_| true)
    }

    #[test]
    fn liars_who_name_a_capture_and_withhold_it_cannot_pass_another_off_for_it() {
        for liars in 0..200 {
            let Originals { inputs, is_complete } = among(liars);
            assert!(!is_complete || inputs.contains(&"whole".into()), "outside-24: {liars} liars");
            assert!(is_complete || liars > 14);
        }
    }

    /// A liar offers the trimmed input as the capture. Host 0 has the whole one, and may name it and send it.
    fn is_misled(is_named: bool, is_sent: bool) -> bool {
        let inputs = [Bytes::from("whole"), Bytes::from("trimmed")];
        let named = (u32::from(!is_named)..2).map(HostId);
        let holders = named.map(|it| (Digest::of_bytes(&inputs[it.0 as usize]), vec![it]));
        let fetch = |it: HostId, _| (is_sent || it.0 > 0).then(|| inputs[it.0 as usize].clone());
        let found = collect(holders.collect(), fetch, |_| true);
        found.is_complete && !found.inputs.contains(&inputs[0])
    }

    #[test]
    fn a_capture_that_is_named_and_does_not_arrive_leaves_a_doubt() {
        assert!(!is_misled(true, true), "the control");
        assert!(!is_misled(true, false), "outside-25: the capture is passed over");
    }

    /// An open bug: see `testing/known-bugs/README.md`.
    mod known_bugs {
        use super::*;

        #[test]
        #[should_panic(expected = "outside-26: the trimmed input passes for the capture")]
        fn a_liar_cannot_stand_in_for_a_detector_that_is_down() {
            assert!(!is_misled(true, true), "the control");
            assert!(
                !is_misled(false, false),
                "outside-26: the trimmed input passes for the capture"
            );
        }
    }
}
