//! Compares the sandbox with native AddressSanitizer, on the same sources and requests.

mod common;

use std::path::Path;

use common::Native;

/// Returns the requests on which the two disagree, and for each request whether it is a fault.
fn compare(service: &Path, requests: &[Vec<u8>]) -> (Vec<String>, Vec<bool>) {
    let (program, truth) =
        (common::load(service), Native::with_sanitizer(service).faults(requests));
    let differences = requests.iter().zip(&truth).filter_map(|(request, native)| {
        let is_clean = program.screen(request).unwrap().bugs.is_empty();
        (is_clean == *native)
            .then(|| format!("{request:?}: {:?}", program.explain(request).unwrap()))
    });
    (differences.collect(), truth)
}

#[test]
fn every_kind_of_fault_is_found_to_the_byte() {
    const SWEEP: u8 = 25;
    let source = include_str!("cases/faults.c");
    let lines = common::lines_with(source, "CASE(");
    let requests: Vec<_> = lines.flat_map(|line| (0..SWEEP).map(move |n| vec![line, n])).collect();
    let (differences, truth) = compare(common::folder(source, &[]).path(), &requests);
    assert!(differences.is_empty(), "{differences:#?}");
    for (case, truth) in requests.chunks(SWEEP.into()).zip(truth.chunks(SWEEP.into())) {
        assert!(truth.contains(&true) && truth.contains(&false), "line {} has no edge", case[0][0]);
    }
}

/// A fuzzer also finds accesses that jump clean over a redzone into another object. Those are the
/// one kind of fault that only the sandbox may report.
#[test]
fn fuzzed_requests_get_the_same_verdicts() {
    for service in cordon_fixtures::SERVICES.iter().filter(|service| !service.bugs.is_empty()) {
        let (mut rng, folder) = (fastrand::Rng::with_seed(2), common::sample_service(service.name));
        let requests: Vec<_> = (0..600)
            .map(|seed| {
                let bug = service.bugs.get(seed as usize % (service.bugs.len() * 2));
                common::mutate(&mut rng, service.request(bug.copied(), seed, 300))
            })
            .collect();
        let program = common::load(&folder);
        for (request, native) in
            requests.iter().zip(Native::with_sanitizer(&folder).faults(&requests))
        {
            let faults = program.explain(request).unwrap();
            let agree = if native {
                !faults.is_empty()
            } else {
                faults.iter().all(|fault| fault.extent > 16)
            };
            assert!(agree, "{}: {faults:?}", request.escape_ascii());
        }
    }
}
