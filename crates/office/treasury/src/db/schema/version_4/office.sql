-- Changes of version 4 to staff, members and the office itself.

-- A console session is valid only while this is as it was at the login.
ALTER TABLE staff ADD COLUMN disable_count INTEGER NOT NULL DEFAULT 0;

-- A copy of the note in the office's guard, which a restore does not bring back.
ALTER TABLE status ADD COLUMN may_be_rolled_back INTEGER NOT NULL DEFAULT 0;

-- What the app's planned stops can get only from a top-up, as a JSON array of [charger, Wh, expiry time].
CREATE TABLE trip_needs (driver INTEGER PRIMARY KEY, needs TEXT NOT NULL) STRICT;
