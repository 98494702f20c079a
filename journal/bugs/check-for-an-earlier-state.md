# A command trusted a check that was made for an earlier state

Ids: tools-3, tools-15, tools-22. Fixed.

An independent test of the operator's tools found it. An approved upgrade became the newest build without a signature that was confirmed after its draft. An approved `retire` disarmed a server that had started since. And `retire --older`, made again after another operator's rollback, retired the newest build.

**Cause.** Each check ran once, in the drafter's command.

**Fix.** `commands/safely.rs` runs a command's check before every seal. A new build's check reads the log to its end, and refuses a newest build that lacks anything. A command about builds is not made again if the service's builds have changed. Retiring the newest build also requires the next to be whole. An approver now needs `--force` wherever the drafter did.

**Test.** `testing/known-bugs/cases/operators/approval_checks_again.py`, and `a_retirement_acts_on_the_order_of_its_service_s_builds`.
