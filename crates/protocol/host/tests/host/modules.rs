//! How a host gets its modules among liars, and keeps track of which are loaded.

use std::collections::BTreeMap;

use bytes::Bytes;
use cordon_host::transfer::Message as Transfer;
use cordon_host::{CHUNK_BYTES, NotReady};

use super::*;

fn module_of(file: &[u8]) -> Module {
    Module { name: "other".into(), digest: Digest::of_bytes(file), bytes: file.len() as u32 }
}

fn command(chain: &Chain, command: Command) -> Entry {
    let mut signed = chain.draft(command);
    signed.approve(chain.fleet().id(), 0, &identity(HostId(99)), Time::MAX);
    Entry::Command(Box::new(signed))
}

fn obey(host: &mut Host, now: Time, given: Command) -> Vec<Action> {
    let mut chain = host.chain().clone();
    let (first, entry) = (chain.height().next(), command(&chain, given));
    let page =
        gossip::Message::Blocks { first, blocks: vec![certify(&mut chain, &[entry])], more: false };
    let from = chain.committee().others(host.id()).next().unwrap();
    let actions = step(host, now, Input::Message { from, message: Message::Gossip(page) });
    assert_eq!(host.chain().height(), first);
    actions
}

fn loads(actions: &[Action]) -> bool {
    actions.iter().any(|action| matches!(action, Action::LoadModule { .. }))
}

#[test]
fn a_module_that_is_retired_while_it_loads_is_loaded_again_when_it_comes_back() {
    let (mut host, now) = (start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), Time::ZERO);
    let module = module_of(b"a module");
    assert!(loads(&obey(&mut host, now, Command::Enrol(module.clone()))));
    obey(&mut host, now, Command::Retire { service: module.name.clone() });
    step(&mut host, now, Input::Module { digest: module.digest, loaded: true });
    assert!(loads(&obey(&mut host, now, Command::Enrol(module))));
    assert!(host.status().presence.fetching);
}

#[test]
fn a_module_is_unloaded_once_it_is_retired_and_never_while_it_loads() {
    let (mut host, now) = (start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), Time::ZERO);
    let module = module_of(b"a module");
    let unloads =
        |actions: Vec<Action>| actions.iter().any(|it| matches!(it, Action::UnloadModule(_)));
    let retire = Command::Retire { service: module.name.clone() };
    let loaded = || Input::Module { digest: module.digest, loaded: true };
    obey(&mut host, now, Command::Enrol(module.clone()));
    assert!(!unloads(obey(&mut host, now, retire.clone())));
    assert!(unloads(step(&mut host, now, loaded())));
    obey(&mut host, now, Command::Enrol(module.clone()));
    assert!(!unloads(step(&mut host, now, loaded())));
    assert!(unloads(obey(&mut host, now, retire)));
}

/// The member has the module in memory only, from a load that it did not have to vet.
#[test]
fn a_member_pools_an_enrolment_only_once_it_has_vetted_the_module() {
    let (mut host, now) = seated(genesis_chain(), members::<1>()[0]);
    let module = module_of(b"a module");
    let answer = |loaded| Input::Module { digest: module.digest, loaded };
    obey(&mut host, now, Command::Enrol(module.clone()));
    obey(&mut host, now, Command::Retire { service: module.name.clone() });
    let message = Message::Submit(command(host.chain(), Command::Enrol(module.clone())));
    step(&mut host, now, Input::Message { from: HostId::of_operator(0), message });
    let actions = step(&mut host, now, answer(true));
    assert_eq!(host.status().pending, 0);
    assert!(actions.iter().any(|action| matches!(action, Action::LoadModule { vet: true, .. })));
    step(&mut host, now, answer(true));
    assert_eq!(host.status().pending, 1);
}

#[test]
fn a_member_that_lacks_a_module_votes_and_says_that_it_is_not_ready() {
    let (setup, mut now) = (setup(members::<1>()[0], Epoch(0)), Time::ZERO);
    let mut host = Host::new(now, setup, Recovery::new(genesis_chain())).unwrap();
    step(&mut host, now, Input::Module { digest: Digest::default(), loaded: false });
    (0..3).for_each(|_| answer_a_call(&mut host, &mut now, Height(0), 1));
    assert!(host.status().round.is_some());
    attest(&mut host, &mut now);
    assert_eq!(host.not_ready_because(), Some(NotReady::NoModule));
}

/// What a peer does with a request: how many milliseconds it takes, and whether it sends zeros.
type Behaviour = Option<(u64, bool)>;

