//! An audit rejects a false entry even if the whole committee has sealed it.

use cordon_agent::setup::Secret;
use cordon_ledger::{Digest, HostId, Report, Seal, Statement};

use super::*;
use crate::testing::{certified, roster};

use crate::audit::audit_export;
use crate::audit::export::Export;
use crate::client::history::History;
use crate::founding::roster::build_service;

#[test]
fn only_a_certified_reported_and_replayed_signature_passes() {
    let folder = tempfile::tempdir().unwrap();
    cordon_fixtures::unpack(folder.path()).unwrap();
    let (module, bytes) = build_service(&folder.path().join("mailgate")).unwrap();
    let file = folder.path().join("module");
    std::fs::write(&file, &bytes).unwrap();
    let mailgate = cordon_fixtures::service("mailgate").unwrap();
    let (attack, legit) = (mailgate.attack("long-header", 0), mailgate.legit(0));
    let bug = Program::load(&file, folder.path()).unwrap().run(&attack).unwrap().bugs[0];
    let (signature, roster) = (Signature { build: BuildId(0), bug }, roster(module));
    let block = certified(&History::new(roster.clone()).chain, Entry::Signature(signature));

    let candidate = |input: &[u8], reporters: &[u8]| {
        let statement = Statement::Report { signature, input: Digest::of_bytes(input) };
        let report = |&n: &u8| Report {
            host: HostId(n.into()),
            seal: Secret([n; 32]).signing().seal(roster.id(), &statement),
        };
        Candidate {
            signature,
            input: input.to_vec().into(),
            reports: reporters.iter().map(report).collect(),
        }
    };
    let passes = |block: &Block, candidates: Vec<Candidate>| {
        let (roster, modules) = (roster.to_bytes().into(), [(BuildId(0), bytes.clone())].into());
        audit_export(Export {
            roster,
            blocks: vec![block.clone()],
            modules,
            candidates,
            copies: BTreeMap::new(),
        })
        .unwrap()
        .ok
    };
    let true_candidate = candidate(&attack, &[4, 5]);
    assert!(passes(&block, vec![true_candidate.clone()]));
    assert!(
        passes(&block, vec![candidate(&legit, &[6, 7]), true_candidate.clone()]),
        "a false candidate beside the true one does no harm"
    );

    assert!(!passes(&block, Vec::new()), "no evidence");
    assert!(!passes(&block, vec![candidate(&legit, &[4, 5])]), "a harmless input");
    assert!(!passes(&block, vec![candidate(&attack, &[4])]), "too few reports");
    assert!(!passes(&block, vec![candidate(&attack, &[4, 4])]), "one reporter twice");
    assert!(!passes(&block, vec![candidate(&attack, &[3, 4])]), "a member's report");
    let (mut forged_candidate, mut forged_block) = (true_candidate.clone(), block.clone());
    forged_candidate.reports[0].seal = Seal::default();
    forged_block.certificate.seals[0] = Seal::default();
    assert!(!passes(&block, vec![forged_candidate]), "a forged report");
    assert!(!passes(&forged_block, vec![true_candidate]), "a forged certificate");
}
