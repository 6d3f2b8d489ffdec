-- From version 9 to version 10, for calls.

-- The few calls that are signed, which each conversation looks among.
CREATE INDEX message_by_sender ON message (call ->> 'sender') WHERE call ->> 'sender' IS NOT NULL;
-- For a colleague's reply, whether its caller's app is known to have it.
ALTER TABLE message ADD COLUMN is_confirmed INTEGER;
-- A job for a crew. At the desk, `job_call` is the line of its call.
ALTER TABLE message ADD COLUMN job TEXT;
ALTER TABLE message ADD COLUMN job_call INTEGER;
-- A crew's answer. A desk keeps it until the call's log has it.
ALTER TABLE message ADD COLUMN job_step TEXT;
CREATE INDEX message_job_answers ON message (id) WHERE job_step IS NOT NULL;
-- A reply that came once the plan had dropped its dispatcher.
ALTER TABLE message ADD COLUMN is_by_former INTEGER NOT NULL DEFAULT 0;
