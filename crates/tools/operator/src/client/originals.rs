//! Fetches the whole exploit from which a signature's evidence was trimmed.
//!
//! Only the hosts that captured an exploit have it whole, and the log does not say which those are. So every
//! host is asked. Any of them may lie, and only the capture whose digest the evidence gives is accepted.

use std::time::Instant;

use bytes::Bytes;
use cordon_host::Message;
use cordon_ledger::{Digest, HostId};
use cordon_sandbox::trimmed_from;
use rand::seq::SliceRandom;

use crate::client::session::Session;
use crate::limits;

/// Returns the capture that `evidence` names, if a host sends it.
pub(crate) fn fetch_original(session: &mut Session, evidence: &[u8]) -> Option<Bytes> {
    let (asked, hosts) = (Digest::of_bytes(evidence), session.hosts());
    let read = |_, message| match message {
        Message::HasOriginal { evidence, original } if evidence == asked => Some(original),
        _ => None,
    };
    let offers =
        session.survey(&hosts, &Message::FindOriginal(asked), limits::THOROUGH_PASSES, read);
    collect(evidence, offers, |host, digest| fetch(session, host, digest))
}

/// Asks the hosts that offer the right capture one at a time, since an answer may be megabytes long, until
/// one sends it. Liars may offer it and withhold it.
fn collect(
    evidence: &[u8],
    offers: impl IntoIterator<Item = (HostId, Digest)>,
    mut fetch: impl FnMut(HostId, Digest) -> Option<Bytes>,
) -> Option<Bytes> {
    let named = Digest(trimmed_from(evidence)?);
    let mut holders = Vec::from_iter(offers.into_iter().filter(|it| it.1 == named));
    holders.shuffle(&mut rand::rng());
    let original = holders.iter().take(limits::ORIGINALS_MAX).find_map(|it| fetch(it.0, named))?;
    // A detector may have handed in evidence that was trimmed already, and that is not whole either.
    trimmed_from(&original).is_none().then_some(original)
}

pub(super) fn fetch(session: &mut Session, holder: HostId, digest: Digest) -> Option<Bytes> {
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
    use cordon_sandbox::trimmed_header;

    use super::*;

    const WHOLE: Bytes = Bytes::from_static(b"whole");

    fn trimmed(capture: &[u8]) -> Bytes {
        [&trimmed_header(capture)[..], b"part"].concat().into()
    }

    /// Host 0 has the capture, and may send it. The first `naming` hosts name it, and the others among them
    /// never send it. Two more liars offer the trimmed input, with its header and without.
    fn fetched(naming: u32, is_sent: bool) -> Option<Bytes> {
        let stand_ins = [trimmed(&WHOLE), Bytes::from("part")];
        let offers = (0..naming).map(|host| (HostId(host), Digest::of_bytes(&WHOLE)));
        let lies = (naming.max(1)..).zip(&stand_ins);
        let lies = lies.map(|(host, input)| (HostId(host), Digest::of_bytes(input)));
        let fetch = |host: HostId, digest| match host.0 {
            0 => is_sent.then_some(WHOLE),
            _ => stand_ins.iter().find(|it| Digest::of_bytes(it) == digest).cloned(),
        };
        collect(&trimmed(&WHOLE), offers.chain(lies), fetch)
    }

    #[test]
    fn liars_who_name_a_capture_and_withhold_it_cannot_pass_another_off_for_it() {
        for liars in 0..200 {
            let found = fetched(1 + liars, true);
            assert!(found.as_ref().is_none_or(|it| *it == WHOLE), "outside-24: {liars} liars");
            assert!(found.is_some() || liars > 15);
        }
    }

    #[test]
    fn a_capture_that_is_named_and_does_not_arrive_leaves_a_doubt() {
        assert_eq!(fetched(1, true), Some(WHOLE), "the control");
        assert_eq!(fetched(1, false), None, "outside-25: the capture is passed over");
    }

    #[test]
    fn a_liar_cannot_stand_in_for_a_detector_that_is_down() {
        assert_eq!(fetched(1, true), Some(WHOLE), "the control");
        assert_eq!(fetched(0, false), None, "outside-26: the trimmed input passes for the capture");
    }

    #[test]
    fn a_capture_that_is_itself_trimmed_leaves_a_doubt() {
        let capture = trimmed(&WHOLE);
        let offers = [(HostId(0), Digest::of_bytes(&capture))];
        assert_eq!(collect(&trimmed(&capture), offers, |_, _| Some(capture.clone())), None);
    }
}
