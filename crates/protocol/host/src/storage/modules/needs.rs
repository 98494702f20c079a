//! Which services' builds this host must hold, and why.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cordon_ledger::{Context, Epoch};

use crate::interface::Need;

#[derive(Default)]
pub(super) struct Needs {
    /// The services that this host's own servers and callers use.
    used: BTreeSet<String>,
    pub by_service: Arc<BTreeMap<String, Need>>,
    /// The state of the fleet from which that was made. It is `None` if anything else has changed since.
    made_for: Option<(u64, Epoch)>,
}

impl Needs {
    pub fn of(&self, service: &str) -> Option<Need> {
        self.by_service.get(service).copied()
    }

    /// The shell names only services that are enrolled, or were.
    pub fn set_used(&mut self, service: String, is_used: bool) {
        let is_news = if is_used { self.used.insert(service) } else { self.used.remove(&service) };
        if is_news {
            self.on_services_changed();
        }
    }

    pub fn on_services_changed(&mut self) {
        self.made_for = None;
    }

    /// Returns whether they may have changed.
    pub fn review(&mut self, cx: Context) -> bool {
        let version = Some((cx.chain.fleet().changes(), cx.chain.committee().epoch()));
        if std::mem::replace(&mut self.made_for, version) == version {
            return false;
        }
        let (share, holds_all) = (cx.chain.witness_share(), cx.chain.holds_every_build(cx.me));
        let need = |name: &str| match share.of(cx.chain, name) {
            _ if self.used.contains(name) => Some(Need::Own),
            witnesses if witnesses.is_warm(cx.chain.fleet(), cx.me) => Some(Need::Witness),
            witnesses => (holds_all || witnesses.include(cx.me)).then_some(Need::Reserve),
        };
        let needed = cx.chain.services().iter().filter_map(|it| Some((it.0.into(), need(it.0)?)));
        self.by_service = Arc::new(needed.collect());
        true
    }
}
