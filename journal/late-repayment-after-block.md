# A block undid the repayment of a late deposit

**Who found it.** An independent test of recent fixes, by a model.

**How it showed.** A late deposit repaid an advance of 8.00. The block before the closure forgave it again, and the refund was 40.00 for 32.00.

**Cause.** Any revoked key made the debt a possible thief's, which no late deposit repaid.

**Fix.** There, late deposits repay the final debt less all that decisions forgive the driver.

**Cost.** At such a charger they repay no advance that is itself late. The cooperative bears it.

**Tests.** `block_undoes_only_the_forgiven_part_of_a_late_repayment` and `late_deposit_repays_the_members_share_of_a_thiefs_advance`.
