# The evidence keeps a tagged word in a binary read

Ids: verdict-301. Fixed.

**Found by** an independent review of [the fix for late overwriting](overwriting-is-late.md), which caused it.

**How it showed.** Each request had a binary line, and then a tag and a password. The fault needed three tags, and two other clients' passwords were in the evidence. Commit 53bc130f overwrote them.

**Cause.** A line of text in a binary read was no longer tried byte by byte, and a word stays whole if the fault needs a part of it.

**Fix.** With several senders, such lines are tried byte by byte again. With one, each word of over eight bytes is also tried without its first letter. Trying those byte by byte too made an attack on Redis take up to 3.5 s. So on one connection, a shorter word or one with a longer tag stays, [as it does in a text](requests-on-a-shared-connection.md).

**Test.** `recordings/tagged_word_in_a_binary_read.py` in `testing/known-bugs/cases`.
