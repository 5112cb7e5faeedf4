-- Times are Unix seconds, energy is in Wh and money in minor units. Identifiers are normalized.

-- What only the office knows.

CREATE TABLE members (member_id TEXT PRIMARY KEY, name TEXT NOT NULL, driver INTEGER UNIQUE) STRICT;

CREATE TABLE sites (
    name TEXT PRIMARY KEY, payee TEXT NOT NULL, address TEXT, city TEXT, postal_code TEXT, evse_id TEXT,
    connector_standard TEXT, connector_format TEXT, connector_power_type TEXT
) STRICT;

-- The last row is in force.
CREATE TABLE tariffs (
    id INTEGER PRIMARY KEY, code TEXT NOT NULL, decimal_places INTEGER NOT NULL,
    price_minor_per_kwh INTEGER NOT NULL, payout_minor_per_kwh INTEGER NOT NULL
) STRICT;

-- A row with a reason is credit at the cooperative's cost. `record` is the grant, once the phone has collected it.
CREATE TABLE payments (
    reference TEXT PRIMARY KEY, member_id TEXT NOT NULL REFERENCES members, time INTEGER NOT NULL,
    amount_minor INTEGER NOT NULL, amount_wh INTEGER NOT NULL, reason TEXT,
    period INTEGER NOT NULL, record INTEGER, void_period INTEGER
) STRICT;
CREATE INDEX payments_by_member ON payments (member_id);
CREATE INDEX payments_by_period ON payments (period);
CREATE INDEX void_payments ON payments (void_period) WHERE void_period IS NOT NULL;
CREATE INDEX uncollected_payments ON payments (member_id) WHERE record IS NULL AND void_period IS NULL;

CREATE TABLE payout_corrections (
    reference TEXT PRIMARY KEY, period INTEGER NOT NULL, charger INTEGER NOT NULL, amount_minor INTEGER NOT NULL,
    reason TEXT NOT NULL
) STRICT;

CREATE TABLE retirements (charger INTEGER PRIMARY KEY, due_time INTEGER NOT NULL, last_sequence INTEGER) STRICT;

-- The running totals at the close of each period. A row never changes.
CREATE TABLE periods (
    period INTEGER PRIMARY KEY, close_time INTEGER NOT NULL, granted_wh INTEGER NOT NULL, spent_wh INTEGER NOT NULL,
    escrow_wh INTEGER NOT NULL, in_transit_wh INTEGER NOT NULL, written_off_wh INTEGER NOT NULL,
    unbalanced_driver_count INTEGER NOT NULL
) STRICT;

CREATE VIEW open_period AS SELECT coalesce(max(period), 0) + 1 AS period FROM periods;

-- The index of the final ledger. A payment and its close each belong to the period in which they were indexed.

CREATE TABLE sessions (
    charger INTEGER NOT NULL, sequence INTEGER NOT NULL, driver INTEGER NOT NULL, start_time INTEGER NOT NULL,
    paid_wh INTEGER NOT NULL, tariff INTEGER NOT NULL, period INTEGER NOT NULL,
    returned_wh INTEGER, duration_minutes INTEGER, close_period INTEGER,
    PRIMARY KEY (charger, sequence)
) STRICT, WITHOUT ROWID;
CREATE INDEX sessions_by_driver ON sessions (driver);

CREATE TABLE charger_totals (
    period INTEGER NOT NULL, charger INTEGER NOT NULL, tariff INTEGER NOT NULL, session_count INTEGER NOT NULL,
    spent_wh INTEGER NOT NULL,
    PRIMARY KEY (period, charger, tariff)
) STRICT, WITHOUT ROWID;

-- Advanced under a rescue allowance and not repaid.
CREATE TABLE debts (driver INTEGER PRIMARY KEY, owed_wh INTEGER NOT NULL) STRICT;

CREATE TABLE grants (
    record INTEGER PRIMARY KEY, driver INTEGER NOT NULL, amount_wh INTEGER NOT NULL, stranded_at INTEGER
) STRICT;
CREATE INDEX grants_by_driver ON grants (driver);

-- `block_time` is when the database first saw the account without a key.
CREATE TABLE balances (
    driver INTEGER PRIMARY KEY, granted_wh INTEGER NOT NULL, spent_wh INTEGER NOT NULL, escrow_wh INTEGER NOT NULL,
    in_transit_wh INTEGER NOT NULL, written_off_wh INTEGER NOT NULL, is_balanced INTEGER NOT NULL,
    block_time INTEGER, is_closed INTEGER NOT NULL
) STRICT;

CREATE VIEW totals AS SELECT
    coalesce(sum(granted_wh), 0) AS granted_wh, coalesce(sum(spent_wh), 0) AS spent_wh,
    coalesce(sum(escrow_wh), 0) AS escrow_wh, coalesce(sum(in_transit_wh), 0) AS in_transit_wh,
    coalesce(sum(written_off_wh), 0) AS written_off_wh, coalesce(sum(NOT is_balanced), 0) AS unbalanced_driver_count
FROM balances;

CREATE TABLE stranded_credit (
    driver INTEGER NOT NULL, charger INTEGER NOT NULL, waiting_wh INTEGER NOT NULL, replaceable_wh INTEGER NOT NULL,
    in_doubt_wh INTEGER NOT NULL, unclosed_wh INTEGER NOT NULL
) STRICT;

-- `unaccepted_count` is NULL for a charger outside the office's quorums.
CREATE TABLE chargers (
    charger INTEGER PRIMARY KEY, name TEXT NOT NULL, valley TEXT NOT NULL, latitude REAL, longitude REAL,
    standing TEXT NOT NULL, proof TEXT, held_length INTEGER NOT NULL, final_length INTEGER NOT NULL,
    news_time INTEGER, statement_time INTEGER, unaccepted_count INTEGER
) STRICT;

-- Entries below `length` are in the index.
CREATE TABLE cursors (charger INTEGER PRIMARY KEY, length INTEGER NOT NULL) STRICT;

CREATE TABLE lags (
    day INTEGER NOT NULL, lag_hours INTEGER NOT NULL, session_count INTEGER NOT NULL, PRIMARY KEY (day, lag_hours)
) STRICT, WITHOUT ROWID;

-- `problem` says why the index is not being updated.
CREATE TABLE status (refresh_time INTEGER, problem TEXT) STRICT;
INSERT INTO status VALUES (NULL, NULL);
