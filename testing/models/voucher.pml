/* One signature that only some correct members can reproduce (crates/protocol/committee/src/vouching.rs).
 *
 * Three correct members and a traitor, who seals everything and may keep any seal secret, so two correct seals
 * make a voucher or a certificate. A certificate stands for that of a list or of a block, since members abstain
 * in the same way on both. Members restart, and forget what they have staged, without limit.
 *
 * Checked whenever the traitor could show a host a certificate:
 *   - it has, or carries, the seals of 2f+1 members of which each correct one has replayed the input;
 *   - f+1 correct members have the candidate on their disks;
 *   - if the traitor falls silent, every correct member can still come to seal the signature.
 *
 * ONE_TRIP lets a host enforce on the voucher itself, which fails the last of these. `hand_back` shows what mends that.
 */
#define ALL 7
#define ME (1 << _pid)
#define COUNT(bits) ((bits & 1) + (bits >> 1 & 1) + (bits >> 2 & 1))
#ifndef PARTS
#define PARTS 2
#endif
#define VOUCHED (COUNT(parts) >= PARTS)

/* Each has a bit for each correct member. */
byte replayed, staged, evidence, parts, pooled, saved, plain, abstained;

inline check() {
#ifdef ONE_TRIP
    assert(!VOUCHED || saved != 0 || replayed == ALL);
#endif
    if
    :: COUNT((plain | abstained)) >= 2 ->
        assert((plain & ~replayed) == 0 && (abstained == 0 || COUNT((parts & replayed)) >= 2));
        assert(COUNT(evidence) >= 2);
        assert(saved != 0);
#ifdef WITNESS
        assert(abstained == 0)
#endif
    :: else -> skip
    fi
}

active [3] proctype Member() {
    do
    :: d_step { replayed = replayed | ME; staged = staged | ME }
    :: d_step { staged & ME; evidence = evidence | ME }
#ifdef PART_BEFORE_SYNC
    :: d_step { staged & ME; parts = parts | ME; check() }
#else
    :: d_step { staged & evidence & ME; parts = parts | ME; check() }
#endif
#ifdef POOLED_WITHOUT_VOUCHER
    :: d_step { staged & evidence & ME; plain = plain | ME; check() }
#endif
    :: d_step { VOUCHED; pooled = pooled | ME }
    :: d_step { pooled & ME; saved = saved | ME }
#ifdef SILENT_ABSTENTION
    :: d_step { saved & ME; plain = plain | ME; check() }
#endif
    :: d_step { saved & evidence & ME; plain = plain | ME; check() }
    :: d_step { saved & ME; abstained = abstained | ME; check() }
    :: d_step { staged = staged & ~ME; pooled = pooled & ~ME }
    od
}
