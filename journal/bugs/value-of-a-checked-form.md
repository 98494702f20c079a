# Evidence holds another client's value if the server checks its form

Ids: verdict-382. Partly fixed.

**Found by** an independent test of protected servers.

**How it shows.** An attack needed three records, whatever they held. Each came from another client, on its own connection. The evidence had their account numbers whole if the server took only capitals and digits, and their passwords if it took only letters. If it took only valid UTF-8, a Chinese phrase stayed whole, and half of a Russian one. With no check at all, values such as `06 12 34 56 79` stayed. So did punctuation inside quotes. Release 0.2.0 keeps such records whatever their form.

**Cause.** `made_up_word` in `minimise/overwrite.rs` has one shape, a small letter or a digit and then digits. If the server refuses that, the word counts as needed. Binary bytes are overwritten in runs that can part a character, and a single byte of one is never valid. Words of under three bytes are not tried.

**Fix.** Two more steps follow the others, so they can only overwrite more. A word that has stayed gets a second stand-in, with capitals, small letters and digits in the same places. Then each run of whole UTF-8 characters that are not ASCII gets a stand-in of ASCII. Trying that form first was rejected, since it gives away the pattern of every password.

**Cost.** One more replay for each such word that the fault needs, up to 64 for each sender.

**Still open.** Punctuation inside a needed word stays, as does a value with a check digit. If all the reads are one sender's, a word of under eight bytes gets no second stand-in, since nearly all of those are the protocol's own.

**Test.** `testing/known-bugs/run verdict-382` checks the fix, and is an expected failure for punctuation.

**Since 0.4.0.** A run of five or more marks of punctuation is overwritten too, but for its ends. The expected failure now shows a value with check digits.
