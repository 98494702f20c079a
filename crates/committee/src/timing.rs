//! How often the committee may give every host of the fleet something to check.
//!
//! Each certificate and each block costs every host 2f+1 signature checks and a packet to each of
//! its neighbours. These waits bound that work, whatever traitors do with a stock of true bugs.

use cordon_ledger::{Context, Time};

/// A member begins work on a certificate no sooner than this after it began the last. Any two
/// certificates in a row share a correct signer, so no three are made within this time: a host
/// checks ten a second in a stream, and twenty at most. A signature after a quiet time does not wait.
pub(crate) const CERTIFICATE_GAP: Time = Time::from_millis(100);

/// How long a member leaves a new signature to agreement before it confirms it.
pub(crate) const CONFIRM_AFTER: Time = Time::from_millis(0);

/// A signature waits this long before it starts a block, and blocks of signatures begin at least
/// this far apart unless they are full. The certificate then has the fleet's processors to itself,
/// and signatures that arrive close together share a block.
pub(crate) const ORDER_AFTER: Time = Time::from_millis(200);

/// A member whose list has grown sends it again no sooner than this, so that several additions
/// share one message and one seal.
pub(crate) const AMEND_AFTER: Time = Time::from_millis(10);

/// How long a list that has been `sent` so often before waits until it is sent again. Any one
/// member's list is enough for a certificate, so a lost packet seldom needs this.
pub(crate) fn repeat_after(cx: Context, sent: u32) -> Time {
    let answer = cx.chain.fleet().charter().round_trip + Time::from_millis(20);
    (answer * sent.saturating_add(1).min(16)).min(answer.max(Time::from_millis(400)))
}