/// How long a host takes to fetch 12 MB, if it does within a minute. The longest round trip is 80 ms.
fn time_to_fetch(behaviour: impl Fn(HostId) -> Behaviour) -> Option<Time> {
    let file: Vec<u8> = (0..12_000_000).map(|at| (at % 251) as u8).collect();
    let (module, hashes) = (module_of(&file), chunk_hashes(&file));
    let chain = genesis_chain_of(24, 2, Arc::new(Ed25519));
    let me = chain.fleet().hosts().find(|&host| !chain.committee().has(host)).unwrap();
    let mut host = start(chain, me, Epoch(0));
    obey(&mut host, Time::ZERO, Command::Enrol(module.clone()));
    let missing = Input::Module { digest: module.digest, loaded: false };
    let mut due = BTreeMap::from([(0, vec![missing])]);
    for ms in 0..60_000 {
        let now = Time::from_millis(ms);
        let inputs = due.remove(&ms).unwrap_or_default().into_iter().chain([Input::Tick]);
        for action in inputs.flat_map(|input| step(&mut host, now, input)) {
            let (from, request) = match action {
                Action::LoadModule { fetched, .. } => return (fetched? == file).then_some(now),
                Action::Send { to, message } if to.len() == 1 => (to[0], message),
                _ => continue,
            };
            let Some((takes, is_false)) = behaviour(from) else { continue };
            let message = match request {
                Message::Transfer(Transfer::WantModuleHashes(digest)) => {
                    Transfer::ModuleHashes(digest, hashes.clone()).into()
                }
                Message::WantModule { digest, offset } => {
                    let chunk = file[offset as usize..].chunks(CHUNK_BYTES).next().unwrap();
                    let bytes = if is_false { vec![0; chunk.len()] } else { chunk.into() };
                    Message::Module { digest, offset, bytes: Bytes::from(bytes) }
                }
                _ => continue,
            };
            due.entry(ms + takes).or_default().push(Input::Message { from, message });
        }
    }
    None
}

#[test]
fn a_host_gets_a_module_though_every_ordinary_host_and_f_members_lie() {
    let chain = genesis_chain_of(24, 2, Arc::new(Ed25519));
    let correct: Vec<HostId> = chain.committee().hosts().skip(1).collect();
    // The liars are silent, or send zeros just in time or at once, or send the truth just in time.
    let lies = [(None, 5), (Some((130, true)), 5), (Some((1, true)), 5), (Some((130, false)), 15)];
    for (lie, seconds) in lies {
        let took =
            time_to_fetch(|peer| if correct.contains(&peer) { Some((5, false)) } else { lie });
        assert!(took.is_some_and(|it| it < Time::from_secs(seconds)), "{lie:?}: {took:?}");
    }
}

#[test]
fn a_module_that_fails_to_load_is_tried_again_soon_and_then_seldom() {
    let (module, mut host) =
        (module_of(b"file"), start(genesis_chain(), ordinary::<1>()[0], Epoch(0)));
    let (digest, from, mut fetched_at) = (module.digest, members::<1>()[0], Vec::new());
    obey(&mut host, Time::ZERO, Command::Enrol(module));
    step(&mut host, Time::ZERO, Input::Module { digest, loaded: false });
    for now in (0..100).map(Time::from_secs) {
        let asks =
            |it: &Action| matches!(it, Action::Send { message: Message::WantModule { .. }, .. });
        if step(&mut host, now, Input::Tick).iter().any(asks) {
            let message = Message::Module { digest, offset: 0, bytes: "file".into() };
            step(&mut host, now, Input::Message { from, message });
            step(&mut host, now, Input::Module { digest, loaded: false });
            fetched_at.push(now.as_secs());
        }
    }
    assert_eq!(fetched_at, [0, 1, 2, 3, 5, 9, 17, 33, 63, 93]);
}

#[test]
fn a_retired_module_is_kept_only_if_it_has_a_signature() {
    let (mut chain, mut now) = (genesis_chain(), Time::ZERO);
    let [plain, signed] = [&b"plain"[..], b"signed"].map(module_of);
    for module in [&plain, &signed] {
        let entry = command(&chain, Command::Enrol(module.clone()));
        certify(&mut chain, &[entry]);
        if *module == signed {
            certify(&mut chain, &[Entry::Signature(Signature { build: BuildId(2), bug: [1; 16] })]);
        }
        let entry = command(&chain, Command::Retire { service: module.name.clone() });
        certify(&mut chain, &[entry]);
    }
    let mut host = start(chain, ordinary::<1>()[0], Epoch(0));
    assert_eq!(host.modules_to_keep(), None, "a host that is behind may lack a signature");
    make_current(&mut host, &mut now);
    assert_eq!(host.modules_to_keep(), Some([Digest::default(), signed.digest].into()));
}

