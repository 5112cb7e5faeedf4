-- The language tag of statements. The empty `member_id` holds the cooperative's default.
CREATE TABLE languages (member_id TEXT PRIMARY KEY, tag TEXT NOT NULL) STRICT;
