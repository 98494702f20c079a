# A host that was catching up told a detector to drop an exploit

Ids: agent-2. Fixed.

**How it showed.** A host was down during an upgrade. In its first moments it judged two crashes by the old build, and answered `covered` and
`not_an_exploit`. Both were exploits of the new build, and neither got a signature.

**Cause.** Only `unknown_service` was held back until the host had caught up.

**Fix.** A detector gets an answer other than 202 or 429 only if the host was ready before and after the replay, with the same active build.

**Tests.** `stale_answer_to_detector` in `testing/known-bugs/cases`, and the end of the transcript `health.md`.

**Cost.** A detector must keep its harmless and covered inputs for as long as its host is not ready. A host that has just been cut off counts as ready for 5 s more.
