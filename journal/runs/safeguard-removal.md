# Can the tests fail?

A passing test says little until it has been seen to fail. Each safeguard below was removed by itself, with an edit of one or two
lines, and `cargo test -p cowbridge-harness` was run (70 tests at the time). Every removal was caught, so no test had to be added
afterwards. The simulator's swarm and the model checker were not run against these edits.

| Safeguard | Edit | Tests that failed | The most direct one |
| --- | --- | --- | --- |
| Journal fsync | No `sync` in `write_journal` | 7 | `disks::power_loss_loses_nothing_that_a_contact_confirmed` |
| Archive fsync | No `sync` in `Archive::append` | 6 | `disks::crash_at_any_write_of_a_snapshot_loses_nothing` |
| Phone's fsync | No `sync` in `store_receipt` | 1 | `interrupted_sales::phone_crash_at_any_write_leads_to_one_payment` |
| Persist, then send | No `persist_own_log` in `take_payment` | 2 | `interrupted_sales::charger_crash_at_any_write_leads_to_one_payment` |
| Guard of the own log | `Node::open` takes the head from the data directory | 6 | `disks::old_disk_never_reuses_a_sequence_number` |
| Guard of the votes | `Node::open` drops the guarded ballots | 6 | `disks::empty_disk_never_votes_for_a_second_branch` |
| Finality before a transfer counts, at voters | `get_final_transfer` accepts a checked entry | 1 | `credit::nobody_votes_for_an_entry_that_cites_a_transfer_before_it_is_final` |
| The same, and at the destination | That, and `draft_account` counts every transfer seen | 3 | `credit::credit_that_a_source_signs_over_twice_counts_at_most_once` |
| Slices of a quorum's other members | `find_quorum_lengths` lowers only the own length | 1 | `agreement::quorum_needs_a_slice_of_each_of_its_members` |
| Authorization of a payment | `pay` does not hash the link | 4 | `proofs::unauthorized_payment_convicts_and_never_becomes_final` |
| Authorization of a channel or a transfer | `check_signature` accepts anything | 3 | `validity::transfer_out_follows_one_signed_order_once` |
| The wallet never skips ahead | `authorize_payment` trusts the offered position | 2 | `wallet::lying_offer_cannot_make_the_wallet_authorize_more_than_the_request` |

With equal quorum sets the other members' slices change nothing, which is why only the one test with unequal sets sees that edit.

## Bugs that these tests found

All but the archived fork were first suspected from reading the code. Unless marked, each failed its test before the fix.

| Bug | Test |
| --- | --- |
| A phone that crashed between saving its wallet and its receipt paid again on the retry | `phone_crash_at_any_write_leads_to_one_payment` |
| Restoring a backup showed newer receipts as final | `receipt_is_pending_until_it_is_final_even_across_a_restore` |
| One flipped bit hid all later receipts on a phone (test written with the fix) | `damaged_receipt_hides_no_other` |
| A retired charger sold again with an empty disk | `retired_charger_sells_nothing_even_with_an_empty_disk` |
| Entries counted as taken by a phone although the download was cut, so the next receipt left without them | `receipt_leaves_with_entries_whose_download_was_cut` |
| A fork below the archived length stayed undiscovered, and a charger recovering from the losing branch stayed stuck | `empty_disk_recovers_a_branch_that_is_archived_everywhere_else` |
| One driver's orders used up the write budget, after which the charger could not sell | `flood_of_orders_cannot_stop_a_charger_from_selling` |
| False accusations from one charger filled 1.7 MB of a phone's next contact | `false_accusations_cannot_crowd_news_out_of_an_upload` |
| A journal from another cooperative was replayed, records included | `data_directory_of_another_cooperative_is_refused` |
| At 5,400 logs of over 16,383 entries the ballots alone took 124 kB (computed, not run) | `guard_of_5400_busy_logs_fits_into_128_kb` |
