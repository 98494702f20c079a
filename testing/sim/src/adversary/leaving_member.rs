//! A member has been told to leave, and the hosts that could take its seat do not accept it.

use cordon_ledger::{Command, Height, HostId};

use crate::{Broken, Plan, World, ms};

/// The fleet once the command is in the log, the member that it names, and the hosts that can detect.
fn after(command: fn(HostId) -> Command) -> Result<(World, HostId, Vec<HostId>), Broken> {
    let mut world = World::new(Plan { others: 4, ..Plan::new(4, 0) });
    world.start_all()?;
    world.expect("ready", ms(5000), |world| world.all_have(Height(0)))?;
    let leaver = world.members()[0];
    let (spares, others): (Vec<_>, Vec<_>) =
        world.ordinary().into_iter().partition(|&host| world.is_eligible(host));
    world.spare_leavers();
    world.isolate(&spares);
    world.command(command(leaver));
    world.expect("the command", ms(10_000), |world| !world.has_commands())?;
    Ok((world, leaver, others))
}

/// Whether the member gets an exploit that is detected after the command.
fn gets_exploit(command: fn(HostId) -> Command) -> Result<bool, Broken> {
    let (mut world, leaver, others) = after(command)?;
    others.iter().for_each(|&host| world.detect(host, 1));
    world.expect("the signature", ms(30_000), |world| world.is_certified(1))?;
    world.run_for(ms(1000))?;
    Ok(world.has_a_candidate(leaver, 1))
}

#[test]
fn a_member_that_was_told_to_leave_gets_no_new_candidate() {
    assert!(!gets_exploit(Command::Expel).unwrap(), "the control, with `--now`");
    assert!(!gets_exploit(Command::Leave).unwrap(), "operator-19: it is sent the exploit");
}

/// This is why it does get an exploit that the others cannot confirm.
#[test]
fn with_f_other_members_down_nothing_is_confirmed_without_the_one_that_is_leaving() {
    let is_confirmed = |command: fn(HostId) -> Command| -> Result<bool, Broken> {
        let (mut world, _, others) = after(command)?;
        world.crash(world.members()[1]);
        others.iter().for_each(|&host| world.detect(host, 1));
        world.run_for(ms(1000))?;
        Ok(world.is_certified(1))
    };
    assert!(is_confirmed(Command::Leave).unwrap());
    assert!(!is_confirmed(Command::Expel).unwrap());
}
