//! Carries out each command of the interface.

use harbor_bundle::app::ToNode;
use serde::Serialize;
use serde_json::Value;

use super::{Engine, Order};
use crate::api::{Base64, Command, Mark, PAGE_ROWS, Party, Problem, Trust};
use crate::words::Query;
use crate::{card, item, party, places};

impl Engine {
    pub(super) fn execute(&mut self, command: Command) -> Result<Value, Problem> {
        let store = self.store.clone();
        match command {
            Command::SetRegion { plan } => self.set_region(&plan.0).map(done),
            Command::TrustNewOperator { plan } => {
                self.take_region(&plan.0, super::Region::founded_anew).map(done)
            }
            Command::AddGateway { address } => self.add_gateway(&address).map(done),
            Command::Homes => answer(self.homes()?),
            Command::ChangeRegister { change } => self.change_register(change).map(done),
            Command::MissingPeople => answer(self.missing_people()?),
            Command::ShowRegister => answer(self.show_register()?),
            Command::ReadSafeList { text } => answer(super::register::read_list(&text)?),
            Command::CreateIdentity { name, home, is_walk_up } => {
                self.create_identity(&name, &home, is_walk_up).map(done)
            }
            Command::Passkey { step } => answer(self.use_passkey(step)?),
            Command::Rename { name } => self.rename(&name).map(done),
            Command::Backup { passphrase, with_files } => {
                self.viewer()?;
                answer(Base64(store.backup(&passphrase, with_files)?))
            }
            Command::MoveOut { passphrase } => answer(Base64(self.move_out(&passphrase)?)),
            Command::Restore { backup, passphrase } => self.restore(&backup.0, &passphrase).map(done),
            Command::PublishPlan => self.publish_plan().map(done),
            Command::IssueAlert { draft } => answer(self.issue_alert(draft)?),
            Command::CancelAlert { thread } => answer(self.sign_alert(Some(thread), None)?),
            #[cfg(feature = "cap")]
            Command::ReadCap { file, everywhere, now_s } => {
                answer(self.read_cap(&file.0, everywhere, now_s)?)
            }
            #[cfg(feature = "cap")]
            Command::IssueCap { file, everywhere, now_s } => {
                answer(self.issue_cap(&file.0, everywhere, now_s)?)
            }
            #[cfg(not(feature = "cap"))]
            Command::ReadCap { .. } | Command::IssueCap { .. } => {
                Err(Problem::invalid("only the app on a laptop reads CAP files"))
            }
            Command::MarkAlertRead { id } => self.mark_alert_read(&id).map(done),
            Command::Notices => answer(self.list_notices()?),
            Command::PostNotice { draft } => self.post_notice(draft).map(done),
            Command::Bell { language } => answer(self.set_up_bell(&language)?),
            Command::StopBell => self.stop_bell().map(done),
            Command::SetMemo { key, text } => store.set_memo(&key, &text).map(done),
            Command::Memos => answer(store.memos()?),

            Command::CardQr { link } => {
                answer(card::draw_qr(&link.unwrap_or(self.own_card(self.viewer()?)))?)
            }
            Command::ReadCard { text } => answer(self.read_card(&text)?),
            Command::ReadQr { width, pixels } => answer(card::read_qr(width, &pixels.0)?),
            Command::AddContact { card, name, replace } => answer(self.add_contact(&card, &name, replace)?),
            Command::SetTrust { contact, trust } => self.set_trust(&contact, trust).map(done),
            Command::Agree { contact } => self.agree(&contact).map(done),
            Command::GiveName { is_given } => self.give_name(is_given).map(done),
            Command::SetFamily { contact, is_family } => self.set_family(&contact, is_family).map(done),
            Command::Family => answer(self.family()?),
            Command::ReadPosition { text } => answer(item::typed_position(&text)?),
            Command::Bearing { from, to } => {
                item::position(from).and(item::position(to))?;
                answer(places::bearing(from, to))
            }
            Command::Unblock { contact } => self.unblock(&contact).map(done),

            Command::MakeGroup { label, name, members } => answer(self.make_group(label, &name, &members)?),
            Command::EditGroup { group, name, add, remove } => {
                answer(self.edit_group(&group, name.as_deref(), &add, &remove)?)
            }
            Command::LeaveGroup { group } => answer(self.leave_group(&group)?),

            Command::Conversations { search, skip, without_emergencies } => {
                answer(self.conversations(&search, !without_emergencies, skip)?)
            }
            Command::Search { words, skip } => match Query::new(&words)? {
                query if query.is_empty() => Err(Problem::invalid("there is nothing to search for")),
                query => answer(self.place(store.search(&query, skip)?)?),
            },
            Command::Emergencies { only_handled, skip } => {
                answer(self.place(store.emergencies(only_handled, skip)?)?)
            }
            Command::Open { contact } => {
                let card = self.find(&contact)?;
                self.recognize(card)?;
                // A call goes to whichever desk answers, and a group is everywhere, so the region's line holds for those.
                if !matches!(party::of(&card.key), Party::Dispatch | Party::Group | Party::Outside)
                    && self.network.watch(card)
                {
                    self.ask_outlooks();
                }
                answer(self.describe(self.known(&contact)?)?)
            }
            Command::OpenPostcards { who, language } => answer(self.open_postcards(&who, &language)?),
            Command::Messages { contact, before } => {
                answer(store.messages(&self.find(&contact)?.key, before, PAGE_ROWS)?)
            }
            Command::MessagesFrom { contact, first } => {
                answer(store.messages_from(&self.find(&contact)?.key, first)?)
            }
            Command::Changes { contact, after } => {
                let card = contact.map(|contact| self.find(&contact)).transpose()?;
                answer(store.changes(card.map(|card| card.key), after)?)
            }
            #[cfg(feature = "heic")]
            Command::DecodePhoto { bytes } => answer(crate::heic::decode(&bytes.0)?),
            #[cfg(not(feature = "heic"))]
            Command::DecodePhoto { .. } => Err(Problem::invalid("this app has no decoder for HEIC photos")),
            Command::Estimate { contact, bytes } => {
                let (to_home, bytes) = self.load_of(self.find(&contact)?, bytes)?;
                if self.network.gateway().is_some() {
                    self.orders.push_back(Order::Send(ToNode::AskEstimate { to_home, bytes }));
                }
                answer(self.network.estimate(to_home, bytes))
            }
            Command::File { message } => answer(self.file(message)?),

            Command::Send { contact, label, content } => answer(self.send(&contact, label, &content)?),
            Command::TextDesks { label, words } => answer(self.text_desks(label, &words)?),
            Command::Call { label, words, with_name, position, details } => {
                answer(self.call(label, &words, with_name, position, details)?)
            }
            Command::ShareName { is_shared } => self.share_name(is_shared).map(done),
            Command::Queue { section, skip, only } => answer(self.queue(section, only, skip)?),
            Command::RankCalls { messages, rank } => self.rank_calls(&messages, rank).map(done),
            Command::NoteCall { message, text } => self.note_call(message, &text).map(done),
            Command::MarkCalls { messages, mark, take_over, seen } => {
                self.mark_calls(&messages, mark, take_over.then_some(seen.unwrap_or(i64::MAX))).map(done)
            }
            Command::SendCrew { message, crew, label } => answer(self.send_crew(message, &crew, label)?),
            Command::AnswerJob { message, is_done, words, label } => {
                answer(self.answer_job(message, is_done, &words, label)?)
            }
            Command::Calls { with_closed, after } => answer(store.calls_after(after, with_closed)?),
            Command::CallLog { skip } => answer(self.call_log(skip)?),
            Command::ShowCalls => self.show_calls().map(done),
            Command::Attend => self.attend().map(done),
            Command::Plot => answer(self.plot()?),
            Command::SendAgain { message } => answer(self.send_again(message)?),
            Command::Cancel { message } => answer(self.cancel(message)?),
            Command::Collect => answer(self.collect()),
            Command::UseHere => self.take_back_identity().map(done),

            Command::MarkRead { contact, revision, in_sight } => {
                let (known, in_sight) = (self.known(&contact)?, in_sight.unwrap_or([0, i64::MAX]));
                // A stranger's emergency may be for a desk whose plan doesn't list it yet.
                let closes = !self.is_desk()
                    && known.trust != Trust::Stranger
                    && party::of(&known.card.key) != Party::Caller;
                store.mark_read(&known.card.key, revision, in_sight, closes)?;
                self.take_opened_words().map(done)
            }
            Command::MarkHandled { contact, revision } => {
                let messages = store.open_at(&self.find(&contact)?.key, revision)?;
                self.mark_calls(&messages, Mark::Closed, None).map(done)
            }
            Command::SetHandled { message, is_handled } => self.set_handled(message, is_handled).map(done),
            Command::Clear { contact, revision } => {
                store.clear(&self.find(&contact)?.key, revision.unwrap_or(i64::MAX), self.is_desk())?;
                self.forget_erased_calls().map(done)
            }
            Command::Erase { message } => {
                store.erase(message, self.is_desk())?;
                self.forget_erased_calls().map(done)
            }
        }
    }
}

fn answer(value: impl Serialize) -> Result<Value, Problem> {
    serde_json::to_value(value).map_err(Problem::invalid)
}

fn done((): ()) -> Value {
    Value::Null
}
