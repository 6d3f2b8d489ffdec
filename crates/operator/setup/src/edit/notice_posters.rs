//! Those who may post notices for one place.

use harbor_client::PrintedCard;
use harbor_region::NoticePoster;
use harbor_region::input::Names;

use super::{RegionFile, put};

const TABLE: &str = "notice_poster";

impl RegionFile<'_> {
    /// One of this name gets the card's key and the place. Returns whether she is new.
    pub fn set_notice_poster(&mut self, name: &str, card: PrintedCard, place: &str) -> anyhow::Result<bool> {
        let poster =
            NoticePoster { name: name.trim().into(), key: card.card.key.0, place: place.trim().into() };
        let old = self.notice_poster_names().get(name);
        let table = self.table(TABLE, old, &poster.name)?;
        put(table, "place", &*poster.place);
        put(table, "key", poster.key_text());
        Ok(old.is_none())
    }

    pub fn remove_notice_poster(&mut self, name: &str) -> anyhow::Result<()> {
        let index = self.notice_poster_names().find(name).map_err(anyhow::Error::msg)?;
        self.tables(TABLE).remove(index);
        self.region.notice_posters.remove(index);
        Ok(())
    }

    fn notice_poster_names(&self) -> Names {
        Names::of("notice poster", self.region.notice_posters.iter().map(|it| &*it.name))
    }
}
