-- Changes of version 5 for tariffs. The amounts in `sessions` and `charger_totals` are credit, and `tariff` there is the
-- base price. These tables have rows only for the sales at another price or payout.

-- The `SaleTerms` of a session or a late sale.
CREATE TABLE sale_terms (
    charger INTEGER NOT NULL, sequence INTEGER NOT NULL, tariff_price_minor_per_kwh INTEGER,
    base_price_minor_per_kwh INTEGER, tariff_payout_minor_per_kwh INTEGER, host_payout_minor_per_kwh INTEGER,
    PRIMARY KEY (charger, sequence)
) STRICT, WITHOUT ROWID;

-- The `TariffAmounts` that go with a row of `charger_totals`.
CREATE TABLE tariff_totals (
    period INTEGER NOT NULL, charger INTEGER NOT NULL, tariff INTEGER NOT NULL, energy_offset_wh INTEGER NOT NULL,
    signed_wh INTEGER NOT NULL, signed_thousandths INTEGER NOT NULL, PRIMARY KEY (period, charger, tariff)
) STRICT, WITHOUT ROWID;

-- The records of hosts' payout rates that `sale_terms` reflects.
CREATE TABLE host_payout_records (record INTEGER PRIMARY KEY) STRICT;

-- An import of tariffs looks up the name in each row.
CREATE INDEX chargers_by_name ON chargers (name);

-- `sold_wh` is energy.
ALTER TABLE former_host_earnings ADD COLUMN signed_wh INTEGER NOT NULL DEFAULT 0;
ALTER TABLE former_host_earnings ADD COLUMN signed_thousandths INTEGER NOT NULL DEFAULT 0;

DROP VIEW earnings;
CREATE VIEW earnings AS
SELECT period, charger, payee AS former_payee, tariff, reference, session_count, sold_wh, correction_minor, released_minor,
       signed_wh, signed_thousandths FROM former_host_earnings
UNION ALL SELECT period, charger, NULL, tariff, reference, -session_count, -sold_wh, -correction_minor, -released_minor,
                 -signed_wh, -signed_thousandths FROM former_host_earnings
UNION ALL SELECT period, charger, NULL, tariff, NULL, session_count, delivered_wh, 0, 0, 0, 0 FROM charger_totals
UNION ALL SELECT period, charger, NULL, tariff, NULL, 0, energy_offset_wh, 0, 0, signed_wh, signed_thousandths
FROM tariff_totals
UNION ALL SELECT period, charger, NULL, NULL, reference, 0, 0, amount_minor, 0, 0, 0 FROM payout_corrections
UNION ALL SELECT period, charger, NULL, NULL, NULL, 0, 0, 0, amount_minor, 0, 0 FROM payout_releases WHERE NOT is_forfeited;

DROP VIEW former_host_shares;
CREATE VIEW former_host_shares AS
SELECT period, charger, payee, sum(session_count) AS session_count, sum(sold_wh) AS sold_wh,
       sum(correction_minor) AS correction_minor, sum(released_minor) AS released_minor,
       CAST(round(total((sold_wh - signed_wh) * payout_minor_per_kwh + signed_thousandths) / 1000) AS INTEGER)
           + sum(correction_minor) AS earned_minor
FROM former_host_earnings LEFT JOIN tariffs ON id = tariff GROUP BY period, charger, payee;

-- Money is rounded once per charger, half away from zero.
DROP VIEW open_payouts;
CREATE VIEW open_payouts AS
SELECT period, charger, name, payee, session_count, sold_wh, correction_minor, released_minor,
       iif(is_misdated OR standing = 'convicted', 0, earned_minor) + released_minor AS payable_minor,
       iif(is_misdated OR standing = 'convicted', earned_minor, 0) AS withheld_minor
FROM (SELECT period, charger, sum(session_count) AS session_count, sum(delivered_wh) AS sold_wh,
             sum(correction_minor) AS correction_minor, sum(released_minor) AS released_minor,
             (sum(thousandths) + 500 * sign(sum(thousandths))) / 1000 + sum(correction_minor) AS earned_minor,
             EXISTS (SELECT 1 FROM misdated_sales WHERE (charger, period) = (terms.charger, terms.period)) AS is_misdated
      FROM (SELECT period, charger, session_count, delivered_wh, delivered_wh * payout_minor_per_kwh AS thousandths,
                   0 AS correction_minor, 0 AS released_minor FROM charger_totals JOIN tariffs ON id = tariff
            UNION ALL SELECT period, charger, 0, energy_offset_wh,
                             (energy_offset_wh - signed_wh) * payout_minor_per_kwh + signed_thousandths, 0, 0
                      FROM tariff_totals JOIN tariffs ON id = tariff
            UNION ALL SELECT period, charger, 0, 0, 0, amount_minor, 0 FROM payout_corrections
            UNION ALL SELECT period, charger, 0, 0, 0, 0, amount_minor FROM payout_releases WHERE NOT is_forfeited) AS terms
      WHERE period IN open_period GROUP BY charger)
JOIN chargers USING (charger) LEFT JOIN sites USING (name);
