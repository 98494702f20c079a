# A server that ended beside a stuck agent lost its records

Ids: clients-381. Partly fixed.

**Found by** an independent test of protected servers.

**How it showed.** An agent was paused. A server stopped three attacks, and was restarted. The agent was then killed and started again, and had no record of them. It had all three if it was down instead. Release 0.2.0 loses them either way.

**Cause.** The sidecar held counts back from an agent that had not read its messages, but not once the server had ended. It then wrote them to the socket and left, with [no file for the next sidecar](counts-end-with-their-server.md). A running server lost its first counts too, if the agent had read everything before it stuck.

**Fix.** An ended server's sidecar treats an agent with unread messages as one that is down: it leaves the file, and lingers. And if an agent dies with bytes unread, which the kernel reports as a reset, and the last message had counts, those go to such a file too. So nothing that an agent has read is sent again.

**Cost.** If the agent wakes only after the sidecar has given up, the records now wait for the service's next server, and the agent logs that it lost a sidecar. They are lost if that server has another `/dev/shm`, as in a new container. A container whose first process outlived its server by 0.2 s lost 4 of 4 such records, and none before. One that ended with its server lost them before too.

**What is left.** An agent that has just stuck has no unread message for 2 or 3 s, so it is sent the first counts. They are lost if it is killed, and the sidecar has ended or sent something else meanwhile. Counts have no ids, so an agent that woke would take a second copy for more attacks.

**Failed attempt.** We sent counts only once the agent had read a message that went just before them. The first test of this bug then passed. But a server that is a container's first process takes its sidecar with it. Of 30 attacks that ended such a server, none had a record, where all 30 have one now.

**Test.** `testing/known-bugs/run clients-381`, and `counts_are_told_again_only_if_the_last_agent_did_not_read_them` in `crates/tools/cordon/tests/sidecar`. The rest is `an_ended_servers_counts_outlive_an_agent_that_stuck_just_before` beside it, which is expected to fail.
