-- The second factor with which a wallet may move its account to a new key. Only the hash of a code is stored.
CREATE TABLE recovery_codes (
    -- The wallet's public key. A clerk's change of key therefore voids the code.
    wallet_key BLOB PRIMARY KEY, code_hash TEXT NOT NULL
) STRICT;
