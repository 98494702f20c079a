//! A copy of what would be lost if the agent were killed, beside the file in which it is saved less often.
//!
//! It is overwritten in place and never synced, so it only reaches the page cache. A rename would start a write to the
//! disk each time. Its hash shows whether a kill has cut a write short.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use tokio::sync::Notify;

use crate::files::replace::create;
use crate::guard::lanes::Lane;
use crate::limits::{LATEST_PAUSE_FACTOR, LATEST_PAUSE_MAX, LATEST_PAUSE_MIN};
use crate::niceness::Urgency;

pub(crate) fn path(file: &Path) -> PathBuf {
    file.with_extension("latest")
}

pub(crate) fn write(file: &Path, bytes: &[u8]) -> io::Result<()> {
    let copy = create(&path(file), false)?;
    copy.write_all_at(bytes, 0)?;
    copy.set_len(bytes.len() as u64)
}

/// Runs `write` after each change, until the process ends. A failing disk has its own alert.
pub(crate) async fn keep_writing(
    changed: &Notify,
    write: impl Fn() -> io::Result<()> + Clone + Send + 'static,
) {
    let lane = Lane::at(Urgency::Check, 1);
    loop {
        changed.notified().await;
        let began = Instant::now();
        lane.turn().await.run(write.clone()).await;
        tokio::time::sleep(
            (began.elapsed() * LATEST_PAUSE_FACTOR).clamp(LATEST_PAUSE_MIN, LATEST_PAUSE_MAX),
        )
        .await;
    }
}
