//! Treaties with other counties.
//!
//! A treaty is no file of its own. It stands once each county's signed plan has a row for the other, and the same border.
//! All that a region says of another comes from that county's own signed plan, so no neighbour can speak for a third.

mod border;
mod terms;

use anyhow::{Context, bail, ensure};
use harbor_region::input::{Names, quoted, same_word};
use harbor_region::{County, CountyCode, NodeId, OperatorId, Plan, Region, Sketch, Treaties, Vouchers};

pub use self::border::{changed_borders, crossings, shut_out};
pub use self::terms::Terms;
use crate::equip::add_modems_on;

/// Another county's signed plan.
pub struct Theirs {
    pub signed: Vec<u8>,
    pub plan: Plan,
    pub founder: OperatorId,
    /// The one that it replaces in the operator's folder.
    pub earlier: Option<Plan>,
}

pub struct Agreed {
    pub region: Region,
    /// For each plan that was given.
    pub standings: Vec<Standing>,
    pub warnings: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Their plan has no row for this county yet.
    Offered,
    /// Their plan lacks some of the border, or of this county's keys or refuge.
    Amended,
    Signed,
    EndedByThem,
    /// It had been ended before.
    Over,
}

/// Takes up the borders that the `given` plans state, and adds the terms. `kept` are the latest plans of other counties.
pub fn agree(
    mut region: Region,
    own: &Plan,
    given: &[Theirs],
    kept: &[Theirs],
    terms: &Terms,
) -> anyhow::Result<Agreed> {
    let founder = own.succession.founder().context("the region has never been signed")?;
    let is_taken = |code| given.iter().any(|it| it.code() == code || it.plan.region.county(code).is_some());
    let offered = given.iter().find_map(|theirs| Some(row_of(&theirs.plan.region, &founder)?.code));
    let code = region
        .code()
        .or(own.region.code())
        .or(offered)
        .unwrap_or_else(|| CountyCode::unused(&founder, is_taken));
    begin(&mut region, code);

    let (mut maps, mut warnings) = (Vec::new(), Vec::new());
    for theirs in given {
        // The folder keeps the plan of a county whose treaty has ended, unless it is from an older backup.
        let had_treaty = theirs.earlier.is_some() || own.endings_with(&theirs.founder.0) > 0;
        let is_over = match row_of(&own.region, &theirs.founder) {
            Some(_) => theirs.has_ended(&founder, code),
            None => had_treaty && !terms.renews,
        };
        match row_of(&region, &theirs.founder) {
            _ if !is_over => maps.push(admit(&mut region, &founder, theirs)?),
            Some(&County { code, .. }) => end(&mut region, code),
            None => {}
        }
    }
    for map in &maps {
        warnings.extend(border::mirror(&mut region, map)?);
    }
    terms.add_to(&mut region, &maps)?;
    // In a restored folder, a kept plan may be older than what the region has taken from its county.
    kept.iter()
        .for_each(|theirs| border::refresh_guests(&mut region, theirs, |guest| guest.key == border::NO_KEY));
    given.iter().for_each(|theirs| border::refresh_guests(&mut region, theirs, |_| true));
    warnings.extend(border::keep_out(&mut region, own, kept.iter().chain(given)));
    add_modems_on(&mut region, Region::is_shared);

    for map in &maps {
        let hosts = map
            .code()
            .into_iter()
            .flat_map(|host| region.refuge_of(NodeId(0)).into_iter().map(move |it| it.seen_from(host)));
        let lost =
            hosts.filter_map(|gateway| map.nodes.get(gateway.index())).filter(|gateway| gateway.revoked);
        warnings.extend(lost.map(|it| {
            format!("your refuge {} has been revoked, so name another with --refuge", quoted(&it.name))
        }));
        // They may have yet to sign, and their row must have the border by the time that they do.
        let mut signed = map.clone();
        border::mirror(&mut signed, &region)?;
        let ours = signed.guests().iter().filter(|guest| guest.name.county() == Some(code));
        for (guest, node) in Vec::from_iter(ours.map(|guest| (guest.node, guest.name.seen_from(code)))) {
            signed.nodes[guest.index()].revoked =
                region.nodes.get(node.index()).is_none_or(|node| node.revoked);
        }
        let rows = region.treaties.iter_mut().flat_map(|treaties| &mut treaties.counties);
        rows.filter(|row| Some(row.code) == map.code()).for_each(|row| row.sketch = Sketch::of(&signed));
    }
    let standings = given.iter().map(|theirs| standing(&region, own, &founder, theirs)).collect();
    Ok(Agreed { region, standings, warnings })
}

/// Returns the county's row.
pub fn end_treaty(region: &mut Region, name: &str) -> anyhow::Result<County> {
    ensure!(!region.counties().is_empty(), "the region file has no treaty");
    let names = Names::of("county", region.counties().iter().map(|county| &*county.name));
    let county = region.counties()[names.find(name).map_err(anyhow::Error::msg)?].clone();
    end(region, county.code);
    Ok(county)
}

/// Its guests keep their places, as any revoked node does.
pub(crate) fn end(region: &mut Region, code: CountyCode) {
    let Some(Treaties { refuge, counties, guests, .. }) = &mut region.treaties else { return };
    counties.retain(|county| county.code != code);
    refuge.retain(|gateway| gateway.county() != Some(code));
    let theirs = guests.iter().filter(|guest| guest.name.county() == Some(code));
    theirs.for_each(|guest| region.nodes[guest.node.index()].revoked = true);
}

