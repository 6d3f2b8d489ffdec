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
