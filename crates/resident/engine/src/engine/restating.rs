//! What goes with a check-in to a reader who may have lost a word that stands, or the end of one.

use harbor_client::{Body, Part, Repeat, Restatement};

use super::Engine;
use crate::api::{Content, Item, Label, Message, Problem, State};
use crate::store::{Doubts, FIRST_MADE_UP, Known, MOST_MARKS, Standing, Tidings, UNMARKED};

impl Doubts {
    /// Once the resident has said that she is safe and needs nothing, nothing stands that her app has forgotten.
    pub(super) fn may_have_forgotten(&self, Tidings { under_way: ours, .. }: &Tidings) -> bool {
        self.forgot_after.is_some() && ours.needs.end.min(ours.emergencies.end) <= self.forgot_after
    }
}

impl Engine {
    /// A check-in and its repeats share a commit.
    pub(super) fn check_in(
        &mut self,
        (contact, to): (&str, &Known),
        label: Label,
        (item, words): (&Item, &str),
    ) -> Result<(), Problem> {
        let mut body = self.pack_for(to, &Content::Item { item: item.clone(), words: words.to_owned() })?;
        let (doubts, tidings) = (self.store.doubts(&to.card.key)?, self.store.tidings(&to.card.key)?);
        if doubts.lost_up_to.is_some() && tidings.delivered.restatement <= doubts.lost_up_to {
            let (restatement, repeats) = self.restate(to, item, &doubts, &tidings)?;
            repeats.into_iter().try_for_each(|it| self.write(contact, to, Label::random(), it))?;
            body = body.with_if_it_fits(Part::tagged(&restatement));
        }
        self.write(contact, to, label, body)
    }

    /// With the repeats that must go before it.
    fn restate(
        &self,
        to: &Known,
        check_in: &Item,
        doubts: &Doubts,
        tidings: &Tidings,
    ) -> Result<(Restatement, Vec<Body>), Problem> {
        let (store, ours) = (&self.store, &tidings.written);
        let (ends_needs, is_safe) =
            (check_in.ends_needs(), matches!(check_in, Item::CheckIn { needs_supplies: false, .. }));
        let is_sure = ends_needs && is_safe || !doubts.may_have_forgotten(tidings);
        let needs = ours.needs.standing.iter().filter(|_| !ends_needs);
        let emergency = ours.emergencies.standing.iter().filter(|_| !is_safe);
        let mut lines = [Vec::new(), Vec::new()];
        for (lines, words) in lines.iter_mut().zip([Vec::from_iter(needs), Vec::from_iter(emergency)]) {
            for &word in words {
                let line = store.tiding(word.line)?;
                let line = line.filter(|it| !matches!(it.state, State::Cancelled | State::Replaced));
                lines.extend(line.map(|line| (word, line)));
            }
        }
        let [mut standing, mut emergencies] = lines;
        let is_whole = is_sure && standing.len() <= MOST_MARKS;
        standing.drain(..standing.len().saturating_sub(MOST_MARKS));
        standing.extend(emergencies.pop());

        // A reader can't tell the lines of an earlier release apart, so those are ended together and said again.
        let husks = store.husks(&to.card.key)?;
        let is_old = |mark: &u16| *mark >= FIRST_MADE_UP;
        let renews_old =
            is_whole && !standing.iter().any(|(it, _)| is_old(&it.mark) && husks.contains(&it.line));
        let marks = Vec::from_iter(standing.iter().map(|(it, _)| it.mark));
        let mut ended = [&ours.needs.ended[..], &ours.emergencies.ended].concat();
        let has_old = marks.iter().chain(&ended).any(is_old);
        ended.retain(|it| *it != UNMARKED && !marks.contains(it));
        ended.extend((has_old && renews_old).then_some(UNMARKED));

        let mut repeats = Vec::new();
        for (word, line) in standing {
            // What her backup has may have been ended since.
            let is_known_to_stand = is_sure || Some(word.line) > doubts.forgot_after;
            if word.said <= doubts.lost_up_to && is_known_to_stand && (renews_old || !is_old(&word.mark)) {
                repeats.push(self.repeat(to, word, line, husks.contains(&word.line))?);
            }
        }
        let theirs = Vec::from_iter(tidings.theirs.standing().map(|it| it.mark));
        let yours = Some(theirs).filter(|it| doubts.ours.is_none() && it.len() <= MOST_MARKS);
        Ok((
            Restatement { answers: doubts.theirs, standing: is_whole.then_some(marks), ended, yours },
            repeats,
        ))
    }

    /// An emergency goes as an ordinary text, as it must sound no alarm.
    fn repeat(&self, to: &Known, word: Standing, line: Message, is_erased: bool) -> Result<Body, Problem> {
        let age_s = self.store.time_since(line.written_at_ms).as_secs().try_into().unwrap_or(u32::MAX);
        let people = match line.item {
            Some(Item::CheckIn { people, .. }) => Some(people),
            _ => None,
        };
        let saying = |words: Option<String>, is_erased| {
            let repeat = Repeat { mark: word.mark, age_s, is_emergency: people.is_none(), is_erased };
            let body = match (people, words) {
                (Some(people), words) => {
                    let item =
                        Item::CheckIn { needs_supplies: true, people, replaces_need: false, repeats: None };
                    self.pack_for(to, &Content::Item { item, words: words.unwrap_or_default() })?
                }
                (None, Some(words)) => self.pack_for(to, &Content::Text(words))?,
                (None, None) => Body::wordless(),
            };
            Ok::<_, Problem>(body.with(Part::tagged(&repeat)))
        };
        Some(saying(line.text, is_erased)?).filter(Body::fits).map_or_else(|| saying(None, true), Ok)
    }
}
