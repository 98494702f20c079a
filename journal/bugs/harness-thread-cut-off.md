# A harness's request is clean while its thread is still at work

Ids: verdict-28. Fixed.

**Who found it.** An independent test of the sandbox.

**How it showed.** A confirmed bug in a detached thread got a plain `allow`.

**Cause.** The replay ended as soon as the harness returned.

**Fix.** Unless the harness is alone, it now settles, and 1.7 s pass in virtual time, as after a server's last event. A build carries its own replay library, so a stored one needs `cordon upgrade`.

**Test.** `a_request_is_not_over_while_its_thread_or_its_child_is_at_work`.
