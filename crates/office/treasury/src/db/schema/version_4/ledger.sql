-- Changes of version 4 to the index of the ledger: chargers, waiting times and late sales.

-- `start_time` is when the grace period began. Version 3 did not store it, so the default period is assumed.
-- A longer one began no later than the last refresh, by the office's clock or by validators' clocks that could have dated it.
-- `cut_off_time` is the last time after the grace period at which the charger's valley was cut off.
ALTER TABLE retirements ADD COLUMN start_time INTEGER NOT NULL DEFAULT 0;
ALTER TABLE retirements ADD COLUMN cut_off_time INTEGER;
UPDATE retirements SET start_time = min(due_time - has_grace_period * 30 * 86400, (
    SELECT max(coalesce(refresh_time, 0), iif(ledger_time <= due_time, ledger_time, 0)) FROM status));

-- Whether each validator's statement counter runs like a clock. The arrival times are by the office's clock.
CREATE TABLE statement_clocks (
    charger INTEGER PRIMARY KEY, statement_time INTEGER NOT NULL, arrival_time INTEGER NOT NULL,
    reference_statement_time INTEGER NOT NULL, reference_arrival_time INTEGER NOT NULL, is_stalled INTEGER NOT NULL
) STRICT;

-- Payments of retired chargers that were not final. An accepted one is in `sessions` too.
CREATE TABLE late_sales (
    charger INTEGER NOT NULL, sequence INTEGER NOT NULL, driver INTEGER NOT NULL, start_time INTEGER NOT NULL,
    paid_wh INTEGER NOT NULL, returned_wh INTEGER, duration_minutes INTEGER, is_authorized INTEGER NOT NULL,
    state TEXT NOT NULL CHECK (state IN ('open', 'accepted', 'rejected')),
    PRIMARY KEY (charger, sequence)
) STRICT, WITHOUT ROWID;

-- Closes of retired chargers that were not final, although their payments were. `sequence` is the close's own entry.
CREATE TABLE late_closes (
    charger INTEGER NOT NULL, payment_sequence INTEGER NOT NULL, sequence INTEGER NOT NULL, driver INTEGER NOT NULL,
    returned_wh INTEGER NOT NULL, duration_minutes INTEGER NOT NULL,
    state TEXT NOT NULL CHECK (state IN ('open', 'accepted', 'rejected')),
    PRIMARY KEY (charger, payment_sequence)
) STRICT, WITHOUT ROWID;

-- Each with its session, unless that is a late sale itself. `is_implied` says that an accepted late sale follows it.
CREATE VIEW late_closed_sessions AS
SELECT closes.charger, payment_sequence AS sequence, closes.driver, start_time, paid_wh, closes.returned_wh,
       closes.duration_minutes, state, closes.sequence AS close_sequence,
       EXISTS (SELECT 1 FROM late_sales
               WHERE charger = closes.charger AND sequence >= closes.sequence AND state = 'accepted') AS is_implied
FROM late_closes AS closes CROSS JOIN sessions ON (sessions.charger, sessions.sequence) = (closes.charger, payment_sequence)
WHERE payment_sequence NOT IN (SELECT sequence FROM late_sales WHERE charger = closes.charger AND state = 'accepted');

-- What the treasurer decides. A close needs no decision of its own while an open or accepted late sale follows it.
CREATE VIEW late_decisions AS
SELECT *, paid_wh - coalesce(returned_wh, 0) AS energy_wh FROM late_sales
UNION ALL SELECT charger, sequence, driver, start_time, paid_wh, returned_wh, duration_minutes, 0, state, 0
FROM late_closed_sessions AS closes
WHERE state = 'accepted' OR NOT EXISTS (
    SELECT 1 FROM late_sales WHERE charger = closes.charger AND sequence >= close_sequence AND state != 'rejected');

-- Those that wait for the treasurer. A convicted charger's sales cannot be accepted.
CREATE VIEW open_late_sales AS
SELECT late_decisions.*, name FROM late_decisions CROSS JOIN chargers USING (charger)
WHERE state = 'open' AND standing = 'retired';

-- The sessions whose payment or close the treasurer has accepted. A sale is accepted with the closes that precede it.
CREATE VIEW accepted_sales AS
SELECT charger, sequence, driver, start_time, paid_wh, returned_wh, duration_minutes, 1 AS has_late_payment
FROM late_sales WHERE state = 'accepted'
UNION ALL SELECT charger, sequence, driver, start_time, paid_wh, returned_wh, duration_minutes, 0
FROM late_closed_sessions WHERE state = 'accepted' OR is_implied;

-- The columns are those of `DebtChange`. `position` orders the changes of one entry.
CREATE TABLE late_debt_changes (
    charger INTEGER NOT NULL, sequence INTEGER NOT NULL, position INTEGER NOT NULL, driver INTEGER NOT NULL,
    change_wh INTEGER NOT NULL, payment_sequence INTEGER, PRIMARY KEY (charger, sequence, position)
) STRICT, WITHOUT ROWID;

-- What `debts` and `charger_totals` contain of those changes.
CREATE TABLE late_debts (
    driver INTEGER NOT NULL, charger INTEGER NOT NULL, debt_wh INTEGER NOT NULL, PRIMARY KEY (driver, charger)
) STRICT, WITHOUT ROWID;

-- Credit that a driver has got twice, at the prices that they were charged for it. `lots` is JSON.
CREATE TABLE surplus_credit (driver INTEGER PRIMARY KEY, lots TEXT NOT NULL) STRICT;
