# Bugs: the console

## Logins and roles

### Abandoned logins hashed 64 passwords at once

**Who found it.** An independent test of the guards against visitors, by a model.

**How it showed.** 600 logins whose client disconnected raised the office's memory by up to 1 GB.

**Cause.** The request held the lock that bounds Argon2's memory, and was dropped while its hash went on.

**Fix.** The hashing thread owns the lock.

**Cost.** None.

**Tests.** `test_abandoned_logins_are_hashed_one_at_a_time`.

### The desk could take money out of the books

**Found by** an independent test of the console, by a model.

**Symptom.** "Duplicate" removed an unmatched payment that repeated nothing, and assigning a debit charged a member's payment
back.

**Cause.** The role depended only on the command's name.

**Fix.** Both commands check the stored transaction, within their database transaction, and need the treasurer for those
effects. A merge of several IDs skips one that an earlier merge has settled, which it would otherwise have removed.

**Test.** `test_desk_takes_no_money_out_of_the_books`.

**Cost.** None.

### "Change my password" did not limit wrong attempts

**Who found it.** An independent test of the console and plain use, by a model.

**How it showed.** It answered any number of wrong current passwords.

**Cause.** Only the login page had the throttle.

**Fix.** Both check passwords through one function and share its count.

**Cost.** None.

**Tests.** `test_password_change_throttles_wrong_passwords`.

### A disabled account's sessions came back

**Who found it.** An independent test of the console, by a model.

**How it showed.** After `staff disable` and `set-role`, the old cookie worked again, with the new role.

**Cause.** A session was checked only against the present role and password.

**Fix.** The account counts how often it was disabled, and a session is valid only for the count at its login.

**Cost.** A column of the treasury.

**Tests.** `test_session_of_a_disabled_account_stays_ended_once_it_is_enabled`.

### A restored office named a password file that did not exist

**Cause.** Backups have the accounts, and not `console-password`. `office serve` always printed its path.

**Fix.** Without the file, `password_file` is `null`, and the text refers to `office staff`.

**Test.** `test_server_of_a_restored_office_names_no_missing_password_file`.

## Previews that differed from their commands

### The preview of allowances accepted what the confirmation refused

**Who found it.** An independent test of the console and plain use, by a model.

**How it showed.** A retired charger or an excessive cap passed the preview.

**Cause.** The checks were in the function that signs.

**Fix.** Both run `check_caps` before anything is signed.

**Cost.** None.

**Tests.** `test_allowance_preview_refuses_what_the_confirmation_refuses`.

### A charger that "cannot retire" was retired

**Found by** an independent test of the console, by a model.

**Symptom.** The page said so after a validator's switch entry, and the office then retired it for good.

**Cause.** The page counted all later entries, and the duty only those that may move credit.

**Fix.** Each refresh stores the duty's own test, which the page shows.

**Test.** `only_a_later_sale_blocks_a_retirement`.

**Cost.** One column.

### The preview for a lost phone promised a revocation

**Found by** an independent test of the console, by a model.

**Symptom.** It said that the old phone is revoked for good. Confirming only made an invitation.

**Cause.** It reused the text of a block.

**Fix.** It says what happens, and that a later block cancels the invitation.

**Test.** `test_preview_for_a_lost_phone_promises_no_revocation`.

**Cost.** None.

### A replacement's preview did not show its allowance

**Who found it.** An independent test of earlier fixes, by a model.

**How it showed.** The console signed the successor's cap, and so raised the possible loss, without showing it.

**Cause.** The dry run returned before the cap was computed, and the page never rendered it.

**Fix.** The cap is computed first, and is part of the preview.

**Cost.** None.

**Tests.** `test_replaces_a_charger_and_repeats_the_download` in `tests/office/test_console_installation.py`.

### The preview of a replacement succeeded where the command failed

**Who found it.** An independent test of recent fixes, by a model, from the code.

**How it showed.** In a cooperative from before 0.3.0 with lost validators, `replace-charger --dry-run` announced a successor that the
command refuses.

**Cause.** Only the enrolment checked the validators, in a step that may sign a plan.

**Fix.** The choice of the first plan is apart from its signature, and the dry run makes the same check.

**Tests.** `enrolment_that_cannot_wait_is_refused_until_a_plan_replaces_destroyed_validators` compares the check with the enrolment.

## Incomplete pages, exports and logs

### `--csv` saved only 50 rows

**Found by** an independent test of the fixes, by a model.

**Symptom.** `bank transactions`, `bank unmatched` and `bank files` saved one page, with no sign of it in the file.

**Cause.** The printed table was also the saved one.

**Fix.** The file gets all pages.

**Test.** `test_saved_table_has_all_pages`.

**Cost.** One query for each 50 rows.

### An allowance plan was invisible

**Found by** an independent test of the console, by a model.

**Symptom.** The page omitted the plan's total, and one fixed cap ended the plan unannounced.

**Cause.** The console ignored `budget_wh`.

**Fix.** The page shows it, and a preview says when it ends.

**Test.** `test_shows_an_allowance_plan_and_announces_its_end`.

**Cost.** None.

### Transactions were missing on a member's page, and not filtered

**Found by** an independent test of the console, by a model.

**Symptom.** A doubtful payment with the member's reference was not listed, and the filter changed nothing.

**Cause.** The page ignored the referenced members. The list read `q`, and its form sent `filter`.

**Fix.** Both are read.

**Test.** `test_filters_transactions_and_shows_a_doubtful_one_to_its_member`.

**Cost.** None.

### A killed delivery was missing from the audit log

**Found by** an independent test of restores, by a model.

**How it showed.** A `deliver-payments` that was killed kept its grants, and no audit record showed them.

**Cause.** A delivery and a round of duties commit step by step, and wrote their only audit record after the last. Also, any command that is killed between its signature and its commit leaves records that the next transaction books.

**Fix.** Each step that reports work appends what it has added, in its own transaction. Records that are booked outside their command get a `StoreRecords` entry.
Updating one record per command was tried first, and failed: the table is append-only.

**Tests.** `audit_log.rs` of the office service.

**Cost.** A delivery has one audit record per 32 grants, and a round of duties one per duty that reports anything.

## Input parsing

### An incomplete escape in a language file caused a panic

**Found by** the fuzz target `message_file`, after 5,017 executions.

**Cause.** `fluent-syntax` 0.12 quotes an incomplete `\u` sequence with one more byte, which can lie inside a character.

**Fix.** `check_messages` refuses such a sequence before parsing, and names its line.

**Test.** `an_error_names_the_file_the_line_and_the_message`.

### A usual charger could not have a comma in its name

**Found by** an independent test of plain use, by a model.

**Symptom.** `phone usual-chargers "Inn, North"` looked for "Inn".

**Cause.** The argument parser split the list before any name was known.

**Fix.** The longest run of parts that is a name counts, also in `phone init`.

**Test.** `test_usual_charger_can_have_a_comma_in_its_name`.

**Cost.** None.
