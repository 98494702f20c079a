# A fault that only the sandbox's guess causes can still get a signature

Ids: agent-37. Open.

**How it shows.** The guard [needs a proof](bug-signature-from-a-guess.md) before it reports a fault that follows a read outside an object. Three routes need none. In each, the tests' program runs natively without harm.

| Route | Why it is open |
|---|---|
| A detector, or a lying host, reports the request | Members accept a fault that occurs with zeros beside the object. If they asked for a proof, no real exploit that uses what it over-reads could get a signature |
| With `short_read_bytes`, a search goes far past an object only because the guesses do not end it | A real over-read by a search looks the same, and reporting those is what the setting is for |
| Start-up reads outside an object, and keeps the value. A request later faults because of it | The snapshot does not say which of its bytes came from a guess. `build` warns of start-up's fault, unless AddressSanitizer would miss it. No fix has been tried |

**Test.** Three expected failures in `crates/sandbox/tests/unseen_reads.rs`.
