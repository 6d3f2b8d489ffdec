//! Treaties as `region.toml` holds them. `harbor region treaty` writes these keys, from the other counties' signed plans.

use std::str::FromStr;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::input::{Fields, FileError, Value};
use crate::{County, CountyCode, Guest, NodeId, OperatorId, PublicKey, Region, Treaties, parse};

/// Every node holds a row for each. Texas has 254.
pub const MOST_COUNTIES: usize = 255;

impl CountyCode {
    /// The usual code of this founder, or the next that is free.
    pub fn unused(founder: &OperatorId, is_taken: impl Fn(Self) -> bool) -> Self {
        let first = Self::of(founder);
        let codes = (0..=u16::MAX).filter_map(|step| first.0.get().wrapping_add(step).try_into().ok());
        codes.map(Self).find(|&code| !is_taken(code)).unwrap_or(first)
    }
}

impl FromStr for CountyCode {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let code = u16::from_str_radix(text.trim(), 16).ok().and_then(|code| code.try_into().ok());
        code.map(Self).ok_or("a county's code is four hexadecimal digits, and not 0000")
    }
}

impl NodeId {
    /// A full name as the region file has it.
    pub fn to_text(self) -> String {
        format!("{:04x}:{}", self.county().map_or(0, |code| code.0.get()), self.number())
    }
}

impl County {
    /// The keys and values of its table.
    pub fn to_toml(&self) -> [(&'static str, toml::Value); 6] {
        [
            ("name", self.name.as_str().into()),
            ("code", self.code.to_string().into()),
            ("founder", hex::encode(self.founder).into()),
            ("refuge", Vec::from_iter(self.refuge.iter().map(|gateway| gateway.to_text())).into()),
            ("sketch", pack(&self.sketch)),
            ("vouchers", pack(&self.vouchers)),
        ]
    }
}

impl Treaties {
    pub(crate) fn read(file: Fields) -> Result<Option<Self>, FileError> {
        let mut places = (0..).map(NodeId::at);
        let guests = file.each("node", |table| {
            let (fields, node) = (table.fields()?, places.next().unwrap_or(NodeId(0)));
            if fields.get("guest").or(fields.get("key")).is_none() {
                return Ok(None);
            }
            Ok(Some(Guest {
                node,
                name: full_name(fields.require("guest")?)?,
                key: PublicKey(fields.require("key")?.hex()?),
            }))
        })?;
        let guests = Vec::from_iter(guests.into_iter().flatten());
        let (refuge, counties) = (file.each("refuge", full_name)?, file.each("county", county)?);
        if file.get("code").is_none() && guests.is_empty() && refuge.is_empty() && counties.is_empty() {
            return Ok(None);
        }
        Ok(Some(Self { code: code(file.require("code")?)?, refuge, counties, guests }))
    }
}

impl Region {
    /// Fails with the first thing that no plan may say of other counties.
    pub(crate) fn check_treaties(&self) -> Result<(), String> {
        let Some(Treaties { code, counties, guests, .. }) = &self.treaties else { return Ok(()) };
        for (place, county) in counties.iter().enumerate() {
            if county.code == *code || counties[..place].iter().any(|other| other.code == county.code) {
                return Err(format!("two counties have the code {}", county.code));
            }
        }
        if !guests.is_sorted_by(|a, b| a.node < b.node)
            || guests.iter().any(|it| it.node.index() >= self.nodes.len())
        {
            return Err("a guest has no node's table".into());
        }
        if let Some(guest) = guests.iter().find(|guest| !guest.name.seen_from(*code).is_abroad()) {
            return Err(format!("the guest {:?} has this county's own code", self.node(guest.node).name));
        }
        if let Some(link) = self.links.iter().find(|link| self.is_guest(link.a) && self.is_guest(link.b)) {
            return Err(format!("both ends of the link {:?} are in other counties", link.name));
        }
        let desk = self.desks.iter().find(|desk| self.is_guest(desk.home));
        desk.map_or(Ok(()), |desk| Err(format!("the home of the desk {:?} is in another county", desk.name)))
    }
}

fn county(table: &Value) -> Result<County, FileError> {
    let fields = table.fields()?.only(&["name", "code", "founder", "refuge", "sketch", "vouchers"])?;
    Ok(County {
        name: parse::name(fields)?,
        code: code(fields.require("code")?)?,
        founder: fields.require("founder")?.hex()?,
        refuge: fields.each("refuge", full_name)?,
        sketch: unpack(fields.require("sketch")?, "sketch")?,
        vouchers: unpack(fields.require("vouchers")?, "pair of vouchers")?,
    })
}

fn code(value: &Value) -> Result<CountyCode, FileError> {
    value.text()?.parse().map_err(|cause: &str| value.error(cause))
}

fn full_name(value: &Value) -> Result<NodeId, FileError> {
    let read = |(code, number): (&str, &str)| {
        Some(NodeId::numbered(number.trim().parse().ok()?).in_county(code.parse().ok()?))
    };
    let name = value.text()?.split_once(':').and_then(read);
    name.ok_or_else(|| value.expected("a county's code and a node's number, such as \"3c4d:17\""))
}

fn pack(value: &impl Serialize) -> toml::Value {
    hex::encode(postcard::to_allocvec(value).expect("a vector always has room")).into()
}

fn unpack<T: DeserializeOwned>(value: &Value, what: &str) -> Result<T, FileError> {
    let unpacked = hex::decode(value.text()?.trim()).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok());
    unpacked.ok_or_else(|| {
        value.error(format!(
            "the {what} is damaged; delete this [[county]], and run `harbor region treaty` again"
        ))
    })
}
