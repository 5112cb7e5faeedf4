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

-- A refunded dispute of a forgiven advance used to lapse. It is now surplus credit, which the next refresh prices.
CREATE TABLE v4_lapses AS
SELECT *, (energy_wh * price + 500) / 1000 AS value_minor FROM (
    SELECT driver, (SELECT price_minor_per_kwh FROM tariffs WHERE id = 1) AS price, (SELECT period FROM open_period) AS period,
           min(energy_wh, (SELECT sum(lapsed_wh) FROM disputes WHERE driver = disputed.driver),
               (SELECT sum(energy_wh) FROM forgiven_debts WHERE driver = disputed.driver)) AS energy_wh
    FROM disputed_forgiveness AS disputed)
WHERE energy_wh > 0 AND price NOT NULL;
INSERT INTO excess_forgiveness SELECT driver, period, energy_wh FROM v4_lapses;
INSERT INTO forgiven_debts
SELECT NULL, driver, period, (SELECT coalesce(refresh_time, 0) FROM status), -energy_wh, -value_minor FROM v4_lapses;
INSERT OR IGNORE INTO surplus_credit (driver, lots) SELECT driver, '[]' FROM v4_lapses;
UPDATE surplus_credit SET lots = json_insert(lots, '$[#]', json_object(
    'energy_wh', energy_wh, 'value_minor', value_minor, 'price_minor_per_kwh', price, 'is_gift', json('false')))
FROM v4_lapses WHERE v4_lapses.driver = surplus_credit.driver;
DROP TABLE v4_lapses;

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

-- What each charger has delivered according to the final ledger and the accepted late sales. Each refresh stores it
-- anew from the office's own books, which share no sum with `charger_totals`.
CREATE TABLE ledger_sales (charger INTEGER PRIMARY KEY, delivered_wh INTEGER NOT NULL) STRICT;
-- The credit of a closed account at chargers whose recall is not final. A sale there can still lower its refund.
CREATE TABLE awaited_recalls (driver INTEGER PRIMARY KEY, energy_wh INTEGER NOT NULL) STRICT;

-- Of the period's sessions of the driver: see `SalesTotal`.
ALTER TABLE driver_totals ADD COLUMN checksum INTEGER NOT NULL DEFAULT 0;
-- The part of `charger_totals` without a session at its tariff. Version 1 paid a host for an advance when it was repaid.
CREATE TABLE unmatched_sales (
    period INTEGER NOT NULL, charger INTEGER NOT NULL, tariff INTEGER NOT NULL, energy_wh INTEGER NOT NULL,
    PRIMARY KEY (period, charger, tariff)
) STRICT, WITHOUT ROWID;

-- The amounts that no other table implies, and that are never updated. `entered_rows` has a copy of each. A scheduled
-- tariff can still inherit another VAT rate, until a sale uses it.
CREATE VIEW current_rows AS
SELECT 'tariffs' AS source, json_array(id, price_minor_per_kwh, payout_minor_per_kwh) AS fields FROM tariffs
UNION ALL SELECT 'tariffs', json_array(id, vat_basis_points) FROM tariffs WHERE id IN (SELECT tariff FROM charger_totals)
UNION ALL SELECT 'payout_corrections', json_array(reference, charger, amount_minor) FROM payout_corrections
UNION ALL SELECT 'payout_releases', json_array(period, charger, amount_minor, is_forfeited) FROM payout_releases
UNION ALL SELECT 'former_host_earnings', json_array(period, charger, tariff, sold_wh, correction_minor, released_minor)
FROM former_host_earnings
UNION ALL SELECT 'payables', json_array(id, charger, member_id, amount_minor) FROM payables;
CREATE TABLE entered_rows (source TEXT NOT NULL, fields TEXT NOT NULL) STRICT;
INSERT INTO entered_rows SELECT * FROM current_rows;
CREATE INDEX entered_rows_by_fields ON entered_rows (source, fields);

CREATE TRIGGER copy_tariff AFTER INSERT ON tariffs BEGIN
    INSERT INTO entered_rows VALUES ('tariffs', json_array(NEW.id, NEW.price_minor_per_kwh, NEW.payout_minor_per_kwh));
    INSERT INTO entered_rows SELECT 'tariffs', json_array(NEW.id, NEW.vat_basis_points)
    WHERE NEW.id IN (SELECT tariff FROM charger_totals);
END;
CREATE TRIGGER copy_vat_rate AFTER INSERT ON charger_totals BEGIN
    INSERT INTO entered_rows SELECT 'tariffs', text
    FROM (SELECT json_array(id, vat_basis_points) AS text FROM tariffs WHERE id = NEW.tariff)
    WHERE NOT EXISTS (SELECT 1 FROM entered_rows WHERE source = 'tariffs' AND fields = text);
END;
CREATE TRIGGER copy_correction AFTER INSERT ON payout_corrections BEGIN
    INSERT INTO entered_rows VALUES ('payout_corrections', json_array(NEW.reference, NEW.charger, NEW.amount_minor));
END;
CREATE TRIGGER copy_release AFTER INSERT ON payout_releases BEGIN
    INSERT INTO entered_rows
    VALUES ('payout_releases', json_array(NEW.period, NEW.charger, NEW.amount_minor, NEW.is_forfeited));
END;
CREATE TRIGGER copy_earning AFTER INSERT ON former_host_earnings BEGIN
    INSERT INTO entered_rows VALUES ('former_host_earnings',
        json_array(NEW.period, NEW.charger, NEW.tariff, NEW.sold_wh, NEW.correction_minor, NEW.released_minor));
END;
CREATE TRIGGER delete_earning_copy AFTER DELETE ON former_host_earnings BEGIN
    DELETE FROM entered_rows WHERE rowid = (SELECT rowid FROM entered_rows WHERE source = 'former_host_earnings' AND fields =
        json_array(OLD.period, OLD.charger, OLD.tariff, OLD.sold_wh, OLD.correction_minor, OLD.released_minor));
END;
CREATE TRIGGER copy_payable AFTER INSERT ON payables BEGIN
    INSERT INTO entered_rows VALUES ('payables', json_array(NEW.id, NEW.charger, NEW.member_id, NEW.amount_minor));
END;

-- The journal entries that can be lines of a member's statement.
CREATE TABLE member_entries (member TEXT NOT NULL, entry INTEGER NOT NULL, PRIMARY KEY (member, entry)) STRICT, WITHOUT ROWID;
CREATE TRIGGER index_member_entry AFTER INSERT ON journal
WHEN NEW.party NOT NULL AND NEW.kind IN ('closure', 'write-off', 'refund', 'forfeit', 'debt offset', 'paid out',
                                         'transfer rejected', 'debt written off', 'surplus credit', 'adjustment')
BEGIN INSERT INTO member_entries VALUES (NEW.party, NEW.entry); END;
INSERT INTO member_entries SELECT party, entry FROM journal
WHERE period IN open_period AND party NOT NULL AND kind IN ('refund', 'paid out', 'transfer rejected');
