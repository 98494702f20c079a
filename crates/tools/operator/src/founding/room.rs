//! How many hosts a fleet needs in order to go on confirming exploits, whichever f of them fail.
//!
//! The committee has 3f+1 seats, and a candidate needs reports from f+1 other hosts. All f failures may fall on
//! those others, so it takes 5f+2. The ledger asks only for 4f+2, since smaller fleets have logs that stay valid.

use anyhow::{Result, ensure};
use cordon_ledger::{Chain, HostId};

pub(crate) fn hosts_needed(seats: usize) -> usize {
    seats + 2 * (seats / 3) + 1
}

/// Refuses to found a fleet that f failures could stop.
pub(crate) fn check_founders(seats: u8, hosts: usize) -> Result<()> {
    let (f, needed) = (seats / 3, hosts_needed(seats.into()));
    let smaller = (4..usize::from(seats)).step_by(3).rfind(|&it| hosts_needed(it) <= hosts);
    let or_smaller = smaller.map(|it| format!(", or choose a committee of {it}"));
    ensure!(
        hosts >= needed,
        "a committee of {seats} needs {needed} hosts, so that any {f} can fail and leave enough to report an \
         exploit, and this fleet has {hosts}; add {} more{}",
        needed - hosts,
        or_smaller.unwrap_or_default()
    );
    Ok(())
}

/// How many hosts must join before the fleet survives any f failures. Hosts that are leaving do not count.
pub(crate) fn hosts_lacking(chain: &Chain) -> usize {
    hosts_needed(chain.committee().size()).saturating_sub(staying(chain))
}

/// Refuses the removal that would take the fleet below [`hosts_needed`], unless the operator `is_aware` of that.
pub(crate) fn check_removal(chain: &Chain, host: HostId, is_aware: bool) -> Result<()> {
    let (seats, fleet) = (chain.committee().size(), chain.fleet());
    let (f, needed) = (seats / 3, hosts_needed(seats));
    if staying(chain) > needed || fleet.is_leaving(host) || fleet.get(host).is_none() {
        return Ok(());
    }
    let left = staying(chain) - 1;
    let lack =
        format!("{left} hosts would be left, and it takes {needed} to survive any {f} failing");
    ensure!(
        is_aware || staying(chain) < needed,
        "the command was not given: {lack}; have another host join first, or add --force"
    );
    eprintln!("warning: {lack}");
    Ok(())
}

fn staying(chain: &Chain) -> usize {
    chain.fleet().hosts().filter(|&host| !chain.fleet().is_leaving(host)).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleet_that_is_too_small_is_told_how_many_hosts_or_which_committee_would_do() {
        let refusal = |seats, hosts| check_founders(seats, hosts).unwrap_err().to_string();
        assert!(check_founders(31, 52).is_ok() && check_founders(4, 7).is_ok());
        assert!(refusal(31, 51).ends_with("add 1 more, or choose a committee of 28"));
        assert!(refusal(31, 12).ends_with("add 40 more, or choose a committee of 7"));
        assert!(refusal(4, 6).ends_with("add 1 more"));
    }
}
