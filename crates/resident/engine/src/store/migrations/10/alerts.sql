-- From version 9 to version 10, for alerts.

CREATE TABLE notice (
    id BLOB PRIMARY KEY,
    signed BLOB NOT NULL,
    is_waiting INTEGER NOT NULL
) STRICT;
