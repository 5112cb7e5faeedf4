# Payments after an early `resume`

**Found by** a model's review of restores.

| How it showed | Cause | Fix | Test in `lost_grants.rs` |
| --- | --- | --- | --- |
| On a new machine, a payment that the bank had booked on the day of the restore was credited twice | It counted as too young for the automatic delivery, but `deliver-payments` does not wait | It waits for its grant like the older ones | `early_resume_on_a_new_machine_credits_no_payment_of_that_day_twice` |
| Of two payments with one bank reference, a returned grant moved the other member's, and its own was then credited again | The end of the hold was taken to mean that all bank files were imported | For 7 days after the restore a grant moves no dated payment, and never one with another energy. The treasurer uses `match-grant` | `returned_grant_takes_no_other_members_payment_after_an_early_resume` |
| On a new machine, an undated payment of the backup's last day was credited twice | The same as in the first row | Every undated payment waits for its grant | `early_resume_credits_no_undated_payment_of_the_last_day_twice` |

**Cost.** On a new machine, one more day's payments wait up to 7 days, or for `release-payments`. A lost `bank assign` whose grant returns after `resume` is an unmatched grant until it is repeated.

## What stays open

Each has an expected failure in `known_issues_restores.rs`.

| Case | Why |
| --- | --- |
| A grant returns after more than 7 days | A late grant and one that never left the lost office look the same. Any rule that ever credits the payment without a clerk can credit it twice, and waiting for good would leave every old payment to a clerk. The member owes the second grant, so the books are right. |
| A block that no phone has carried, without a mirror; changes after the stop of an unreachable mirror | The only copy was on the lost disk, so no restore can have it. Preventing the loss means refusing to work without a second disk. |
