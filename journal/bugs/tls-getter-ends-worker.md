# A null pointer ends lighttpd with TLS

Ids: undo-261. Fixed.

**Found by** a trial of real servers.

**How it showed.** A variant of a signed null pointer ended lighttpd, with all its clients. Without TLS it outlived all eight.

**Cause.** After each `SSL_read`, lighttpd asks whether the kernel does the encryption, by `SSL_get_wbio` and `BIO_ctrl`. The pass knew neither, so they committed the request. With `_FILE_OFFSET_BITS=64`, `ftello` committed too.

**The fix.** The two commands of `BIO_ctrl` that ask this, and eleven getters that only read a session, no longer commit. lighttpd then outlived eight variants of each of four bugs, and its other clients lost none of 3,494 requests.

**nghttpd** ended in the same trial, and that is [contain-1](stopped-attack-ends-worker.md). It starts a timer in the system's libev, whose memory no rewind can put back. With libev built by `cordon cc`, it outlived all eight variants, also with TLS and threads.

**Test.** `containment/crossing.rs`.
