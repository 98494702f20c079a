# A new host's servers were open until it had fetched every build

Ids: stress-640. Fixed.

**Who found it.** A stress test with many large builds.

**How it showed.** With 12 builds of 35 MB, a new host had the signature after 0.07 s, and its server answered 142 attacks until 26 s.

**Cause.** Arming needed the whole build, and all builds were fetched at once.

**Fix.** [Arming takes only a build's first chunks](../decisions/holding-builds.md), and a host fetches those of its own services first.

**Test.** `armed_before_its_build.py`, and `holding.rs` among the host's tests.
