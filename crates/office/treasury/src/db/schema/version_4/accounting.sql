-- Changes of version 4 to prices, hosts, statements, disputes and refunds.

CREATE INDEX input_vat_entries ON journal (period) WHERE kind = 'input VAT';
CREATE INDEX payables_by_file ON payables (file_id);

-- The mean price of the delivered energy, if the close was indexed later than the payment.
ALTER TABLE sessions ADD COLUMN closed_price_minor_per_kwh INTEGER;

-- A charger that has forked can have given two drivers one sequence number. `payment` is the make-good, and `billed_wh`
-- the session's energy at the time of that decision. `lapsed_wh` is the part of a refunded make-good that was overdrawn.
ALTER TABLE disputes RENAME TO v3_disputes;
CREATE TABLE disputes (
    charger TEXT NOT NULL, sequence INTEGER NOT NULL, driver INTEGER NOT NULL, time INTEGER NOT NULL,
    complaint TEXT NOT NULL, resolution TEXT, made_good_wh INTEGER NOT NULL, payment INTEGER, billed_wh INTEGER,
    lapsed_wh INTEGER NOT NULL DEFAULT 0, PRIMARY KEY (charger, sequence, driver)
) STRICT;
INSERT INTO disputes SELECT *, NULL, NULL, 0 FROM v3_disputes;
DROP TABLE v3_disputes;

-- The part of a make-good that compensates credit in doubt at `charger`.
CREATE TABLE doubt_make_goods (
    payment INTEGER NOT NULL, charger INTEGER NOT NULL, driver INTEGER NOT NULL, energy_wh INTEGER NOT NULL,
    PRIMARY KEY (payment, charger)
) STRICT, WITHOUT ROWID;
INSERT INTO doubt_make_goods
SELECT id, charger, coalesce(payments.driver, members.driver) AS owner, amount_wh
FROM payments LEFT JOIN members USING (member_id) JOIN chargers ON reason = 'Credit in doubt at ' || chargers.name
WHERE kind = 'make_good' AND owner NOT NULL;

-- Credit at a stopped charger that its driver has got back in another way: by a make-good for credit in doubt, or by
-- the make-good of a dispute whose session has returned energy since.
CREATE VIEW compensations AS
SELECT doubt_make_goods.driver, charger, energy_wh
FROM doubt_make_goods CROSS JOIN payments ON id = payment WHERE void_kind IS NULL
UNION ALL SELECT driver, charger, min(made_good_wh, billed_wh - paid_wh + returned_wh) FROM granted_disputes
WHERE billed_wh > paid_wh - returned_wh;

CREATE VIEW granted_disputes AS
SELECT sessions.driver, sessions.charger, sessions.sequence, made_good_wh, billed_wh, paid_wh, returned_wh
FROM disputes CROSS JOIN payments ON id = payment CROSS JOIN chargers ON name = disputes.charger CROSS JOIN sessions
ON (sessions.charger, sessions.sequence, sessions.driver) = (chargers.charger, disputes.sequence, disputes.driver)
WHERE void_kind IS NOT 'void';

-- Whether an entry after `last_sequence` may move credit, which prevents the retirement.
ALTER TABLE retirements ADD COLUMN has_later_activity INTEGER NOT NULL DEFAULT 0;

-- The chargers whose position comes from `import-chargers`, and not from the roster.
CREATE TABLE imported_positions (charger INTEGER PRIMARY KEY) STRICT;
