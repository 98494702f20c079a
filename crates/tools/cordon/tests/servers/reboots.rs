//! `journal/bug-unarmed-after-reboot.md` describes this bug.

use super::*;

#[test]
#[should_panic(expected = "sidecar-3: a confirmed exploit passes")]
fn a_server_that_starts_before_its_agent_is_armed_after_a_reboot() {
    let fleet = Fleet::up();
    let (host, attack) = (fleet.ordinary[0], &inputs("attack/high-shelf")[1]);
    outbreak(&fleet, &mut fleet.run(fleet.ordinary[1], DETECTOR), "high-shelf", 1);
    fleet.saved_table(host, |table| table.enforced().count() == 1);
    fleet.signal("KILL", [host]);
    assert!(!fleet.run(host, ORDINARY).answers(attack));

    fs::remove_dir_all(link::tables_path(&fleet.lab.api(host))).unwrap();
    assert!(!fleet.run(host, ORDINARY).answers(attack), "sidecar-3: a confirmed exploit passes");
}
