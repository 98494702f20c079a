//! The conditions for joining the fleet, and for changing a host's record.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use crate::limits::COMMAND_JOINS_MAX;
use crate::membership::fleet::Datacenter;
use crate::membership::index::Key;
use crate::{Fleet, HostId, HostRecord, Join, LogIndex, Rejection, check_address, check_host_name};

type Verdict = Result<(), Rejection>;

const REMOVED: &str =
    "this host was removed, or has other keys now; to join as a new host, empty its folder";

const TAKEN: &str = "the host would have another's card or address; give each host its own";

fn require(holds: bool, otherwise: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(Rejection::Inadmissible(otherwise)) }
}

impl Fleet {
    /// The host that is already enrolled with the name, identity and address that `join` asks for,
    /// once the requests that `join` supersedes are void.
    pub fn granted(&self, join: &Join) -> Option<HostId> {
        let applicant = &join.applicant;
        self.named(&applicant.name).filter(|&host| {
            self.get(host).is_some_and(|record| {
                record.identity() == applicant.identity && record.address() == applicant.address
            }) && applicant.supersedes.is_none_or(|seen| seen < self.changed_at(host))
        })
    }

    /// Checks a request to join, apart from its seals and the token's expiry, which the committee
    /// checks.
    pub(crate) fn check_join(&self, join: &Join) -> Verdict {
        let (token, applicant) = (self.tokens().usable_for(join)?, &join.applicant);
        check_host_name(&applicant.name)?;
        self.check_address(applicant.address)?;
        if let Some(host) = applicant.host {
            let identity = self.get(host).map(|it| it.identity());
            require(identity == Some(applicant.identity), REMOVED)?;
            require(
                self.changed_at(host) <= applicant.seen,
                "this host's record has changed since its log and its token were made; use a new token",
            )?;
            require(
                self.named(&applicant.name) == Some(host)
                    && self.datacenter_name_of(host) == Some(&token.datacenter),
                "this host is enrolled under another name or in another datacenter, which cannot change",
            )?;
        } else {
            self.check_name_is_free(&applicant.name)?;
            require(!self.has_retired(applicant.identity), REMOVED)?;
            require(
                self.datacenters() < u8::MAX || self.datacenter_named(&token.datacenter).is_some(),
                "a fleet has 255 datacenters at most",
            )?;
        }
        let may_stay = |host| Some(host) == applicant.host && self.granted(join).is_none();
        require(
            self.holders(Key::Address(applicant.address)).all(may_stay),
            "an enrolled host has that address; if it is gone, run `cordon host leave` for it",
        )?;
        require(
            self.holders(Key::Identity(applicant.identity)).all(|it| Some(it) == applicant.host),
            "an enrolled host has these keys, under another name or address",
        )
    }

    pub(crate) fn join(&mut self, at: LogIndex, join: &Join) {
        let Some((token, draw_number)) = self.state.tokens.spend(join) else { return };
        let applicant = &join.applicant;
        if let Some((host, old)) = applicant.host.and_then(|host| Some((host, self.get(host)?))) {
            return self.update(at, host, old.moved_to(applicant.address));
        }
        let datacenter = self.datacenter_named(&token.datacenter).unwrap_or_else(|| {
            self.state.datacenters.push(Datacenter { name: token.datacenter, joined: Vec::new() });
            self.datacenters() - 1
        });
        self.add(&applicant.name, applicant.record(datacenter, token.eligible), Some(draw_number));
    }

    fn check_address(&self, address: SocketAddr) -> Verdict {
        check_address(address, Some(self.roster.first_address))
    }

    fn check_name_is_free(&self, name: &str) -> Verdict {
        require(
            self.named(name).is_none(),
            "an enrolled host has that name; if it is gone, run `cordon host leave` for it",
        )
    }

    /// Checks the condition of [`crate::Command::Join`].
    pub(crate) fn check_newcomers(&self, first: HostId, hosts: &[(String, HostRecord)]) -> Verdict {
        require(first.0 == self.ids(), "other hosts have joined since; give this command again")?;
        require(hosts.len() <= COMMAND_JOINS_MAX, "at most 256 hosts may join by one command")?;
        let (mut names, mut keys, mut addresses) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        hosts.iter().try_for_each(|(name, record)| {
            require(record.datacenter() < self.datacenters(), "there is no such datacenter")?;
            require(names.insert(name), "two of the hosts have the same name")?;
            check_host_name(name)?;
            self.check_address(record.address())?;
            self.check_distinct(record, None)?;
            require(keys.insert(record.identity()) && addresses.insert(record.address()), TAKEN)?;
            self.check_name_is_free(name)
        })
    }

    /// Checks the condition of [`crate::Command::Update`].
    pub(crate) fn check_update(&self, host: HostId, record: &HostRecord) -> Verdict {
        require(
            self.datacenter_of(host) == Some(record.datacenter()),
            "that host is not enrolled in that datacenter",
        )?;
        self.check_address(record.address())?;
        self.check_distinct(record, self.get(host).as_ref())
    }

    /// Checks the address and the identity, unless they are as in the host's `old` record.
    fn check_distinct(&self, new: &HostRecord, old: Option<&HostRecord>) -> Verdict {
        let is_free = |key| self.holders(key).next().is_none();
        let address = old.is_some_and(|old| old.address() == new.address())
            || is_free(Key::Address(new.address()));
        let identity = old.is_some_and(|old| old.identity() == new.identity())
            || is_free(Key::Identity(new.identity()));
        require(address && identity, TAKEN)
    }
}
