# An attack behind a server's own cipher got no signature

Ids: sandbox-505. Fixed.

**Found by** a tester, with OpenSSH.

**How it showed.** The detector stopped an overrun in the user's name, and no replay reached it.

**Cause.** The transcript had ciphertext, under a key that no replay agrees on.

**Fix.** The owner adds [a hook](../../docs/servers.md#for-a-cipher-of-its-own). Each call is one more record, with 16 bytes of the ciphertext as a mark. Only when a transcript is written is the mark looked for, and the plain text put over it. So there is no state for each connection, and the last plain message may share a read with the first encrypted one.

The hook first took the connection that its thread had read last. A tester's event loop read all its clients before it decrypted any, so the hook now names the descriptor.

**Left.** No hook may prove an identity, so a bug behind a login needs [a throwaway account](../decisions/throwaway-accounts.md). Datagrams are not covered.

**Test.** `testing/known-bugs/run sandbox-505`.
