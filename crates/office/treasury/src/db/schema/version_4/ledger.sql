-- Changes of version 4 to the index of the ledger: chargers, waiting times and late sales.

-- `start_time` is when the grace period began. Version 3 did not store it, so the default period is assumed.
-- `cut_off_time` is the last time after the grace period at which the charger's valley was cut off.
ALTER TABLE retirements ADD COLUMN start_time INTEGER NOT NULL DEFAULT 0;
ALTER TABLE retirements ADD COLUMN cut_off_time INTEGER;
UPDATE retirements SET start_time = due_time - has_grace_period * 30 * 86400;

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

-- Those that wait for the treasurer. A convicted charger's sales cannot be accepted.
CREATE VIEW open_late_sales AS
SELECT late_sales.*, name, paid_wh - coalesce(returned_wh, 0) AS energy_wh FROM late_sales CROSS JOIN chargers USING (charger)
WHERE state = 'open' AND standing = 'retired';

-- Credit that a driver has got twice, and what they were charged for it.
CREATE TABLE surplus_credit (driver INTEGER PRIMARY KEY, energy_wh INTEGER NOT NULL, value_minor INTEGER NOT NULL) STRICT;
