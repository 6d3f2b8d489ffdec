//! Writes a treaty into the region file.

use anyhow::Context;
use harbor_region::{Node, Region, Survey};
use toml_edit::{DocumentMut, Item, Table};

use super::{RegionFile, put, tables_in};

/// A position that has been to the file and back may differ by this much.
const SAME_KM: f64 = 0.001;

impl RegionFile<'_> {
    /// Rewrites only what a treaty has changed: guests, the border's links, channels and modems, and the counties' rows.
    pub fn set_treaties(&mut self, mut survey: Survey, new: Region) -> anyhow::Result<()> {
        let old = std::mem::replace(&mut survey.region, new.clone());
        survey.residents.resize(new.nodes.len(), None);
        survey.premises.resize(new.nodes.len(), Default::default());
        if let Some(&origin) = survey.positions.first() {
            survey.positions = new.nodes.iter().map(|node| origin.at([node.x_km, node.y_km])).collect();
        }
        let mut written: DocumentMut = survey.to_toml().parse()?;
        for key in ["code", "refuge"] {
            written
                .get(key)
                .and_then(Item::as_value)
                .into_iter()
                .for_each(|it| put(&mut self.document, key, it));
        }
        let mut fresh = |list, index| {
            tables_in(&mut written, list).get(index).map(unplaced).context("a table is missing")
        };

        for (id, node) in new.node_ids().zip(&new.nodes) {
            let (mut table, before) = (fresh("node", id.index())?, old.nodes.get(id.index()));
            let is_same = |it: &Node| {
                (it.x_km - node.x_km).hypot(it.y_km - node.y_km) < SAME_KM
                    && *node == Node { x_km: node.x_km, y_km: node.y_km, ..it.clone() }
            };
            if before.is_some_and(is_same) && old.guest(id) == new.guest(id) {
                continue;
            }
            match before.filter(|_| !new.is_guest(id)) {
                Some(before) => {
                    let own = self.table("node", Some(id.index()), &node.name)?;
                    let added = tables_in(&mut table, "modem").iter().skip(before.site.modems.len());
                    tables_in(own, "modem").extend(added.cloned());
                }
                None => self.replace("node", id.index(), table),
            }
        }
        for index in old.links.len()..new.links.len() {
            self.replace("link", index, fresh("link", index)?);
        }
        for index in
            (0..new.channels.len()).filter(|&index| old.channels.get(index) != new.channels.get(index))
        {
            let (table, members) = (fresh("channel", index)?, new.channels[index].members.clone());
            let has_only_grown = old
                .channels
                .get(index)
                .is_some_and(|it| harbor_region::Channel { members, ..it.clone() } == new.channels[index]);
            match table["members"].as_value().filter(|_| has_only_grown) {
                Some(members) => put(self.table("channel", Some(index), "")?, "members", members),
                None => self.replace("channel", index, table),
            }
        }
        self.tables("county").clear();
        for index in 0..new.counties().len() {
            self.replace("county", index, fresh("county", index)?);
        }
        self.region = new;
        Ok(())
    }

    /// The table keeps its place in the file, and the comments above it.
    fn replace(&mut self, list: &str, index: usize, table: Table) {
        match self.tables(list).get_mut(index) {
            Some(old) => {
                old.clear();
                old.extend(table);
            }
            None => self.tables(list).push(table),
        }
    }

    /// As the file would be read if it were saved now.
    pub fn survey(&self) -> anyhow::Result<Survey> {
        Survey::parse(&self.document.to_string())
            .map_err(|error| anyhow::anyhow!("{}; the file is unchanged", error.cause))
    }
}

/// A copy that has forgotten where it stood in its own document.
fn unplaced(table: &Table) -> Table {
    let copy = |item: &Item| match item.as_array_of_tables() {
        Some(tables) => Item::ArrayOfTables(tables.iter().map(unplaced).collect()),
        None => item.clone(),
    };
    table.iter().map(|(key, item)| (key, copy(item))).collect()
}
