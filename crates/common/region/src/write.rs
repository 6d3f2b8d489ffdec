//! Writes a region back as `region.toml`.

use std::time::Duration;

use toml::Value;

use crate::survey::REVOKED_LISTS;
use crate::{Antenna, Apart, Permit, Position, Premises, Sides, Survey};
use crate::{Band, Channel, Dialect, Link, Medium, Modem, Node, NodeId, NodeKind, Port, Region, Tuning};

/// The word for a meaning, in a table of words that has one for each.
pub fn word_for<T: PartialEq>(words: &[(&'static str, T)], meaning: T) -> &'static str {
    words.iter().find(|entry| entry.1 == meaning).map_or("", |entry| entry.0)
}

impl Region {
    /// [`Region::parse`] reads it back as the same region.
    pub fn to_toml(&self) -> String {
        Survey::from(self.clone()).to_toml()
    }
}

impl Survey {
    /// [`Survey::parse`] reads it back as the same survey.
    pub fn to_toml(&self) -> String {
        let region = &self.region;
        let mut out = Writer { region, text: String::new() };
        out.put("name", &*region.name);
        if let Some(origin) = region.origin.filter(|_| self.positions.is_empty()) {
            out.put("origin", format!("{}, {}", origin.latitude, origin.longitude));
        }
        if region.bars_walk_up_chat {
            out.put("walk_up_chat", false);
        }
        self.side_turns.inspect(|&is_on| out.put("side_turns", is_on));
        region.lifetime_days.inspect(|&days| out.put("lifetime_days", days));
        region.releases.key.inspect(|key| out.put("release_key", crate::Releases::key_text(key)));
        if !region.releases.switch.is_empty() {
            out.put("release_switch", hex::encode(&region.releases.switch));
        }
        for (list, role) in REVOKED_LISTS {
            let keys =
                Vec::from_iter(self.revoked.iter().filter(|it| it.0 == role).map(|it| hex::encode(it.1)));
            if !keys.is_empty() {
                out.put(list, keys);
            }
        }
        if let Some(treaties) = &region.treaties {
            out.put("code", treaties.code.to_string());
            out.put("refuge", Vec::from_iter(treaties.refuge.iter().map(|gateway| gateway.to_text())));
        }
        let first = self.premises.first().and_then(|site| site.antenna);
        let common = first.filter(|_| self.premises.iter().all(|site| site.antenna == first));
        out.antenna(common);
        for (index, node) in region.nodes.iter().enumerate() {
            let mut premises = self.premises[index];
            premises.antenna.take_if(|_| common.is_some());
            out.node(node, self.positions.get(index), self.residents[index], premises);
            region.supply(NodeId::at(index)).into_iter().for_each(|supply| out.supply(supply));
            if region.is_vehicle(NodeId::at(index)) {
                out.put("vehicle", true);
            }
            self.counties.get(index).inspect(|county| out.put("county", county.as_str()));
            if let Some(guest) = region.guest(NodeId::at(index)) {
                out.put("guest", guest.name.to_text());
                out.put("key", hex::encode(guest.key.0));
            }
            node.site.modems.iter().for_each(|modem| out.modem(modem));
        }
        region.links.iter().for_each(|link| out.link(link));
        region.channels.iter().for_each(|channel| out.channel(channel));
        let desks = region.desks.iter().map(|it| ("desk", it));
        for (table, desk) in desks.chain(region.post_offices.iter().map(|it| ("post_office", it))) {
            out.table(table);
            out.put("name", &*desk.name);
            out.put("key", desk.key_text());
            out.put("home", out.name_of(desk.home));
            self.cards.get(&desk.key).inspect(|card| out.put("card", card.as_str()));
        }
        for alerter in &region.alerters {
            out.table("alerter");
            out.put("name", &*alerter.name);
            out.put("key", alerter.key_text());
            self.cards.get(&alerter.key).inspect(|card| out.put("card", card.as_str()));
        }
        for poster in &region.notice_posters {
            out.table("notice_poster");
            out.put("name", &*poster.name);
            out.put("place", &*poster.place);
            out.put("key", poster.key_text());
        }
        for deputy in &region.deputies {
            out.table("deputy");
            out.put("name", &*deputy.name);
            out.put("key", deputy.key_text());
            out.number("until_s", deputy.until_s as f64);
        }
        for county in region.counties() {
            out.table("county");
            county.to_toml().into_iter().for_each(|(key, value)| out.put(key, value));
        }
        out.text
    }
}

struct Writer<'a> {
    region: &'a Region,
    text: String,
}

impl<'a> Writer<'a> {
    fn table(&mut self, name: &str) {
        self.text += &format!("\n[[{name}]]\n");
    }

    fn put(&mut self, key: &str, value: impl Into<Value>) {
        self.text += &format!("{key} = {}\n", value.into());
    }

    fn number(&mut self, key: &str, number: f64) {
        self.text += &format!("{key} = {number}\n");
    }

    fn seconds(&mut self, key: &str, span: Duration) {
        self.number(key, span.as_micros() as f64 / 1e6);
    }

    fn milliseconds(&mut self, key: &str, span: Duration) {
        self.number(key, span.as_micros() as f64 / 1e3);
    }

    fn name_of(&self, node: NodeId) -> &'a str {
        &self.region.node(node).name
    }

    fn node(&mut self, node: &Node, position: Option<&Position>, residents: Option<u32>, premises: Premises) {
        self.table("node");
        self.put("name", &*node.name);
        self.put("kind", word_for(&NodeKind::WORDS, node.kind));
        if let Some(position) = position {
            self.put("latitude", position.latitude);
            self.put("longitude", position.longitude);
        } else {
            self.put("x_km", node.x_km);
            self.put("y_km", node.y_km);
        }
        if let Some(residents) = residents {
            self.put("residents", residents);
        }
        if premises.is_dispatch {
            self.put("dispatch", true);
        }
        premises.height_m.into_iter().for_each(|metres| self.number("height_m", metres));
        premises.range_km.into_iter().for_each(|km| self.number("range_km", km));
        self.antenna(premises.antenna);
        for (key, permit) in
            [("adaptive_power", Permit::AdaptivePower), ("access_point", Permit::AccessPoint)]
        {
            if premises.permit >= permit {
                self.put(key, true);
            }
        }
        self.number("storage_mib", node.storage_bytes as f64 / f64::from(1 << 20));
        if node.revoked {
            self.put("revoked", true);
        }
        premises.revocation.into_iter().for_each(|number| self.put("revocation", number));
        let site = &node.site;
        if let Some(address) = &site.address {
            self.put("address", &**address);
        }
        for (key, socket) in [("listen", site.listen), ("apps", site.apps), ("status", site.status)] {
            if let Some(socket) = socket {
                self.put(key, socket.to_string());
            }
        }
    }

    fn antenna(&mut self, antenna: Option<Antenna>) {
        if let Some(Antenna { gain_dbi, cable_loss_db }) = antenna {
            self.number("antenna_dbi", gain_dbi);
            self.number("cable_loss_db", cable_loss_db);
        }
    }

    fn supply(&mut self, supply: &crate::Supply) {
        for (key, number) in
            [("battery_wh", supply.battery_wh), ("panel_w", supply.panel_w), ("load_w", supply.load_w)]
        {
            number.into_iter().for_each(|number| self.number(key, number));
        }
        if let Some(chemistry) = supply.chemistry {
            self.put("battery_type", word_for(&crate::supply::CHEMISTRIES, chemistry));
        }
        supply.meter.iter().for_each(|path| self.put("charge_from", path.as_str()));
    }

    fn modem(&mut self, modem: &Modem) {
        self.table("node.modem");
        self.put("channel", &*self.region.channels[modem.channel.index()].name);
        match &modem.port {
            Port::Serial { device, baud } => {
                self.put("device", &**device);
                self.put("baud", *baud);
            }
            Port::Tcp(address) => self.put("tcp", &**address),
            Port::Hat(hat) => self.put("hat", &**hat),
            Port::Spi(wiring) => {
                self.put("wiring", Value::try_from(wiring).expect("a table of plain values"))
            }
        }
        match modem.dialect {
            Dialect::Kiss => self.put("dialect", "kiss"),
            Dialect::KissAckmode => self.put("dialect", "kiss-ackmode"),
            Dialect::RNode(tuning) => {
                self.put("dialect", "rnode");
                self.tuning(tuning);
            }
            Dialect::OfChannel => {}
        }
    }

    fn tuning(&mut self, tuning: Tuning) {
        self.put("frequency_hz", tuning.frequency_hz);
        self.put("bandwidth_hz", tuning.bandwidth_hz);
        self.put("spreading_factor", tuning.spreading_factor);
        self.put("coding_rate", tuning.coding_rate);
        self.put("power_dbm", tuning.power_dbm);
    }

    fn sides(&mut self, sides: &Sides) {
        self.put("quickest_spreading_factor", sides.quickest_factor);
        if !sides.frequencies_hz.is_empty() {
            self.put("side_frequencies_hz", sides.frequencies_hz.clone());
        }
        if let Some(Apart { band, power_dbm, duty }) = sides.apart {
            self.put("side_band", word_for(&Band::WORDS, band));
            self.put("side_power_dbm", power_dbm);
            self.put("side_duty", duty);
        }
    }

    fn link(&mut self, link: &Link) {
        self.table("link");
        self.put("name", &*link.name);
        self.put("a", self.name_of(link.a));
        self.put("b", self.name_of(link.b));
        self.put("carrier", word_for(&Medium::WORDS, link.medium));
        self.number("rate_bps", link.rate_bps as f64);
        self.milliseconds("delay_ms", link.delay);
        self.put("loss", link.loss);
        if let Some(window) = link.window {
            self.seconds("every_s", window.every);
            self.seconds("for_s", window.open);
            self.seconds("offset_s", window.offset);
        }
    }

    fn channel(&mut self, channel: &Channel) {
        self.table("channel");
        self.put("name", &*channel.name);
        if let Some(kind) = channel.radio.modem {
            self.put("modem", kind.word());
        }
        if let Some(band) = channel.radio.band {
            self.put("band", word_for(&Band::WORDS, band));
        }
        if let Some(slot) = channel.radio.slot {
            self.milliseconds("slot_ms", slot);
        }
        if let Some(tuning) = channel.lora() {
            self.tuning(tuning);
        } else {
            self.put("rate_bps", channel.rate_bps);
            self.milliseconds("overhead_ms", channel.overhead);
        }
        channel.sides().into_iter().for_each(|sides| self.sides(sides));
        self.number("frame_bytes", channel.frame_bytes as f64);
        self.put("loss", channel.loss);
        self.put("burst", channel.burst);
        self.put("duty", channel.duty);
        self.seconds("duty_window_s", channel.duty_window);
        if let Some(range_km) = channel.range_km {
            self.put("range_km", range_km);
        }
        self.put("members", channel.members.iter().map(|&node| self.name_of(node)).collect::<Vec<_>>());
    }
}
