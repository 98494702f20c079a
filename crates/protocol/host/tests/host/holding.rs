//! In a fleet with many large builds, a host holds only those that it needs.

use std::collections::BTreeSet;

use cordon_host::intake::{aggregators, witnesses};
use cordon_host::transfer::Message as Transfer;
use cordon_host::{Action, CHUNK_BYTES, Host, Input, Message, Need, Protocol, Recovery, Setup};
use cordon_ledger::*;

use crate::known_bugs::world::*;

/// Two hundred services of 60 MB, and one host in twenty eligible. Each module's digest comes from `digest`.
fn hosting_fleet(hosts: u32, digest: impl Fn(u32) -> Digest) -> Chain {
    let module = |it| Module { name: format!("s{it:03}"), digest: digest(it), bytes: 60_000_000 };
    genesis_with(hosts, HOUR, (0..200).map(module).collect(), 20)
}

fn holds(chain: &Chain, host: HostId, service: &str) -> bool {
    chain.holds_every_build(host) || chain.witness_share().of(chain, service).include(host)
}

#[test]
fn every_host_of_a_small_fleet_or_of_one_with_few_builds_witnesses_for_every_service() {
    let small = genesis_with(
        80,
        HOUR,
        vec![Module { name: "s".into(), digest: Digest::default(), bytes: 60_000_000 }],
        1,
    );
    for chain in [small, genesis(2000, HOUR)] {
        assert!(chain.witnesses_of(BuildId(0)).are_every_host());
    }
}

#[test]
fn each_service_has_witnesses_to_spare_and_each_host_few_services() {
    let chain = hosting_fleet(4000, |_| Digest::default());
    let (fleet, mut services) = (chain.fleet(), vec![0; 4000]);
    for (build, _) in chain.services().live() {
        let among = chain.witnesses_of(build);
        let hosts = Vec::from_iter(fleet.hosts().filter(|&it| among.include(it)));
        hosts.iter().for_each(|it| services[it.0 as usize] += 1);
        let datacenters = BTreeSet::from_iter(hosts.iter().map(|&it| fleet.datacenter_of(it)));
        assert!(hosts.len() >= 8 * 11 && datacenters.len() == 12, "{build:?}: {}", hosts.len());
    }
    assert!(services.iter().sum::<usize>() < 7 * 4000 && services.iter().all(|&it| it <= 20));
}

/// The hosts that lack the build are silent, as they would be about it.
#[test]
fn a_service_that_runs_on_one_host_is_confirmed_in_time_with_a_tenth_dead_or_a_datacenter_lost() {
    let chain = hosting_fleet(1200, |_| Digest::default());
    let detector = chain.fleet().hosts().find(|&it| !holds(&chain, it, "toy")).unwrap();
    let is_next_door = |host| chain.fleet().datacenter_of(host) == Some(1);
    let is_first_asked =
        |host| cordon_host::intake::first_wave(&chain, detector, BuildId(0)).contains(&host);
    let losses: [&dyn Fn(HostId) -> bool; 4] =
        [&|_| false, &|it| lies(&chain, it, 10), &is_next_door, &is_first_asked];
    for (which, is_lost) in losses.into_iter().enumerate() {
        let mut world =
            World::start(&chain, |it| it == detector || (holds(&chain, it, "toy") && !is_lost(it)));
        world.detect(detector, input(1, 1, 1000));
        let took = world.wait_until_confirmed(1, ms(3000));
        println!("loss {which}: {took:?}");
        assert!(took <= ms(1000), "loss {which}: {took:?}");
    }
}

