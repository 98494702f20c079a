# The search cuts a request short, and keeps what the stump did

Ids: undo-8, undo-51. Fixed.

**Found by** an independent test of containment, and an independent attack on the first fix.

**How it showed.** An acknowledged payment of 1234567 became 123, on TCP and on `SOCK_SEQPACKET`.

**Cause.** Any prefix that gave the same replies was accepted.

**The fix.** Only streams are searched. The search is given up if any prefix gets another reply, and a prefix is extended to the end of the text that it cuts. The first fix refused only cuts inside a word, and made a payment 0. A server that silently acts on a part of a binary request, or on some of its lines, can still be given one, as TCP itself may do.

**Test.** The four scenes `…is_not_cut_short…`, in `containment/commits.c`.
