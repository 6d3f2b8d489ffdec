-- From version 9 to version 10, for postcards.

CREATE INDEX message_post ON message (item ->> 'number') WHERE item ->> 'number' IS NOT NULL;
-- The resident's postcards for which another office may yet be tried.
CREATE INDEX message_unposted ON message (id)
    WHERE item ->> 'kind' = 'postcard' AND label IS NOT NULL AND coalesce(item ->> 'fate', 'no_way') IN ('no_way', 'forgotten');
