# The tests of the WebAssembly engine

These are the Rust tests that were renamed, changed or deleted with [that engine](../decisions/one-engine.md), the *twin*. d5584f17 has the originals.
Every other test of the sandbox kept its name and now runs natively. Unless a path is given, a file is among the tests of `cordon-sandbox`.

Three changes apply throughout:

- `blocks` arms the sandbox and matches names as the guard does, and `bugs` gives what a detection would get signed. The twin's tests compared names for equality.
- A service with no `budget` gets ten seconds of processor time, so that no verdict depends on the machine.
- No test requires that one bug's signature spares another bug. A native name covers its site, so two bugs in one shared helper block each other. Only real faults are blocked.

## Ported

| File | Was | Is |
|---|---|---|
| `building.rs` | `damaged_native_code_is_rebuilt_…` | `a_damaged_copy_is_made_again_…`. The module is cut within its head. `a_damaged_bundle_is_refused` covers the rest |
| | `what_the_harness_never_reaches_need_not_be_supported` | `…_need_not_be_defined` |
| `clock.rs` | The expected failures for servers-2 and sandbox-4 | They pass. The half of `the_guard_blocks_a_variant_…` about sessions is gone |
| `distant_pointers.rs` | `a_detection_at_any_offset_blocks_every_other_offset` | **Weaker.** `a_detection_at_a_small_offset_…`, with every seventh offset |
| `evasions.rs` | `a_cursor_that_follows_its_block_…` | It requires a block, and not an equal name |
| | `a_long_loop_runs_its_course_…` | `a_long_overflow_before_a_known_bug_is_reported`. A replay ends at such a write |
| | `a_small_number_in_a_function_pointer_…` | **Weaker.** A detector confirms it, but the guard takes the call for a read. A half-overwritten pointer is left out, since its address is random |
| | `a_stale_pointer_never_becomes_valid_again` | Every ninth count of calls |
| `fidelity.rs` | Five tests of a pointer's top bytes, three of them expected failures | `a_program_may_rely_on_the_top_bytes_of_a_pointer_being_zeros` |
| | `a_fault_that_needs_the_top_bytes_of_a_stored_pointer_…` | `a_program_may_take_a_stored_pointer_apart` |
| | `an_exploit_may_follow_a_pointer_whose_bytes_…` | It passes |
| | `an_access_that_a_pages_protection_forbids_is_unchecked` | It is a fault |
| | `a_division_of_vectors_by_zero_is_a_fault` | **Weaker.** It is unchecked |
| | The cases in `cases/fidelity/` | Most that the twin stopped at now run to their end. Two that it followed now stop, at a locale or a time zone |
| `files.rs` | A start-up that lists `/etc` | **An expected failure:** there is no warning |
| | Creating a file in a missing folder, writing a listed one, the order of a listing, and `..` in a path | Dropped. The sandbox lets a program write anywhere, and resolves `..` by the text |
| `glibc.rs` | `every_call_gives_glibcs_result_…` | `every_call_gives_the_result_that_it_has_without_checks`. At most a tenth of a call's requests may be unchecked, down from a third |
| `parity.rs` | `every_kind_of_fault_is_found_to_the_byte` | It skips the three cases marked **`MISSED`**, and the two marked `STRICTER`, whose real over-reads AddressSanitizer misses |
| `read_back.rs` | `no_way_of_reading_a_fault_back_hides_the_next_bug` | `…_lets_the_next_bug_through`. The guard may instead report the first write |
| `reads.rs` | Three tests of a bug behind one value of a tolerated read, by comparison, sums or masks | `a_bug_behind_one_value_of_a_read_…`. A mixture of bytes is **an expected failure** for sandbox-7. One in `clock.rs` now uses another value |
| | Six tests of a fault that only rare values avoid: all values but one, arithmetic, wide arithmetic, a costly request, a short string, and a second byte | `a_fault_that_one_value_of_a_byte_avoids_is_not_reported`. The three that need a mixture of bytes are **an expected failure** for agent-37 |
| | `a_second_attempt_that_cannot_finish_…` | Its first half is `a_signature_blocks_a_faulting_read_…`. The read leaves the request unchecked in any case |
| `unseen_reads.rs` | Numbers at an object's end, a pointer in an exempt read, and a byte that changes | **An expected failure** for agent-37. The cases for texts pass |
| | `a_detector_cannot_get_a_guessed_fault_confirmed` | It passes, with a text in place of a number |
| `real_builds.rs` | `system_calls_are_supplied_…` | `a_harness_may_set_itself_up_as_a_server_…`. No message names the call |
| `recursion.rs` | The endless loop on the way down | Dropped. It tested the steps that recursion earned |
| `signatures.rs` | `every_variant_of_a_bug_has_the_same_signature_…` | **Weaker.** `any_detection_stops_every_variant_of_its_bug` excuses 6 of 36 bugs, and the twin's test 1 of 37 |
| | `no_fault_hides_a_later_one` | `no_fault_lets_a_later_one_through`, with one later bug, since a faulting replay costs a fork |
| | `huge_allocations_…`, `a_tolerated_write_…` | 20 and 10 allocations, where 20,000 GB would really fail. Reading a tolerated overflow back is a fault of its own |
| | `a_fault_that_the_benign_requests_miss_…` | Its fault is at another site. A tolerated site is excused whatever its object |
| `start_up.rs` | `a_harness_that_never_returns_…` | The message no longer gives the line. A start-up may use a huge block |
| `variants.rs` | `any_detection_stops_…_and_blocks_no_other` | It excuses 1 of 32 bugs, and excused 3 |
| `testing/fixtures` | `each_named_bug_has_one_signature_of_its_own` | A bug's names must cover each other and no other bug, over the 64 variants that the lab uses |
| `holding.rs` of `cordon` | One routine overran 64 buffers | Each has a loop of its own, so they still have 64 names |

