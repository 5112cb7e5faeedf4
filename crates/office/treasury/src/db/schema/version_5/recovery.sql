-- Changes of version 5 to restores.

-- The last day on which the lost office can have worked, counted from 1970. NULL stands for the day of restore_time.
ALTER TABLE status ADD COLUMN restore_day INTEGER;
-- The last payment when the treasurer released the held ones in bulk. Each hold clears it.
ALTER TABLE status ADD COLUMN released_payment_id INTEGER;
-- Whether only some slices of a backlog are booked. Balances can then be ahead of sessions.
ALTER TABLE status ADD COLUMN is_refresh_partial INTEGER NOT NULL DEFAULT 0;
-- Version 4 released payments at `resume`, and finished waiting for their grants 7 days after the restore.
UPDATE status SET released_payment_id = (SELECT coalesce(max(id), 0) FROM payments)
WHERE held_payment_id IS NULL AND refresh_time > restore_time + 7 * 86400 AND NOT EXISTS (SELECT 1 FROM awaited_records);

-- The payments that were valid and had no grant when the last hold began.
CREATE TABLE restored_payments (id INTEGER PRIMARY KEY) STRICT;
INSERT INTO restored_payments SELECT id FROM payments
WHERE record IS NULL AND id <= (SELECT coalesce(held_payment_id, backup_payment_id) FROM status);

-- The kinds of decisions that the treasurer has entered again since the last hold began.
CREATE TABLE confirmed_decisions (kind TEXT PRIMARY KEY) STRICT;

-- What a top-up states about its payment: the part that has bought the energy, and the part that has repaid a debt.
ALTER TABLE grants ADD COLUMN stated_value_minor INTEGER;
ALTER TABLE grants ADD COLUMN stated_repaid_minor INTEGER;
-- Whether a make-good with the reference RECORD-<record> stands for the top-up's payment.
ALTER TABLE grants ADD COLUMN is_written_off INTEGER NOT NULL DEFAULT 0;
UPDATE grants SET is_written_off = 1 WHERE record IN (
    SELECT record FROM payments
    WHERE kind = 'make_good' AND reason = 'its payment was never found' AND reference = 'RECORD-' || record);
CREATE INDEX unpaid_grants_by_driver ON grants (driver) WHERE unmatched_minor IS NOT NULL OR is_written_off;
CREATE VIEW unpaid_grants AS
SELECT * FROM grants INDEXED BY unpaid_grants_by_driver WHERE unmatched_minor IS NOT NULL OR is_written_off;

-- The payment and the time of each row of `surplus_grants` that this version has added.
CREATE TABLE owed_grants (
    record INTEGER PRIMARY KEY, driver INTEGER NOT NULL, payment INTEGER NOT NULL, period INTEGER NOT NULL, time INTEGER NOT NULL
) STRICT;
CREATE INDEX owed_grants_by_driver ON owed_grants (driver);

-- The hashes that a grant for each uncollected payment up to hashed_payment_id can hold. Only unpaid grants need them.
CREATE TABLE reference_hashes (payment INTEGER, hash INTEGER, PRIMARY KEY (payment, hash)) STRICT, WITHOUT ROWID;
CREATE INDEX payments_by_hash ON reference_hashes (hash);
ALTER TABLE status ADD COLUMN hashed_payment_id INTEGER NOT NULL DEFAULT 0;

-- Version 4 matched a grant to a payment that bought other energy, and inferred the repaid debt later. In an unfinished
-- restore, such a grant becomes unmatched again, so that the treasurer states that debt.
DELETE FROM mismatched_payments WHERE (SELECT released_payment_id IS NOT NULL FROM status) OR id NOT IN (
    SELECT id FROM payments JOIN grants USING (record) WHERE void_kind IS NULL AND collect_period IN open_period);
INSERT INTO journal (period, time, kind, debit, credit, amount_minor, energy_wh, party, reference)
SELECT collect_period, coalesce((SELECT refresh_time FROM status), record_time), 'match reopened', 'unmatched_grants',
       'uncollected_credit', value_minor, 0, member_id, reference
FROM payments WHERE id IN mismatched_payments AND value_minor > 0;
UPDATE grants SET unmatched_minor = value_minor FROM payments
WHERE payments.record = grants.record AND id IN mismatched_payments;
UPDATE payments SET record = NULL, collect_period = NULL WHERE id IN mismatched_payments;

-- The unpaid grants that may have got an exact match since they were last compared with the payments.
CREATE TABLE unchecked_grants (record INTEGER PRIMARY KEY) STRICT;
INSERT INTO unchecked_grants SELECT record FROM unpaid_grants;
CREATE TRIGGER check_grants_of_linked_member AFTER UPDATE OF driver ON members BEGIN
    INSERT OR IGNORE INTO unchecked_grants SELECT record FROM unpaid_grants WHERE driver = NEW.driver;
END;

DROP TABLE mismatched_payments;
DROP TABLE contested_payments;
DROP TABLE awaited_records;
DROP TABLE new_drivers;
ALTER TABLE status DROP COLUMN resumed_payment_id;

CREATE INDEX audit_log_backups ON audit_log (action) WHERE action IN ('BackUp', 'GetPassphrase', 'SetMirror');
