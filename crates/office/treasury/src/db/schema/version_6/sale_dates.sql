-- Changes of version 6 to the checks of sales' dates and rates.

-- The rows of `late_sales` that have been checked. Version 5 has checked none, so the next refresh does that.
-- `is_undecided` marks a misdated one that is not in `misdated_sales`: it is not booked yet, or version 5 has closed its
-- period without withholding the payout, and the treasurer has not decided on it.
CREATE TABLE late_sale_checks (
    charger INTEGER NOT NULL, sequence INTEGER NOT NULL, is_undecided INTEGER NOT NULL, PRIMARY KEY (charger, sequence)
) STRICT, WITHOUT ROWID;

CREATE VIEW undecided_late_sales AS
SELECT charger, sequence, period FROM late_sale_checks CROSS JOIN sessions USING (charger, sequence) WHERE is_undecided;

-- The sales whose driver has signed a date with another payout, price, VAT rate or host than the charger's. The whole
-- payment earns `excess_thousandths` more at the charger's date. `decided_minor` is the amount of the treasurer's decision, which
-- can cover several sales.
CREATE TABLE disputed_sales (
    charger INTEGER NOT NULL, sequence INTEGER NOT NULL, excess_thousandths INTEGER NOT NULL,
    deducted_minor INTEGER NOT NULL, decided_minor INTEGER, PRIMARY KEY (charger, sequence)
) STRICT, WITHOUT ROWID;
