//! Jobs for crews. A crew is any contact of a dispatcher's, and needs only a resident's app.

use harbor_bundle::Class;
use harbor_client::{Act, Body, CrewStep, Draft, Part};

use crate::api::{Content, Label, Message, Party, Problem, State, Trust};
use crate::engine::sending::pack;
use crate::job::{Answer, Given, number_of};
use crate::store::Known;
use crate::{Engine, party};

/// Whole lines, in as few emergency texts as hold them. The first has room for its part.
fn texts_of(lines: impl Iterator<Item = String>) -> Vec<String> {
    let (most, mut texts) = (Class::Emergency.largest_body_bytes(), Vec::<String>::new());
    for line in lines {
        let room = if texts.len() == 1 { most - 2 * size_of::<Given>() } else { most };
        match texts.last_mut().filter(|text| text.len() + 1 + line.len() <= room) {
            Some(text) => text.extend(["\n", &line]),
            None => texts.push(line),
        }
    }
    texts
}

impl Engine {
    pub(crate) fn send_crew(
        &mut self,
        message: i64,
        crew: &str,
        label: Label,
    ) -> Result<Option<Message>, Problem> {
        if self.store.message_labelled(label)?.is_some() {
            return Ok(self.store.message_labelled(label)?);
        }
        let (known, caller) = (self.known(crew)?, self.store.message(message)?.filter(|it| it.is_open));
        if party::of(&known.card.key) != Party::Person || known.trust == Trust::Blocked {
            return Err(Problem::invalid("a job can go only to a contact"));
        }
        let caller = caller.ok_or_else(|| Problem::invalid("this call is not open"))?;
        let words = self.store.open_calls(&self.find(&caller.contact)?.key)?;
        let calls = || words.iter().rev().filter_map(|word| word.call.as_ref());
        // A position from an earlier call may be days old, and a crew can't see its age.
        let at = calls().find_map(|call| call.position?.degrees);
        let heading = [
            calls().find_map(|call| call.name.clone()),
            calls().find_map(|call| call.gateway.clone().filter(|_| !call.has_waited)),
            at.map(|at| format!("{:.4}, {:.4}", at.latitude, at.longitude)),
        ];
        let mut heading = Vec::from_iter(heading.into_iter().flatten()).join(" · ");
        heading.truncate(
            heading.floor_char_boundary(Class::Emergency.largest_body_bytes() - 2 * size_of::<Given>()),
        );
        let lines = [heading].into_iter().chain(words.iter().filter_map(|word| word.text.clone()));
        let texts = texts_of(lines.filter(|line| !line.is_empty()));
        let number =
            self.store.call_id(message)?.map_or(label.0 as u32, |call| number_of(call, &known.card.key));
        let given = Part::tagged(&Given::new(number, at));
        for (text, place) in texts.into_iter().zip(0..) {
            let body = pack(&Content::Emergency(text), known.is_walk_up)?;
            self.send_body(
                &known,
                Label(label.0 ^ place),
                if place == 0 { body.with(given.clone()) } else { body },
            )?;
        }
        let job = self.store.message_labelled(label)?;
        job.iter().try_for_each(|job| self.store.tie_job(job.id, message))?;
        self.log_crew(message, CrewStep::Sent, known)?;
        self.attend().map(|()| job)
    }

    pub(crate) fn answer_job(
        &mut self,
        message: i64,
        is_done: bool,
        words: &str,
        label: Label,
    ) -> Result<Option<Message>, Problem> {
        if self.store.message_labelled(label)?.is_none() {
            let line = self.store.message(message)?.filter(|it| it.state == State::Received);
            let job = line.and_then(|it| Some((it.job?.number, it.contact)));
            let (number, desk) = job.ok_or_else(|| Problem::invalid("this message is not a job"))?;
            let answer = Answer { number, step: if is_done { CrewStep::Done } else { CrewStep::OnTheWay } };
            let body = pack(&Content::Emergency(words.into()), false)?.with(Part::tagged(&answer));
            self.send_body(&self.known(&desk)?, label, body)?;
        }
        Ok(self.store.message_labelled(label)?)
    }

    /// Sends a copy of a job or of an answer to one. False if the line is neither.
    pub(in crate::engine) fn send_job_again(
        &mut self,
        line: &Message,
        label: Label,
    ) -> Result<bool, Problem> {
        let part = match (line.job, self.store.own_answer(line.id)?) {
            (Some(job), _) => Part::tagged(&Given::new(job.number, job.at)),
            (_, Some(answer)) => Part::tagged(&answer),
            _ => return Ok(false),
        };
        if self.store.message_labelled(label)?.is_none() {
            let (to, words) = (self.known(&line.contact)?, line.text.clone().unwrap_or_default());
            if to.trust == Trust::Blocked && line.job.is_some() {
                return Err(Problem::invalid("this contact is blocked"));
            }
            self.send_body(&to, label, pack(&Content::Emergency(words), to.is_walk_up)?.with(part))?;
        }
        Ok(true)
    }

    fn send_body(&mut self, to: &Known, label: Label, body: Body) -> Result<(), Problem> {
        self.take_back_identity()?;
        let (now, (client, region)) = (self.now, self.resident()?);
        client.send(
            now,
            Draft { id: label.into(), to: to.card, body, lifetime: region.plan.region.lifetime() },
        )?;
        Ok(client.drive(now)?)
    }

    pub(crate) fn log_crews_answers(&mut self) -> Result<(), Problem> {
        if !self.client.as_ref().is_some_and(|client| client.is_dispatcher())
            || !self.store.admits_emergencies()
        {
            return Ok(());
        }
        for (id, call, step) in self.store.crews_answers()? {
            if let Some(answer) = self.store.message(id)?.filter(|_| self.received_call(call).is_ok()) {
                self.log_crew(call, step, self.known(&answer.contact)?)?;
            }
            let (now, (client, _)) = (self.now, self.resident()?);
            client.drive(now)?;
            self.store.note_answer_logged(id)?;
        }
        Ok(())
    }

    /// The message has gone or come, so this desk logs it even if the call has no room to tell the others.
    fn log_crew(&mut self, call: i64, step: CrewStep, crew: Known) -> Result<(), Problem> {
        let act = Act::Crew(step, crate::item::short_name(&self.describe(crew)?.name));
        match self.act_on(&[call], &act) {
            Err(problem) if problem.cause == crate::api::Cause::Invalid => {
                Ok(self.store.act_alone(call, &act)?)
            }
            outcome => outcome,
        }
    }
}
