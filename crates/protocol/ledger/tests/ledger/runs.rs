//! Runs of blocks that one cumulative certificate covers.

use super::*;

/// The next block, with `count` signatures that no other block has.
fn next(chain: &mut Chain, count: u16, kind: CertificateKind) -> Block {
    let height = chain.height().0;
    let bug = |nth: u16| (u128::from(height) << 16 | u128::from(nth)).to_be_bytes();
    let batch = Batch(
        (0..count)
            .map(|nth| Entry::Signature(Signature { bug: bug(nth), ..signature(0) }))
            .collect(),
    );
    let block = match kind {
        CertificateKind::Cumulative => cumulative(chain, batch),
        _ => certified(chain, batch),
    };
    extend(chain, std::slice::from_ref(&block)).unwrap();
    block
}

fn cumulative(chain: &Chain, batch: Batch) -> Block {
    let certificate = quorum(chain, &chain.cumulative_precommit(Round(0), chain.head(&batch)));
    Block { kind: CertificateKind::Cumulative, ..Block::new(batch, Round(0), certificate) }
}

fn kinds(page: &[Block]) -> String {
    let letter = |block: &Block| match block.kind {
        CertificateKind::Ordinary => 'o',
        CertificateKind::Cumulative => 'C',
        CertificateKind::Covered => '-',
    };
    page.iter().map(letter).collect()
}

/// `pattern` has a letter for each block: as in `kinds`, or `d` for a draw.
fn log(chain: &mut Chain, pattern: &str, count: u16) -> Vec<Block> {
    let block = |letter| match letter {
        'o' => next(chain, count, CertificateKind::Ordinary),
        'C' => next(chain, count, CertificateKind::Cumulative),
        _ => draw(chain),
    };
    pattern.chars().map(block).collect()
}

#[test]
fn a_page_keeps_only_the_certificates_that_no_later_one_covers() {
    let (mut ahead, mut behind) = (chain(4, 1, 24, 0), chain(4, 1, 24, 0));
    let page = fill_page(log(&mut ahead, "oCoCodoCo", 2));
    assert_eq!(kinds(&page), "---Coo-Co");
    extend(&mut behind, &page).unwrap();
    assert_eq!(behind.last(), ahead.last());
    assert_eq!(fill_page(page.clone()), page, "a host can pass on what it took");
    assert_eq!(kinds(&fill_page(page[..7].to_vec())), "---Coo", "but not half of a run");
}

#[test]
fn a_covered_block_names_the_signers_of_its_cover() {
    let (mut ahead, mut behind) = (chain(4, 1, 24, 0), chain(4, 1, 24, 0));
    let page = fill_page(log(&mut ahead, "oC", 1));
    let first = behind.certify(&page).unwrap().remove(0);
    let signers: Vec<_> = behind.install(first).signers().collect();
    assert_eq!(signers, Vec::from_iter(ahead.committee().hosts().take(3)));
}

#[test]
fn only_a_cumulative_certificate_of_the_same_log_covers_a_block() {
    let (mut ahead, behind) = (chain(4, 1, 24, 0), chain(4, 1, 24, 0));
    let blocks = log(&mut ahead, "ooC", 1);
    let covered = |at: usize| Block::covered(blocks[at].batch.clone());
    let refusal = |page: &[Block]| behind.certify(page).unwrap_err();
    assert_eq!(refusal(&[covered(0)]), Rejection::NoQuorum);
    assert_eq!(refusal(&[blocks[0].clone(), covered(1)]), Rejection::NoQuorum);
    assert_eq!(refusal(&[covered(0), blocks[1].clone()]), Rejection::NoQuorum);
    let relabelled = Block { kind: CertificateKind::Cumulative, ..blocks[1].clone() };
    assert_eq!(refusal(&[covered(0), relabelled]), Rejection::BadSeal);
    let fake = Block::covered(Batch([Entry::Signature(signature(9))].into()));
    assert_eq!(refusal(&[covered(0), fake, blocks[2].clone()]), Rejection::BadSeal);
    assert!(behind.certify(&[covered(0), covered(1), blocks[2].clone()]).is_ok());
}

#[test]
fn no_entry_can_be_moved_to_another_block() {
    let (mut ahead, behind) = (chain(4, 1, 24, 0), chain(4, 1, 24, 0));
    let page = fill_page(log(&mut ahead, "ooC", 2));
    let entries = Vec::from_iter(page.iter().flat_map(|it| it.batch.entries().to_vec()));
    for (second, third) in [(1, 4), (3, 4), (2, 3), (2, 5)] {
        let mut moved = page.clone();
        for (block, range) in moved.iter_mut().zip([0..second, second..third, third..6]) {
            block.batch = Batch(entries[range].into());
        }
        assert_eq!(behind.certify(&moved).unwrap_err(), Rejection::BadSeal);
    }
}

#[test]
fn an_excerpt_cannot_leave_out_the_start_of_its_block() {
    let (mut ahead, mut behind) = (chain(4, 1, 24, 0), chain(4, 1, 24, 0));
    let certified = behind.certify(&log(&mut ahead, "o", 2)).unwrap().remove(0);
    let installed = behind.install(certified);
    let (mut excerpt, (index, hash, _)) =
        (installed.excerpt(), installed.entries().next().unwrap());
    let is_sealed = |it: &Excerpt| ahead.verify(&it.unpack(&ahead).unwrap().1);
    assert!(is_sealed(&excerpt));
    excerpt.previous = (index, hash);
    excerpt.block.batch = Batch(installed.block.batch.entries()[1..].into());
    assert!(!is_sealed(&excerpt));
}

#[test]
fn a_run_holds_only_signatures() {
    let (mut ahead, behind) = (chain(4, 1, 24, 0), chain(4, 1, 24, 0));
    let blocks = log(&mut ahead, "dC", 1);
    let page = [Block::covered(blocks[0].batch.clone()), blocks[1].clone()];
    assert_eq!(behind.certify(&page).unwrap_err(), Rejection::NoQuorum);
    let draw = cumulative(&behind, blocks[0].batch.clone());
    assert_eq!(behind.certify(&[draw]).unwrap_err(), Rejection::NoQuorum);
}

#[test]
fn a_run_is_never_longer_than_a_page() {
    let (mut ahead, mut behind) = (chain(4, 1, 24, 0), chain(4, 1, 24, 0));
    let blocks = log(&mut ahead, &"C".repeat(30), 256);
    let mut whole = Vec::from_iter(blocks.iter().map(|it| Block::covered(it.batch.clone())));
    whole[29] = blocks[29].clone();
    assert_eq!(behind.certify(&whole).unwrap_err(), Rejection::NoQuorum);
    let mut relayed = Vec::new();
    while relayed.len() < blocks.len() {
        relayed.extend(fill_page(blocks[relayed.len()..].to_vec()));
    }
    assert_eq!(relayed.iter().filter(|block| !block.is_covered()).count(), 3);
    // A host that took those runs can serve a peer from any height.
    for first in 0..blocks.len() {
        let page = fill_page(relayed[first..].to_vec());
        assert!(!behind.certify(&page).unwrap().is_empty());
        extend(&mut behind, &blocks[first..=first]).unwrap();
    }
}
