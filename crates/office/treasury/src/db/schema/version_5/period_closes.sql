-- What the office has signed at the close of each period. Periods of earlier releases have no rows.

-- `bytes` is a `Signed<PeriodClose>`.
CREATE TABLE period_closes (period INTEGER PRIMARY KEY, bytes BLOB NOT NULL) STRICT;
-- `bytes` is a `Share`: a leaf of the close's Merkle tree.
CREATE TABLE period_shares (
    period INTEGER NOT NULL, leaf_index INTEGER NOT NULL, bytes BLOB NOT NULL, PRIMARY KEY (period, leaf_index)
) STRICT, WITHOUT ROWID;