#[test]
fn a_new_build_reaches_its_holders_and_a_host_that_comes_to_use_it_and_no_other() {
    let chain = hosting_fleet(1200, |_| Digest::default());
    let mut world = World::start(&chain, |_| true);
    let file = Vec::from_iter((0..4_000_000).map(|at| (at % 251) as u8));
    let module =
        Module { name: "new".into(), digest: Digest::of_bytes(&file), bytes: file.len() as u32 };
    let hashes = chunk_hashes(&file);
    (world.file, world.holders) =
        (Some((file.into(), hashes)), chain.committee().hosts().collect());
    let mut signed = chain.draft(Command::Enrol(module));
    signed.approve(chain.fleet().id(), 0, &key("", HostId(0), 0), Time::MAX);
    for member in chain.committee().hosts() {
        world.send_as_operator(member, Message::Submit(Entry::Command(Box::new(signed.clone()))));
    }
    let holders = BTreeSet::from_iter(chain.fleet().hosts().filter(|&it| holds(&chain, it, "new")));
    let took = world.wait(ms(20_000), |it| it.holders == holders);
    println!("{} holders took {took:?}", holders.len());
    assert!(took <= ms(6000) && holders.len() < 200, "{took:?}");
    world.run(ms(1000));
    assert!(
        world.holders == holders && world.hosts.values().all(|it| it.not_ready_because().is_none())
    );

    let has_head = |it: &World| {
        it.hosts.keys().all(|host| it.heads.contains(host) || it.holders.contains(host))
    };
    assert!(world.wait(ms(5000), has_head) < ms(5000), "a server on any host must be armed");
    assert_eq!(world.holders, holders);

    let user = chain.fleet().hosts().find(|it| !holders.contains(it)).unwrap();
    world.step(user, Input::Used("new".into()));
    assert_eq!(world.hosts[&user].not_ready_because(), Some(cordon_host::NotReady::NoModule));
    let took = world.wait(ms(5000), |it| it.holders.contains(&user));
    assert!(took <= ms(1000), "{took:?}");
}

#[test]
fn an_empty_host_fetches_a_few_modules_at_a_time_and_first_the_head_of_its_own() {
    let file = vec![7; 60_000_000];
    let (own, hashes) = (Digest::of_bytes(&file), chunk_hashes(&file));
    let chain = hosting_fleet(1200, |it| if it == 150 { own } else { Digest::of("other", &it) });
    let is_idle = |it: &HostId| chain.holds_every_build(*it) && !chain.committee().has(*it);
    let me = chain.fleet().hosts().find(is_idle).unwrap();
    let setup = Setup { identity: key("identity", me, 0), ..crate::setup(me, Epoch(0)) };
    let mut host = Host::new(Time::ZERO, setup, Recovery::new(chain.clone())).unwrap();
    let mut step = |at, input| {
        let mut actions = Vec::new();
        host.step(ms(at), input, &mut actions);
        host.step(ms(at), Input::Tick, &mut actions);
        (actions, host.needs().get("s150").copied())
    };
    let asked = |actions: &[Action]| {
        let asked = |action: &Action| match action {
            Action::Send { to, message: Message::Transfer(Transfer::WantModuleHashes(it)) } => {
                Some((*it, to[0]))
            }
            _ => None,
        };
        std::collections::BTreeMap::from_iter(actions.iter().filter_map(asked))
    };
    for (_, build) in chain.services().live() {
        step(0, Input::Module { digest: build.module.digest, loaded: false });
    }
    let later = Vec::from_iter((1..20).flat_map(|at| step(100 * at, Input::Tick).0));
    assert!((1..=4).contains(&asked(&later).len()) && !asked(&later).contains_key(&own));

    let (actions, need) = step(1900, Input::Used("s150".into()));
    assert_eq!(need, Some(Need::Own));
    let from = asked(&actions)[&own];
    step(1901, Input::Message { from, message: Transfer::ModuleHashes(own, hashes).into() });
    let mut heads = |bytes: Vec<u8>| {
        let message = Message::Module { digest: own, offset: 0, bytes: bytes.into() };
        let actions = step(1902, Input::Message { from, message }).0;
        actions
            .iter()
            .filter(|it| matches!(it, Action::LoadHead { chunks, .. } if chunks.len() == 1))
            .count()
    };
    assert_eq!(heads(vec![0; CHUNK_BYTES]), 0, "a false chunk arms nothing");
    assert_eq!(heads(file[..CHUNK_BYTES].into()), 1);

    let later = Vec::from_iter((20..60).flat_map(|at| step(100 * at, Input::Tick).0));
    assert!(asked(&later).len() > 8, "modules that nobody has must not hold up the rest");
}

