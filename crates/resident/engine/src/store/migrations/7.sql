-- From version 6 to version 7.

-- Whose word it is that its lifetime has passed, until the app has counted that.
ALTER TABLE message ADD overdue TEXT;
-- Theirs, and some clock says that it was written while they were blocked.
ALTER TABLE message ADD may_be_from_block INTEGER NOT NULL DEFAULT 0;

-- Of a line that was put in above another. The others are in the order of their ids.
ALTER TABLE message ADD place TEXT;
DROP INDEX message_in_order;
CREATE INDEX message_in_order ON message (contact, coalesce(place, printf('%012x', id)));
-- A message that is sealed again fills its own gap.
UPDATE message SET state = 'pending' WHERE state = 'superseded';

-- JSON: a check-in, a question, a position or a card.
ALTER TABLE message ADD item TEXT;
CREATE INDEX message_item ON message (contact, coalesce(place, printf('%012x', id))) WHERE item IS NOT NULL;
ALTER TABLE contact ADD is_family INTEGER NOT NULL DEFAULT 0;
-- What their first message called them, and whether the resident's do that.
ALTER TABLE contact ADD claimed_name TEXT;
ALTER TABLE profile ADD gives_name INTEGER NOT NULL DEFAULT 1;
-- Whoever has kept her name from the desks, as a visitor does at first, would not expect an upgrade to send it.
UPDATE profile SET gives_name = 0 WHERE shares_name = 0;

-- Each agrees to walk-up texts for herself alone.
DROP INDEX contact_owed;
ALTER TABLE contact DROP they_agreed;
ALTER TABLE contact DROP awaits_agreement;

-- A group is a row of `contact`, under a key that nobody can hold.
ALTER TABLE contact ADD is_joined INTEGER NOT NULL DEFAULT 0;
ALTER TABLE contact ADD is_from_backup INTEGER NOT NULL DEFAULT 0;
-- Everyone who is or was in a group, or has written to it.
CREATE TABLE member (
    group_key TEXT NOT NULL,
    key TEXT NOT NULL,
    home INTEGER NOT NULL DEFAULT 0,
    name TEXT NOT NULL DEFAULT '',
    is_walk_up INTEGER NOT NULL DEFAULT 0,
    is_me INTEGER NOT NULL DEFAULT 0,
    standing TEXT NOT NULL DEFAULT 'unlisted',
    PRIMARY KEY (group_key, key)
) STRICT, WITHOUT ROWID;
-- What has become of each member's copy of a message of ours.
CREATE TABLE copy (
    label INTEGER PRIMARY KEY,
    message INTEGER NOT NULL REFERENCES message ON DELETE CASCADE,
    member TEXT NOT NULL,
    state TEXT NOT NULL,
    overdue TEXT,
    refusal TEXT,
    is_resent INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE INDEX copy_of_message ON copy (message);
-- Of a line in a member's log: the group that shows it, and the keys of the conversations that awaited it as a gap.
ALTER TABLE message ADD group_key TEXT;
ALTER TABLE message ADD awaited_in TEXT;
-- JSON.
ALTER TABLE message ADD list_change TEXT;
CREATE INDEX message_in_thread ON message (coalesce(group_key, contact), coalesce(place, printf('%012x', id)));
CREATE INDEX message_marker ON message (contact, pos)
    WHERE pos IS NOT NULL AND state IN ('pending', 'missing', 'elsewhere', 'discarded', 'restored');
DROP INDEX message_unread;
CREATE INDEX message_unread ON message (coalesce(group_key, contact)) WHERE is_unread;
