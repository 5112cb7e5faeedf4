-- Changes of version 5 to members' positions, debts and statements.

-- In these tables, `member` is a member ID, or `#` and the number of a driver who has no member.

-- Credit that the genesis file gives a founding member.
ALTER TABLE balances ADD COLUMN opening_wh INTEGER NOT NULL DEFAULT 0;
UPDATE balances SET opening_wh = max(0, granted_wh - (
    SELECT coalesce(sum(amount_wh), 0) FROM grants WHERE driver = balances.driver AND kind IN ('top-up', 'forgiveness')))
WHERE NOT EXISTS (SELECT 1 FROM tariffs) OR NOT EXISTS (SELECT 1 FROM journal);
UPDATE balances SET opening_wh = energy_wh
FROM (SELECT coalesce(driver, CAST(substr(party, 2) AS INTEGER)) AS owner, energy_wh
      FROM journal LEFT JOIN members ON member_id = party WHERE kind = 'opening balance' AND energy_wh > 0)
WHERE driver = owner;

-- The top-ups whose payment has bought other credit, or has been reversed. Their member owes `value_minor`.
CREATE TABLE surplus_grants (record INTEGER PRIMARY KEY, value_minor INTEGER NOT NULL) STRICT;
INSERT INTO surplus_grants
SELECT CAST(substr(reference, length('record ') + 1) AS INTEGER), sum(amount_minor)
FROM journal WHERE kind = 'surplus grant' GROUP BY reference;

-- What earlier versions have charged for surplus credit keeps its price.
ALTER TABLE surplus_credit ADD COLUMN upgraded_lots TEXT NOT NULL DEFAULT '[]';
UPDATE surplus_credit SET upgraded_lots = lots;

-- The treasurer's decision on the credit of a closed account. Earlier versions have only its journal entries, and none
-- if the account had no credit.
CREATE TABLE settlements (driver INTEGER PRIMARY KEY, is_forfeited INTEGER NOT NULL) STRICT;
INSERT INTO settlements
SELECT driver, coalesce(kind = 'forfeit', 0) FROM balances LEFT JOIN members USING (driver) LEFT JOIN credit USING (driver)
LEFT JOIN (SELECT party, kind, max(entry) FROM journal WHERE kind IN ('refund', 'forfeit') AND reference IS NULL GROUP BY party)
    ON party = coalesce(member_id, '#' || driver)
WHERE is_closed AND (kind NOT NULL OR coalesce(credit_wh, 0) = 0 AND coalesce(state ->> '$.written_off', '[]') = '[]'
                     AND EXISTS (SELECT 1 FROM credit));

-- What a member owes in money. One who has never had a phone can owe money too.
CREATE TABLE receivables (member TEXT PRIMARY KEY, amount_minor INTEGER NOT NULL) STRICT, WITHOUT ROWID;
INSERT INTO receivables
SELECT coalesce(member_id, '#' || driver), chargeback_minor FROM credit LEFT JOIN members USING (driver)
WHERE chargeback_minor != 0;

-- The part of a payment's refund that was both paid and charged back, and has moved from `payables` to the receivable.
CREATE TABLE reclaimed_refunds (
    member TEXT NOT NULL, reference TEXT NOT NULL, amount_minor INTEGER NOT NULL, PRIMARY KEY (member, reference)
) STRICT, WITHOUT ROWID;

ALTER TABLE late_debt_changes ADD COLUMN key_record INTEGER;

DROP VIEW open_statements;
ALTER TABLE credit DROP COLUMN chargeback_minor;
ALTER TABLE disputes DROP COLUMN lapsed_wh;
DROP TABLE disputed_forgiveness;

CREATE VIEW open_statements AS
SELECT (SELECT period FROM open_period) AS period, member_id, name, driver, block_time,
       coalesce(is_closed, 0) AS is_closed, coalesce(granted_wh, 0) AS granted_wh, coalesce(spent_wh, 0) AS spent_wh,
       coalesce(escrow_wh, 0) AS escrow_wh, coalesce(in_transit_wh, 0) AS in_transit_wh,
       coalesce(written_off_wh, 0) AS written_off_wh, coalesce(NOT is_balanced, 0) AS unbalanced_driver_count,
       coalesce(owed_wh, 0) AS owed_wh, coalesce(credit_wh, 0) AS credit_wh, coalesce(credit_minor, 0) AS credit_minor,
       (SELECT coalesce(sum(value_minor), 0) FROM uncollected_payments WHERE member_id = holders.member_id)
           + (SELECT coalesce(sum(value_minor), 0) FROM uncollected_payments WHERE driver = holders.driver)
           AS uncollected_minor,
       coalesce(written_off_minor, 0) AS written_off_minor,
       coalesce(overdraft_minor, 0)
           + coalesce((SELECT amount_minor FROM receivables WHERE member = coalesce(member_id, '#' || holders.driver)), 0)
           AS debt_minor
