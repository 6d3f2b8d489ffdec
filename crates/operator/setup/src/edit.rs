//! Changes the region file itself, and keeps its comments and layout.

mod notice_posters;
mod post_offices;
mod treaties;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use harbor_client::PrintedCard;
use harbor_region::input::{self, Names, quoted, same_word};
use harbor_region::{Alerter, Deputy, Desk, LARGEST_REGION_MIB, OperatorId, Plan, Position, Region, Survey};
use toml_edit::{ArrayOfTables, DocumentMut, Item, Table, Value};

pub struct RegionFile<'a> {
    path: &'a Path,
    region: Region,
    document: DocumentMut,
    has_crlf: bool,
}

impl<'a> RegionFile<'a> {
    pub fn open(path: &'a Path) -> anyhow::Result<Self> {
        let text = input::load(path, LARGEST_REGION_MIB, |text| Ok(input::plain_spaces(text).into_owned()))?;
        let region = Region::parse(&text).map_err(|error| error.in_file(path))?;
        Ok(Self {
            path,
            region,
            document: text.replace("\r\n", "\n").parse()?,
            has_crlf: text.contains("\r\n"),
        })
    }

    /// A desk of this name gets the card's key and home. Returns whether the desk is new.
    pub fn set_desk(&mut self, name: &str, printed: PrintedCard) -> anyhow::Result<bool> {
        let card = printed.card;
        let home = self
            .region
            .nodes
            .get(card.home.index())
            .context("the card's home is not a node of this region")?;
        let desk = Desk { name: name.trim().to_owned(), key: card.key.0, home: card.home };
        let (home, old) = (home.name.clone(), self.desk_names().get(name));
        let table = self.table("desk", old, &desk.name)?;
        put(table, "key", desk.key_text());
        put(table, "home", home);
        put(table, "card", printed.to_string());
        self.set_revoked("revoked_desks", &desk.key_text(), false);
        Ok(old.is_none())
    }

    /// Returns the others who are still listed with its key.
    pub fn remove_desk(&mut self, name: &str) -> anyhow::Result<Vec<String>> {
        let index = self.desk_names().find(name).map_err(anyhow::Error::msg)?;
        self.tables("desk").remove(index);
        let gone = self.region.desks.remove(index);
        let is_unused = self.region.desks.iter().all(|other| other.key != gone.key);
        self.set_revoked("revoked_desks", &gone.key_text(), is_unused);
        Ok(self.holders_of(&gone.key))
    }

    /// An alerter of this name gets the card's key. Returns whether the alerter is new.
    pub fn set_alerter(&mut self, name: &str, printed: PrintedCard) -> anyhow::Result<bool> {
        let alerter = Alerter { name: name.trim().to_owned(), key: printed.card.key.0 };
        let old = self.alerter_names().get(name);
        let table = self.table("alerter", old, &alerter.name)?;
        put(table, "key", alerter.key_text());
        put(table, "card", printed.to_string());
        self.set_revoked("revoked_alerters", &alerter.key_text(), false);
        Ok(old.is_none())
    }

    /// Returns the others who are still listed with its key.
    pub fn remove_alerter(&mut self, name: &str) -> anyhow::Result<Vec<String>> {
        let index = self.alerter_names().find(name).map_err(anyhow::Error::msg)?;
        self.tables("alerter").remove(index);
        let gone = self.region.alerters.remove(index);
        let is_unused = self.region.alerters.iter().all(|other| other.key != gone.key);
        self.set_revoked("revoked_alerters", &gone.key_text(), is_unused);
        Ok(self.holders_of(&gone.key))
    }

    /// A deputy of this name gets the new key, which voids the old one.
    pub fn set_deputy(&mut self, deputy: &Deputy) -> anyhow::Result<()> {
        let old = Names::of("deputy", self.region.deputies.iter().map(|it| &*it.name)).get(&deputy.name);
        let table = self.table("deputy", old, &deputy.name)?;
        put(table, "key", deputy.key_text());
        put(table, "until_s", i64::try_from(deputy.until_s)?);
        Ok(())
    }

    pub fn release_key(&self) -> Option<[u8; 32]> {
        self.region.releases.key
    }

