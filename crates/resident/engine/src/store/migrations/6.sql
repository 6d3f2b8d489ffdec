-- From version 5 to version 6.

-- A label outlasts its message, or a repeated send would be a second one.
CREATE TABLE erased_label (label INTEGER PRIMARY KEY, message INTEGER NOT NULL) STRICT;
CREATE TRIGGER label_erased AFTER UPDATE OF label ON message WHEN old.label IS NOT NULL AND new.label IS NULL
    BEGIN REPLACE INTO erased_label VALUES (old.label, old.id); END;
CREATE TRIGGER label_cleared AFTER DELETE ON message WHEN old.label IS NOT NULL
    BEGIN REPLACE INTO erased_label VALUES (old.label, old.id); END;

-- It has a row while free pages may hold what was erased. Overwriting them then fills it for a moment.
CREATE TABLE unwiped (zeros BLOB) STRICT;

-- Where the revisions began when this copy last took over from another.
ALTER TABLE profile ADD first_revision INTEGER NOT NULL DEFAULT 0;

-- How far the wall clock went back while this emergency was open. The queue's order allows for that.
ALTER TABLE message ADD clock_ahead_ms INTEGER NOT NULL DEFAULT 0;
DROP INDEX message_open;
CREATE INDEX message_open ON message (contact, written_at_ms, clock_ahead_ms, holder, is_unread, is_open) WHERE is_open;

-- One row, by which a laptop's app knows its own folder from a copy. It is in no backup.
CREATE TABLE run (id INTEGER PRIMARY KEY CHECK (id = 1), number INTEGER NOT NULL, file TEXT NOT NULL) STRICT;

-- The client says which gaps a block made.
ALTER TABLE contact DROP was_blocked;
