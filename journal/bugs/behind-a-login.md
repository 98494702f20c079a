# An attack behind a login, in a customer's script or in a second program got no signature

Ids: sandbox-521, sandbox-522. Fixed.

**Found by** a tester, with OpenSSH, PHP-FPM and Postfix.

**Cause.** A replay lacked the account, the script or the program.

**Fix.** [Throwaway accounts](../decisions/throwaway-accounts.md) has the design and its limits.

**Test.** `testing/known-bugs/run sandbox-521 sandbox-522`.
