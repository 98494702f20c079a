//! What a replay is given besides its events: the build's own back ends and logins, and the transcript's customers' files.
//!
//! The first two take the place of a live server's secrets. Its owner has made them, so a liar can only choose among them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use cordon_native::customers::CustomerFiles;
use cordon_native::{Event, Transcript};

use crate::Bundle;
use crate::rehearsal::BackEnd;

/// Any further file stays missing.
const FILES_MAX: usize = 256;
const FILES_BYTES_MAX: usize = 4 << 20;
const PATH_BYTES_MAX: usize = 1024;
const NATIVE_CODE: &[u8] = b"\x7fELF";

#[derive(Clone, Default)]
pub struct Supplies {
    /// Whether each replay does some of the program's start-up.
    pub is_of_worker: bool,
    pub back_ends: Arc<[BackEnd]>,
    logins: Vec<Bytes>,
    customer_files: Vec<CustomerFiles>,
}

impl Supplies {
    pub fn of(bundle: &Bundle) -> Self {
        let (manifest, is_of_worker) = (&bundle.manifest, bundle.is_worker());
        let Some(program) = manifest.chosen() else {
            return Self { is_of_worker, ..Self::default() };
        };
        Self {
            is_of_worker,
            back_ends: program.back_ends.as_slice().into(),
            logins: program.logins.iter().cloned().map(Bytes::from).collect(),
            customer_files: manifest.additions.customer_files.clone(),
        }
    }

    pub fn login_count(&self) -> usize {
        self.logins.len()
    }

    /// The messages of the login that these notes ask for. A server may refuse lines that come before their turn.
    pub fn login(&self, notes: &[Event]) -> Vec<Bytes> {
        let number = notes.iter().find_map(|it| it.note(Event::LOGIN_NOTE)?.first().copied());
        let Some(login) = number.and_then(|it| self.logins.get(usize::from(it))) else {
            return Vec::new();
        };
        let is_text = !login.contains(&0);
        login.split_inclusive(|it| is_text && *it == b'\n').map(|it| login.slice_ref(it)).collect()
    }

    /// The transcript's files that the owner has declared to be customers' input, as `customers.c` reads them.
    pub fn files(&self, transcript: &Transcript) -> Vec<u8> {
        let (mut files, mut listed) = (BTreeMap::<_, Vec<u8>>::new(), Vec::new());
        for event in transcript.events.iter().filter(|_| !self.customer_files.is_empty()) {
            if let Event::Data { connection, bytes } = event
                && (Event::FIRST_FILE..Event::FIRST_OF_START_UP).contains(connection)
            {
                files.entry(*connection).or_default().extend(bytes);
            }
        }
        for (path, contents) in files.values().filter_map(|it| self.admit(it)).take(FILES_MAX) {
            if listed.len() + contents.len() <= FILES_BYTES_MAX {
                listed.extend(path.bytes().chain([0]));
                listed.put_u32_le(contents.len() as u32);
                listed.extend(contents);
            }
        }
        listed
    }

    fn admit<'a>(&self, file: &'a [u8]) -> Option<(&'a str, &'a [u8])> {
        let end = file.iter().take(PATH_BYTES_MAX).position(|it| *it == b'\n')?;
        let (path, contents) = (str::from_utf8(&file[..end]).ok()?, &file[end + 1..]);
        let is_declared = self.customer_files.iter().any(|it| it.hold(path));
        (is_declared && !contents.starts_with(NATIVE_CODE)).then_some((path, contents))
    }
}