fn begin(region: &mut Region, code: CountyCode) -> &mut Treaties {
    region.treaties.get_or_insert(Treaties::new(code))
}

/// Gives the county its row, and returns its region with the code that it has there.
fn admit(region: &mut Region, founder: &OperatorId, theirs: &Theirs) -> anyhow::Result<Region> {
    let (mut map, name) = (theirs.plan.region.clone(), quoted(&theirs.plan.region.name));
    let known = row_of(region, &theirs.founder).map(|row| row.code);
    ensure!(
        !same_word(&map.name, &region.name),
        "both regions are named {name}, so nobody could tell them apart; change `name` at the top of one region file, and sign it"
    );
    ensure!(
        region.counties().iter().all(|row| Some(row.code) == known || !same_word(&row.name, &map.name)),
        "this plan is not from the {name} that you have a treaty with, as it has another founding key. Ask its operator. \
         If they have founded the region anew, run `harbor region end-treaty` first"
    );
    if let [(flat, None), (_, Some(_))] | [(_, Some(_)), (flat, None)] =
        [&*region, &map].map(|it| (&it.name, it.origin))
    {
        bail!(
            "{} has a flat grid, so the two maps can't be joined; give its region file an `origin`, and sign it",
            quoted(flat)
        );
    }
    let is_taken =
        |code| Some(code) != known && (region.code() == Some(code) || region.county(code).is_some());
    let code = map.code().or(known).unwrap_or_else(|| CountyCode::unused(&theirs.founder, is_taken));
    let holder = region.county(code).map_or(&region.name, |row| &row.name);
    ensure!(
        !is_taken(code),
        "{name} has the code {code}, as {} has, so no plan can hold both",
        quoted(holder)
    );
    ensure!(
        known.is_none_or(|known| known == code),
        "{name} has taken another code since your treaty; run `harbor region end-treaty`, and then this again"
    );
    let refuge = begin(&mut map, code).refuge.clone();
    let vouchers = Vouchers {
        given: row_of(region, &theirs.founder)
            .filter(|old| old.name == map.name)
            .and_then(|old| old.vouchers.given),
        held: row_of(&map, founder).and_then(|ours| ours.vouchers.given),
    };
    let row = County {
        code,
        name: map.name.clone(),
        founder: theirs.founder.0,
        refuge,
        sketch: Sketch::default(),
        vouchers,
    };
    let Some(Treaties { counties, guests, .. }) = &mut region.treaties else { return Ok(map) };
    match counties.iter_mut().find(|old| old.code == code) {
        Some(old) => *old = row,
        None => {
            counties.push(row);
            // Those of a treaty that was ended are trusted anew.
            guests
                .iter_mut()
                .filter(|it| it.name.county() == Some(code))
                .for_each(|it| it.key = border::NO_KEY);
        }
    }
    Ok(map)
}

fn standing(region: &Region, own: &Plan, founder: &OperatorId, theirs: &Theirs) -> Standing {
    let map = &theirs.plan.region;
    let Some(treaties) = region.treaties.as_ref().filter(|_| row_of(region, &theirs.founder).is_some())
    else {
        return row_of(&own.region, &theirs.founder).map_or(Standing::Over, |_| Standing::EndedByThem);
    };
    let Some(row) = row_of(map, founder) else { return Standing::Offered };
    let mut mirrored = map.clone();
    let has_border = border::mirror(&mut mirrored, region).is_ok() && mirrored == *map;
    let mut ours = map.guests().iter().filter(|guest| guest.name.county() == Some(treaties.code));
    let has_keys = ours.all(|guest| match own.key(NodeId::numbered(guest.name.number())) {
        Some(key) => *key == guest.key,
        None => map.node(guest.node).revoked,
    });
    if has_border && has_keys && row.refuge == treaties.refuge { Standing::Signed } else { Standing::Amended }
}

fn row_of<'a>(region: &'a Region, founder: &OperatorId) -> Option<&'a County> {
    region.counties().iter().find(|county| county.founder == founder.0)
}

impl Theirs {
    /// Whether their plan has signed, and has yet to carry this region's word for them.
    pub fn lacks_voucher(&self, region: &Region, founder: &OperatorId) -> bool {
        let rows = row_of(&self.plan.region, founder).zip(row_of(region, &self.founder));
        rows.is_some_and(|(ours, theirs)| ours.vouchers.held != theirs.vouchers.given)
    }

    fn code(&self) -> CountyCode {
        self.plan.region.code().unwrap_or(CountyCode::of(&self.founder))
    }

    /// Since their earlier plan. One that ends a treaty keeps the border, and drops the row.
    fn has_ended(&self, ours: &OperatorId, code: CountyCode) -> bool {
        let is_over =
            |plan: &Plan| row_of(&plan.region, ours).is_none() && border::was_agreed(&plan.region, code);
        let had_row = self.earlier.as_ref().is_some_and(|plan| row_of(&plan.region, ours).is_some());
        let endings = |plan: &Plan| plan.endings_with(&ours.0);
        match had_row || endings(&self.plan) > self.earlier.as_ref().map_or(0, endings) {
            true => row_of(&self.plan.region, ours).is_none(),
            false => is_over(&self.plan) && !self.earlier.as_ref().is_some_and(is_over),
        }
    }
}
