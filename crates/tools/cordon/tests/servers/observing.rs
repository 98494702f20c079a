//! One signature is only observed, on some hosts or all, while the others are enforced.

use super::*;

#[test]
fn an_observed_signature_is_counted_and_passes_only_where_the_operator_says() {
    let fleet = Fleet::up();
    let (near, far) = (fleet.ordinary[0], fleet.ordinary[1]);
    let mut detector = fleet.run(near, DETECTOR);
    let [first, second] = [near, far].map(|host| fleet.run(host, ORDINARY));
    let (shelf, name) = (&inputs("attack/high-shelf")[1], &inputs("attack/long-name")[1]);
    outbreak(&fleet, &mut detector, "long-name", 1);
    fleet.operate(&format!("observe depot on --new --except --host {near}"));
    outbreak(&fleet, &mut detector, "high-shelf", 3);
    fleet.wait_until_armed(&first, 2);
    fleet.wait_until_armed(&second, 2);
    eventually(|| second.answers(shelf));
    assert!(!first.answers(shelf) && !second.answers(name));
    let check = |host| fleet.post(host, "check?report=false", shelf);
    eventually(|| check(far)["would_block"] == 3 && check(near)["verdict"] == "block");

    let operator = |command| format!("{command} --config fleet/operator.toml");
    let status = || String::from_utf8(fleet.lab.run(&operator("status")).stdout).unwrap();
    let gap = format!("depot: entry 3 is only observed everywhere but on host-{near}\n");
    eventually(|| status().contains(&gap));
    let file = fleet.lab.dir().join("events");
    let mut events = common::cordon(fleet.lab.dir(), &operator("events"));
    let mut events = events.stdout(fs::File::create(&file).unwrap()).spawn().unwrap();
    eventually(|| {
        assert!(second.answers(shelf));
        status();
        fs::read_to_string(&file).unwrap().contains("observed, and not blocked")
    });
    events.kill().unwrap();
    events.wait().unwrap();

    fleet.operate(&format!("observe depot on --entry 3 --host {near}"));
    eventually(|| first.answers(shelf) && !second.answers(shelf));
    fleet.saved_table(near, |table| table.observed_names.len() == 1);
    fleet.signal("KILL", [near]);
    let alone = fleet.run(near, ORDINARY);
    assert!(alone.answers(shelf) && !alone.answers(name));

    fleet.operate("observe depot on --entry 3");
    eventually(|| second.answers(shelf));
    fleet.operate("observe depot off --entry 3");
    eventually(|| !second.answers(shelf));
}
