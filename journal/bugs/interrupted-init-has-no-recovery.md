# An interrupted `init` left no usable recovery folder

Ids: tools-35. Fixed.

An independent test of the operator's tools found it. The operator ended the wait for a dead founder. The fleet worked, and `recovery` had only its key.

**Cause.** The folder was completed after that wait.

**Fix.** It is completed as soon as the roster is sealed.

**Test.** `testing/known-bugs/cases/joins/init_is_interrupted.py`.
