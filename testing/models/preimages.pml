/* What a preimage of a member's hash chains may stand for (crates/protocol/gossip/src/pulse/hash_chains.rs).
 *
 * One correct member makes progress, loses and regains its quorum, restarts, and has its memory restored. Liars keep all
 * that it reveals, and can hash any value into those of earlier slots. A value is named by what it is derived from, so two
 * chains that are derived from the same things are one chain.
 *
 * Checked: whatever a host takes a preimage to say, the member could have sealed a beat that says at least as much.
 * That beat is of no earlier slot and no more progress, and was made with a fresh quorum. So `lease` covers preimages too.
 */
#define SLOTS 2
#define MOST 2      /* The greatest progress. */
#define LEVELS 2
#ifndef LIVES       /* One more than the restarts. */
#define LIVES 1
#endif
#define NONE 9

#ifdef ONE_CHAIN_FOR_ALL_LEVELS
#define CHAIN(life, base, level) ((life * (MOST + 1) + base) * LEVELS)
#elif defined(START_IGNORES_PROGRESS)
#define CHAIN(life, base, level) (life * (MOST + 1) * LEVELS + level)
#else
#define CHAIN(life, base, level) ((life * (MOST + 1) + base) * LEVELS + level)
#endif

byte slot = 1, progress, life, base = NONE;
bool has_quorum = true;
bool is_sealed[LIVES * (MOST + 1)];              /* The ends that the member has sealed, by its life between restarts, and base. */
byte revealed[LIVES * (MOST + 1) * LEVELS];      /* The last slot for which liars have each chain's value. */
byte vouched[MOST + 1];                         /* The last slot of a firm beat with no more than this progress. */
byte saved_life = NONE, saved_base, saved_progress;

active proctype Member() {
    byte i, during, from, level, claimed;
    do
    :: d_step { slot < SLOTS; slot++ }
    :: d_step { progress < MOST; progress++ }
    :: d_step { has_quorum = !has_quorum }
    :: d_step { life < LIVES - 1; life++; base = NONE }
    :: d_step { saved_life == NONE; saved_life = life; saved_base = base; saved_progress = progress }
    :: d_step { saved_life != NONE; life = saved_life; base = saved_base; progress = saved_progress }
    :: d_step { base = progress; is_sealed[life * (MOST + 1) + base] = true }
    :: d_step {     /* A beat. */
        for (i : progress .. MOST) { vouched[i] = (has_quorum -> slot : vouched[i]) }
        i = 0;
        level = (base <= progress -> progress - base : NONE);
#ifdef LAST_LEVEL_GOES_ON
        level = (level != NONE && level >= LEVELS -> LEVELS - 1 : level);
#endif
        if
#ifdef REVEALED_WITHOUT_QUORUM
        :: level < LEVELS -> revealed[CHAIN(life, base, level)] = slot
#else
        :: level < LEVELS && has_quorum -> revealed[CHAIN(life, base, level)] = slot
#endif
        :: else
        fi;
        level = 0
    }
    :: atomic {     /* A host checks a preimage that liars offer for some sealed ends. */
        select(during : 0 .. LIVES - 1); select(from : 0 .. MOST); select(level : 0 .. LEVELS - 1); select(claimed : 1 .. SLOTS);
        if
#ifdef HASHES_NOT_COUNTED
        :: is_sealed[during * (MOST + 1) + from] && from + level <= MOST && revealed[CHAIN(during, from, level)] > 0 ->
#else
        :: is_sealed[during * (MOST + 1) + from] && from + level <= MOST && revealed[CHAIN(during, from, level)] >= claimed ->
#endif
            assert(vouched[from + level] >= claimed);
#ifdef WITNESS
            assert(level == 0 || claimed < SLOTS)
#endif
        :: else
        fi;
        during = 0; from = 0; level = 0; claimed = 0
    }
    od
}
