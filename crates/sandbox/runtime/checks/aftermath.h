/* What the thorough copy does about the consequences of a fault, so that they neither hide a later
 * bug nor pass for one. */

/* A loop's condition. One that obeys a 32-bit length would use up the budget, so a loop ends when it
 * has strayed on more turns in a row than the request has bytes. The loop that reads the request's
 * records never has that many. The program may notice, so the replay counts as unfinished. */
INLINE _Bool cordon_turn(_Bool again, u32 loop[2]) {
    if (!cordon_thorough) return again;
    u32 strays = cordon_state.strays, streak = strays == loop[0] ? 0 : loop[1] + 1;
    if (!LIKELY(streak <= request_size + 1024)) cordon_state.cut_short |= again, again = 0;
    loop[0] = strays, loop[1] = again ? streak : 0;
    return again;
}
