-- From version 6 to version 7.

-- Whose word it is that its lifetime has passed, until the app has counted that.
ALTER TABLE message ADD overdue TEXT;
-- Theirs, and some clock says that it was written while they were blocked.
ALTER TABLE message ADD may_be_from_block INTEGER NOT NULL DEFAULT 0;
