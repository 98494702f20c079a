//! One request or session that the lab sends.

use std::collections::{BTreeSet, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use cordon_native::{BugName, Event, Transcript};

#[derive(Clone)]
pub struct Input {
    /// `service/bug/variant` or `service/legit/file`.
    pub name: String,
    /// What a guard is shown: all that the clients send.
    pub bytes: Bytes,
    /// A file named `*.transcript` may have several messages and clients, and a back end's replies.
    pub transcript: Option<Transcript>,
    /// It is false for an attack that `bytes` alone do not make, which only a real server can be sent.
    pub suits_guards: bool,
    /// The signatures that it needs, as the log names them.
    pub needs: Vec<String>,
}

impl Input {
    pub fn new(name: String, bytes: Bytes, needs: Vec<String>) -> Self {
        Self { name, bytes, transcript: None, suits_guards: true, needs }
    }

    pub fn service(&self) -> &str {
        self.name.split('/').next().unwrap_or_default()
    }

    /// What the clients send, in order, each with the number of its client.
    pub fn messages(&self) -> Vec<(u32, Bytes)> {
        let Some(transcript) = &self.transcript else { return vec![(0, self.bytes.clone())] };
        let mut clients = HashSet::new();
        let message = |event: &Event| match event {
            Event::Open { connection, .. } => clients.insert(*connection).then_some(None)?,
            Event::Data { connection, bytes } if clients.contains(connection) => {
                Some((*connection, bytes.clone()))
            }
            Event::Datagram { peer, bytes, .. } => Some((*peer, bytes.clone())),
            _ => None,
        };
        transcript.events.iter().filter_map(message).collect()
    }

    /// Replaces each need by the first of `names` that covers it, or else adds it there. Returns whether any changed.
    pub(super) fn adopt(&mut self, names: &mut Vec<String>) -> bool {
        let before = self.needs.clone();
        for need in &mut self.needs {
            match names.iter().find(|it| covers(it, need)) {
                Some(name) => need.clone_from(name),
                None => names.push(need.clone()),
            }
        }
        self.needs != before
    }
}

pub(super) fn covers(name: &str, need: &str) -> bool {
    let parse = |text: &str| BugName::from_id(hex::FromHex::from_hex(text).ok()?);
    parse(name).zip(parse(need)).is_some_and(|(a, b)| a.covers(b))
}

/// A folder's files, in order of name. A folder that is missing has none.
pub(super) fn read_all(folder: &Path, prefix: &str) -> Result<Vec<Input>> {
    let files = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let files: BTreeSet<_> = files.filter(|path| path.is_file()).collect();
    let read = |path: &PathBuf| -> Result<Input> {
        let name = format!("{prefix}/{}", path.file_name().unwrap_or_default().display());
        let mut input = Input::new(name, fs::read(path)?.into(), Vec::new());
        if path.extension().is_some_and(|it| it == "transcript") {
            input.transcript = Some(Transcript::decode(input.bytes.clone())?);
            input.bytes = input.messages().into_iter().flat_map(|it| it.1).collect();
        }
        Ok(input)
    };
    let read = |path| read(path).with_context(|| format!("cannot read {}", path.display()));
    files.iter().map(read).collect()
}
