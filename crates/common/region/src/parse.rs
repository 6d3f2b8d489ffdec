//! Reads `region.toml`. Every limit on a region is stated here, in `parse_radio` or in `survey`.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::Path;

use crate::deputy::{Deputy, MOST_DEPUTIES};
use crate::input::{Fields, FileError, Names, Value};
use crate::notice_poster::{MOST_NOTICE_POSTERS, NoticePoster};
use crate::parse_radio::{channel, modem};
use crate::{Alerter, MOST_COUNTIES, Position, Survey, Treaties, desk_key};
use crate::{
    Band, Channel, ChannelId, Desk, Link, Medium, Node, NodeId, NodeKind, Region, Site, Supply, Window,
};

/// Nodes, links and channels are numbered in 16 bits.
pub(crate) const MOST_NUMBERED: usize = 65_000;
const MOST_DESKS: usize = 1000;
/// Each has a share of the air and of every node's store.
const MOST_ALERTERS: usize = 100;
/// Each tells all the others of every postcard.
const MOST_POST_OFFICES: usize = 4;
const LIFETIME_DAYS: RangeInclusive<u64> = 1..=30;
/// Wider than any map grid's coordinates.
pub(crate) const FARTHEST_KM: f64 = 100_000.0;

impl Region {
    pub fn load(path: &Path) -> Result<Self, FileError> {
        Ok(Survey::load(path)?.region)
    }

    pub fn parse(text: &str) -> Result<Self, FileError> {
        Ok(Survey::parse(text)?.region)
    }

    pub(crate) fn read(root: &Value) -> Result<Self, FileError> {
        let file = root.fields()?.only(&[
            "name",
            "band",
            "node",
            "link",
            "channel",
            "desk",
            "alerter",
            "notice_poster",
            "post_office",
            "deputy",
            "release_key",
            "release_switch",
            "origin",
            "walk_up_chat",
            "side_turns",
            "lifetime_days",
            "antenna_dbi",
            "cable_loss_db",
            "adaptive_power",
            "access_point",
            "battery_wh",
            "battery_type",
            "panel_w",
            "load_w",
            "charge_from",
            "revoked_desks",
            "revoked_alerters",
            "code",
            "refuge",
            "county",
        ])?;
        for list in
            ["node", "link", "channel", "desk", "alerter", "notice_poster", "post_office", "deputy", "county"]
        {
            file.each(list, refuse_keys_of_the_top)?;
        }
        let node_names = names_in(file, "node", MOST_NUMBERED)?;
        let channel_names = names_in(file, "channel", MOST_NUMBERED)?;
        names_in(file, "link", MOST_NUMBERED)?;
        names_in(file, "desk", MOST_DESKS)?;
        names_in(file, "county", MOST_COUNTIES)?;
        names_in(file, "alerter", MOST_ALERTERS)?;
        names_in(file, "notice_poster", MOST_NOTICE_POSTERS)?;
        names_in(file, "post_office", MOST_POST_OFFICES)?;
        names_in(file, "deputy", MOST_DEPUTIES)?;

        let band = file.optional("band", |value| value.word(&Band::WORDS))?;
        let channels = file.each("channel", |table| channel(table, &node_names, band))?;
        let mut ids = (0..).map(NodeId);
        let nodes = file.each("node", |table| {
            let id = ids.next();
            node(table, &channels, |name| {
                let index = name.among(&channel_names)?;
                let is_member = id.is_some_and(|id| channels[index].members.contains(&id));
                let complaint = || name.expected("a channel that lists this node among its members");
                is_member.then_some(ChannelId(index as u16)).ok_or_else(complaint)
            })
        })?;
        if nodes.is_empty() {
            return Err(FileError::new("a region needs at least one [[node]]"));
        }
        let moves = file.each("node", |table| table.fields()?.optional("vehicle", Value::flag))?;
        let region = Self {
            vehicles: (0..).map(NodeId).zip(moves).filter(|it| it.1 == Some(true)).map(|it| it.0).collect(),
            supplies: Supply::read_all(file)?,
            name: file.optional("name", Value::text)?.unwrap_or("region").to_owned(),
            links: file.each("link", |table| link(table, &node_names))?,
            desks: file.each("desk", |table| desk(table, "desk", &node_names, &nodes))?,
            post_offices: file
                .each("post_office", |table| desk(table, "post-office", &node_names, &nodes))?,
            alerters: file.each("alerter", alerter)?,
            notice_posters: file.each("notice_poster", NoticePoster::read)?,
            deputies: file.each("deputy", Deputy::read)?,
            releases: crate::Releases::read(file)?,
            origin: file.optional("origin", |value| {
                Position::parse(value.text()?).map_err(|cause| value.error(cause))
            })?,
            bars_walk_up_chat: file.optional("walk_up_chat", Value::flag)? == Some(false),
            lifetime_days: file.optional("lifetime_days", |value| Ok(value.whole(LIFETIME_DAYS)? as u8))?,
            treaties: Treaties::read(file)?,
            nodes,
            channels,
        };
        region.check_treaties().map_err(FileError::new)?;
        Ok(region)
    }
}

