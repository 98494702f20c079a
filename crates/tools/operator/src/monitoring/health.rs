//! Says in plain words why a host is not protected.

use cordon_host::Presence;
use cordon_ledger::{Digest, Height, HostId, Sequence};
use serde::Serialize;

#[derive(Debug, Serialize)]
pub struct Unprotected {
    pub host: HostId,
    pub name: String,
    pub why: &'static str,
}

pub(crate) const LAGGING: &str = "lagging";
const OTHER_LOG: &str = "other log";
pub(crate) const OTHER_VERSION: &str = "other version";
pub(crate) const OVERRIDDEN: &str = "overridden";

/// Why the host that gave `answer` is not current, or `None` if it is. `certificate` is the
/// sequence number of the newest certificate of confirmation, if that holds a signature that the
/// log does not.
pub(crate) fn why_not_current(
    answer: Option<&Presence>,
    (height, head): (Height, Digest),
    certificate: Option<Sequence>,
) -> Option<&'static str> {
    match answer {
        None => Some("unreachable"),
        Some(answer) if answer.height == height && answer.head != head => Some(OTHER_LOG),
        Some(answer) if answer.isolated && answer.height > height => Some(OTHER_LOG),
        Some(answer) if answer.isolated => Some("isolated"),
        Some(answer) if !answer.ready => Some("catching up"),
        Some(answer) if answer.fetching => Some("no module"),
        Some(answer) if answer.height < height || Some(answer.sequence()) < certificate => {
            Some(LAGGING)
        }
        Some(_) => None,
    }
}
