//! Tests of the native sandbox. They are one program, so that their server is compiled once.

mod building;
mod common;
mod confinement;
mod kernel;
mod machines;
mod minimising;
mod mishaps;
mod readings;
mod searching;
mod secrets;
mod servers;
mod sessions;
mod tls;
