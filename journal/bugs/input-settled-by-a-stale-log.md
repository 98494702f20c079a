# A detection was settled by an old entry, or on one build alone

Ids: core-11, record-1, stress-5, stress-11. Fixed.

Three independent tests, of the core, of the fleet under stress and of the whole system, found these.

**How it showed.** A detection got 202 or `kept`, and the fleet went on allowing the exploit. Its host had been wiped, or cut off during an upgrade. In stress-11 it got 202 while its signature on a second build was only kept.

**Cause.** The host tracked signatures, and the promise is about inputs. The agent tried the other builds once, during the call, by the log of that moment. Any later block with the signature ended the matter, even one that was older than the detection.

**Fix.** [The host owns each input](../decisions/one-owner-for-an-input.md) until it has been replayed on every enrolled build, and a current log has decided on what those replays found. Two new kinds of record carry that across a restart and a pruning.
A host that had no lease when the detection came answers 202 only once it has one. Each detection adds two records of about 55 bytes to the store, which 0.2.0 cannot read.

**Tests.** `crates/protocol/host/tests/host/unsettled_inputs.rs`, and the case `detections/kept_across_an_upgrade.py`.
