//! What a host records about itself for its operators: metrics, log lines and timings.

pub mod event_log;
pub mod log_writer;
pub mod metrics;
pub mod stage_times;
pub mod systemd;
