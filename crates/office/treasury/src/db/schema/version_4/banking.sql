-- Changes of version 4 to bank transactions, payment lists and transfers.

-- `Report` describes the columns.
ALTER TABLE bank_reports ADD statement_id TEXT NOT NULL DEFAULT '';
ALTER TABLE bank_reports ADD has_utc_date INTEGER NOT NULL DEFAULT 1;
CREATE INDEX listed_bank_reports_by_text ON bank_reports (members, text_digest) WHERE source = 'list';

-- The lists of the last days that had no transaction IDs. `match_keys` has one reference per line.
CREATE TABLE recent_payment_lists (digest TEXT PRIMARY KEY, time INTEGER NOT NULL, match_keys TEXT NOT NULL) STRICT;
