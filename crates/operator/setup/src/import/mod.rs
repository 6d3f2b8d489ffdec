//! Turns a list of sites into a first region: nodes, the links between them, and radio channels.

mod cells;
mod columns;
mod features;
mod remarks;
mod sheet;
mod sites;
mod ties;
mod wiring;
mod workbook;

use std::path::Path;

pub use encoding_rs::Encoding;
use harbor_region::{Antenna, Band, FileError, Medium, ModemKind, Region, Survey};

use self::columns::Column;
use self::sheet::Sheet;
pub(crate) use self::wiring::OWN_WIFI;
pub use self::wiring::channels_of_draft;

#[derive(Clone, Copy, Debug)]
pub struct ImportOptions {
    pub band: Band,
    /// A kind that the host tunes.
    pub modem: ModemKind,
    /// The first frequency and the duty, for a band whose rules this program doesn't know.
    pub other: Option<(u32, f64)>,
    /// At each site whose row states none.
    pub antenna: Antenna,
    pub range_km: f64,
    /// If the list states no Wi-Fi links, gateways this near each other get them.
    pub wifi_km: f64,
    /// Of a text file that is not Unicode.
    pub encoding: Option<&'static Encoding>,
}

pub struct Imported {
    pub survey: Survey,
    /// For the user: what was passed over, and what was assumed.
    pub notes: Vec<String>,
}

pub fn import(path: &Path, options: &ImportOptions) -> Result<Imported, FileError> {
    let built = Sheet::load(path, options.encoding).and_then(|mut sheet| {
        sites::forget_other_kinds(&mut sheet);
        build(&sheet, path, options)
    });
    built.map_err(|error| error.in_file(path))
}

fn build(sheet: &Sheet, path: &Path, options: &ImportOptions) -> Result<Imported, FileError> {
    let mut notes = sheet.notes.clone();
    let sites = sites::sites(sheet, options.antenna, &mut notes)?;
    sites::check_hemisphere(&sheet.header, &sites[0], options.band)?;
    let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
    let (nodes, lifetime_days) =
        (sites.iter().map(wiring::node).collect(), Some(Region::ADVISED_LIFETIME_DAYS));
    let region = Region { name, nodes, lifetime_days, ..Region::default() };
    let (positions, residents) = sites.iter().map(|site| (site.position, site.residents)).unzip();
    let premises = sites.iter().map(|site| site.premises).collect();
    let mut survey = Survey { premises, ..Survey::new(region, positions, residents) };

    let mut ties = ties::ties(sheet, &sites, &mut notes)?;
    // An empty column says that there is none, and one of yes and no says nothing of links.
    let is_stated = ties.iter().any(|tie| tie.medium == Medium::Wifi)
        || sheet.header.has(Column::Wifi)
            && sites.iter().all(|site| cells::items(sheet.header.cell(site.row, Column::Wifi)).is_empty());
    if !is_stated && sheet.lines.is_empty() {
        let guessed = wiring::wifi_between_neighbours(&survey.region, options.wifi_km);
        let (count, km) = (guessed.len(), options.wifi_km);
        notes.extend((count > 0).then(|| {
            format!(
                "assumed Wi-Fi between gateways within {km} km ({count} in all); check each for line of sight"
            )
        }));
        ties.extend(guessed);
    }
    wiring::add_links(&mut survey.region, &ties);
    wiring::add_channels(&mut survey.region, &sites, options).map_err(FileError::new)?;
    if sites.iter().all(|site| site.residents.is_none()) {
        notes
            .push("there are no \"residents\", so `harbor design` will have to guess where people live; give that heading \
            to the column that counts who would come to each site".into());
    }
    // Whatever the region file would refuse, such as a malformed host, is refused before it is written.
    let survey = Survey::parse(&survey.to_toml()).map_err(|error| FileError::new(error.cause))?;
    Ok(Imported { survey, notes })
}
