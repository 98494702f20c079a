# Evidence holds a spare field of an attack that needs thousands of bytes

Ids: verdict-541. Fixed.

**Found by** a tester, with [`secrets/run`](../../testing/trials/secrets/run), in 1 of 72 random cases.

**How it shows.** An attack needs 1,500 binary fields, and a proxy has added one more. The evidence has that field whole.

**Cause.** The search tried a secret sample of 128 parts of a long request, and let the rest stay if those were all needed. A field of 16 bytes among 13,000 is outside such a sample six times in seven.

**Fix.** The sample is gone. Every fourth byte is tried, and the bytes between two of those once either has changed. So at most three spare bytes in a row stay, as inside a word.

A reviewer then saw that a long patch which overlapped short ones counted as the probe for all of them. No input is known that did so. A gap now begins only where its probe ends.

**Cost.** The trials grow with the attack again. [The decision](../decisions/bound-on-trials.md) has the figures.

**Test.** `a_field_goes_from_among_thousands_of_needed_bytes_and_most_of_those_have_no_trial`, in the replay crate's `searching.rs`.
