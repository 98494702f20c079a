//! The founders' names, read in place from the roster. As separate strings, 500,000 would take 28 MB.

use std::ops::Range;

use bytes::Bytes;

/// Names are read in groups of this many.
const GROUP: usize = 16;

#[derive(Clone, Debug)]
pub(super) struct FounderNames {
    /// A list of strings, which is empty if the founders have their default names.
    pub encoded: Bytes,
    pub count: usize,
    /// Where each group begins.
    marks: Vec<usize>,
}

impl FounderNames {
    /// Takes the names from the start of `bytes`.
    pub fn split_from(bytes: &mut Bytes) -> Option<Self> {
        let ((count, mut rest), mut marks) = (postcard::take_from_bytes(bytes).ok()?, Vec::new());
        for number in 0..count {
            marks.extend((number % GROUP == 0).then_some(bytes.len() - rest.len()));
            rest = postcard::take_from_bytes::<&str>(rest).ok()?.1;
        }
        let encoded = bytes.split_to(bytes.len() - rest.len());
        Some(Self { encoded, count, marks })
    }

    /// The names that these founders have.
    pub fn read(&self, Range { start, end }: Range<usize>) -> Vec<String> {
        let mark = |group| self.marks.get(group).copied().unwrap_or(self.encoded.len());
        let mut rest = &self.encoded[mark(start / GROUP)..mark(end.div_ceil(GROUP))];
        let names = std::iter::from_fn(|| {
            let name: &str;
            (name, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(name)
        });
        names.skip(start % GROUP).take(end - start).map(String::from).collect()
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
                assert!(names.read(first..first + 20).iter().eq(all.iter().skip(first).take(20)));
            }
            assert!(FounderNames::split_from(&mut whole.slice(..whole.len() - 2)).is_none());
        }
    }
}