/// A line that is added at the end of a file belongs to its last table.
fn refuse_keys_of_the_top(table: &Value) -> Result<(), FileError> {
    let Ok(fields) = table.fields() else { return Ok(()) };
    fields.each("modem", refuse_keys_of_the_top)?;
    for key in
        ["lifetime_days", "walk_up_chat", "side_turns", "revoked_desks", "revoked_alerters", "release_key"]
    {
        if let Some(value) = fields.get(key) {
            return Err(value.error(format!("{key:?} belongs at the top of the file, above the first table")));
        }
    }
    Ok(())
}

fn names_in(file: Fields, what: &'static str, limit: usize) -> Result<Names, FileError> {
    let mut names = Names::new(what, limit);
    file.each(what, |table| {
        let fields = table.fields()?;
        fields.foreign(&["name"])?;
        let name = fields.require("name")?;
        names.add(name.text()?.trim()).map_err(|cause| name.error(cause))
    })?;
    Ok(names)
}

pub(crate) fn name(fields: Fields) -> Result<String, FileError> {
    Ok(fields.require("name")?.text()?.trim().to_owned())
}

pub(crate) fn node_id(value: &Value, nodes: &Names) -> Result<NodeId, FileError> {
    Ok(NodeId::at(value.among(nodes)?))
}

pub(crate) fn share(fields: Fields, key: &str) -> Result<Option<f64>, FileError> {
    fields.optional(key, |value| value.number(0.0..=1.0))
}

fn node(
    table: &Value,
    channels: &[Channel],
    channel: impl Fn(&Value) -> Result<ChannelId, FileError>,
) -> Result<Node, FileError> {
    let fields = table.fields()?.only(&[
        "name",
        "kind",
        "x_km",
        "y_km",
        "latitude",
        "longitude",
        "residents",
        "dispatch",
        "height_m",
        "antenna_dbi",
        "cable_loss_db",
        "range_km",
        "adaptive_power",
        "access_point",
        "storage_mib",
        "battery_wh",
        "battery_type",
        "panel_w",
        "load_w",
        "charge_from",
        "generator",
        "vehicle",
        "revoked",
        "revocation",
        "county",
        "guest",
        "key",
        "address",
        "listen",
        "apps",
        "status",
        "modem",
    ])?;
    let km = |key| fields.optional(key, |value| value.number(-FARTHEST_KM..=FARTHEST_KM));
    let mut served = Vec::new();
    let modems = fields.each("modem", |table| {
        let modem = modem(table, channels, &channel)?;
        if served.contains(&modem.channel) {
            return Err(table.error("this node already has a modem on that channel"));
        }
        served.push(modem.channel);
        Ok(modem)
    })?;
    Ok(Node {
        name: name(fields)?,
        kind: fields.require("kind")?.word(&NodeKind::WORDS)?,
        x_km: km("x_km")?.unwrap_or(0.0),
        y_km: km("y_km")?.unwrap_or(0.0),
        storage_bytes: (fields.require("storage_mib")?.number(0.01..=1e9)? * f64::from(1 << 20)) as u64,
        revoked: fields.optional("revoked", Value::flag)?.unwrap_or(false),
        site: Site {
            address: fields.optional("address", host_and_port)?,
            listen: fields.optional("listen", socket)?,
            apps: fields.optional("apps", socket)?,
            status: fields.optional("status", socket)?,
            modems,
        },
    })
}

