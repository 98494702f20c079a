# Staged and shortened reads change what a server with no attacker sees

Ids: undo-56, undo-58, undo-59. Fixed.

**Found by** an independent attack on the first fix.

**How it showed.** A peek into a null buffer crashed. A jump out of `recvmsg` left the program's header pointing at the runtime's stack. A server that slept in `poll` got one datagram in each tick.

**Cause.** Staging copied where the kernel would have refused, and borrowed the header. Any `poll` counted as a wait for that socket.

**The fix.** A null buffer is not staged, the header is copied, and each descriptor notes whether it has been polled. None of the first two was released.

**Test.** `a_null_buffer_is_refused_by_the_kernel`, `a_signals_handler_finds_the_programs_own_message_header`, in `containment/commits.c`. Also `containment/draining.rs`.
