//! The name of a bug: what went wrong, where, and to which object.
//!
//! The 16 bytes of a signature hold the whole name, and are not a hash of it. A host can therefore
//! arm its servers from a certificate alone, whichever build they run.

use std::sync::LazyLock;

use blake3::hazmat::{ContextKey, HasherExt, hash_derive_key_context};
use serde::{Deserialize, Serialize};

/// A [`BugName`] as the protocol carries it.
pub type BugId = [u8; 16];

/// A place in the source: an access, a call of an allocator, or a variable.
///
/// The compiler pass hashes it from the file's base name, the function's linkage name and the position
/// inside that function. It does not depend on the build folder, the optimiser or any other function.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(try_from = "u64")]
pub struct SiteKey(u64);

impl SiteKey {
    pub const BITS: u32 = 56;
    /// Stands for the object of a fault that has none, or whose origin is not known.
    pub const NONE: Self = Self(0);

    /// Returns `None` if `key` has more than [`Self::BITS`] bits.
    pub fn new(key: u64) -> Option<Self> {
        (key >> Self::BITS == 0).then_some(Self(key))
    }

    pub fn get(self) -> u64 {
        self.0
    }
}

impl TryFrom<u64> for SiteKey {
    type Error = &'static str;

    fn try_from(key: u64) -> Result<Self, Self::Error> {
        Self::new(key).ok_or("a site's key is too long")
    }
}

/// The kind of mistake. The numbers are stored in logs, so they never change.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::FromRepr,
    strum::EnumIter,
)]
#[repr(u8)]
pub enum Class {
    /// An access before or after a heap block, a pool block, a stack variable or a global.
    Bounds = 1,
    /// A use, or a second release, of a freed block.
    Freed = 2,
    /// A release of something that no allocator returned.
    BadFree = 3,
    /// A copy whose source and destination must not overlap, but do.
    Overlap = 4,
    /// A use of a stack variable whose scope has ended.
    Stale = 5,
    /// An access through a null or unmapped pointer.
    Wild = 6,
    /// An integer division by zero, or one that overflows.
    Division = 7,
    /// Recursion that exhausts the stack.
    StackOverflow = 8,
    /// A failed assertion, or a call of `abort`, that follows no failed call.
    Abort = 9,
    /// A reply with bytes of a heap block that its owner never wrote. Both keys are the block's origin. Its signature makes
    /// servers clear such blocks, and blocks no request.
    Unwritten = 10,
}

/// The name of a bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BugName {
    pub class: Class,
    /// The faulting access, or the call of the C library that makes it.
    pub site: SiteKey,
    /// The misused variable, or the call that allocated the misused block.
    pub object: SiteKey,
}

impl BugName {
    /// Whether a signature with this name covers a fault with the name `fault`.
    ///
    /// The object covers the variants that fault at another site, and the site covers those whose
    /// block was allocated elsewhere. An overrun may go so far that it looks like a wild access.
    pub fn covers(self, fault: BugName) -> bool {
        let same_object = self.object != SiteKey::NONE && self.object == fault.object;
        match (self.class, fault.class) {
            (Class::Bounds, Class::Wild) | (Class::Wild, Class::Bounds) => self.site == fault.site,
            (named, found) => named == found && (self.site == fault.site || same_object),
        }
    }

    /// Like [`BugName::covers`], by the ids of the names.
    pub fn id_covers(signature: BugId, fault: BugId) -> bool {
        let names = Self::from_id(signature).zip(Self::from_id(fault));
        names.is_some_and(|(signature, fault)| signature.covers(fault))
    }

    pub fn id(self) -> BugId {
        let rest = self.object.0 | (self.class as u64) << SiteKey::BITS;
        (u128::from(rest) << 64 | u128::from(self.site.0 ^ mask(rest))).to_le_bytes()
    }

    /// Returns `None` if no name has this id.
    pub fn from_id(id: BugId) -> Option<Self> {
        let id = u128::from_le_bytes(id);
        let (masked_site, rest) = (id as u64, (id >> 64) as u64);
        Some(Self {
            class: Class::from_repr((rest >> SiteKey::BITS) as u8)?,
            site: SiteKey::new(masked_site ^ mask(rest)).filter(|site| *site != SiteKey::NONE)?,
            object: SiteKey(rest & ((1 << SiteKey::BITS) - 1)),
        })
    }
}

/// People know a signature by its first six bytes, so those must depend on the whole name.
fn mask(rest: u64) -> u64 {
    static CONTEXT: LazyLock<ContextKey> =
        LazyLock::new(|| hash_derive_key_context("cordon bug name 1"));
    let hash =
        blake3::Hasher::new_from_context_key(&CONTEXT).update(&rest.to_le_bytes()).finalize();
    u64::from_le_bytes(hash.as_bytes().as_chunks().0[0])
}
