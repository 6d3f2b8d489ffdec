-- From version 9 to version 10, for families.

-- JSON: the mark of a line that says how its sender is, and what it repeats or ends. A husk keeps it.
ALTER TABLE message ADD tiding TEXT;
UPDATE message SET tiding = '{}' WHERE is_emergency AND label IS NOT NULL AND call IS NULL;
CREATE INDEX message_tiding ON message (contact) WHERE tiding IS NOT NULL;

-- Set while a person's row in Family is in doubt. `is_from_backup` and `is_from_block` say why. Only a restatement that
-- gives this name settles it, or any if the name is negative, and only once the marks in `awaited` have come.
ALTER TABLE contact ADD doubt INTEGER;
ALTER TABLE contact ADD awaited TEXT;
ALTER TABLE contact ADD is_from_block INTEGER NOT NULL DEFAULT 0;
UPDATE contact SET doubt = -1 WHERE is_from_backup AND key NOT IN (SELECT group_key FROM member);
-- The name of their latest doubt of the resident's row.
ALTER TABLE contact ADD their_doubt INTEGER NOT NULL DEFAULT 0;
-- The last line of the history when a block last discarded something of theirs.
ALTER TABLE contact ADD discarded_after INTEGER;
-- The last line of the history when the app learnt that it may have forgotten what it had told them.
ALTER TABLE contact ADD forgot_after INTEGER;
UPDATE contact SET forgot_after = (SELECT restored_after FROM profile);

-- At most one row, by which an app knows what it has signed itself, where its machine has no name. It is in no backup.
CREATE TABLE device (name BLOB NOT NULL) STRICT;