FROM (SELECT member_id, name, driver FROM members UNION ALL
      SELECT NULL, NULL, driver FROM balances WHERE NOT EXISTS (SELECT 1 FROM members WHERE driver = balances.driver)
     ) AS holders
LEFT JOIN balances USING (driver) LEFT JOIN debts USING (driver) LEFT JOIN credit USING (driver);

-- The order in which a driver's sessions spend credit.
DROP INDEX sessions_by_driver;
CREATE INDEX sessions_by_driver ON sessions (period, driver, start_time);
CREATE INDEX payments_by_record ON payments (record) WHERE record IS NOT NULL;
CREATE INDEX disputes_by_driver ON disputes (driver);

-- The members with an input of their position that has changed. It is empty outside a transaction.
CREATE TABLE changed_members (member TEXT PRIMARY KEY) STRICT, WITHOUT ROWID;

-- Inserting into this view marks a member. The conflict clause of an outer statement would override a trigger's own.
CREATE VIEW member_changes AS SELECT NULL AS member_id, NULL AS driver;
CREATE TRIGGER mark_member INSTEAD OF INSERT ON member_changes BEGIN
    INSERT INTO changed_members SELECT key FROM (SELECT coalesce(
        NEW.member_id, (SELECT member_id FROM members WHERE driver = NEW.driver), '#' || NEW.driver) AS key)
    WHERE key NOT NULL AND key NOT IN changed_members;
END;

CREATE TRIGGER mark_new_account AFTER INSERT ON balances
BEGIN INSERT INTO member_changes VALUES (NULL, NEW.driver); END;
CREATE TRIGGER mark_account AFTER UPDATE OF is_closed, written_off_wh, opening_wh ON balances
WHEN (OLD.is_closed, OLD.written_off_wh, OLD.opening_wh) != (NEW.is_closed, NEW.written_off_wh, NEW.opening_wh)
BEGIN INSERT INTO member_changes VALUES (NULL, NEW.driver); END;
CREATE TRIGGER mark_link AFTER UPDATE OF driver ON members
BEGIN INSERT INTO member_changes VALUES (NEW.member_id, NULL); END;
CREATE TRIGGER mark_new_grant AFTER INSERT ON grants WHEN NEW.kind = 'top-up'
BEGIN INSERT INTO member_changes VALUES (NULL, NEW.driver); END;
CREATE TRIGGER mark_grant AFTER UPDATE ON grants
BEGIN INSERT INTO member_changes VALUES (NULL, NEW.driver); END;
CREATE TRIGGER mark_new_payment AFTER INSERT ON payments WHEN NEW.record NOT NULL OR NEW.amount_minor != NEW.value_minor
BEGIN INSERT INTO member_changes VALUES (NEW.member_id, NEW.driver); END;
CREATE TRIGGER mark_payment AFTER UPDATE ON payments BEGIN
    INSERT INTO member_changes VALUES (OLD.member_id, OLD.driver), (NEW.member_id, NEW.driver);
    INSERT INTO member_changes SELECT NULL, driver FROM grants WHERE record IN (OLD.record, NEW.record);
END;
CREATE TRIGGER mark_missing_credit AFTER UPDATE OF made_good_wh ON missing_credit WHEN OLD.made_good_wh != NEW.made_good_wh
BEGIN INSERT INTO member_changes VALUES (NULL, NEW.driver); END;
CREATE TRIGGER mark_found_credit AFTER DELETE ON missing_credit
BEGIN INSERT INTO member_changes VALUES (NULL, OLD.driver); END;
CREATE TRIGGER mark_dispute AFTER UPDATE ON disputes
BEGIN INSERT INTO member_changes VALUES (NULL, NEW.driver); END;
CREATE TRIGGER mark_new_refund AFTER INSERT ON payables WHEN NEW.kind = 'refund'
BEGIN INSERT INTO member_changes VALUES (NEW.member_id, NULL); END;
CREATE TRIGGER mark_refund AFTER UPDATE ON payables WHEN NEW.kind = 'refund'
BEGIN INSERT INTO member_changes VALUES (NEW.member_id, NULL); END;
