//! Reads a request's body, and limits the memory that large bodies take.

use std::pin::pin;

use anyhow::{Result, bail};
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};

use super::crowding;
use crate::guard::body::Body;
use crate::guard::body_memory::{BodyMemory, Room};
use crate::limits::SMALL_BODY_BYTES_MAX;
use crate::shared::Agent;

/// Reads a body to its end. A large one needs room in `memory`, which is returned with it, and the result is `None`
/// if no room came in time. Such a body, and one over `bytes_max`, is read too but not kept, so that the client gets
/// an answer and not a broken pipe.
///
/// The read fails if `stalls` completes while the body is still small.
pub(crate) async fn read_body(
    agent: &Agent,
    mut body: Incoming,
    bytes_max: usize,
    memory: &BodyMemory,
    stalls: impl Future<Output = ()>,
) -> Result<Option<(Body, Option<Room>)>> {
    let (mut kept, mut bytes, mut room) = (Some(Vec::new()), 0, None);
    let mut stalls = pin!(stalls);
    let needed = body.size_hint().upper().unwrap_or(u64::MAX).min(bytes_max as u64) as u32;
    loop {
        let frame = match room {
            Some(_) => tokio::select! {
                biased;
                frame = body.frame() => frame,
                () = memory.is_reclaimed() => bail!("the client has stalled, and others need its memory"),
                () = crowding::large_body_stalls(agent) => bail!("the client has stalled, and others wait"),
            },
            None if kept.is_none() => body.frame().await,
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
            (kept, room) = (None, None);
        } else if bytes > SMALL_BODY_BYTES_MAX && kept.is_some() {
            room = memory.grow(room, bytes, needed).await;
            kept = kept.filter(|_| room.is_some());
        }
        kept.iter_mut().for_each(|kept| kept.extend_from_slice(&data));
    }
    let room = room.and_then(|mut room: Room| room.split(bytes));
    let dropped = (bytes > bytes_max).then_some(Body::Dropped { bytes });
    Ok(dropped.or(kept.map(|kept| Body::Whole(kept.into()))).map(|body| (body, room)))
}
