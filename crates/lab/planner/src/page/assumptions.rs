//! The card that says what the figures rest on.

use harbor_draw::parts;
use harbor_region::{Antenna, Band};
use maud::{Markup, html};

use crate::Findings;

pub fn card(findings: &Findings) -> Markup {
    let (ground, lab) = (&findings.ground, findings.best().region.in_lab());
    let mut kinds: Vec<_> = lab.channels.iter().map(|channel| channel.radio.kind().word()).collect();
    kinds.sort_unstable();
    kinds.dedup();
    let stated =
        ground.survey.premises.iter().filter(|site| site.height_m.or(site.range_km).is_some()).count();
    let body = html! {
        p {
            strong { "The storm. " }
            "As the fiber is cut, each resident writes six texts in two minutes, and then two an hour for an hour. "
            "One in 200 is an emergency, and one in 100 a photo. Of a resident's contacts, 55% are in their own town and 30% in the next. "
            @if ground.survey.dispatch_sites().is_empty() { "With no desk, emergencies go to contacts. " }
            @else { "Two emergencies in five go to the nearest desk. " }
            "This is the storm of seed " (ground.options.seed) ". Where it leaves the verdict to chance, the waits at the top are from further storms too."
        }
        br;
        p {
            strong { "Wi-Fi. " }
            "Any two sites within " (ground.options.wifi_km) " km, other than radio nodes, are taken to see each other, "
            "and a new link to carry 10 Mbit/s. Hills and trees will rule some out. Every site has power throughout."
        }
        @if !kinds.is_empty() { br; p {
            strong { "Radios. " }
            "They are models of the kind " (kinds.join(" and ")) ", and their range is a circle. "
            @if let Some(spectrum) = &ground.spectrum {
                @let tuning = spectrum.default;
                "At SF" (tuning.spreading_factor) ", " (f64::from(tuning.bandwidth_hz) / 1e3) " kHz and " (tuning.power_dbm)
                " dBm it is " (format!("{:.1}", spectrum.range_km)) " km. Each step to a faster spreading factor takes 15% off that, "
                "twice the width 18%, and each 8 dB less power 41%. A channel has the fastest tuning that spans its hops, with no margin. "
                @if stated == 0 { "No site states a height or a range. " }
                @else {
                    (stated) " of the sites state a height or a range. Range grows with the root of an antenna's height over "
                    (harbor_region::Premises::ORDINARY_HEIGHT_M) " m, by up to three times. A channel has one range, which is at least its longest hop, so low sites "
                    "on a hilltop's channel are played as hearing each other better than they will. "
                }
                @if spectrum.like().radio.band != Some(Band::Other) {
                    "A new channel's power is lawful with the antennas of its sites. One that states none is taken to have " (Antenna::USUAL) ". "
                    "For a stronger one, state antenna_dbi in the region file, and design it again. "
                }
                @if lab.channels.iter().any(|channel| channel.radio.band == Some(Band::Eu866)) {
                    "The channels in eu866 are lawful only as the region file declares: a node sets one fixed power, so the modems must lower it by themselves. "
                }
                "The radio rules are from secondary sources, and are not legal advice."
            } @else {
                "A new hop may span " (ground.longest_radio_km()) " km."
            }
        } }
    };
    parts::card(
        "What was assumed",
        "No radio hardware was measured, and nothing here knows the terrain.",
        body,
    )
}
