//! Targets for what is read from a disk: the roster, and the store and its records.

use bytes::Bytes;
use cordon_host::Record;
use cordon_ledger::{Roster, decode, encode};

use crate::fleet::ROSTER;
use crate::host::{self, Shell};

pub fn rosters() -> Vec<Vec<u8>> {
    vec![ROSTER.to_bytes()]
}

pub fn roster(input: &[u8]) {
    if let Ok(roster) = Roster::read(Bytes::copy_from_slice(input)) {
        roster.check_seals().ok();
        let again = Roster::read(roster.to_bytes().into()).expect("what was read can be written");
        assert_eq!(again.id(), roster.id());
    }
}

fn lives() -> impl Iterator<Item = Shell> {
    host::scripts().into_iter().filter_map(|script| Some(host::first_life(&script)?.1))
}

pub fn records() -> Vec<Vec<u8>> {
    lives().flat_map(|shell| shell.saved).map(|record| encode(&record)).collect()
}

pub fn record(input: &[u8]) {
    if let Some(record) = decode::<Record>(input) {
        assert_eq!(decode(&encode(&record)), Some(record));
    }
}

pub fn stores() -> Vec<Vec<u8>> {
    lives().map(|shell| shell.file()).collect()
}

pub fn store(input: &[u8]) {
    Shell::start(false, input.to_vec());
}
