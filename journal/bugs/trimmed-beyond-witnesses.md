# Trimming made an exploit that no witness could replay

Ids: stress-4. Fixed.

An independent test of the fleet under stress found it.

**How it showed.** A padded exploit that needed 0.65 s got `kept`, and no signature. Its host then got no later exploit of that bug confirmed either.

**Cause.** Each cut was tested on a member's budget. A witness has less, and its budget shrinks with the input. A submission then kept its first input for ever.

**Fix.** A cut is kept only if a witness's replay proves it, which costs one more replay for each good cut. If an input has too few witnesses after 8 s, and the host has another for that signature, they take turns. Each turn is twice as long as the last, and none begins on a host that is starved, refused or without a lease.

**Tests.** The simulator's `an_input_that_no_witness_reproduces_gives_way_to_a_later_one_of_the_same_host`, and the case `detections/slow_exploit_is_not_trimmed.py`.
