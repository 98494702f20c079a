//! Tests of `runtime/contain`, on small servers with planted bugs.

mod batching;
mod crossing;
mod differential;
mod draining;
mod effects;
mod enlarging;
mod histories;
mod leaking;
mod lifetimes;
mod quiet;
mod recording;
mod resuming;
mod rewinding;
mod rig;
mod scenes;
mod sharing;
mod spilling;
mod straying;
