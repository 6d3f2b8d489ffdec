//! What offices tell each other, by ordinary sealed mail, so that any can take over from another.

use harbor_desktop::api::{Content, Fate, Message};
use serde::{Deserialize, Serialize};

use super::Office;
use crate::ledger::Postcard;
use crate::way::Kind;

/// It is the first line of a text. The rest is the words of a postcard that its office could not send.
#[derive(Serialize, Deserialize)]
enum News {
    #[serde(rename = "postcard 1")]
    Postcard(Postcard),
    #[serde(rename = "wish 1")]
    Wish { address: String, is_stop: bool, at_s: i64 },
}

impl Office {
    pub(super) fn peers(&self) -> Vec<String> {
        let is_other = |key: &&String| self.session.me().is_ok_and(|me| me.key != **key);
        self.session.status().post_offices.iter().filter(is_other).cloned().collect()
    }

    pub(super) fn share(&mut self, postcard: &Postcard) -> anyhow::Result<()> {
        let words = self
            .ledger
            .rows::<(String,)>("SELECT words FROM outbox WHERE token = ?", [&postcard.token])?
            .pop();
        self.spread(&News::Postcard(postcard.clone()), &words.unwrap_or_default().0)
    }

    pub(super) fn share_wish(&mut self, address: &str, is_stop: bool, at_s: i64) -> anyhow::Result<()> {
        self.spread(&News::Wish { address: address.into(), is_stop, at_s }, "")
    }

    fn spread(&mut self, news: &News, words: &str) -> anyhow::Result<()> {
        let text = format!("{}\n{words}", serde_json::to_string(news)?);
        self.peers()
            .iter()
            .try_for_each(|peer| self.write(peer, &[peer, &text], Content::Text(text.clone())).map(drop))
    }

    /// False if it is no news, as when one owner writes to another.
    pub(super) fn take_news(&mut self, line: &Message) -> anyhow::Result<bool> {
        let Some((head, words)) = line.text.as_deref().and_then(|it| it.split_once('\n')) else {
            return Ok(false);
        };
        match serde_json::from_str(head) {
            Ok(News::Wish { address, is_stop, at_s }) => self.ledger.note_wish(&address, is_stop, at_s)?,
            Ok(News::Postcard(theirs)) => {
                self.ledger.at_once(|| self.borrow(Postcard { is_borrowed: true, ..theirs }, words))?
            }
            Err(_) => return Ok(false),
        }
        Ok(true)
    }

    fn borrow(&self, theirs: Postcard, words: &str) -> anyhow::Result<()> {
        let known = self.ledger.postcard(&theirs.token)?;
        match (known, theirs.fate) {
            // What one office can't send, another still may.
            (Some(_), Some(Fate::NoWay) | None) => Ok(()),
            (Some(ours), fate) if ours.fate >= fate => Ok(()),
            (ours, Some(_)) => self.ledger.keep(&theirs, ours.is_some_and(|it| !it.is_borrowed), false),
            (None, None) if self.outlets[Kind::of(&theirs.address) as usize].is_none() => Ok(()),
            (None, None) => self.admit(&theirs, words).map(drop),
        }
    }
}