## Deleted, because another test has the trigger

| Test | Covered by |
|---|---|
| `a_loaded_program_does_not_change_with_its_module_s_file` | `a_loaded_build_keeps_its_program_on_the_disk_…` |
| `a_request_sees_nothing_of_those_before_or_beside_it`, `a_stack_that_fills_up_sees_nothing_…`, `a_read_of_any_address_sees_nothing_…`, `a_pointer_that_one_request_stores_…` | `no_request_sees_what_an_earlier_one_did`, `replays_run_side_by_side` |
| `a_bug_is_proved_whether_its_fault_comes_before_or_after_many_others` | `a_bug_is_found_behind_a_harmless_write_…`, `a_faulting_read_hides_no_later_fault_…` |
| `a_fault_that_other_hosts_would_not_find_is_unchecked_…` | Other hosts now find it: `an_exploit_that_needs_the_present_time_can_be_confirmed_if_…` |
| `reading_back_a_tolerated_fault_does_not_hide_the_next_bug` | `a_tolerated_write_neither_makes_a_bug_nor_hides_one` |
| `the_c_library_computes_what_glibc_does` | `glibc.rs`. The library is now glibc itself |
| `cpp_is_refused_by_name` | `recorded_flags_pools_and_cpp_work`, in which C++ works |
| `fresh_bugs_are_all_different` | `no_two_bugs_of_the_stock_share_a_site_or_an_object` |
| The fuzz target `module` | The target `bundle` |
| The benchmarks `accuracy`, `faults`, `guard` and `nginx` | `testing/trials`, the example `costs` in `testing/fixtures`, and `testing/bench/servers` |

## Deleted with what they tested

| Part of the twin | Tests |
|---|---|
| Its compiler and format | `strings_and_brackets_hide_what_is_in_them`, `a_function_that_is_too_long_for_inlined_checks_…`, `a_large_program_is_built_in_several_units_…`, `a_module_with_impossibly_many_objects_…` |
| Counting steps and failed checks | `a_module_with_a_loop_that_is_not_counted_…`, `costly_operands_use_up_the_budget_…`, `using_up_the_checks_before_the_second_guess_…` |
| Sessions and their interpreter | All three in `sessions.rs`, both in `growth.rs`, `the_interpreter_takes_the_same_steps_…`, and the benchmark `sessions` |
| The taint run, and trying every value | `no_value_of_the_unknown_bits_changes_a_known_bit_…`, `a_taint_run_pays_…`, both `…_is_not_replayed_with_every_value`, `a_fault_that_needs_a_guessed_byte_to_change_…` |
| Its store for bytes outside objects | `what_lies_outside_an_object_behaves_as_memory` |
| One name for each object | `no_bug_s_signature_blocks_another` |
| Pointers whose top bytes were not zeros | `a_client_cannot_hide_an_exploit_by_sending_…`, `an_over_read_that_tests_a_top_byte_…`, `an_exploit_may_rely_on_the_top_bytes_…`, the three about start-up's top bytes, and both `top_bytes_do_not_…` |
