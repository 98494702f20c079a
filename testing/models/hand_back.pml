/* A signature that a host enforces on its voucher reaches the log (crates/protocol/gossip/src/vouchers.rs).
 *
 * Three correct members, a traitor and a host. The voucher exists from the start, and only the traitor has it, so the
 * correct members may be unable ever to make another. They restart without limit, and so does the host. `voucher` shows
 * that a member which has synced the voucher can bring every other to vote for it. Handovers are left to the simulator.
 *
 * At any moment the traitor may fall silent and the faults end. The correct hosts then do all that they can, and the
 * log must have the signature if:
 *   - the host still enforces it;
 *   - a correct member has ever sent the voucher to the fleet, whatever was restarted since;
 *   - or the host has told a detector that its detection is safe.
 */
#define ALL 7
#define COUNT(bits) ((bits & 1) + (bits >> 1 & 1) + (bits >> 2 & 1))

/* Each has a bit for each correct member. */
byte pooled, saved, sealed;
bool enforces, was_sent, was_answered, is_over;

active [3] proctype Member() {
#define ME (1 << _pid)
    do
    /* From the traitor, from the host, or from another member. */
    :: d_step { !is_over; pooled = pooled | ME }
    :: d_step { !is_over && pooled & ME; saved = saved | ME }
#ifdef SENT_BEFORE_SYNC
    :: d_step { !is_over && pooled & ME; was_sent = true; enforces = true }
#else
    :: d_step { !is_over && saved & ME; was_sent = true; enforces = true }
#endif
    :: d_step { !is_over && saved & ME; sealed = sealed | ME }
    :: d_step { !is_over; pooled = pooled & ~ME | saved & ME }
    od
}

active proctype Host() {
    do
    /* The traitor shows it the voucher. */
    :: d_step { !is_over; enforces = true }
#ifdef ANSWERED_ON_VOUCHER
    :: d_step { !is_over && enforces; was_answered = true }
#else
    :: d_step { !is_over && COUNT(sealed) >= 2; was_answered = true }
#endif
    :: d_step { !is_over; enforces = false }
    od
}

active proctype Ending() {
    byte seat;
    d_step {
        is_over = true;
#ifdef WITNESS
        assert(!enforces || pooled != 0);
#endif
        /* Seat 3 is the traitor's. The host begins with it, and tries f+1 seats in turn. */
#ifndef TRIES
#define TRIES 2
#endif
        for (seat : 3 .. 3 + TRIES - 1) {
            pooled = (enforces -> pooled | 1 << seat % 4 & ALL : pooled)
        };
        /* A member that has the voucher syncs and proposes it, and the others fetch it. */
        assert(pooled != 0 || !(enforces || was_sent || was_answered))
    }
}