    pub fn set_release_key(&mut self, key: &[u8; 32]) {
        put(&mut self.document, "release_key", harbor_region::Releases::key_text(key));
    }

    /// Lists the nodes and links that deputies have added to this plan, unless the file has them. Returns the links' names.
    pub fn take_in_additions(&mut self, plan: &Plan) -> anyhow::Result<Vec<String>> {
        let (theirs, mut taken) = (Survey::of_plan(plan).to_toml().parse::<DocumentMut>()?, Vec::new());
        let is_on_earth =
            Survey::parse(&self.document.to_string())?.positions.len() == self.region.nodes.len();
        for (link, _) in plan.additions() {
            for end in [link.a, link.b] {
                let node = plan.region.node(end);
                if let Some(ours) = self.region.nodes.get(end.index()) {
                    ensure!(
                        ours.name == node.name,
                        "a deputy has added {} in the place of your node {}; move yours to the end of the list, by hand",
                        quoted(&node.name),
                        quoted(&ours.name)
                    );
                    continue;
                }
                let mut table = copy_of(&theirs, "node", &node.name)?;
                if let Some(origin) = plan.region.origin.filter(|_| is_on_earth) {
                    let Position { latitude, longitude } = origin.at([node.x_km, node.y_km]).rounded();
                    table.retain(|key, _| !key.ends_with("_km"));
                    table.extend([("latitude", latitude), ("longitude", longitude)]);
                } else {
                    table.retain(|key, _| !["latitude", "longitude"].contains(&key));
                    table.extend([("x_km", node.x_km), ("y_km", node.y_km)]);
                }
                self.tables("node").push(table);
                self.region.nodes.push(node.clone());
            }
            if self.region.links.iter().all(|ours| ours.name != link.name) {
                self.tables("link").push(copy_of(&theirs, "link", &link.name)?);
                taken.push(link.name.clone());
            }
        }
        Ok(taken)
    }

    pub fn revoke(&mut self, name: &str) -> anyhow::Result<()> {
        let names = Names::of("node", self.region.nodes.iter().map(|node| &*node.name));
        let index = names.find(name).map_err(anyhow::Error::msg)?;
        let table = self.tables("node").get_mut(index).context("the node has no table")?;
        put(table, "revoked", true);
        put(table, "revocation", i64::from(getrandom::u32().map_err(anyhow::Error::msg)?));
        Ok(())
    }

    /// Fails for a desk or alerter whose app belongs to another region, and so could never attach. The file can't tell
    /// by itself, as it doesn't know its region's key. It also fails for a desk whose home is not its app's.
    pub fn check_cards(mut self, founder: &OperatorId) -> anyhow::Result<()> {
        let region = self.region.clone();
        let desks = Vec::from_iter(region.desks.iter().map(|desk| (&desk.name, desk.key)));
        let alerters = Vec::from_iter(region.alerters.iter().map(|alerter| (&alerter.name, alerter.key)));
        for (kind, listed) in [("desk", desks), ("alerter", alerters)] {
            for ((name, key), table) in listed.into_iter().zip(self.tables(kind).iter()) {
                let card = table.get(&as_typed(table, "card")).and_then(Item::as_str);
                // A key that was changed by hand has left its card behind.
                let card =
                    card.and_then(|text| text.parse::<PrintedCard>().ok()).filter(|it| it.card.key.0 == key);
                ensure!(
                    card.is_none_or(|card| card.is_of(founder, &region)),
                    "the card of the {kind} {} is from another region; make its app's folder with this region's \
                     plan, and list the new card. If you are founding the region anew, delete each `card` line instead, \
                     as the keys stay good",
                    quoted(name)
                );
                let listed = region.desks.iter().find(|desk| kind == "desk" && desk.name == *name);
                if let Some((desk, card)) = listed.zip(card).filter(|(desk, it)| desk.home != it.card.home) {
                    let [ours, theirs] =
                        [desk.home, card.card.home].map(|home| quoted(&region.node(home).name));
                    bail!(
                        "the desk {} has the home {ours}, but its card has {theirs}, so no call would reach it; \
                         put {theirs} back, which works at any gateway, or list a new identity whose home is {ours}",
                        quoted(name)
                    );
                }
            }
        }
        Ok(())
    }

