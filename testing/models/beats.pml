/* What a beat's height and number say about signatures (crates/protocol/gossip/src/pulse/format.rs).
 *
 * Three signatures are confirmed and ordered in any groups. Each certificate has all of the last one's that the log
 * lacked at its own height. A member and a host install blocks in their own time, and skip to any newer certificate.
 * The member makes a beat at some moment, which names no certificate if its log has all that its certificates do.
 *
 * Checked: a host that has reached the beat has every signature that the member then had.
 *
 * The log has at most LAST blocks, and there are as many certificates.
 * `lease` takes that as given. Rival certificates are left to `confirm`, and revocations to `revoke`.
 */
#define MEMBER 0
#define HOST 1
#define ALL(who) (ordered[height[who]] | listed[who])

/* Each set of signatures is a mask. `ordered` has all of the log's up to each height. */
byte blocks, ordered[LAST + 1], numbers, list[LAST + 1], list_height[LAST + 1];
byte height[2], number[2], listed[2];
bool has_beat;
byte beat_height, beat_number, had;

#ifdef ANY_LATER_BLOCK_OVERTAKES
#define IS_OVERTAKEN (height[MEMBER] > list_height[number[MEMBER]])
#elif defined(ONE_SIGNATURE_OVERTAKES)
#define IS_OVERTAKEN ((list[number[MEMBER]] & ordered[height[MEMBER]]) != 0)
#else
#define IS_OVERTAKEN ((listed[MEMBER] & ~ordered[height[MEMBER]]) == 0)
#endif

#ifdef OMITTED_BLOCKS_IGNORED
#define HAS_OMITTED_BLOCKS true
#else
#define HAS_OMITTED_BLOCKS (list_height[number[HOST]] <= height[HOST])
#endif

#ifdef HEIGHT_IGNORED
#define HAS_HEIGHT true
#else
#define HAS_HEIGHT (beat_height <= height[HOST])
#endif

#define IS_REACHED (HAS_HEIGHT && (beat_number == 0 || (beat_number <= number[HOST] && HAS_OMITTED_BLOCKS)))

inline take(who) {
    select(pick : number[who] + 1 .. numbers);
    number[who] = pick; listed[who] = listed[who] | list[pick]; pick = 0
}

active proctype Fleet() {
    byte pick;
    do
    :: atomic { blocks < LAST; select(pick : 1 .. 7); blocks++; ordered[blocks] = ordered[blocks - 1] | pick; pick = 0 }
    :: atomic { numbers < LAST; select(pick : 1 .. 7); numbers++; list_height[numbers] = blocks;
        list[numbers] = (list[numbers - 1] | pick) & ~ordered[blocks]; pick = 0 }
    :: d_step { !has_beat && height[MEMBER] < blocks; height[MEMBER]++ }
    :: d_step { height[HOST] < blocks; height[HOST]++ }
    :: atomic { !has_beat && number[MEMBER] < numbers; take(MEMBER) }
    :: atomic { number[HOST] < numbers; take(HOST) }
    :: d_step { !has_beat; has_beat = true; had = ALL(MEMBER); beat_height = height[MEMBER];
        beat_number = (IS_OVERTAKEN -> 0 : number[MEMBER]) }
    :: d_step { has_beat && IS_REACHED;
        assert((had & ~ALL(HOST)) == 0);
#ifdef WITNESS
        assert(number[HOST] >= number[MEMBER])
#endif
    }
    od
}
