# Running the Ansible role again takes down the next agent

Ids: tools-221. Fixed.

**Found by** an independent test of the operator's tools.

**How it shows.** A wrong `cordon_metrics` keeps a restarted agent from starting, and the play stops there. Run again, it reports no failure on that host, and takes down the next batch. With four seats, two runs paused the committee. By the code, a package whose agent does not become ready does the same.

**Cause.** The role waits for an agent only if this run changes its package or its setting. The first run has changed those already. `state: started` does not fail either, since Ansible takes a unit that is `activating` to be running.

**Two failed attempts.** The role waited for every agent that had joined before the run, and then only for one that also had a store. Both passed this case, and both failed the transcript `package.md`, which repeats a play before the agent has started.

**Fix.** Before it changes anything on a host with a running agent, the role writes `/var/lib/cordon.restarting`. It removes that once the agent is ready. A run that finds the file restarts the agent and waits for it, under the same limit on batches. So a play that was interrupted between a change and its restart is finished too.

**Test.** [`role_is_run_again.py`](../../testing/known-bugs/cases/operators/role_is_run_again.py). Its agents are real, but stubs stand in for the package and for systemd.
