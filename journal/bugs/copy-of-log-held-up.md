# Liars could keep a host from copying the old log

Ids: none. Fixed.

**How it showed.** A host that had started from a checkpoint asked one liar for old blocks. The liar sent a false page every 10 ms, and the host never asked anyone else.
In another test a correct member sent short pages and every other peer sent false ones, and the copy had not ended after 100 requests.
A host without the whole log accepts no seat. A wiped host that has left a false log for a checkpoint is not ready either.

**Cause.** A peer could answer one request any number of times, and each false answer put off the next request. A correct peer lost its place after one short page, which it must send
before a large block or a long run. The host then turned to its neighbours and the archivists, who may all lie, and one false page discards the blocks since the last checkpoint.

**Fix.** A request has one answer. A source keeps its place until its pages have fallen short by three full ones, and members are among those who are asked after any source has lost its place.

**Tests.** `a_liar_that_repeats_a_false_page_does_not_put_off_the_next_request` and `liars_cannot_undo_a_correct_peers_short_pages`, in
`crates/protocol/host/tests/host/transfer/old_blocks.rs`. Both fail without the fix.

**Cost.** A liar that sends short pages now uses up four requests when it is chosen, where it used up one. As before, a liar that sends true, full pages just in time keeps its place,
and slows the copy to 32,000 bytes for each round trip and 250 ms.
