# An input that found no witness made the status say that the log had stalled

Ids: core-34. Fixed.

An independent attack on the fixes to detections found it. Those fixes had made it easy to reach.

**How it showed.** Two builds were enrolled. On the older one an exploit was too slow for a witness's budget, but not for a member's. Once f+1 members had each detected such an input, `cordon status` said `STALLED` for good, although the log took new entries.

**Cause.** A host counted each of its own submissions as work for the log. But the log can order only what has reports and a voucher.

**Fix.** Only a member's pool and the confirmed signatures count. The host goes on submitting the input, and its detector still gets 429 with `kept`, where 0.2.0 gave 202 and left that build open in silence. That answer is true, since the build has no signature yet. The submission ends when a witness is quick enough, a quicker input for the bug is confirmed, or the build is retired.

**Cost.** A cut-off host that only keeps a detection no longer sets `cordon_log_stalled`. The alert for a detection that is not being confirmed covers it.

**Test.** The simulator's `an_input_that_finds_no_witness_is_kept_and_is_no_stall_of_the_log`.
