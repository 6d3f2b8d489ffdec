//! What a way out of the region must do.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Email,
    Text,
}

impl Kind {
    pub const ALL: [Self; 2] = [Self::Email, Self::Text];

    pub fn of(address: &str) -> Self {
        if address.contains('@') { Self::Email } else { Self::Text }
    }

    pub fn name(self) -> &'static str {
        ["email", "text"][self as usize]
    }
}

/// A text has no sender's name or subject.
pub struct Letter {
    /// The same for each try, and at each office.
    pub token: String,
    pub to: String,
    pub sender_name: String,
    pub subject: String,
    pub body: String,
    /// The office wrote it, and no resident.
    pub is_automatic: bool,
}

pub enum Failure {
    /// This letter will never be taken.
    Refused(String),
    /// It may be taken later, and others now.
    Deferred(String),
    Down(String),
}

#[derive(Clone, Debug, Default)]
pub struct Arrival {
    /// The same at each office that gets it.
    pub number: u64,
    pub from: String,
    /// When this office first had it.
    pub at_s: i64,
    pub subject: String,
    pub words: String,
    /// It had a file too.
    pub is_partial: bool,
    /// Of the postcards that it names, the likeliest first.
    pub tokens: Vec<String>,
    pub is_bounce: bool,
    pub is_automatic: bool,
}

pub trait Way: Send {
    fn send(&mut self, letter: &Letter) -> Result<(), Failure>;
    /// All that has come and is not finished, the oldest first. It comes again after a restart.
    fn arrivals(&mut self) -> anyhow::Result<Vec<Arrival>>;
    fn finish(&mut self, number: u64) -> anyhow::Result<()>;
}
