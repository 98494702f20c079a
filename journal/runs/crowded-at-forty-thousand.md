# 40,000 hosts on 480 cores

## The questions

One machine cannot hold these fleets, and its hosts all share one speed. So only a cluster can answer these:

1. With 83 hosts a core, how long do one bug, thirty bugs, every failure at once and a power cut take, now that pulses are hashed and lateness makes less work? Does a slow machine still collapse?
2. What stops 160,000 hosts on the same cores: the start, idle work, or each signature's cost?
3. How much do the later changes to certificates and to slow hosts gain there?

The targets are set for 60 machines of 8 cores, and 0.3.0 was measured on as many.
