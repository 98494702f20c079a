# An attack on a later worker, a later listener or a data port is never signed

Ids: verdict-34, verdict-29, verdict-8. Fixed.

**Who found it.** An independent test of the sandbox.

**How it showed.** No signature came if each port had its own worker, if a health thread listened first, if a request had opened the port, or if there was a listener for each processor.

**Cause.** The snapshot came at the first wait for any client. Later listeners were ignored. A recorded position counted the real machine's listeners.

**Fix.** `build` lets one start-up run on for 3 s of virtual time, and has replays repeat as much of it as serves every address. A position beyond start-up's listeners means the newest port that a request has opened. If the last client's input does not trip the fault at its recorded position, the agent tries the other ports.

**Cost.** A build starts its server once more. An attack that needs several clients is tried only at its recorded positions.

**Test.** `a_port_that_start_up_opens_after_its_first_wait_is_served`, `a_port_that_a_request_opens_takes_clients_however_many_came_before_it` and `a_client_whose_recorded_position_misleads_is_tried_at_the_other_ports`.
