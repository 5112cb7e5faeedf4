-- Vouchers. The batches, pages, blocks and redemptions follow the office's records and the final ledger.

CREATE TABLE voucher_batches (
    batch TEXT PRIMARY KEY, seller TEXT NOT NULL COLLATE NOCASE, amount_wh INTEGER NOT NULL, value_minor INTEGER NOT NULL,
    commission_minor INTEGER NOT NULL, issue_time INTEGER NOT NULL
) STRICT;

-- `record` is the newest page. The last three columns are decisions, which only this database holds.
CREATE TABLE vouchers (
    batch TEXT NOT NULL, number INTEGER NOT NULL, record INTEGER NOT NULL, charger INTEGER NOT NULL,
    is_blocked INTEGER NOT NULL DEFAULT 0, redemption_count INTEGER NOT NULL DEFAULT 0,
    is_reported_sold INTEGER NOT NULL DEFAULT 0, is_written_off INTEGER NOT NULL DEFAULT 0,
    is_refunded INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (batch, number)
) STRICT, WITHOUT ROWID;

-- A voucher has one hash for each log at which it has been valid.
CREATE TABLE voucher_hashes (
    hash BLOB PRIMARY KEY, batch TEXT NOT NULL, number INTEGER NOT NULL, charger INTEGER NOT NULL
) STRICT, WITHOUT ROWID;
CREATE INDEX voucher_hashes_by_number ON voucher_hashes (batch, number);

-- After a restore, a block can return before its page.
CREATE TABLE blocked_voucher_hashes (hash BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- The credit follows that of the driver's grant `last_grant`.
CREATE TABLE voucher_redemptions (
    id INTEGER PRIMARY KEY, hash BLOB NOT NULL UNIQUE, charger INTEGER NOT NULL, driver INTEGER NOT NULL,
    last_grant INTEGER NOT NULL
) STRICT;
CREATE INDEX voucher_redemptions_by_driver ON voucher_redemptions (driver);
CREATE INDEX voucher_redemptions_by_charger ON voucher_redemptions (charger);
CREATE TRIGGER mark_redeemer AFTER INSERT ON voucher_redemptions
BEGIN INSERT INTO member_changes VALUES (NULL, NEW.driver); END;
CREATE TRIGGER index_voucher_entry AFTER INSERT ON journal WHEN NEW.kind = 'voucher redeemed'
BEGIN INSERT INTO member_entries VALUES (NEW.party, NEW.entry); END;

-- The redemptions that a retirement has overtaken, and that count all the same.
CREATE TABLE accepted_redemptions (
    hash BLOB PRIMARY KEY, charger INTEGER NOT NULL, driver INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

CREATE TABLE voucher_settlements (
    reference TEXT PRIMARY KEY, seller TEXT NOT NULL COLLATE NOCASE, amount_minor INTEGER NOT NULL, time INTEGER NOT NULL
) STRICT;

-- `is_sold` means that the seller owes the voucher's value. A redemption implies that, unless the voucher is blocked.
CREATE VIEW voucher_states AS
SELECT *, CASE WHEN redemption_count > 0 THEN iif(is_sold, 'redeemed', iif(is_written_off, 'written_off', 'in_doubt'))
               WHEN is_refunded THEN 'refunded' WHEN is_blocked THEN iif(is_sold, 'sold_and_blocked', 'blocked')
               WHEN is_sold THEN 'sold' ELSE 'unsold' END AS state
FROM (SELECT *, is_reported_sold OR redemption_count > 0 AND NOT is_blocked AND NOT is_written_off AS is_sold
      FROM vouchers JOIN voucher_batches USING (batch));
