-- The second factor with which a wallet may move its account to a new key. Only the hash of a code is stored.
CREATE TABLE recovery_codes (
    -- The wallet's public key. A clerk's change of key therefore voids the code.
    wallet_key BLOB PRIMARY KEY, code_hash TEXT NOT NULL
) STRICT;

-- The order of the console's list, which covers its search.
CREATE INDEX members_in_order ON members (length(member_id), member_id, name);
CREATE INDEX statements_by_period ON statements (period);

-- Each answer to an app reads it.
CREATE INDEX stranded_credit_by_driver ON stranded_credit (driver);

-- The order in which payments are collected.
DROP INDEX uncollected_by_member;
CREATE INDEX uncollected_by_member ON payments (member_id, time) WHERE record IS NULL AND void_period IS NULL;
