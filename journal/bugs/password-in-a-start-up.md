# A password that a worker checked as it started went to every host

Ids: sandbox-520. Fixed, and never released.

**Found by** a tester, with the setting `back_ends_first`.

**Cause.** Each replay took a worker's start-up from the live recording. What start-up checked could not be overwritten, and no rule can tell a password from a setting.

**Fix.** The build has [its own back ends](../decisions/throwaway-accounts.md), which its owner records with throwaway secrets. The live start-up is dropped before the search begins. The setting is gone.

**Test.** `testing/known-bugs/run sandbox-520`.