fn socket(value: &Value) -> Result<SocketAddr, FileError> {
    value
        .text()?
        .trim()
        .parse()
        .map_err(|_| value.expected("an IP address and port, such as 127.0.0.1:4556 or [::1]:4556"))
}

pub(crate) fn host_and_port(value: &Value) -> Result<String, FileError> {
    let text = value.text()?.trim();
    let is_host = |host: &str| {
        !host.is_empty() && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
    };
    let is_named =
        text.split_once(':').is_some_and(|(host, port)| is_host(host) && port.parse::<u16>().is_ok());
    if is_named || socket(value).is_ok() {
        Ok(text.to_owned())
    } else {
        Err(value.expected("a host and port, such as hill.example.org:4556 or [fd20::5]:4556"))
    }
}

fn link(table: &Value, nodes: &Names) -> Result<Link, FileError> {
    let fields = table.fields()?.only(&[
        "name", "a", "b", "carrier", "rate_bps", "delay_ms", "loss", "every_s", "for_s", "offset_s",
    ])?;
    let (a, b) = (node_id(fields.require("a")?, nodes)?, node_id(fields.require("b")?, nodes)?);
    if a == b {
        return Err(fields.require("b")?.expected("another node than \"a\""));
    }
    Ok(Link {
        name: name(fields)?,
        a,
        b,
        medium: fields.require("carrier")?.word(&Medium::WORDS)?,
        rate_bps: fields.require("rate_bps")?.whole(1..=1_000_000_000_000)?,
        delay: fields.optional("delay_ms", |value| value.milliseconds(3_600_000.0))?.unwrap_or_default(),
        loss: share(fields, "loss")?.unwrap_or(0.0),
        window: window(fields)?,
    })
}

fn window(fields: Fields) -> Result<Option<Window>, FileError> {
    if ["every_s", "for_s", "offset_s"].iter().all(|key| fields.get(key).is_none()) {
        return Ok(None);
    }
    let (every, open) =
        (fields.require("every_s")?.seconds(0.001)?, fields.require("for_s")?.seconds(0.001)?);
    if open > every {
        return Err(fields.require("for_s")?.expected("no longer than \"every_s\""));
    }
    let offset = fields.optional("offset_s", |value| value.seconds(0.0))?.unwrap_or_default();
    Ok(Some(Window { every, open, offset }))
}

fn desk(table: &Value, role: &str, names: &Names, nodes: &[Node]) -> Result<Desk, FileError> {
    let fields = table.fields()?.only(&["name", "key", "home", "card"])?;
    let home = node_id(fields.require("home")?, names)?;
    if nodes[home.index()].kind == NodeKind::Relay {
        return Err(fields.require("home")?.expected("a gateway or radio node"));
    }
    Ok(Desk { name: name(fields)?, key: desk_key::read(fields.require("key")?, role)?, home })
}

fn alerter(table: &Value) -> Result<Alerter, FileError> {
    let fields = table.fields()?.only(&["name", "key", "card"])?;
    Ok(Alerter { name: name(fields)?, key: desk_key::read(fields.require("key")?, "alerter")? })
}
