# A restart ended a survey that was needed

Ids: seeds-7. Fixed.

**How it showed.** It was found by reading [the fix for seeds-4](survey-after-power-cut.md), and then scripted. More than f members have lost their disks, and the notes beside their keys. They fetch a part of the log, find their own seals on it,
and pause as `survey`. One that was then restarted voted on that part, without waiting for the hosts that might have the rest. That could fork the log.

**Cause.** The store recorded only that something was lost. That fix took such a record for mere damage, and a seal is noticed only when its block is fetched.

**Fix.** A host that finds a loss which no power cut can cause saves a `Forgotten` record. It holds until the host has recovered. At first that record [came too late](crash-ends-survey.md).

**Test.** `a_restart_does_not_end_a_survey`, in `crates/protocol/host/tests/host/surveys.rs`.

**Cost.** The store has a new kind of record.
