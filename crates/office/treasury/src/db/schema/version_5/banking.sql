-- Changes of version 5 to bank transactions, file mappings and transfers.

-- Copies of two amounts that no other row implies, so that `reconcile` finds damage to either.
ALTER TABLE bank_transactions ADD copied_amount_minor INTEGER;
UPDATE bank_transactions SET copied_amount_minor = amount_minor;
ALTER TABLE payments ADD copied_amount_wh INTEGER;
UPDATE payments SET copied_amount_wh = amount_wh;

-- What each pain.002 report has said about a transfer. `kind` is a `StatusKind`.
CREATE TABLE transfer_statuses (
    end_to_end_id TEXT NOT NULL, report_id TEXT NOT NULL, kind TEXT NOT NULL, PRIMARY KEY (end_to_end_id, report_id, kind)
) STRICT, WITHOUT ROWID;

-- The digest of the mapping before the edits that left the content of its rows alone. NULL stands for its own.
ALTER TABLE bank_mappings ADD digest TEXT;

-- The imported pages of camt messages and statements that have several. `Page` describes the columns. `acceptance_id` is the
-- bank transaction with which a clerk has accepted that an adjacent page is missing.
CREATE TABLE statement_pages (
    id INTEGER PRIMARY KEY, source TEXT NOT NULL, series_id TEXT NOT NULL, message_id TEXT NOT NULL,
    creation_time INTEGER NOT NULL, day INTEGER NOT NULL, number INTEGER NOT NULL, is_last INTEGER NOT NULL,
    is_of_message INTEGER NOT NULL, acceptance_id TEXT, UNIQUE (source, series_id, day, number, is_last)
) STRICT;

-- `debt` is the negative payable that arose when the rejected transfer was executed after `payable` had been paid again.
CREATE TABLE repeated_payments (debt INTEGER PRIMARY KEY, payable INTEGER NOT NULL, end_to_end_id TEXT NOT NULL) STRICT;
