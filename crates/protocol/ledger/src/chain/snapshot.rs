//! Encodes the chain's state for a checkpoint, and checks and decodes such a snapshot.

use std::sync::OnceLock;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::committees::rotation::Rotation;
use crate::limits::STATE_CHUNK_BYTES;
use crate::{
    Anchor, Chain, Checkpoint, Digest, Excerpt, Height, Rejection, Services, decode, encode,
};

/// The hashes of a checkpoint's state, with the proof that 2f+1 members sealed the checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The block that holds the checkpoint.
    pub excerpt: Excerpt,
    /// The hash of each chunk of the state.
    pub chunks: Vec<Digest>,
}

/// A checkpoint and its state. Nothing in it is believed until [`Chain::restore`] has checked it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub manifest: Manifest,
    pub state: Bytes,
}

fn hash_chunks(state: &[u8]) -> Vec<Digest> {
    state.chunks(STATE_CHUNK_BYTES).map(Digest::of_bytes).collect()
}

fn state_digest(chunks: &[Digest]) -> Digest {
    Digest::of("cordon state", &chunks)
}

impl Manifest {
    /// The height of the state that the manifest claims to describe.
    pub fn height(&self) -> Height {
        Height(self.excerpt.height.0.saturating_sub(1))
    }

    /// The anchor that the manifest claims, or `None` if its block holds no checkpoint.
    pub fn anchor(&self) -> Option<Anchor> {
        Some(Anchor::new(self.excerpt.block.batch.checkpoint()?, &self.excerpt.seats.committee))
    }

    /// Checks that the committee with this digest has sealed a checkpoint of these chunks.
    pub fn verify(&self, chain: &Chain, committee: Digest) -> Result<(), Rejection> {
        let checkpoint = self.excerpt.block.batch.checkpoint().filter(|checkpoint| {
            checkpoint.state == state_digest(&self.chunks)
                && checkpoint.height.next() == self.excerpt.height
                && self.excerpt.seats.committee.digest() == committee
        });
        checkpoint.ok_or(Rejection::FalseCheckpoint)?;
        let (_, claims) = self.excerpt.unpack(chain)?;
        if chain.verify(&claims) { Ok(()) } else { Err(Rejection::BadSeal) }
    }
}

impl Chain {
    /// The checkpoint that members should propose now, if one is due.
    pub fn due_checkpoint(&self) -> Option<Checkpoint> {
        let retention = self.fleet.genesis().retention;
        let due = self.anchor().height.0 + u64::from(retention.checkpoint_every);
        (self.height.0 >= due).then(|| Checkpoint {
            pruned_through: self.checkpoints.prunable(retention),
            height: self.height,
            state: *self.digest.get_or_init(|| state_digest(&hash_chunks(&self.state()))),
        })
    }

    /// A snapshot of this state. `excerpt` must hold the checkpoint that names this state.
    pub fn snapshot(&self, excerpt: Excerpt) -> Snapshot {
        let state = self.state();
        Snapshot {
            manifest: Manifest { excerpt, chunks: hash_chunks(&state) },
            state: state.into(),
        }
    }

    /// Decodes `snapshot`, if the committee with this digest sealed it. This is for a host's own
    /// snapshot. A snapshot from peers must go through [`Chain::receive`].
    pub fn restore(&self, snapshot: &Snapshot, committee: Digest) -> Result<Self, Rejection> {
        snapshot.manifest.verify(self, committee)?;
        let sound = hash_chunks(&snapshot.state) == snapshot.manifest.chunks;
        sound.then(|| self.with_state(&snapshot.state)).flatten().ok_or(Rejection::FalseCheckpoint)
    }

    /// Encodes the state. This function and `with_state` name every field, so that the compiler
    /// complains if a new field is forgotten.
    fn state(&self) -> Vec<u8> {
        let Self {
            verifier: _,
            digest: _,
            fleet,
            services,
            rotation,
            certifiers,
            checkpoints,
            archivists,
            height,
            last,
            seated,
            serial,
            commanded,
        } = self;
        let mut state = encode(&(
            (height, last, seated, serial, commanded, rotation),
            (checkpoints, archivists),
            (services, certifiers, &fleet.state),
        ));
        if let Some(redraws) = &rotation.redraws {
            state.extend(encode(&(&services.families, &services.observations, redraws)));
        } else if !services.observations.is_empty() {
            state.extend(encode(&(&services.families, &services.observations)));
        } else if !services.families.is_empty() {
            state.extend(encode(&services.families));
        }
        state
    }

    fn with_state(&self, state: &[u8]) -> Option<Self> {
        let (fields, rest) = postcard::take_from_bytes(state).ok()?;
        let (
            (height, last, seated, serial, commanded, rotation),
            (checkpoints, archivists),
            (services, certifiers, fleet),
        ) = fields;
        let (mut services, mut rotation): (Services, Rotation) = (services, rotation);
        if !rest.is_empty() {
            let (families, rest) = postcard::take_from_bytes(rest).ok()?;
            services.families = families;
            if !rest.is_empty() {
                let (observations, rest) = postcard::take_from_bytes(rest).ok()?;
                services.observations = observations;
                if !rest.is_empty() {
                    rotation.redraws = Some(decode(rest)?);
                }
            }
        }
        Some(Self {
            verifier: self.verifier.clone(),
            digest: OnceLock::new(),
            fleet: self.fleet.with_state(fleet).into(),
            services: services.into(),
            rotation,
            certifiers,
            checkpoints,
            archivists,
            height,
            last,
            seated,
            serial,
            commanded,
        })
    }
}
