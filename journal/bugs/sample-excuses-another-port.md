# A benign sample for one port makes another port's bug tolerated

Ids: verdict-61. Fixed.

**Who found it.** An independent attack on the sandbox's fixes.

**How it showed.** A long sample for the main port overflowed a buffer at the control port, so that bug could never be signed. If it crashed there, the server did not build. Release 0.2.0 had neither effect.

**Cause.** Since [samples reach every port](only-the-first-listener.md), `build` took each for benign at all of them.

**Fix.** If some port takes a sample unharmed, a port that it crashes teaches nothing, and nor does a later port at which it writes over 8 bytes outside an object. `build` warns of each. Dropping every fault at such ports would bring back the false signatures behind a health port, which takes any bytes.

**Cost.** Raw bytes cannot say where they belong. A read or a short write at the wrong port is still tolerated, with a warning, and a legitimate long write at a later port needs a sample that is a transcript.

**Test.** `a_benign_sample_excuses_no_damage_at_a_port_that_it_need_not_be_meant_for`.
