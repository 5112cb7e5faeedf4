-- Changes of version 4 to staff, members and the office itself.

-- A console session is valid only while this is as it was at the login.
ALTER TABLE staff ADD COLUMN disable_count INTEGER NOT NULL DEFAULT 0;
