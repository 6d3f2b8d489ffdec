-- From version 8 to version 9, in which a line can also have the state `forgotten`.

-- The last line of the history when the app last learnt that it had gone back in time itself.
ALTER TABLE profile ADD restored_after INTEGER;
UPDATE profile SET restored_after = (SELECT coalesce(max(id), 0) FROM message WHERE at_ms < restored_at_ms)
WHERE restored_at_ms IS NOT NULL;
