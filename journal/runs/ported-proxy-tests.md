# The tests that went with the proxy and with activation

Commit 47b328d7 is the last with the proxy and `auth`, and 6871729c the last with activation. This lists each Rust test, transcript and model that was deleted with them.
The cases of `testing/known-bugs` have a list of their own.

## Transcripts

| What it checked | Port, or reason |
|---|---|
| `proxy.md`: a detector catches an attack while legitimate traffic flows | `an_attack_on_one_server_is_stopped_in_all_the_others_until_it_is_revoked`, and the quick start |
| `proxy.md`: `detect = 1.0` turns a checked request into a signature | `two_messages.md` |
| `proxy.md`: Suricata's alert protects a server; no log shows an attack; a service's name cannot steer a call | `two_messages.md` |
| `proxy.md`: no padding, framing or pipelining hides an attack; every kind of `--request` | Nothing but the server parses a request now. `two_messages.md` cuts an attack into single bytes |
| `proxy.md`: idle and slow clients, uploads of 10 MB, HAProxy's configuration | Cordon takes no client's connection |
| `proxy.md`, `nginx.md`, `session.md`: `--fail` while the agent or the proxy is down | There is no such setting. `a_server_stays_armed_while_its_agent_is_stuck_dead_or_catching_up`, `a_killed_sidecar_is_replaced_and_so_is_a_killed_standby` and `two_messages.md` |
| `nginx.md`: an attack under TLS | `a_connection_under_tls_is_dropped` |
| `nginx.md`: the shipped configurations, and `auth_request` | They are deleted |
| `session.md`: connections that are older than the signature; only the message that completes an attack is stopped | `two_messages.md` |
| `session.md`: histories that are forgotten or sent again, and `no_sessions` | The state is the server's own, so nobody keeps a history |
| `package.md`: an upgrade restarts the proxies | It still checks the agent's restart |

## The proxy's own tests

The three tests of `cordon watch` moved unchanged to `crates/daemon/client`. No other has a trigger any more.

| Why not | Tests |
|---|---|
| Cordon forwards no bytes | `a_client_that_resets_its_connection_cannot_have_its_request_cut_short`, `an_evicted_client_s_request_is_finished_though_the_server_reads_nothing_until_it_is_heard`, `an_early_response_does_not_cut_the_request_short`, `a_server_that_closes_only_its_sending_side_still_gets_the_rest_of_an_upload`, `a_server_that_closes_only_its_side_of_a_tunnel_still_gets_the_rest_of_an_upload` |
| It parses no HTTP of a client or a server. The fuzz targets `proxy` and `response` went too | `the_server_s_connection_stays_open_during_a_response_that_is_not_strictly_http`, `the_request_after_a_response_with_an_unusual_head_is_served`, `a_response_ends_where_its_head_says_however_it_is_cut`, `a_request_is_passed_on_untouched_and_no_further_than_its_end`, `a_compressed_body_is_not_taken_for_what_the_application_parses`, `a_request_whose_end_is_in_doubt_is_refused`, `no_request_outgrows_the_limit`, `a_client_that_sends_tiny_chunks_or_blank_lines_gets_short_turns` |
| It has no slots for clients | `a_client_that_has_gone_gives_up_its_slot_though_it_left_bytes_unread`, `a_client_that_has_gone_gives_up_its_slot_though_the_server_has_yet_to_read_its_request`, `an_idle_client_is_evicted_before_one_that_waits_for_the_server`, `a_new_client_evicts_the_longest_waiter_of_the_busiest_address`, `idle_clients_on_many_addresses_go_before_an_active_one_that_uses_more`, `clients_on_many_addresses_cannot_outlast_an_active_one_by_sending_what_needs_no_reply`, `a_connection_that_may_be_waiting_for_a_reply_is_the_last_of_its_address_to_go`, `an_ipv6_prefix_is_one_address`, `clients_that_send_what_needs_no_reply_cannot_keep_every_slot`, `a_connection_that_is_being_served_is_never_evicted` |
| It spools no request | `a_large_request_comes_back_whole_and_gives_its_disk_space_up`, `an_upload_takes_disk_space_from_older_unfinished_ones` |
| A server asks its agent for no verdict or policy | `a_busy_proxy_does_not_take_its_agent_to_be_down`, `the_service_s_policy_decides_if_the_proxy_was_too_slow_to_send_a_check`, `the_policy_is_asked_for_again_if_the_agent_closes_the_connection` |

## Activation

| Test | Port, or reason |
|---|---|
| The host's `upgrades.rs` and `fixed_bug.rs`, the simulator's upgrade seeds and `renamed_bugs.rs`, and its four scripts that race an upgrade | They add a build and retire the old one, with the same seeds and limits |
| `bugs_that_are_slow_on_the_staged_build_do_not_delay_another_signature`, which was expected to fail | `bugs_that_are_slow_on_the_new_build_do_not_delay_another_signature` passes |
| `an_activation_that_has_not_seen_a_revocation_is_refused` | A revocation holds on every build, as the ledger's `builds.rs` checks |
| The planted bugs `early-activation` and `activation-without-counterparts`, and seven searches of `crossing.pml` | Their rules are deleted |
| `fifteen_liars_cannot_hide_a_detector_s_capture` | An upgrade drops no signature, so it asks for no capture |
| `a_bug_is_not_taken_for_fixed_because_the_new_build_ignores_its_date` | A native build ignores no date |
