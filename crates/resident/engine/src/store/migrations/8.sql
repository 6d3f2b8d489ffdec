-- From version 7 to version 8.

-- Of a group: the name under which the resident last wrote to it, or which she gave it.
ALTER TABLE contact ADD used_name TEXT;
UPDATE contact SET used_name = given_name WHERE is_joined;
-- JSON, of an erased line that Family still rests on: its state, and the kind of its item. It has no words.
ALTER TABLE message ADD husk TEXT;
CREATE INDEX message_husk ON message (contact) WHERE husk IS NOT NULL;
-- A person's row in Family is from a backup until they check in again.
UPDATE contact SET is_from_backup = 1
WHERE (SELECT restored_at_ms FROM profile) IS NOT NULL AND key NOT IN (SELECT group_key FROM member)
    AND (SELECT max(written_at_ms) FROM message WHERE contact = key AND state = 'received' AND item ->> 'kind' = 'check_in')
        < (SELECT restored_at_ms FROM profile);

-- Whether they have the resident's name: `lacked`, `told`, or `unasked` if they wrote first.
ALTER TABLE contact ADD own_name TEXT;
ALTER TABLE message ADD has_own_name INTEGER NOT NULL DEFAULT 0;
UPDATE contact SET own_name = coalesce((SELECT iif(state = 'received', 'unasked', 'told') FROM message
    WHERE contact = key AND group_key IS NULL AND state IN ('delivered', 'received') ORDER BY id LIMIT 1),
    iif(cleared > 0, 'unasked', NULL));

-- The revisions that were skipped when a copy of the app took over from another.
CREATE TABLE leap (before INTEGER NOT NULL, after INTEGER PRIMARY KEY) STRICT;
INSERT INTO leap SELECT first_revision, first_revision FROM profile WHERE first_revision > 0;
ALTER TABLE profile DROP first_revision;

-- The id of the line at which the resident herself added them.
ALTER TABLE member ADD added_by_us_at INTEGER NOT NULL DEFAULT 0;
-- It was sent again, and so only to some members.
ALTER TABLE copy ADD is_repeat INTEGER NOT NULL DEFAULT 0;

-- The last line of the history when the app last heard that either of the two had been restored.
ALTER TABLE contact ADD restored_after INTEGER;
UPDATE contact SET restored_after = (SELECT max(id) FROM message WHERE contact = key AND state = 'restored');
