//! The founders' names, read in place from the roster. As separate strings, 500,000 would take 28 MB.

use bytes::Bytes;

/// Finding a name skips fewer than this many others.
const MARK_EVERY: usize = 16;

#[derive(Clone, Debug)]
pub(super) struct FounderNames {
    /// A list of strings, which is empty if the founders have their default names.
    pub encoded: Bytes,
    pub count: usize,
    /// Where some of the names begin.
    marks: Vec<usize>,
}

impl FounderNames {
    /// Takes the names from the start of `bytes`.
    pub fn split_from(bytes: &mut Bytes) -> Option<Self> {
        let ((count, mut rest), mut marks) = (postcard::take_from_bytes(bytes).ok()?, Vec::new());
        for number in 0..count {
            marks.extend((number % MARK_EVERY == 0).then_some(bytes.len() - rest.len()));
            rest = postcard::take_from_bytes::<&str>(rest).ok()?.1;
        }
        Some(Self { encoded: bytes.split_to(bytes.len() - rest.len()), count, marks })
    }

    /// The names from the founder with this number on.
    pub fn starting_at(&self, first: usize) -> impl Iterator<Item = &str> {
        let mut rest =
            self.marks.get(first / MARK_EVERY).map_or(&[][..], |&at| &self.encoded[at..]);
        let names = std::iter::from_fn(move || {
            let name;
            (name, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(name)
        });
        names.skip(first % MARK_EVERY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_name_is_found_and_a_list_that_is_cut_short_is_refused() {
        for count in [0, 1, 16, 17, 100] {
            let all = Vec::from_iter((0..count).map(|number| "é".repeat(number)));
            let whole = Bytes::from(crate::encode(&(&all, 7_u8)));
            let mut rest = whole.clone();
            let names = FounderNames::split_from(&mut rest).unwrap();
            assert_eq!((names.count, &rest[..]), (count, &[7][..]));
            for first in 0..count + 20 {
                assert!(names.starting_at(first).eq(all.iter().skip(first)));
            }
            assert!(FounderNames::split_from(&mut whole.slice(..whole.len() - 2)).is_none());
        }
    }
}
