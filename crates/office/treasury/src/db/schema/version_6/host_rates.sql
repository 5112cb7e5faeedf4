-- Changes of version 6 to hosts' own rates. A rate belongs to a host, and a sale has that of its host.

-- `kind` is the JSON of a `HostEventKind` that concerns rates or names, and `time` orders them. Rows with a negative
-- `time` are derived from the records of release 0.5.0. `is_applied` says that `host_rates` reflects the row.
CREATE TABLE host_rate_events (
    time INTEGER NOT NULL, kind TEXT NOT NULL, needs_signature INTEGER NOT NULL, is_applied INTEGER NOT NULL,
    PRIMARY KEY (time, kind)
) STRICT, WITHOUT ROWID;
CREATE INDEX unapplied_host_rate_events ON host_rate_events (time) WHERE NOT is_applied;

-- Derived from `host_rate_events`. `host_key` comes from `compute_host_key`.
CREATE TABLE host_rates (
    host_key TEXT NOT NULL, start_time INTEGER NOT NULL, payout_minor_per_kwh INTEGER, PRIMARY KEY (host_key, start_time)
) STRICT, WITHOUT ROWID;

-- The current host that the open period's `sale_terms` reflect. `is_published` says that the public records give the
-- charger that host's present and scheduled rates.
CREATE TABLE rated_hosts (charger INTEGER PRIMARY KEY, payee TEXT NOT NULL, is_published INTEGER NOT NULL) STRICT;

-- The rate of the host of each closed sale for which the public records give another one at its date, or that is booked
-- at another one. In the second case `is_corrected` is set, and a payout correction has covered `corrected_wh` of the debit.
CREATE TABLE stated_host_rates (
    charger INTEGER NOT NULL, sequence INTEGER NOT NULL, payout_minor_per_kwh INTEGER, is_corrected INTEGER NOT NULL,
    corrected_wh INTEGER NOT NULL, PRIMARY KEY (charger, sequence)
) STRICT, WITHOUT ROWID;
-- Those whose debit a close can still change.
CREATE TABLE unsettled_host_rates (
    charger INTEGER NOT NULL, sequence INTEGER NOT NULL, payee TEXT NOT NULL, PRIMARY KEY (charger, sequence)
) STRICT, WITHOUT ROWID;

-- The hosts whose sales of closed periods must be compared with their rates. NULL stands for all hosts.
CREATE TABLE unchecked_hosts (payee TEXT) STRICT;
INSERT INTO unchecked_hosts VALUES (NULL);

-- The difference of `payee`'s sales at a charger in a closed period. Until `payout_corrections` has the reference, it
-- waits for the treasurer.
CREATE TABLE rate_corrections (
    reference TEXT PRIMARY KEY, charger INTEGER NOT NULL, period INTEGER NOT NULL, payee TEXT NOT NULL,
    amount_minor INTEGER NOT NULL, is_automatic INTEGER NOT NULL
) STRICT;
CREATE INDEX rate_corrections_by_charger ON rate_corrections (charger, period);

-- What else the treasurer must decide about the rates at a charger.
CREATE TABLE host_rate_doubts (
    charger INTEGER NOT NULL, subject TEXT NOT NULL CHECK (subject IN ('name', 'amount')), message TEXT NOT NULL,
    PRIMARY KEY (charger, message)
) STRICT;

-- From now on it has the public records of rates that `host_rate_events` and `rated_hosts` reflect.
DELETE FROM host_payout_records;

-- The name of each log that is listed as `NAME#INDEX` because a later log or enrolment has its name.
CREATE TABLE original_names (charger INTEGER PRIMARY KEY, name TEXT NOT NULL) STRICT;

-- Version 5 gave an abandoned log the host of a charger that had the log's new name.
INSERT INTO host_rate_doubts
SELECT DISTINCT log.charger, 'amount', 'Closed periods may have paid this abandoned log to ' || payouts.payee
       || ', the host of a charger with the same name. Enter what is due to the log''s own host with `office correct-payout`, '
       || 'even if it is 0, and deduct it at that charger'
FROM chargers AS log JOIN chargers AS other ON other.name = log.name AND other.charger != log.charger
JOIN payouts ON payouts.charger = log.charger AND payouts.name = log.name
WHERE log.name LIKE '%#' || log.charger AND payouts.payee NOT NULL;
