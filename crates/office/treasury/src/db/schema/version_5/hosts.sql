-- Changes of version 5 to hosts and their tenures.

-- The office itself has scheduled the retirement of an abandoned successor, and cancels it if that charger runs.
ALTER TABLE retirements ADD COLUMN is_automatic INTEGER NOT NULL DEFAULT 0;
