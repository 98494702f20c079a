# Another thread's unrelated stores make a rewind undo half a request

Ids: undo-100. Fixed.

**Found by** an independent attack on the runtime's fixes.

**How it showed.** An attack moved money out of a volatile balance while another thread wiped its own buffer with volatile stores. The credit was undone, and the debit stayed.

**Cause.** A regression from [the fix for equal stores](equal-atomic-store-is-lost.md). Its table knew a variable only by a hash of its address, so a store to one passed for a store to another.

**The fix.** An entry now identifies the whole address, and no other variable displaces it. It lasts until the commit or the rewind. An address has eight possible slots. If unfinished requests hold all eight, the store commits, so a later fault runs on or ends the worker. Each store searches one cache line, and each variable takes a second of the log's 65,536 actions. The time was not measured. A shadow of all memory would never be full, but would grow without bound, so it was not built.

**Test.** `testing/known-bugs/cases/servers/unrelated_volatile_store.py`.
