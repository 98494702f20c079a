# `CordonPaused` paged for ever if its Prometheus scraped no member

Ids: tools-303. Fixed.

**Found by** an independent test of the operator's tools, from the rules.

**How it showed.** `promtool test rules` fired it for a healthy ordinary host. A Prometheus for one datacenter is in that state whenever the committee sits elsewhere.

**Cause.** [An earlier fix](two-alerts-were-wrong.md) took "no member is scraped" to mean that all are down.

**Fix.** That counts only while no scraped host is ready, since a ready host has the word of 2f+1 members.

**Test.** `crates/tools/cordon/tests/transcripts/monitoring.md`.
