-- The entry of a redemption. Both are NULL until a refresh has read it. `last_grant` becomes the driver's highest record
-- among the grants that were signed before `end_time`.
ALTER TABLE voucher_redemptions ADD COLUMN sequence INTEGER;
ALTER TABLE voucher_redemptions ADD COLUMN end_time INTEGER;
CREATE INDEX undated_redemptions ON voucher_redemptions (charger) WHERE end_time IS NULL;
CREATE TRIGGER mark_redemption AFTER UPDATE ON voucher_redemptions
BEGIN INSERT INTO member_changes VALUES (NULL, NEW.driver); END;

-- The credit that drivers have bought or been given, with the kind of its payment, or `voucher`. `kind` is NULL for a grant
-- without a payment. Sessions spend it in the order of the last six columns. An undated voucher keeps its place
-- of version 5, which the stored positions reflect.
CREATE VIEW inflows AS
SELECT grants.driver, grants.amount_wh AS energy_wh,
       coalesce(surplus_grants.value_minor, payments.value_minor, unmatched_minor, stated_value_minor, 0) AS value_minor,
       payments.kind, payments.id AS payment,
       grants.record, NULL AS end_time, NULL AS undated_id, NULL AS charger, NULL AS sequence, NULL AS hash
FROM grants LEFT JOIN surplus_grants USING (record) LEFT JOIN payments USING (record) WHERE grants.kind = 'top-up'
UNION ALL
SELECT driver, amount_wh, value_minor, 'voucher', NULL, last_grant, end_time,
       iif(end_time IS NULL, redemptions.id, NULL), redemptions.charger, sequence, hash
FROM voucher_redemptions AS redemptions JOIN voucher_hashes USING (hash) JOIN voucher_batches USING (batch);
