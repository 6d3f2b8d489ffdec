//! Four neighbours, and what they do and see.

use harbor_client::PrintedCard;
use harbor_engine::api::{Command, Content, Conversation, Item, Label, Message, Problem, Relative, State};
use harbor_region::NodeId;

use crate::county::{County, HILL, QUAY, REGION};

pub const ANA: usize = 0;
pub const BEN: usize = 1;
pub const CAI: usize = 2;
pub const EVE: usize = 3;

pub const SAFE: Item = check_in(false, false);
pub const NEED: Item = check_in(true, false);
pub const NO_NEED: Item = check_in(false, true);

const SNAPSHOT_TABLES: [&str; 3] = ["record", "contact", "message"];

const fn check_in(needs_supplies: bool, replaces_need: bool) -> Item {
    Item::CheckIn { needs_supplies, people: None, replaces_need, repeats: None }
}

/// Nobody lives at the hall, and nobody has a contact yet.
pub fn street() -> County {
    let mut county = County::new(REGION);
    for (name, home) in [("Ana", QUAY), ("Ben", HILL), ("Cai", QUAY), ("Eve", QUAY)] {
        county.settle(name, home);
    }
    county.begin();
    county
}

impl County {
    pub fn key_of(&mut self, who: usize) -> String {
        self.engine(who).status().me.as_ref().unwrap().key.clone()
    }

    pub fn card_of(&mut self, who: usize) -> String {
        self.engine(who).status().me.as_ref().unwrap().card.clone()
    }

    /// Anyone who has a card can make this of it.
    pub fn altered_card(&mut self, who: usize, home: usize, is_walk_up: bool) -> String {
        let mut card = self.card_of(who).rsplit(' ').next().unwrap().parse::<PrintedCard>().unwrap().card;
        card.home = NodeId::at(home);
        let printed = PrintedCard::new(card, is_walk_up, &self.operator.id(), &self.plan.region);
        format!("{} {printed}", self.apps[who].name)
    }

    pub fn add_card(&mut self, who: usize, card: String) -> Conversation {
        let added = self.ask(who, Command::AddContact { card, name: String::new(), replace: true }).unwrap();
        self.run_s(1);
        added
    }

    pub fn know(&mut self, who: usize, others: &[usize]) {
        for &other in others {
            let card = self.card_of(other);
            self.add_card(who, card);
        }
    }

    pub fn look_at(&mut self, who: usize, contact: &str) -> Conversation {
        self.ask(who, Command::Open { contact: contact.into() }).unwrap()
    }

    pub fn lines_with(&mut self, who: usize, contact: &str) -> Vec<Message> {
        self.ask(who, Command::Messages { contact: contact.into(), before: None }).unwrap()
    }

    /// Every text that has come, from anyone.
    pub fn has_read(&mut self, who: usize) -> Vec<String> {
        let (mut texts, mut after) = (Vec::new(), 0);
        loop {
            let page: Vec<Message> = self.ask(who, Command::Changes { contact: None, after }).unwrap();
            let Some(last) = page.last() else { return texts };
            after = last.revision;
            texts.extend(page.into_iter().filter(|it| it.state == State::Received).filter_map(|it| it.text));
        }
    }

    pub fn try_send(&mut self, who: usize, contact: &str, content: Content) -> Result<Message, Problem> {
        let sent = self.ask(who, Command::Send { contact: contact.into(), label: Label::random(), content });
        self.run_s(1);
        sent
    }

    pub fn send_item(&mut self, who: usize, contact: &str, item: Item, words: &str) -> Message {
        self.try_send(who, contact, Content::Item { item, words: words.into() }).unwrap()
    }

    pub fn stop_sending(&mut self, who: usize, message: i64) {
        self.ask::<Message>(who, Command::Cancel { message }).unwrap();
        self.run_s(1);
    }

    /// Returns its key.
    pub fn make_group(&mut self, who: usize, name: &str, members: &[&str]) -> String {
        let members = members.iter().map(|&it| it.into()).collect();
        let make = Command::MakeGroup { label: Label::random(), name: name.into(), members };
        let group: Conversation = self.ask(who, make).unwrap();
        self.run_s(10);
        group.key
    }

    pub fn edit_group(&mut self, who: usize, group: &str, name: Option<&str>, [add, remove]: [&[&str]; 2]) {
        let [add, remove] = [add, remove].map(|all| all.iter().map(|&it| it.into()).collect());
        let edit = Command::EditGroup { group: group.into(), name: name.map(Into::into), add, remove };
        self.ask::<Conversation>(who, edit).unwrap();
        self.run_s(10);
    }

    /// It stops the app, as does the next.
    pub fn take_snapshot(&mut self, who: usize) {
        self.stop(who);
        for it in SNAPSHOT_TABLES {
            self.run_sql(who, &format!("CREATE TEMP TABLE old_{it} AS SELECT * FROM {it}"));
        }
    }

    /// The app has no sign of it.
    pub fn put_back(&mut self, who: usize) {
        self.stop(who);
        self.run_sql(who, "PRAGMA foreign_keys = OFF");
        for it in SNAPSHOT_TABLES {
            self.run_sql(who, &format!("DELETE FROM {it}; INSERT INTO {it} SELECT * FROM old_{it}"));
        }
    }

    pub fn relative(&mut self, who: usize, name: &str) -> Relative {
        let all: Vec<Relative> = self.ask(who, Command::Family).unwrap();
        all.into_iter().find(|it| it.conversation.name == name).unwrap()
    }
}
