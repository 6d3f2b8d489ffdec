//! The apps that carry postcards to email and SMS.

use anyhow::{Context, ensure};
use harbor_client::PrintedCard;
use harbor_region::Desk;
use harbor_region::input::Names;

use super::{RegionFile, put};

const TABLE: &str = "post_office";

impl RegionFile<'_> {
    /// One of this name gets the card. Returns whether it is new.
    pub fn set_post_office(
        &mut self,
        name: &str,
        PrintedCard { card, .. }: PrintedCard,
    ) -> anyhow::Result<bool> {
        let office = Desk { name: name.trim().into(), key: card.key.0, home: card.home };
        ensure!(
            self.region.desks.iter().all(|it| it.key != office.key),
            "that is a desk's card, and nobody would see its calls"
        );
        let home = self
            .region
            .nodes
            .get(card.home.index())
            .context("the card's home is not a node of this region")?;
        let (home, old) = (home.name.clone(), self.post_office_names().get(name));
        let table = self.table(TABLE, old, &office.name)?;
        put(table, "key", office.key_text());
        put(table, "home", home);
        Ok(old.is_none())
    }

    pub fn remove_post_office(&mut self, name: &str) -> anyhow::Result<()> {
        let index = self.post_office_names().find(name).map_err(anyhow::Error::msg)?;
        self.tables(TABLE).remove(index);
        self.region.post_offices.remove(index);
        Ok(())
    }

    fn post_office_names(&self) -> Names {
        Names::of("post office", self.region.post_offices.iter().map(|it| &*it.name))
    }
}
