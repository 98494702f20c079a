# An import silently drops a lost end's signatures for a service that was retired again first

Ids: tools-112. Open.

**Found by** a test of a lost retirement, while fixing imports.

**How it shows.** A lost end signed a bug, and then retired the service. An operator retired it again, and then imported the export, which succeeded. A later enrolment brought back only the signatures from before the loss. By the code, lost revocations are dropped too. An import before the retirement, or after the enrolment, carries the signature.

**Cause.** `import` visits only the services that are enrolled here. No fix has been tried. One is to compare the two logs' states before their retirements, and name what is missing.

**Test.** [`retired_before_the_import.py`](../../testing/known-bugs/cases/upgrades/retired_before_the_import.py).
