-- Changes of version 4 to restores and the mirror.

-- Release 0.3.0 took the founding records from any visitor.
DELETE FROM records WHERE record BETWEEN 4294959102 AND 4294967295;

-- Earlier releases copy a mirror with a greater commit_count over their own database, whatever its schema version. Without
-- that column they refuse the mirror.
ALTER TABLE status RENAME COLUMN commit_count TO total_commit_count;
-- The history of this copy: each row begins a series of commits by one connection, which has a random ID.
CREATE TABLE branches (first_commit_count INTEGER PRIMARY KEY, id INTEGER NOT NULL) STRICT;
-- How often this history has continued from a state that may lack changes.
ALTER TABLE status ADD COLUMN restore_count INTEGER NOT NULL DEFAULT 0;
UPDATE status SET restore_count = coalesce(held_payment_id, restore_time) IS NOT NULL;
-- The time of the last change before the hold. An earlier restore_time comes from a wrong clock.
ALTER TABLE status ADD COLUMN min_restore_time INTEGER;
-- The last payment of the backup that was last restored.
ALTER TABLE status ADD COLUMN backup_payment_id INTEGER NOT NULL DEFAULT 0;
UPDATE status SET backup_payment_id = coalesce(held_payment_id, 0);
-- The bank payments whose returned grant may not be what their value_minor buys.
CREATE TABLE mismatched_payments (id INTEGER PRIMARY KEY) STRICT;
-- The payments whose reference is in the returned grant `record` of another member, and which that has not moved.
CREATE TABLE contested_payments (id INTEGER PRIMARY KEY, record INTEGER NOT NULL) STRICT;
-- The retirements that were scheduled when the last hold began. The lost office may have cancelled them.
CREATE TABLE restored_retirements (charger INTEGER PRIMARY KEY, due_time INTEGER NOT NULL) STRICT;

-- The encoded evidence against each convicted charger.
CREATE TABLE convictions (charger INTEGER PRIMARY KEY, evidence BLOB NOT NULL) STRICT;
-- The ledger key that the first log_length entries of a charger's log have selected.
CREATE TABLE selected_keys (charger INTEGER PRIMARY KEY, log_length INTEGER NOT NULL, key_id BLOB NOT NULL) STRICT;
-- The issued identities of chargers, which only the machine with machine_key can read.
CREATE TABLE sealed_identities (machine_key BLOB PRIMARY KEY, bytes BLOB NOT NULL) STRICT;
-- The desk top-up that is about to be signed, or was refused. At most one row.
CREATE TABLE top_up_intent (id INTEGER PRIMARY KEY CHECK (id = 1), reference TEXT NOT NULL, time INTEGER NOT NULL) STRICT;

-- Each change or correction of a host in this history, as it was imported. A record without a row is of a lost change.
CREATE TABLE host_imports (
    charger INTEGER NOT NULL, payee TEXT NOT NULL, time INTEGER NOT NULL,
    -- The row of `former_hosts` that it has added, if any, and that row's first held_length.
    former_host INTEGER, held_length INTEGER,
    -- It repeats no change from before this time.
    min_time INTEGER NOT NULL,
    -- The time of the lost change that it repeats.
    lost_time INTEGER
) STRICT;
CREATE INDEX host_imports_by_charger ON host_imports (charger);
CREATE INDEX former_hosts_by_charger ON former_hosts (charger);

-- The encoded plan consent of each charger that has had another than the default, as of its statement_minute.
CREATE TABLE plan_consents (charger INTEGER PRIMARY KEY, statement_minute INTEGER NOT NULL, consent BLOB NOT NULL) STRICT;
