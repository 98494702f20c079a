# Calls that fill a buffer took effect before they were judged

Ids: cc-3, cc-17, cc-15, cc-21. Fixed.

An independent test of the compiler and the checks found it. With the signature armed, `fread(buffer, length, 1, stream)` spoiled eight other blocks (cc-3), and a `read` at a far offset changed another block (cc-17), though both clients were dropped. With `_FORTIFY_SOURCE`, an overlong `fread` aborted the server and was never signed (cc-15). A `recv` that discards its input was taken for a write (cc-21).

**Cause.** Such a call is limited to its buffer and that buffer's padding, and is judged afterwards. The limit allowed one whole item of any size, and went by whichever object the call started in. It ignored a fortified call's own bound, and the flags of `recv`. `realpath` had no limit.

**Fix.** Checked code makes `fread` read bytes, and divides the result. A call that starts outside its base's object and that object's padding stores into the runtime's own memory, and its bytes are delivered once they have been judged. Judging before the call was tried first: the write no longer landed, but the server ended, since a checkpoint comes only with the read. That order remains for reads of over 16 KB and for calls such as `fgets`. A fortified bound is lifted if it is the object's own end, and kept if it is a field's. `MSG_TRUNC` on TCP is neither limited nor judged. `realpath` is tried first in the runtime's own memory, if the buffer is under `PATH_MAX`. An armed server pays one more test of the shadow for each such call.

**Test.** The `item_`, `offset_`, `fortified_` and `path_` cases of `crates/native/compiler/tests/programs/disguises.c`, which fail if a neighbouring block has changed, and `a_recv_that_discards` in `ordinary.cpp` beside it.
