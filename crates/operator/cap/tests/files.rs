//! CAP files as tools write them.

use harbor_cap::{Info, Message, Outlines, Shape};

const FLOOD: &str = include_str!("flood.xml");

fn infos(text: &str) -> Vec<Info> {
    Message::parse(text).expect("a sound file").infos
}

#[test]
fn each_language_gets_its_text_and_the_area_is_all_the_shapes() {
    let english = "The sea wall has failed at the quay\n\n* WHAT...Water is rising fast on Front Street & Mill Lane.\n\n\
        * WHEN...Now, until the tide turns.\n\nGo to the school <on foot>.\n\nLower town";
    let texts = [("en-US", english), ("es-US", "El malecón cedió. Vaya a pie a la escuela.")];
    let corners = vec![[41.5, -70.7], [41.5, -70.66], [41.53, -70.66], [41.5, -70.7]];
    let shapes = [Shape::Polygon(corners), Shape::Circle { centre: [41.51, -70.68], km: 1.5 }];
    let flood = infos(FLOOD);
    assert_eq!(harbor_cap::texts(&flood), texts.map(|(language, text)| (language.into(), text.into())));
    let times = Vec::from_iter(flood.iter().map(|it| (it.effective_s, it.expires_s)));
    assert_eq!(times, [(None, Some(1_805_067_000)), (None, None)]);
    assert_eq!(Vec::from_iter(flood.into_iter().flat_map(|info| info.shapes)), shapes);
    let is_test = |text: &str| Message::parse(text).unwrap().is_test;
    assert_eq!([FLOOD, &FLOOD.replace("Actual", "Exercise")].map(is_test), [false, true]);
    let undrawn = infos(&FLOOD.replace("41.51,-70.68 1.5", ""));
    assert_eq!(Vec::from_iter(undrawn.iter().map(|info| info.shapes.len())), [1, 0]);
}

#[test]
fn words_that_are_only_in_the_short_text_for_phones_are_kept() {
    let short = infos(&FLOOD.replace("CMAMlongtext", "CMAMtext"));
    assert!(harbor_cap::texts(&short)[1].1.contains("Vaya a pie a la escuela."));
}

#[test]
fn prefixes_envelopes_and_ways_of_saving_change_nothing() {
    let body = FLOOD.split_once('\n').unwrap().1;
    let prefixed =
        body.replace("</", "\0").replace('<', "<cap:").replace('\0', "</cap:").replace("xmlns", "xmlns:cap");
    let prefixed = prefixed.replace("<cap:!", "<!").replace("<cap:on foot", "<on foot");
    let signature = "<Signature xmlns='http://www.w3.org/2000/09/xmldsig#'><info/></Signature></alert>";
    let saved = format!("\u{feff}\n{}", FLOOD.replace('\n', "\r\n"));
    let utf16 = saved.replace("UTF-8", "UTF-16").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts = [
        prefixed,
        format!("<feed><entry>{body}</entry></feed>"),
        FLOOD.replace("</alert>", signature),
        saved,
    ];
    for bytes in texts.map(String::into_bytes).into_iter().chain([utf16]) {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        assert_eq!(Message::load(file.path(), Outlines::Needed), Message::parse(FLOOD));
    }
}

#[test]
fn a_cancellation_names_what_it_cancels() {
    let cancel = FLOOD.replace(">Alert<", ">Cancel<").replace("0042", "0043");
    assert!(Message::parse(&cancel).unwrap_err().cause.contains("<references>"));
    let references =
        "<references>warnings@cove.example,cove-2027-0042,2027-03-14T12:30:00-05:00</references><info>";
    let cancel = Message::parse(&cancel.replacen("<info>", references, 1)).unwrap();
    assert_eq!(
        (cancel.references, cancel.is_cancellation),
        (vec![Message::parse(FLOOD).unwrap().name], true)
    );
}

#[test]
fn what_must_not_go_out_is_refused_with_its_line() {
    for (right, wrong, cause) in [
        (">Actual<", ">Draft<", "Actual or Exercise"),
        (">Actual<", ">Test<", "disregard"),
        (">Public<", ">Restricted<", "must be Public"),
        (">Alert<", ">Ack<", "Alert or Update or Cancel"),
        ("18:30:00-05:00", "18:30:00", "with its zone"),
        ("41.50,-70.70 41.50,-70.66", "41,50,-70,70 41,50,-70,66", "latitude first"),
        ("41.51,-70.68 1.5", "-170.68,41.51 1.5", "a radius"),
        ("&amp;", "&", "not sound XML"),
    ] {
        let error = Message::parse(&FLOOD.replace(right, wrong)).unwrap_err();
        assert_eq!(
            error.line,
            FLOOD.lines().position(|line| line.contains(right)).map(|index| index + 1),
            "{error}"
        );
        assert!(error.cause.contains(cause), "{error}");
    }
    let bomb = "<!DOCTYPE a [<!ENTITY b 'c'>]><alert>&b;</alert>";
    assert!([bomb, &"<a>".repeat(100_000), "<alert/>"].iter().all(|text| Message::parse(text).is_err()));
}