#[test]
fn a_module_whose_file_is_damaged_is_unloaded_and_fetched_again() {
    let (mut host, digest) =
        (start(genesis_chain(), ordinary::<1>()[0], Epoch(0)), Digest::default());
    let actions = step(&mut host, Time::ZERO, Input::Damaged(digest));
    assert!(matches!(actions[..], [Action::UnloadModule(_), Action::LoadModule { .. }, ..]));
    step(&mut host, Time::ZERO, Input::Module { digest, loaded: false });
    let asks = |it: &Action| matches!(it, Action::Send { message: Message::WantModule { .. }, .. });
    assert!(step(&mut host, Time::ZERO, Input::Tick).iter().any(asks));
}

/// It would vote for a rollback to that module at once, and no host could then fetch it.
#[test]
fn a_member_keeps_a_retired_module_that_it_has_vetted_in_this_term() {
    let (mut host, mut now) = seated(genesis_chain(), members::<1>()[0]);
    attest(&mut host, &mut now);
    let module = module_of(b"a module");
    let message = Message::Submit(command(host.chain(), Command::Enrol(module.clone())));
    step(&mut host, now, Input::Message { from: HostId::of_operator(0), message });
    step(&mut host, now, Input::Module { digest: module.digest, loaded: true });
    obey(&mut host, now, Command::Enrol(module.clone()));
    let actions = obey(&mut host, now, Command::Retire { service: module.name.clone() });
    assert!(actions.iter().any(|it| matches!(it, Action::UnloadModule(_))));
    assert!(host.modules_to_keep().unwrap().contains(&module.digest));
}

/// How long a host takes to fetch 12 MB from holders that stream at these rates, in chunks a second, and how many
/// chunks it asks for. A holder with no rate accepts and sends nothing. The slower a holder, the sooner it answers.
fn time_to_stream(rate: impl Fn(HostId) -> u64) -> (Time, usize) {
    let file: Vec<u8> = (0..12_000_000).map(|at| (at % 251) as u8).collect();
    let (module, hashes) = (module_of(&file), chunk_hashes(&file));
    let chain = genesis_chain_of(24, 2, Arc::new(Ed25519));
    let me = chain.fleet().hosts().find(|&host| !chain.committee().has(host)).unwrap();
    let (mut host, digest) = (start(chain, me, Epoch(0)), module.digest);
    obey(&mut host, Time::ZERO, Command::Enrol(module.clone()));
    let mut due = BTreeMap::from([(0, vec![Input::Module { digest, loaded: false }])]);
    let (mut stream, mut thousandths, mut asked) = (None, 0, 0);
    for ms in 0..60_000 {
        let now = Time::from_millis(ms);
        let progress = stream.map(|holder| {
            thousandths += rate(holder);
            let extent = Some(module.chunks().min((thousandths / 1000) as u32));
            Input::Streamed { digest, holder, extent }
        });
        let inputs = due.remove(&ms).unwrap_or_default().into_iter().chain(progress);
        for action in inputs.chain([Input::Tick]).flat_map(|input| step(&mut host, now, input)) {
            let (from, request) = match action {
                Action::LoadModule { .. } => return (now, asked),
                Action::Stream(wanted) => {
                    stream = Some(wanted.holder);
                    continue;
                }
                Action::Send { to, message } if to.len() == 1 => (to[0], message),
                _ => continue,
            };
            let message = match request {
                Message::Transfer(Transfer::WantModuleHashes(_)) => {
                    Transfer::ModuleHashes(digest, hashes.clone()).into()
                }
                Message::WantModule { offset, .. } => {
                    asked += 1;
                    let chunk = file[offset as usize..].chunks(CHUNK_BYTES).next().unwrap();
                    Message::Module { digest, offset, bytes: Bytes::copy_from_slice(chunk) }
                }
                _ => continue,
            };
            let takes = 70 + rate(from).min(10);
            due.entry(ms + takes).or_default().push(Input::Message { from, message });
        }
    }
    panic!("it never arrived")
}

#[test]
fn a_quick_stream_replaces_the_chunks_and_a_slow_one_is_taken_over() {
    let (took, asked) = time_to_stream(|_| 3000);
    assert!(took < Time::from_millis(500) && asked < 40, "{took:?} {asked}");
    let chain = genesis_chain_of(24, 2, Arc::new(Ed25519));
    let correct: Vec<HostId> = chain.committee().hosts().skip(1).collect();
    for lie in [0, 1, 9] {
        let (took, _) = time_to_stream(|peer| if correct.contains(&peer) { 3000 } else { lie });
        assert!(took < Time::from_secs(15), "{lie}: {took:?}");
    }
    // A stream's thread may get hardly any time on a full machine, where the engine still serves chunks.
    let (took, _) = time_to_stream(|_| 5);
    assert!(took < Time::from_secs(30), "{took:?}");
}
