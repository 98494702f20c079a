# Evidence holds another client's value if the server checks its form

Ids: verdict-382. Open.

**Found by** an independent test of protected servers.

**How it shows.** An attack needed three records, whatever they held. Each came from another client, on its own connection. The evidence had their account numbers whole if the server took only capitals and digits, and their passwords if it took only letters. If it took only valid UTF-8, a Chinese phrase stayed whole, and half of a Russian one. With no check at all, values such as `06 12 34 56 79` stayed. So did punctuation inside quotes. Release 0.2.0 keeps such records whatever their form.

**Cause.** `made_up_word` in `minimise/overwrite.rs` has one shape, a small letter or a digit and then digits. If the server refuses that, the word counts as needed. Binary bytes are overwritten in runs that can part a character, and a single byte of one is never valid. Words of under three bytes are not tried.

**Test.** `testing/known-bugs/run verdict-382` is an expected failure.
