# An attack behind most kinds of TLS got no signature

Ids: sandbox-502. Fixed.

**Found by** a tester, with HAProxy and Exim. Two of its forms were a part of K7.

**How it showed.** The detector stopped the write and named its line, but no replay reached it.

**Cause.** The recorder knew a session only by `SSL_get_fd`, and dropped all that came before the handshake. A replay imitated OpenSSL's functions, on a socket.

**Fix.** [A real handshake](../decisions/real-tls.md).

**Test.** `testing/known-bugs/run sandbox-502`, and `tls.rs` in the replay's tests.
