-- Changes of version 4 to bank transactions, payment lists and transfers.

-- `Report` describes the columns.
ALTER TABLE bank_reports ADD statement_id TEXT NOT NULL DEFAULT '';
ALTER TABLE bank_reports ADD has_utc_date INTEGER NOT NULL DEFAULT 1;
CREATE INDEX listed_bank_reports_by_text ON bank_reports (members, text_digest) WHERE source = 'list';

-- The lists of the last days that had no transaction IDs. `file_version` is a digest of the path, the modification time
-- and the rows. `match_keys` has one reference per line.
CREATE TABLE recent_payment_lists (file_version TEXT PRIMARY KEY, time INTEGER NOT NULL, match_keys TEXT NOT NULL) STRICT;

-- The payee that a row of `former_hosts` had before the first correction in `period`.
CREATE TABLE host_corrections (
    former_host INTEGER NOT NULL, period INTEGER NOT NULL, payee TEXT NOT NULL, PRIMARY KEY (former_host, period)
) STRICT, WITHOUT ROWID;

-- How many releases the charger had when the payable was withheld. It is NULL in the rows of version 3.
ALTER TABLE late_withholdings ADD release_count INTEGER;

-- The charges in the debits of a payment file that a restore has lost, where the bank has not itemized them.
CREATE TABLE lost_file_charges (file_id TEXT PRIMARY KEY, amount_minor INTEGER NOT NULL) STRICT;
