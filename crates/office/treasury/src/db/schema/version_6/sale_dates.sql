-- Changes of version 6 to the checks of sales' dates and rates.

-- The rows of `late_sales` that have been checked. Version 5 has checked none, so the next refresh does that.
-- `is_undecided` marks a misdated one that is not in `misdated_sales`: it is not booked yet, or version 5 has closed its
-- period without withholding the payout, and the treasurer has not decided on it.
CREATE TABLE late_sale_checks (
    charger INTEGER NOT NULL, sequence INTEGER NOT NULL, is_undecided INTEGER NOT NULL, PRIMARY KEY (charger, sequence)
) STRICT, WITHOUT ROWID;

CREATE VIEW undecided_late_sales AS
SELECT charger, sequence, period FROM late_sale_checks CROSS JOIN sessions USING (charger, sequence) WHERE is_undecided;