#[test]
fn a_paragraph_that_comes_twice_is_kept_and_blocks_with_the_same_words_share_them() {
    let head = FLOOD.split_once("<info>").unwrap().0;
    let text = |blocks: &[[&str; 3]]| {
        let block = |[title, words, place]: &[&str; 3]| {
            format!(
                "<info><headline>{title}</headline><description>{words}</description><area><areaDesc>{place}</areaDesc></area></info>"
            )
        };
        let file = format!("{head}{}</alert>", String::from_iter(blocks.iter().map(block)));
        harbor_cap::texts(&infos(&file))[0].1.replace("\n\n", "|")
    };
    let zones = "Order\n\nA\n\nLeave\n\nB\n\nStay\n\nC\n\nLeave";
    assert_eq!(text(&[["Order", zones, "Town"]]), "Order|A|Leave|B|Stay|C|Leave|Town");
    let blocks = [
        ["Order", "Leave", "A"],
        ["Lifted", "Return", "B"],
        ["Order", "Leave", "C"],
        ["Flood", "Leave", "A"],
    ];
    assert_eq!(text(&blocks), "Order|Leave|A|C|Lifted|Return|B|Flood|Leave|A");
}

fn first_text(text: &str) -> String {
    harbor_cap::texts(&infos(text)).remove(0).1
}

#[test]
fn an_element_in_no_namespace_or_another_versions_is_read() {
    for space in ["", "urn:oasis:names:tc:emergency:cap:1.1"] {
        for name in ["info", "instruction", "area"] {
            let moved = FLOOD.replace(&format!("<{name}>"), &format!("<{name} xmlns='{space}'>"));
            assert_eq!(Message::parse(&moved), Message::parse(FLOOD));
        }
    }
}

#[test]
fn a_second_instruction_is_kept_and_a_second_time_that_differs_is_refused() {
    let twice = FLOOD.replace("</instruction>", "</instruction><instruction>Take your pets.</instruction>");
    assert!(first_text(&twice).contains("<on foot>.\n\nTake your pets."));
    let twice = FLOOD.replace("</expires>", "</expires><expires>2027-03-15T18:30:00-05:00</expires>");
    assert!(Message::parse(&twice).unwrap_err().cause.contains("two <expires>"));
}

#[test]
fn tags_for_lines_and_styles_become_breaks_or_go_however_they_are_written() {
    let with = |words| FLOOD.replace("<![CDATA[Go to the school <on foot>.]]>", words);
    for words in [
        "Open: A&lt;br/&gt;Closed: B",
        "<![CDATA[<P class='a'><b>Open:</b>&nbsp;A</P><p>Closed: B</p>]]>",
        "Open: A<br/>Closed: <em>B</em>",
        "<![CDATA[<ul><li>Open: A<BR /><li>Closed: B</ul>]]>",
    ] {
        assert!(first_text(&with(words)).contains("turns.\n\nOpen: A\n\nClosed: B\n\nLower"), "{words}");
    }
    assert!(first_text(&with("a &lt;b or c&gt; 5")).contains("a <b or c> 5"));
    let struck = Message::parse(&with("<s>Leave</s> Stay")).unwrap();
    assert_eq!(struck.omissions.markup.as_deref(), Some("</s>"));
}

#[test]
fn every_element_that_has_no_effect_is_noted() {
    assert_eq!(Message::parse(FLOOD).unwrap().omissions.unheeded.len(), 0);
    let parameter = "<parameter><valueName>VTEC</valueName><value>x</value></parameter>";
    for (parent, elements) in [
        (
            "alert",
            &[
                "<restriction>x</restriction>",
                "<addresses>x</addresses>",
                "<note>x</note>",
                "<references>a,b,c</references>",
            ][..],
        ),
        ("alert", &["<instruction>x</instruction>", "<info xmlns='urn:other'>x</info>"]),
        (
            "info",
            &[
                "<web>x</web>",
                "<resource><uri>x</uri></resource>",
                parameter,
                "<instructions>x</instructions>",
            ],
        ),
        ("info", &["<responseType>Assess</responseType>", "<severity>Bad</severity>"]),
        ("area", &["<altitude>0</altitude>", "<ceiling>20</ceiling>"]),
    ] {
        for element in elements {
            let file = FLOOD.replacen(&format!("</{parent}>"), &format!("{element}</{parent}>"), 1);
            let noted = Vec::from_iter(Message::parse(&file).unwrap().omissions.unheeded);
            assert!(
                noted.len() == 1 && noted[0].starts_with(element.split(['>', ' ']).next().unwrap()),
                "{element}: {noted:?}"
            );
        }
    }
    let outdone = FLOOD.replace("<description/>", "<instruction>No conduzca.</instruction>");
    assert!(Message::parse(&outdone).unwrap().omissions.outdone.contains("<instruction>"));
    let cancel =
        FLOOD.replace(">Alert<", ">Cancel<").replace("</scope>", "</scope><references>a,b,c</references>");
    assert!(
        Message::parse(&cancel).unwrap().omissions.unheeded.iter().any(|it| it.contains("Go to the school"))
    );
}

#[test]
fn a_sliver_among_outlines_refuses_nothing_and_no_outline_does_if_it_is_overruled() {
    let sliver = FLOOD.replace("<polygon/>", "<polygon>41.5,-70.7 41.5,-70.7</polygon>");
    assert!(Message::parse(&sliver).unwrap().omissions.sliver_line.is_some());
    for broken in [sliver.replace("41.51,-70.68 1.5", ""), FLOOD.replace("41.50,-70.66", "north")] {
        let read =
            [Outlines::Needed, Outlines::Overruled].map(|it| Message::read(broken.as_bytes(), it).is_ok());
        assert_eq!(read, [false, true]);
    }
}

#[test]
fn a_file_is_read_in_the_encoding_that_it_declares_unless_it_has_been_saved_as_utf_8() {
    let declared = FLOOD.replace("UTF-8", "ISO-8859-1");
    for bytes in [Vec::from_iter(declared.chars().map(|it| it as u8)), declared.into_bytes()] {
        assert_eq!(Message::read(&bytes, Outlines::Needed), Message::parse(FLOOD));
    }
}
