# Hosts stayed ready while one cut-off member had a certificate

Ids: traitors-2. Fixed.

An independent test with delayed datagrams found it.

**How it showed.** One member's disk was full. Another completed a certificate, and was cut off with the detector, which got 202. The other hosts stayed ready, and allowed the exploit until the cut ended.

**Cause.** The signers could not complete the certificate themselves, and went on vouching that hosts had everything.

**Fix.** A member is in doubt once its list has waited 1 s and a seat has been silent for 1 s. Its beats then count towards no quorum, so hosts say `no_quorum`, and still allow requests that trip nothing. Falling silent would have been simpler, but would leave every request unchecked whenever a pause begins during an outbreak.
In the finding's script the last wrong answer came 5.0 s after the 202, so there is no slack. Members of 0.2.0 count such beats, so the fix holds once all are upgraded.

**Test.** The simulator's `members_vouch_for_nobody_while_one_that_is_cut_off_may_have_their_certificate`.
