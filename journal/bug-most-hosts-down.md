# With most ordinary hosts down, a running host gets signatures late

Ids: outside-6. Open.

**How it shows.** With 600 hosts and 95% down, every outbreak was late, and in nearly all of them some host still lacked the signature after 15 s.

**Cause.** A host whose neighbours are dead has only its polls. It replaces one of eight polled peers at every 17th poll, whether or not they answer.

**The fix to try.** After two or three unanswered polls, poll the members in turn, and keep a peer that answers.

**Test.** [`most_hosts_down.py`](../testing/known-bugs/cases/most_hosts_down.py). Run `testing/known-bugs/run outside-6`.
