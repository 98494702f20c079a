# A repeated join, a renewal or a second token could harm a host

Ids: tools-16, tools-30, tools-38, tools-39. Fixed.

An independent test of the operator's tools found it. During a renewal, `join` called a healthy host removed, and advised emptying its folder. It also deleted a `listen` that the owner had set. A renewal by root left a key that the agent could not read. Two live tokens could spell one datacenter in two ways.

**Cause.** `join` used only the old identity, and only its own flags. The new key belonged to its maker. Spellings were compared only with datacenters that had hosts.

**Fix.** `join` tries each identity, and keeps `listen` unless the host moves. The new key gets the old one's owner. Live tokens count for spellings.

**Test.** `testing/known-bugs/cases/joins/repeated_join_keeps_the_host.py`.
