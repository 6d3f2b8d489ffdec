-- From version 7 to version 8.

-- Of a group: the name under which the resident last wrote to it, or which she gave it.
ALTER TABLE contact ADD used_name TEXT;
-- JSON, of an erased line that Family still rests on: its state, and the kind of its item. It has no words.
ALTER TABLE message ADD husk TEXT;
CREATE INDEX message_husk ON message (contact) WHERE husk IS NOT NULL;
-- A person's row in Family is from a backup until they check in again.
UPDATE contact SET is_from_backup = 1
WHERE (SELECT restored_at_ms FROM profile) IS NOT NULL AND key NOT IN (SELECT group_key FROM member)
    AND (SELECT max(written_at_ms) FROM message WHERE contact = key AND state = 'received' AND item ->> 'kind' = 'check_in')
        < (SELECT restored_at_ms FROM profile);
