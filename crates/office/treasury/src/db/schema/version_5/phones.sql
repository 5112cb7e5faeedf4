-- Members with several phones, or with a limit. Each phone is a driver. The first stays in `members.driver`, and the
-- books treat each further one as a driver without a member.

CREATE TABLE phones (
    driver INTEGER PRIMARY KEY, member_id TEXT NOT NULL, name TEXT NOT NULL, monthly_limit_minor INTEGER,
    -- The duties close its account once it has been blocked for long enough.
    is_removed INTEGER NOT NULL DEFAULT 0,
    -- Since when the duties have seen a share that the phone has not collected.
    waiting_time INTEGER
) STRICT;
CREATE INDEX phones_by_member ON phones (member_id);

-- Unused invitations for further phones. One that replaces a further phone is in `invitations`, under `#` and the driver.
CREATE TABLE phone_invitations (
    code_hash TEXT PRIMARY KEY, member_id TEXT NOT NULL, name TEXT NOT NULL, monthly_limit_minor INTEGER,
    expiry_time INTEGER NOT NULL,
    -- The phone that has requested it, and that phone's key record at that time. NULL for a clerk.
    inviter INTEGER, inviter_key_record INTEGER
) STRICT;
CREATE INDEX phone_invitations_by_member ON phone_invitations (member_id);

-- A phone's invitation holds only while the same wallet could still request it: a block, a new key or a limit voids it.
CREATE VIEW authorized_phone_invitations AS
SELECT * FROM phone_invitations WHERE inviter IS NULL OR EXISTS (
    SELECT 1 FROM phones CROSS JOIN balances USING (driver)
    WHERE driver = inviter AND key_record IS inviter_key_record AND monthly_limit_minor IS NULL);

-- The changes of a member's shared balance, which is part of the account `uncollected_credit`. `member_id` is NULL for a
-- draw that has come back before its phone's key record. `driver` is NULL for an entry that concerns no single phone.
CREATE TABLE balance_entries (
    member_id TEXT, driver INTEGER, kind TEXT NOT NULL, period INTEGER NOT NULL, time INTEGER NOT NULL,
    amount_minor INTEGER NOT NULL
) STRICT;
CREATE INDEX balance_entries_by_member ON balance_entries (member_id, kind, driver, amount_minor);
CREATE INDEX balance_entries_by_driver ON balance_entries (driver, kind, time);

-- The treasurer's decision on the shared balance of a member who has left.
CREATE TABLE balance_settlements (member_id TEXT PRIMARY KEY, is_forfeited INTEGER NOT NULL) STRICT;

-- The phones of each member at the close of a period. The row of a further phone in `statements` has a negative number:
-- it is a part of its member's statement, and is not issued by itself.
CREATE TABLE statement_phones (
    period INTEGER NOT NULL, member_id TEXT NOT NULL, driver INTEGER NOT NULL, name TEXT NOT NULL,
    monthly_limit_minor INTEGER, is_member_closed INTEGER NOT NULL, PRIMARY KEY (period, member_id, driver)
) STRICT, WITHOUT ROWID;

CREATE VIEW open_statement_phones AS
SELECT (SELECT period FROM open_period) AS period, member_id, driver, name, monthly_limit_minor,
       member_id IN closed_members AS is_member_closed
FROM phones;
