-- Changes of version 4 to debts and their forgiveness.

CREATE INDEX forgiveness_grants ON grants (driver, amount_wh) WHERE kind = 'forgiveness';

-- Each change of the part of a driver's grants of kind `forgiveness` that closes have returned too.
CREATE TABLE excess_forgiveness (driver INTEGER NOT NULL, period INTEGER NOT NULL, change_wh INTEGER NOT NULL) STRICT;
