//! What the blocks for one area say besides their words, and what an alerter is told where one alert can't say it all.

use std::collections::BTreeSet;

use harbor_alert::{Details, Flag};
use harbor_cap::{Info, Omissions};

use super::times::{CLOCK_SLACK_S, narrow};

/// A longer list of a file's parts is cut short.
const MOST_PARTS: usize = 20;

/// What a block that is no all-clear may tell people to do.
const ACTIONS: [Flag; 6] =
    [Flag::Evacuate, Flag::Shelter, Flag::Prepare, Flag::Execute, Flag::Avoid, Flag::Monitor];

/// A translation with no `responseType` has that of its original, which has its place among as many blocks.
fn is_all_clear(block: &Info, blocks: &[&Info]) -> bool {
    let languages = harbor_cap::by_language(blocks.iter().copied());
    let place =
        languages.iter().find_map(|(_, own)| Some((own.iter().position(|&it| it == block)?, own.len())));
    let has_original = place.is_some_and(|(place, count)| {
        languages
            .iter()
            .any(|(_, other)| other.len() == count && other[place].flags.contains(&Flag::AllClear))
    });
    block.flags.contains(&Flag::AllClear)
        || has_original && ACTIONS.iter().all(|it| !block.flags.contains(it))
}

/// Leaves out all-clears that share an area with a warning, as they may repeat the words of what is over.
pub fn drop_all_clears(blocks: &mut Vec<&Info>, cautions: &mut BTreeSet<String>) {
    let warnings = Vec::from_iter(blocks.iter().copied().filter(|it| !is_all_clear(it, blocks)));
    if !warnings.is_empty() && warnings.len() < blocks.len() {
        *blocks = warnings;
        cautions.insert("a block with the <responseType> AllClear is left out where another block warns the same gateways".into());
    }
}

/// Only what all the blocks agree on. A translation may lack what its original has.
pub fn of(blocks: &[&Info], cautions: &mut BTreeSet<String>) -> Details {
    let languages = harbor_cap::by_language(blocks.iter().copied());
    let count = |infos: &[&Info]| BTreeSet::from_iter(infos.iter().map(|it| &it.paragraphs)).len();
    let Some((fullest, originals)) = languages
        .iter()
        .rev()
        .max_by_key(|(_, infos)| (count(infos), infos[0].flags.len(), infos[0].onset_s.is_some()))
    else {
        return Details::default();
    };
    for (language, _) in languages.iter().filter(|(_, infos)| count(infos) < count(originals)) {
        cautions.insert(format!(
            "some gateways get fewer blocks in {language} than in {fullest}, so its readers may miss a part"
        ));
    }
    let first = originals[0];
    let mut flags = first.flags.clone();
    originals.iter().for_each(|it| flags.retain(|flag| it.flags.contains(flag)));
    flags.extend(blocks.iter().all(|it| is_all_clear(it, blocks)).then_some(Flag::AllClear));
    let onset_s = first.onset_s.filter(|_| originals.iter().all(|it| it.onset_s == first.onset_s));
    let differences = [
        ("<onset>", blocks.iter().any(|it| it.onset_s.is_some() && it.onset_s != onset_s)),
        (
            "<responseType>, <urgency>, <severity>, <certainty>",
            blocks.iter().any(|it| !it.flags.is_subset(&flags)),
        ),
    ];
    for (parts, _) in differences.into_iter().filter(|(_, differs)| *differs) {
        cautions.insert(format!(
            "blocks for the same gateways differ, so residents see only what all of them say in {parts}"
        ));
    }
    let ends = || originals.iter().filter_map(|it| it.expires_s);
    let outlasts = |info: &&Info| {
        let same =
            originals.iter().filter(|it| it.paragraphs == info.paragraphs).filter_map(|it| it.expires_s);
        same.max().zip(ends().max()).is_some_and(|(own_s, last_s)| own_s + CLOCK_SLACK_S < last_s)
    };
    if originals.iter().any(outlasts) {
        cautions.insert("blocks for the same gateways differ in <expires>, and residents see all of them until the last one ends".into());
    }
    if flags.contains(&Flag::AllClear) {
        cautions.insert(
            "its <responseType> is AllClear, so residents see it as an all-clear, with no siren".into(),
        );
    } else if flags.contains(&Flag::Past) {
        cautions.insert(
            "its <urgency> is Past, so residents see that no action is needed any more, with no siren".into(),
        );
    }
    let event = |(_, infos): &(&str, Vec<&Info>)| {
        let events = BTreeSet::from_iter(infos.iter().map(|it| &*it.event).filter(|it| !it.is_empty()));
        Vec::from_iter(events).join(" · ")
    };
    let mut events = Vec::from_iter(languages.iter().map(event));
    while events.pop_if(|it| it.is_empty()).is_some() {}
    Details { onset_s: onset_s.map(narrow), flags, events }
}

pub fn cautions(
    Omissions { unheeded, outdone, sliver_line, markup }: &Omissions,
) -> impl Iterator<Item = String> {
    let list = |parts: &BTreeSet<String>| {
        let shown = parts.iter().take(MOST_PARTS).map(String::as_str);
        let more = (parts.len() > MOST_PARTS).then(|| format!("(+{})", parts.len() - MOST_PARTS));
        Some(Vec::from_iter(shown.chain(more.as_deref())).join(", ")).filter(|it| !it.is_empty())
    };
    [
        list(unheeded).map(|parts| format!("these parts of the file have no effect, and residents don’t see them: {parts}")),
        list(outdone).map(|parts| format!("residents read the file’s text for phones, CMAMlongtext, and not its {parts}")),
        sliver_line.map(|line| format!("the polygon on line {line} has under three points, so it counts only for the ground near those")),
        markup.as_ref().map(|tag| format!("its text has markup that residents will see as it is, such as {tag}")),
    ]
    .into_iter()
    .flatten()
}

/// For a block that no alert carries.
pub fn left_out(info: &Info) -> String {
    let words = harbor_region::input::quoted(info.paragraphs.first().map_or("", |it| it));
    format!("the block that begins {words} is left out, as it has expired or is near no gateway")
}
