# The Ansible role restarted too many agents

Ids: clients-23, clients-24. Fixed.

An independent test of the clients and connectors found it. One agent in each batch failed to start, and the play went on until the committee paused. A comment after `metrics` made it restart every agent at once.

**Cause.** Only the last task was fatal, and a host that had failed never came to it. The role also predicted its edit with another pattern than it edited by.

**Fix.** A last task ends the play if any host that was to be restarted has dropped out. The prediction is the edit itself, in check mode.

**Test.** `testing/known-bugs/cases/operators/role_stops_after_a_failure.py`.
