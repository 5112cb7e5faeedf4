-- Changes of version 5 to bank transactions, file mappings and transfers.

-- What each pain.002 report has said about a transfer. `kind` is a `StatusKind`.
CREATE TABLE transfer_statuses (
    end_to_end_id TEXT NOT NULL, report_id TEXT NOT NULL, kind TEXT NOT NULL, PRIMARY KEY (end_to_end_id, report_id, kind)
) STRICT, WITHOUT ROWID;
