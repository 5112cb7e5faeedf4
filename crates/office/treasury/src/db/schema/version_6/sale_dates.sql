-- Changes of version 6 to the checks of sales' dates and rates.

-- The rows of `late_sales` that have been checked. Version 5 has checked none, so the next refresh does that.
-- `is_undecided` marks a misdated one that is not in `misdated_sales`: it is not booked yet, or version 5 has closed its
-- period without withholding the payout, and the treasurer has not decided on it. `start_time` is the date for the books.
CREATE TABLE late_sale_checks (
    charger INTEGER NOT NULL, sequence INTEGER NOT NULL, is_undecided INTEGER NOT NULL, start_time INTEGER NOT NULL,
    PRIMARY KEY (charger, sequence)
) STRICT, WITHOUT ROWID;

CREATE VIEW undecided_late_sales AS
SELECT charger, sequence, period FROM late_sale_checks CROSS JOIN sessions USING (charger, sequence) WHERE is_undecided;

-- The `OtherDate` of each sale whose driver has signed another date than the charger's. `other_tariff` is the base price
-- at that date, and is set when the sale is booked. `is_disputed` says that the two dates give different books at present.
-- `decision` is the reference of the treasurer's correction, which can cover several sales.
CREATE TABLE other_dates (
    charger INTEGER NOT NULL, sequence INTEGER NOT NULL, other_time INTEGER NOT NULL, is_signed INTEGER NOT NULL,
    is_plausible INTEGER NOT NULL, other_tariff INTEGER, tariff_price_minor_per_kwh INTEGER,
    base_price_minor_per_kwh INTEGER, tariff_payout_minor_per_kwh INTEGER, host_payout_minor_per_kwh INTEGER,
    is_disputed INTEGER NOT NULL, verdict TEXT CHECK (verdict IN ('charger', 'driver', 'amount')), decision TEXT,
    decided_excess_minor INTEGER, PRIMARY KEY (charger, sequence)
) STRICT, WITHOUT ROWID;
CREATE INDEX undecided_sales ON other_dates (charger) WHERE is_disputed AND verdict IS NULL;

-- The rows of `other_dates` from `first_sequence` on may have another debit, host or rate than the corrections reflect.
CREATE TABLE unassessed_sales (charger INTEGER PRIMARY KEY, first_sequence INTEGER NOT NULL) STRICT;

-- The payout corrections for those sales. `payee` is the present host of the sale `sequence`, unless that is NULL.
CREATE TABLE date_corrections (reference TEXT PRIMARY KEY, charger INTEGER NOT NULL, sequence INTEGER, payee TEXT) STRICT;
CREATE INDEX date_corrections_by_charger ON date_corrections (charger, sequence);
