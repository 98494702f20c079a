//! Half-aggregated seals, and the certificates of confirmation that are made of them.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::scalar::Scalar;

use super::*;

/// Three seals, each by another key and over another statement.
fn claims() -> Vec<SealClaim> {
    let claim = |seed: u8| {
        let (key, fleet) = (SecretKey::from_seed([seed; 32]), Digest::default());
        let statement = Statement::Report { signature: signature(1), input: Digest([seed; 32]) };
        let (digest, seal) = (statement.digest(fleet), key.seal(fleet, &statement));
        SealClaim { key: key.public(), digest, seal }
    };
    (1..=3).map(claim).collect()
}

fn sealed(claims: &[SealClaim]) -> Vec<(PublicKey, Digest)> {
    claims.iter().map(|claim| (claim.key, claim.digest)).collect()
}

fn holds(claims: &[SealClaim]) -> bool {
    Aggregate::of(claims).is_some_and(|it| it.is_valid(&sealed(claims)))
}

/// `testing/audit/aggregates.py` wrote the file with libsodium, from `docs/protocol.md` alone.
#[test]
fn the_audit_s_implementation_makes_the_same_aggregate() {
    let word = |text: &str| <[u8; 32]>::try_from(hex::decode(text).unwrap()).unwrap();
    let lines = Vec::from_iter(include_str!("../../../../../docs/aggregate-vector.txt").lines());
    let claim = |line: &&str| {
        let words = Vec::from_iter(line.strip_prefix("seal ")?.split(' ').map(word));
        let seal = Seal([words[2], words[3]]);
        Some(SealClaim { key: PublicKey(words[0]), digest: Digest(words[1]), seal })
    };
    let claims = Vec::from_iter(lines.iter().filter_map(claim));
    let sum = word(lines.last().unwrap().strip_prefix("sum ").unwrap());
    assert_eq!((claims.len(), Aggregate::of(&claims).unwrap().sum), (21, sum));
    assert!(Ed25519.verify(&claims) && holds(&claims));
}

#[test]
fn any_change_spoils_an_aggregate() {
    let (sealed, good) = (sealed(&claims()), Aggregate::of(&claims()).unwrap());
    assert!(good.is_valid(&sealed));
    for at in 0..3 {
        type Change = fn(&mut Aggregate, &mut Vec<(PublicKey, Digest)>, usize);
        let changes: [Change; 7] = [
            |it, _, at| it.commitments[at][0] ^= 1,
            |it, _, at| it.sum[at] ^= 1,
            |_, sealed, at| sealed[at].1.0[0] ^= 1,
            |_, sealed, at| sealed[at].0 = key(HostId(9)).public(),
            |_, sealed, at| _ = sealed.remove(at),
            |it, sealed, at| _ = (it.commitments.remove(at), sealed.remove(at)),
            |it, sealed, at| {
                _ = (it.commitments.swap(at, (at + 1) % 3), sealed.swap(at, (at + 1) % 3))
            },
        ];
        for (number, change) in changes.into_iter().enumerate() {
            let (mut aggregate, mut sealed) = (good.clone(), sealed.clone());
            change(&mut aggregate, &mut sealed, at);
            assert!(!aggregate.is_valid(&sealed), "change {number} of seal {at}");
        }
    }
    assert!(!Aggregate::default().is_valid(&[]));
}

#[test]
fn errors_in_two_seals_do_not_cancel() {
    let mut claims = claims();
    for (claim, error) in claims.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
        claim.seal.0[1] = (Scalar::from_bytes_mod_order(claim.seal.0[1]) + error).to_bytes();
    }
    assert!(!holds(&claims));
}

/// Without weights, the second R would cancel the first key's term, whose owner has sealed nothing.
#[test]
fn a_traitor_s_commitment_cannot_cancel_a_missing_seal() {
    use sha2::{Digest as _, Sha512};
    let victim = claims()[0];
    let point = |bytes| CompressedEdwardsY(bytes).decompress().unwrap();
    let hashed = [victim.seal.0[0], victim.key.0, victim.digest.0].concat();
    let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest(hashed).into());
    let opposite = -(point(victim.seal.0[0]) + challenge * point(victim.key.0));
    let commitments = vec![victim.seal.0[0], opposite.compress().0];
    let sealed = [(victim.key, victim.digest), (PublicKey([0; 32]), victim.digest)];
    assert!(!Aggregate { commitments, sum: [0; 32] }.is_valid(&sealed));
}

/// A traitor could otherwise spoil every certificate with a seal that no check would blame on it.
#[test]
fn a_seal_aggregates_exactly_if_it_is_valid_by_itself() {
    let mut claims = claims();
    // A point of order four, as the key and in the seal.
    (claims[0].key, claims[0].seal) = (PublicKey([0; 32]), Seal::default());
    for number in 0..16 {
        claims[0].digest = Digest::of("test", &number);
        assert!(Ed25519.verify(&claims[..1]) && holds(&claims));
    }
    claims[0].seal.0[1] = [0xff; 32];
    assert!(!Ed25519.verify(&claims[..1]) && Aggregate::of(&claims).is_none());
}

