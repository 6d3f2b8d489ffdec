//! The lines of jobs for crews, and of their answers.

use harbor_bundle::ResidentKey;
use harbor_client::{Body, CallId, CrewStep};

use crate::api::Job;
use crate::job::{Answer, Given, number_of};
use crate::store::{Spelt, Store};

const LONGEST_WAIT_MS: i64 = 600_000;

impl Store {
    /// Call it for each line that is filled. An answer stays an emergency text until it is found to be to a job of this desk's.
    pub(in crate::store) fn take_job(&self, id: i64, body: &Body, is_theirs: bool) -> rusqlite::Result<()> {
        if let Some(given) = body.find::<Given>() {
            let job = Job { number: given.number, at: given.at() };
            self.run("UPDATE message SET job = ? WHERE id = ?", (Spelt(job), id))?;
        }
        let Some(Answer { number, step }) = body.find() else { return Ok(()) };
        let sql = "UPDATE message SET job_step = ?, is_emergency = is_emergency AND ? WHERE id = ?";
        self.run(sql, (Spelt(Answer { number, step }), is_theirs, id))
    }

    pub fn own_answer(&self, id: i64) -> rusqlite::Result<Option<Answer>> {
        let sql = "SELECT job_step FROM message WHERE id = ? AND label IS NOT NULL AND job_step IS NOT NULL";
        Ok(self.value(sql, [id])?.map(|Spelt(answer)| answer))
    }

    pub fn tie_job(&self, job: i64, call: i64) -> rusqlite::Result<()> {
        self.revise(|_| self.run("UPDATE message SET job_call = ? WHERE id = ?", [call, job]))
    }

    /// Those that no log has yet, each with the line of its call. One that is to no known job is looked at again for a
    /// while, as a restored desk may have yet to get its calls.
    pub fn crews_answers(&self) -> rusqlite::Result<Vec<(i64, i64, CrewStep)>> {
        let sql = "SELECT id, unhex(contact), job_step, abs(? - at_ms) > ? FROM message INDEXED BY message_job_answers
            WHERE job_step IS NOT NULL AND label IS NULL ORDER BY id";
        let waiting = self.rows(sql, (self.now_ms.get(), LONGEST_WAIT_MS), |row| {
            <(i64, [u8; 32], Spelt<Answer>, bool)>::try_from(row)
        })?;
        let mut answers = Vec::new();
        for (id, crew, Spelt(Answer { number, step }), is_old) in waiting {
            match self.call_of_job(&ResidentKey(crew), number)? {
                Some(call) => answers.push((id, call, step)),
                None if is_old => {
                    self.revise(|_| self.run("UPDATE message SET job_step = NULL WHERE id = ?", [id]))?
                }
                None => {}
            }
        }
        Ok(answers)
    }

    fn call_of_job(&self, crew: &ResidentKey, number: u32) -> rusqlite::Result<Option<i64>> {
        let sql = "SELECT job_call FROM message WHERE contact = ? AND job ->> 'number' = ? AND job_call IS NOT NULL";
        if let Some(call) = self.value(sql, (hex::encode(crew.0), number))? {
            return Ok(Some(call));
        }
        let sql = "SELECT id, call_id FROM message WHERE call_id IS NOT NULL AND instr(call, '\"crew\"')";
        let given = self.rows(sql, [], |row| <(i64, i64)>::try_from(row))?;
        Ok(given
            .into_iter()
            .find(|&(_, call)| number_of(CallId(call.cast_unsigned()), crew) == number)
            .map(|it| it.0))
    }

    /// It has travelled as an emergency, but asks for no help.
    pub fn note_answer_logged(&self, id: i64) -> rusqlite::Result<()> {
        let sql =
            "UPDATE message SET job_step = NULL, is_emergency = 0, is_open = 0, revision = ? WHERE id = ?";
        self.revise(|revisions| self.run(sql, (revisions.take(), id)))
    }
}
