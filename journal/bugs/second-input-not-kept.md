# A second input for one bug was called kept, and never saved

Ids: core-4, stress-10. Fixed.

Independent tests of the core and of the fleet under stress both found it.

**How it showed.** A cut-off host got a short and a long overrun of one buffer, and answered `kept` to both. An upgrade enlarged the buffer. The long one never got a signature.

**Cause.** The host asked whether the signature had a saved input, and not whether this input was saved.

**Fix.** Each distinct input is saved, up to eight for one signature, while under half of the host's room is used. A further one still gets 202 if the bug is confirmed in time on the only build. Otherwise it gets 429 without `kept`.

**Tests.** `each_input_that_is_called_kept_is_tried_on_a_build_that_is_added`, and the case `detections/kept_across_an_upgrade.py`.
