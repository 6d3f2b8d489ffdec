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
