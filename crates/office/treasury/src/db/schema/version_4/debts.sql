-- Changes of version 4 to debts and their forgiveness.

CREATE INDEX forgiveness_grants ON grants (driver, amount_wh) WHERE kind = 'forgiveness';

-- Each change of the part of a driver's forgiven advances that closes or disputes have returned too.
CREATE TABLE excess_forgiveness (driver INTEGER NOT NULL, period INTEGER NOT NULL, change_wh INTEGER NOT NULL) STRICT;

-- The energy that both a driver's disputes and the forgiveness of advances have returned, including what has lapsed.
CREATE TABLE disputed_forgiveness (driver INTEGER PRIMARY KEY, energy_wh INTEGER NOT NULL) STRICT;