#[test]
fn a_live_build_is_given_up_an_hour_after_its_last_need_and_its_head_is_fetched_again() {
    let chain = hosting_fleet(1200, |it| Digest::of("module", &it));
    let user = chain.fleet().hosts().find(|&it| !holds(&chain, it, "s007")).unwrap();
    let digest = Digest::of("module", &7u32);
    let setup = Setup { identity: key("identity", user, 0), ..crate::setup(user, Epoch(0)) };
    let (mut host, mut now) =
        (Host::new(Time::ZERO, setup, Recovery::new(chain.clone())).unwrap(), ms(0));
    for (_, build) in chain.services().live() {
        let loaded = build.module.digest == digest || holds(&chain, user, &build.module.name);
        let module = Input::Module { digest: build.module.digest, loaded };
        for input in [Input::Head(build.module.digest), module] {
            host.step(now, input, &mut Vec::new());
        }
    }
    let mut after = |minutes: u32, input| {
        let mut actions = Vec::new();
        host.step(now, input, &mut actions);
        for _ in 0..minutes {
            now += ms(60_000);
            host.step(now, Input::Tick, &mut actions);
        }
        let is_unloaded = |it: &Action| matches!(it, Action::UnloadModule(it) if *it == digest);
        (actions.iter().any(is_unloaded), host.is_fetching_modules())
    };
    assert_eq!(after(90, Input::Used("s007".into())), (false, false));
    assert!(!after(50, Input::Unused("s007".into())).0);
    assert!(!after(2, Input::Used("s007".into())).0);
    assert!(!after(50, Input::Unused("s007".into())).0);
    assert_eq!(after(20, Input::Tick), (true, true));
}

fn is_warm(chain: &Chain, host: HostId) -> bool {
    chain.witnesses_of(BuildId(0)).is_warm(chain.fleet(), host)
}

#[test]
fn a_large_datacenter_keeps_few_witnesses_warm_and_those_are_asked_first() {
    let small = genesis(1500, HOUR);
    assert!(small.fleet().hosts().all(|it| is_warm(&small, it)));
    let chain = genesis(8000, HOUR);
    let (warm, cold): (Vec<_>, Vec<_>) = chain.fleet().hosts().partition(|&it| is_warm(&chain, it));
    assert!((12 * 112..12 * 144).contains(&warm.len()), "{}", warm.len());
    for detector in chain.fleet().hosts().step_by(97) {
        let mut asked = Vec::from_iter(witnesses(&chain, detector, BuildId(0)).take(64));
        asked.extend(aggregators(&chain, detector, signature(detector.0 as u16)));
        let is_near = |it| chain.fleet().datacenter_of(it) == chain.fleet().datacenter_of(detector);
        assert!(asked.len() == 69 && asked.iter().all(|&it| is_near(it) && is_warm(&chain, it)));
    }
    let need = |me| {
        let setup = Setup { identity: key("identity", me, 0), ..crate::setup(me, Epoch(0)) };
        let mut host = Host::new(Time::ZERO, setup, Recovery::new(chain.clone())).unwrap();
        host.step(Time::ZERO, Input::Tick, &mut Vec::new());
        host.needs()["toy"]
    };
    let ordinary =
        |hosts: &[HostId]| *hosts.iter().find(|&&it| !chain.committee().has(it)).unwrap();
    assert_eq!([ordinary(&warm), ordinary(&cold)].map(need), [Need::Witness, Need::Reserve]);
}

/// The first two count only on warm witnesses, since a cold one may be slow.
#[test]
fn warm_witnesses_suffice_after_a_loss_and_the_others_do_if_all_of_those_are_silent() {
    let chain = genesis(3600, HOUR);
    let is_ordinary = |it: &HostId| !chain.committee().has(*it);
    let detector =
        chain.fleet().hosts().filter(is_ordinary).find(|&it| !is_warm(&chain, it)).unwrap();
    let is_next_door = |host| chain.fleet().datacenter_of(host) == Some(1);
    let answers: [&dyn Fn(HostId) -> bool; 3] = [
        &|it| is_warm(&chain, it) && !lies(&chain, it, 10),
        &|it| is_warm(&chain, it) && !is_next_door(it),
        &|it| !is_warm(&chain, it),
    ];
    for (which, answers) in answers.into_iter().enumerate() {
        let mut world =
            World::start(&chain, |it| it == detector || !is_ordinary(&it) || answers(it));
        world.detect(detector, input(1, 1, 1000));
        let took = world.wait_until_confirmed(1, ms(3000));
        println!("loss {which}: {took:?}");
        assert!(took <= ms(1000), "loss {which}: {took:?}");
    }
}
