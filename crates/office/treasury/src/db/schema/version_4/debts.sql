-- Changes of version 4 to debts and their forgiveness.

CREATE INDEX forgiveness_grants ON grants (driver, amount_wh) WHERE kind = 'forgiveness';
