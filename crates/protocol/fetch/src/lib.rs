//! Fetches from peers that may be slow, dead or lying.
//!
//! A [`Fetcher`] decides which peer may be asked, how much at once, and for how long to wait. Its user says
//! what is wanted and who may have it, sends the requests, and checks the answers. [`Download`] uses one to
//! fetch a module. Hosts and the operator's tool share both, and neither does I/O or reads a clock.

mod download;
mod fetcher;

pub use download::{Download, Part};
pub use fetcher::{Fetcher, Limits};
