//! How many hosts a fleet needs in order to go on confirming exploits, whichever f of them fail.
//!
//! The committee has 3f+1 seats, and a candidate needs reports from f+1 other hosts. With 4f+2 hosts, any f
//! members can therefore fail. It takes 5f+2 for the failures to fall on those others instead.

use cordon_ledger::{Chain, HostId};

fn hosts_needed(seats: usize) -> usize {
    seats + 2 * (seats / 3) + 1
}

/// Says what a fleet of this size does not survive, unless it survives any f failures.
pub(crate) fn lack_of_room(seats: usize, hosts: usize) -> Option<String> {
    let (f, needed) = (seats / 3, hosts_needed(seats));
    let spare = hosts.saturating_sub(needed - f);
    let smaller = (4..seats).step_by(3).rfind(|&it| hosts_needed(it) <= hosts);
    let or_smaller = smaller.map(|it| format!(", as a committee of {it} would with these"));
    (hosts < needed).then(|| {
        format!(
            "with {hosts} hosts, {f} on the committee can fail, but only {spare} outside it; \
             {needed} hosts survive any {f} failing{}",
            or_smaller.unwrap_or_default()
        )
    })
}

/// How many hosts must join before the fleet survives any f failures. Hosts that are leaving do not count.
pub(crate) fn hosts_lacking(chain: &Chain) -> usize {
    hosts_needed(chain.committee().size()).saturating_sub(staying(chain))
}

/// As [`lack_of_room`], for the fleet that the removal of `host` would leave.
pub(crate) fn lack_of_room_without(chain: &Chain, host: HostId) -> Option<String> {
    let stays = chain.fleet().has(host) && !chain.fleet().is_leaving(host);
    lack_of_room(chain.committee().size(), staying(chain) - usize::from(stays))
}

fn staying(chain: &Chain) -> usize {
    chain.fleet().hosts().filter(|&host| !chain.fleet().is_leaving(host)).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_fleet_is_told_what_it_survives_and_what_would_do() {
        assert_eq!((lack_of_room(31, 52), lack_of_room(4, 7)), (None, None));
        assert_eq!(
            lack_of_room(31, 48).unwrap(),
            "with 48 hosts, 10 on the committee can fail, but only 6 outside it; \
             52 hosts survive any 10 failing, as a committee of 28 would with these"
        );
        assert!(
            lack_of_room(4, 6)
                .unwrap()
                .ends_with("only 0 outside it; 7 hosts survive any 1 failing")
        );
    }
}
