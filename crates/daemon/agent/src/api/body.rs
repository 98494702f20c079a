//! Reads a request's body, and limits how many large bodies are in memory at once.

use std::pin::pin;

use anyhow::{Result, bail};
use http_body_util::BodyExt;
use hyper::body::Incoming;

use crate::guard::body::Body;
use crate::guard::lanes::{Lane, Turn};
use crate::limits::{LARGE_BODY_STALL_TIMEOUT, SMALL_BODY_BYTES_MAX};

/// Reads a body to its end. A large one first waits for a turn in `large`, which is returned with
/// it. A body over `bytes_max` is read too, but not kept, so that the client gets an answer and not
/// a broken pipe.
///
/// The read fails if `stalls` completes while the body is still small.
pub(crate) async fn read_body(
    mut body: Incoming,
    bytes_max: usize,
    large: &Lane,
    stalls: impl Future<Output = ()>,
) -> Result<(Body, Option<Turn>)> {
    let (mut kept, mut bytes, mut turn) = (Vec::new(), 0, None);
    let mut stalls = pin!(stalls);
    loop {
        if bytes <= bytes_max && bytes > SMALL_BODY_BYTES_MAX && turn.is_none() {
            turn = Some(large.turn().await);
        }
        let frame = match turn {
            Some(_) => tokio::time::timeout(LARGE_BODY_STALL_TIMEOUT, body.frame()).await?,
            None if bytes > bytes_max => body.frame().await,
            None => tokio::select! {
                biased;
                frame = body.frame() => frame,
                () = &mut stalls => bail!("the client has stalled, and others wait"),
            },
        };
        let Some(frame) = frame else { break };
        let Ok(data) = frame?.into_data() else { continue };
        bytes += data.len();
        if bytes > bytes_max {
            (kept, turn) = (Vec::new(), None);
        } else {
            kept.extend_from_slice(&data);
        }
    }
    let body = if bytes <= bytes_max { Body::Whole(kept.into()) } else { Body::Dropped { bytes } };
    Ok((body, turn))
}
