//! One failed check, as the code inside a server reports it.

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use strum::FromRepr;

use crate::name::{BugName, Class, SiteKey};

/// The size of `struct cordon_fault`.
pub const FAULT_BYTES: usize = 32;

/// A read that ends no farther than this outside its object is often harmless. A running server lets
/// it go ahead and only logs it, until a signature covers it.
pub const SHORT_READ_BYTES: u64 = 8;

/// Where an access leaves its object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, FromRepr)]
#[repr(u8)]
pub enum Sides {
    /// The class is not `Bounds`, or the side depends on where other objects happen to lie.
    Unknown,
    After,
    Before,
    Both,
}

impl Sides {
    fn may_include(self, other: Self) -> bool {
        matches!(self, Self::Unknown | Self::Both) || other == Self::Unknown || other == self
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fault {
    pub name: BugName,
    pub write: bool,
    /// How many bytes outside its object the access reaches. It is 0 unless the class is `Bounds`.
    pub extent: u64,
    /// The access lands in another live object, so only its base pointer shows it to be wrong.
    /// Correct programs do that too, so it is a fault only at a site that a signature names.
    pub far: bool,
    pub sides: Sides,
}

impl Fault {
    /// Whether this is a read that can go ahead.
    pub fn is_read(&self) -> bool {
        use Class::{Bounds, Freed, Stale, Unwritten};
        !self.write && matches!(self.name.class, Bounds | Freed | Stale | Unwritten)
    }

    pub fn is_short_read(&self) -> bool {
        self.name.class == Class::Bounds && !self.write && self.extent <= SHORT_READ_BYTES
    }

    pub fn encode(&self) -> [u8; FAULT_BYTES] {
        let mut record = [0; FAULT_BYTES];
        let mut rest = &mut record[..];
        for word in [self.name.site.get(), self.name.object.get(), self.extent] {
            rest.put_u64_le(word);
        }
        rest.put_slice(&[
            self.name.class as u8,
            self.write.into(),
            self.far.into(),
            self.sides as u8,
        ]);
        record
    }

    /// Returns `None` for a record that no check writes. The process that wrote it may have been
    /// taken over, so the caller must also find the name in the build's own table of sites.
    pub fn decode(record: &[u8; FAULT_BYTES]) -> Option<Self> {
        let mut rest = &record[..];
        let site = SiteKey::new(rest.get_u64_le()).filter(|site| *site != SiteKey::NONE)?;
        let (object, extent) = (SiteKey::new(rest.get_u64_le())?, rest.get_u64_le());
        let name = BugName { class: Class::from_repr(rest.get_u8())?, site, object };
        let (write, far) = (rest.get_u8() != 0, rest.get_u8() != 0);
        let fault = Self { name, extent, write, far, sides: Sides::from_repr(rest.get_u8())? };
        (fault.encode() == *record).then_some(fault)
    }
}

/// A fault that the owner's benign samples trip. It is never reported, and no signature blocks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tolerated(pub Fault);

impl Tolerated {
    /// The object is ignored, because a routine that reads a little past one buffer does so with
    /// every buffer that it is given. A far access excuses only others that are far, because its extent
    /// is the distance between two objects and says nothing of how far one may be overrun.
    pub fn excuses(&self, fault: &Fault) -> bool {
        let kind = |fault: &Fault| (fault.name.class, fault.name.site, fault.write);
        kind(&self.0) == kind(fault)
            && fault.extent <= self.0.extent
            && (fault.far || !self.0.far)
            && self.0.sides.may_include(fault.sides)
    }
}
