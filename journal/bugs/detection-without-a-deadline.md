# A detection could wait for ever for its host's replay

Ids: K19. Fixed.

An earlier attack on the last changes of 0.2.0 noted it, and a review of the known issues listed it.

**How it showed.** A call to `detections` got no answer while the sandbox was stuck.

**Cause.** Only the wait for the host's reply had a limit. The wait for the sandbox, and the replay, had none.

**Fix.** The whole call has 9 s, and as long again for each 512 KiB of input, whose budget is larger. It then gets 429. A replay that has begun is finished, and what it finds is submitted.

**Test.** The case `detections/answer_behind_slow_inputs.py`.