fn confirmation(signatures: u8) -> Confirmation {
    let sequence = Sequence { epoch: Epoch(0), number: 1 << 20 };
    Confirmation {
        sequence,
        height: Height(1 << 30),
        signatures: (0..signatures).map(signature).collect(),
    }
}

#[test]
fn a_certificate_verifies_plain_and_aggregated_for_every_size_of_committee() {
    for seats in [1, 4, 7, 31, 127] {
        let (chain, confirmation) = (chain(seats, 1, 400, 0), confirmation(1));
        let quorum = quorum(&chain, &Statement::Confirmation(&confirmation));
        let aggregated =
            Certificate::aggregate(confirmation.clone(), quorum.clone(), &chain).unwrap();
        assert_eq!(aggregated.quorum.seals.len(), chain.committee().weak_quorum());
        assert!(aggregated.verify(&chain).is_ok(), "{seats} seats");
        assert!(Certificate { confirmation, quorum }.verify(&chain).is_ok(), "{seats} seats");
    }
}

#[test]
fn an_aggregated_certificate_needs_its_own_list_and_its_own_quorum() {
    let chain = chain(7, 1, 40, 0);
    let plain = quorum(&chain, &Statement::Confirmation(&confirmation(1)));
    let good = Certificate::aggregate(confirmation(1), plain.clone(), &chain).unwrap();
    assert!(Certificate { confirmation: confirmation(2), ..good.clone() }.verify(&chain).is_err());
    for signers in [0b011_1110, 0b1000_1111, 0b111_1111, 1 << 127 | 0b1111] {
        let quorum = Quorum { signers, ..good.quorum.clone() };
        assert!(Certificate { quorum, ..good.clone() }.verify(&chain).is_err(), "{signers:b}");
    }
    // This aggregate is valid, but has only f+1 signers.
    let claims = chain.committee().claims(&plain, confirmation(1).digest(&chain)).unwrap();
    let Aggregate { commitments: r, sum } = Aggregate::of(&claims[..3]).unwrap();
    let quorum = Quorum::new(0b111, vec![Seal([r[0], r[1]]), Seal([r[2], sum])]);
    assert_eq!(Certificate { quorum, ..good }.verify(&chain).err(), Some(Rejection::NoQuorum));
}

/// A datagram of 1,200 bytes spends 33 on encryption, and 3 on the kinds of frame and message.
#[test]
fn a_certificate_of_twenty_signatures_fits_one_datagram() {
    let (chain, confirmation) = (chain(31, 1, 100, 0), confirmation(20));
    let plain = quorum(&chain, &Statement::Confirmation(&confirmation));
    assert!(encode(&plain).len() > 1200);
    assert!(encode(&Certificate::aggregate(confirmation, plain, &chain).unwrap()).len() <= 1164);
}

/// A traitor knows its own key, and may add a point of small order to that or to its R, or encode either oddly.
#[test]
fn the_single_the_batched_and_the_aggregate_check_agree_on_every_odd_seal() {
    use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT as BASE, EIGHT_TORSION};
    use sha2::{Digest as _, Sha512};
    // Each is an encoding with the logarithm of its part in the large subgroup.
    let mut points = Vec::new();
    for (log, torsion) in [0u8, 7].into_iter().flat_map(|log| EIGHT_TORSION.map(|it| (log, it))) {
        points.push(((BASE * Scalar::from(log) + torsion).compress().0, Scalar::from(log)));
    }
    // These have y = 1, or y from p - 1 to p + 2, with both signs. Some are not on the curve.
    for sign in [0, 0x80] {
        let mut one = [0; 32];
        (one[0], one[31]) = (1, sign);
        points.push((one, Scalar::ZERO));
        for low in 0xec..=0xef {
            let mut large = [0xff; 32];
            (large[0], large[31]) = (low, 0x7f | sign);
            points.push((large, Scalar::ZERO));
        }
    }
    let (mut claims, mut verdicts) = (claims(), [0, 0]);
    for (&(key, secret), &(r, nonce)) in
        points.iter().flat_map(|a| [a; 26].into_iter().zip(&points))
    {
        let hashed = [r, key, claims[1].digest.0].concat();
        let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest(hashed).into());
        for error in [Scalar::ZERO, Scalar::ONE] {
            let seal = Seal([r, (nonce + challenge * secret + error).to_bytes()]);
            (claims[1].key, claims[1].seal) = (PublicKey(key), seal);
            let single = Ed25519.verify(&claims[1..2]);
            assert_eq!([Ed25519.verify(&claims), holds(&claims)], [single; 2], "{:?}", claims[1]);
            verdicts[usize::from(single)] += 1;
        }
    }
    // Twenty-four of the 26 encodings are of points, and only the seals with no error are valid.
    assert_eq!(verdicts[1], 24 * 24);
}
