//! What one member's app says to another's. It is a part of a message in their own conversation, which proves who said it.

use harbor_region::CountyCode;
use serde::{Deserialize, Serialize};

use super::list::{Digest, Piece, Summary};
use crate::{Body, GroupId, InGroup, Part, wire};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Said {
    pub group: GroupId,
    /// Of the sender's list.
    pub digest: Digest,
    pub word: Word,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Word {
    /// The rest of the message is for the group.
    Post,
    /// I have done this, and am telling every member.
    Change(Piece),
    /// I have added you, and this is the list. If the group is new, every member gets the same one.
    Invitation { piece: Piece, is_new: bool },
    /// Ask me, if your list is another.
    Probe,
    /// My list is from a backup, so probe me.
    Query,
    /// Send me what this lacks. Unless it is a reply to your own, ask me in turn for what you lack.
    Pull { summary: Summary, is_reply: bool },
    /// What your summary lacked. It is only a part, and so brings nobody in who has left since.
    Answer(Piece),
    /// You are not on my list, which has this turn for you.
    Unlisted(u64),
    /// I am not in the group, and this is my turn.
    Absent(u64),
    /// A probe, from someone whom a member doesn't list. That may hold for you too, so probe everyone.
    Warning,
    /// You are on my list and may not know it, so this is all of it.
    List(Piece),
}

impl Word {
    /// Its sender has made the changes that it brings.
    pub fn is_first_hand(&self) -> bool {
        matches!(self, Self::Change(_) | Self::Invitation { .. })
    }
}

impl Said {
    pub fn of(body: &Body) -> Option<Self> {
        body.parts().ok()?.into_iter().find_map(|part| match part {
            Part::Group(bytes) => wire::decode(&bytes).ok(),
            _ => None,
        })
    }

    pub fn piece_mut(&mut self) -> Option<&mut Piece> {
        match &mut self.word {
            Word::Change(piece)
            | Word::Invitation { piece, .. }
            | Word::Answer(piece)
            | Word::List(piece) => Some(piece),
            _ => None,
        }
    }

    /// An entry that was made before its county had a treaty names no county, and so means its sender's.
    pub fn name_homes_in(&mut self, county: CountyCode) {
        if let Some(piece) = self.piece_mut() {
            for card in piece.entries.iter_mut().map(|entry| &mut entry.member.card) {
                card.home = card.home.in_county(county);
            }
        }
    }

    pub fn on(&self, body: Body) -> Body {
        body.with(Part::Group(wire::encode(self)))
    }
}

impl Body {
    pub fn in_group(&self) -> Option<InGroup> {
        let Said { group, word, .. } = Said::of(self)?;
        Some(if word == Word::Post { InGroup::Post(group) } else { InGroup::Upkeep(group) })
    }
}
