//! A value for each of many hosts. Ids are dense, so this needs no sorting and no search.

use cordon_ledger::HostId;

pub(crate) struct ByHost<T>(Vec<Option<Box<T>>>);

impl<T> Default for ByHost<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> ByHost<T> {
    /// `host` must be from the log, since the table grows to its id.
    pub fn insert(&mut self, host: HostId, value: Box<T>) {
        self.0.resize_with(self.0.len().max(host.0 as usize + 1), || None);
        self.0[host.0 as usize] = Some(value);
    }

    pub fn get(&self, host: &HostId) -> Option<&T> {
        self.0.get(host.0 as usize)?.as_deref()
    }

    /// In order of id.
    pub fn iter(&self) -> impl Iterator<Item = (HostId, &T)> {
        (0..).zip(&self.0).filter_map(|(id, it)| Some((HostId(id), it.as_deref()?)))
    }
}
