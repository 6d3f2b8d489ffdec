-- From version 9 to version 10, for messages and their marks.

-- How many machines were last known to have a saved message, or a member's copy of a post.
ALTER TABLE message ADD machines INTEGER;
ALTER TABLE copy ADD machines INTEGER;

-- Someone who is unlisted says that they are in the group.
ALTER TABLE member ADD is_claimant INTEGER NOT NULL DEFAULT 0;
