# A build's own benign sample is signed if a health port comes first

Ids: verdict-114. Fixed.

**Found by** an independent attack on the sandbox's last fixes.

**How it showed.** A raw sample in `benign/` made a harmless write of 12 bytes past an object. With the main port opened first it was allowed. With a health port before that, the guard blocked the very sample and the fleet signed it.

**Cause.** A health port answers any bytes, so `build` takes the sample to be [meant for it](sample-excuses-another-port.md). It then only warns of the write at the main port, and does not tolerate it.

**Fix.** The guess from the order of the ports is gone. Every fault of a sample that the server survives is tolerated, at any port.

**Cost.** A sample that overflows a buffer at another port [excuses that bug again](sample-excuses-another-port.md).

**Test.** The case `long_write_behind_a_health_port.py`.
