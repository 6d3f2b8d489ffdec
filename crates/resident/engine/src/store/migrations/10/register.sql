-- From version 9 to version 10, for the register of who is safe.

-- The rows that this app has put in the register. `id` is the row's hash, and `entry` is store/register.rs's `Own`.
CREATE TABLE register_own (id BLOB PRIMARY KEY, name BLOB NOT NULL, address TEXT NOT NULL, entry BLOB NOT NULL);
CREATE INDEX register_own_by_name ON register_own (name);
CREATE INDEX register_own_by_address ON register_own (address);
-- Those that they have drawn, still sealed. `at_ms` is when the row was put, by its age. An end shares its row's `lock`.
CREATE TABLE register_heard (
    id BLOB PRIMARY KEY, name BLOB NOT NULL, row BLOB NOT NULL, at_ms INTEGER NOT NULL, is_read INTEGER NOT NULL,
    lock BLOB
);
CREATE INDEX register_heard_by_name ON register_heard (name, lock);
CREATE INDEX message_missing ON message (id) WHERE item ->> 'kind' = 'missing';
