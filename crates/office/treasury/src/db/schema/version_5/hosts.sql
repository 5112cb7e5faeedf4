-- Changes of version 5 to hosts and their tenures.

-- The office itself has scheduled the retirement of an abandoned successor, and cancels it if that charger runs.
ALTER TABLE retirements ADD COLUMN is_automatic INTEGER NOT NULL DEFAULT 0;

-- A row of `former_hosts` is a tenure: the entries before `end_sequence` that belong to no earlier tenure. While that is
-- NULL, it has the entries before `held_length`, and the sales that are dated up to `end_time`.
ALTER TABLE former_hosts ADD COLUMN end_sequence INTEGER;
-- How `end_sequence` is found: see `Basis`.
ALTER TABLE former_hosts ADD COLUMN basis TEXT NOT NULL DEFAULT 'dates';
-- The time of the event that has ended the tenure. The row IDs of earlier versions sort before any time.
ALTER TABLE former_hosts ADD COLUMN handover_time INTEGER NOT NULL DEFAULT 0;
-- `payee` is this one after the reassignments in `host_events`.
ALTER TABLE former_hosts ADD COLUMN original_payee TEXT NOT NULL DEFAULT '';
UPDATE former_hosts SET handover_time = rowid, original_payee = payee;

-- The payee that a reassignment has replaced, and the `ClosedEarnings` that it keeps. Derived from `host_events`.
CREATE TABLE replaced_payees (
    former_host INTEGER NOT NULL, time INTEGER NOT NULL, payee TEXT NOT NULL, end_sequence INTEGER NOT NULL,
    correction_time INTEGER NOT NULL, PRIMARY KEY (former_host, time)
) STRICT, WITHOUT ROWID;

-- `kind` is the JSON of a `HostEventKind`.
CREATE TABLE host_events (
    charger INTEGER NOT NULL, time INTEGER NOT NULL, kind TEXT NOT NULL, PRIMARY KEY (charger, time, kind)
) STRICT, WITHOUT ROWID;
-- The office records whose events are in `host_events`.
CREATE TABLE host_records (record INTEGER PRIMARY KEY) STRICT;
-- The host changes that release 0.4.0 has signed. Their records have no events, so one that a restore has lost cannot
-- be applied. `is_lost` is set if this database has neither imported nor repeated it.
CREATE TABLE legacy_host_changes (
    charger INTEGER NOT NULL, time INTEGER NOT NULL, is_lost INTEGER NOT NULL, PRIMARY KEY (charger, time)
) STRICT, WITHOUT ROWID;
INSERT INTO legacy_host_changes
SELECT charger, time, 0 FROM host_imports UNION SELECT charger, lost_time, 0 FROM host_imports WHERE lost_time NOT NULL;
DROP TABLE host_imports;

-- When the office signed the newest grant that the final entries of each log cite.
CREATE TABLE citation_times (charger INTEGER PRIMARY KEY, time INTEGER NOT NULL) STRICT;
-- The sales that are dated before a record that their log had cited, or after their booking in `period`.
CREATE TABLE misdated_sales (
    charger INTEGER NOT NULL, period INTEGER NOT NULL, sequence INTEGER NOT NULL, PRIMARY KEY (charger, period, sequence)
) STRICT, WITHOUT ROWID;