    /// Replaces the file whole or not at all, as UTF-8, and only with one that still reads.
    pub fn save(self) -> anyhow::Result<()> {
        let text = self.document.to_string();
        Region::parse(&text).map_err(|error| anyhow::anyhow!("{}; the file is unchanged", error.cause))?;
        let (path, shown) = (self.path.canonicalize()?, quoted(&self.path.to_string_lossy()));
        let permissions = fs::metadata(&path)?.permissions();
        ensure!(!permissions.readonly(), "{shown} is read-only");
        let text = if self.has_crlf { text.replace('\n', "\r\n") } else { text };
        harbor_lasting::replace(&path, permissions.mode(), text.as_bytes())
            .with_context(|| format!("cannot write {shown}"))
    }

    /// Puts a key on a list of those that `sign` voids, or takes it off.
    fn set_revoked(&mut self, list: &str, key: &str, is_revoked: bool) {
        let list = as_typed(&self.document, list);
        let mut keys = match self.document.get(&list).and_then(Item::as_value) {
            Some(Value::Array(keys)) => keys.clone(),
            lone => lone.into_iter().collect(),
        };
        let digits = |key: &str| key.trim().split('-').next().map(str::to_lowercase);
        keys.retain(|other| other.as_str().and_then(digits) != digits(key));
        if is_revoked {
            keys.push(key);
        }
        match keys.is_empty() {
            true => drop(self.document.remove(&list)),
            false => put(&mut self.document, &list, keys),
        }
    }

    fn holders_of(&self, key: &[u8; 32]) -> Vec<String> {
        let plan = Plan::unkeyed(self.region.clone());
        plan.trusted().filter(|holder| holder.key == key).map(|holder| holder.to_string()).collect()
    }

    fn desk_names(&self) -> Names {
        Names::of("desk", self.region.desks.iter().map(|desk| &*desk.name))
    }

    fn alerter_names(&self) -> Names {
        Names::of("alerter", self.region.alerters.iter().map(|alerter| &*alerter.name))
    }

    /// The table at a place in a list, or else a new one at its end.
    fn table(&mut self, key: &str, place: Option<usize>, name: &str) -> anyhow::Result<&mut Table> {
        let tables = self.tables(key);
        if place.is_none() {
            tables.push(Table::from_iter([("name", name)]));
        }
        tables.get_mut(place.unwrap_or(tables.len() - 1)).with_context(|| format!("the {key} has no table"))
    }

    fn tables(&mut self, key: &str) -> &mut ArrayOfTables {
        tables_in(&mut self.document, key)
    }
}

fn copy_of(document: &DocumentMut, list: &str, name: &str) -> anyhow::Result<Table> {
    let mut tables = document.get(list).and_then(Item::as_array_of_tables).into_iter().flatten();
    let table = tables.find(|table| table.get("name").and_then(Item::as_str) == Some(name));
    let table = table.with_context(|| format!("the plan has no {list} {}", quoted(name)))?;
    Ok(table.iter().map(|(key, item)| (key, item.clone())).collect())
}

/// A list that was typed inline, or as a lone table, is rewritten in the usual form.
fn tables_in<'a>(table: &'a mut Table, key: &str) -> &'a mut ArrayOfTables {
    let key = as_typed(table, key);
    let item = &mut table[&key];
    let tables = std::mem::take(item).into_array_of_tables();
    *item = Item::ArrayOfTables(tables.unwrap_or_else(|lone| lone.into_table().into_iter().collect()));
    item.as_array_of_tables_mut().expect("it was just made one")
}

fn as_typed(table: &Table, key: &str) -> String {
    table.iter().map(|entry| entry.0).find(|typed| same_word(typed, key)).unwrap_or(key).to_owned()
}

/// A comment at the end of the line stays.
fn put(table: &mut Table, key: &str, value: impl Into<Value>) {
    let (key, mut value) = (as_typed(table, key), value.into());
    if let Some(old) = table.get(&key).and_then(Item::as_value) {
        value.decor_mut().clone_from(old.decor());
    }
    table[&key] = Item::Value(value);
}
