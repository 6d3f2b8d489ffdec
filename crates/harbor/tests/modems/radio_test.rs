//! `harbor radio test` at its command line. Its figures are checked in virtual time, in its own crate.

use std::process::Command;

use anyhow::Result;
use harbor_region::Region;
use harbor_run::Channels;

use crate::{HARBOR, free_port};

fn radio_test(words: &[&str]) -> Result<(bool, String)> {
    let output = Command::new(HARBOR).args(["radio", "test", "--band", "eu868"]).args(words).output()?;
    Ok((output.status.success(), String::from_utf8([output.stdout, output.stderr].concat())?))
}

#[test]
fn it_measures_two_emulated_chips() -> Result<()> {
    let [a, b] = [free_port()?, free_port()?].map(|port| port.to_string());
    let node = |name, port| {
        format!(
            "{{ name = '{name}', kind = 'radio', storage_mib = 1, modem = [{{ channel = 'c', tcp = '{port}' }}] }}"
        )
    };
    let _channels = Channels::serve(&Region::parse(&format!(
        "band = 'eu868'\nnode = [{}, {}]\n[[channel]]\nname = 'c'\nmembers = ['a', 'b']\nmodem = 'sx1262'\nduty = 0.1\n\
         frequency_hz = 869525000\nbandwidth_hz = 125000\nspreading_factor = 8\ncoding_rate = 5\npower_dbm = 14",
        node("a", &a),
        node("b", &b),
    ))?)?;
    let (_, report) = radio_test(&[&a, &b, "--modem", "sx1262", "--frames", "4"])?;
    for line in ["B to A: 0 of 4 frames lost, signal -90 dBm", "key-up, 200 bytes", "sensing", "The slots "] {
        assert!(report.contains(line), "{report}");
    }
    Ok(())
}

#[test]
fn it_names_what_is_wrong_before_it_sends() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let missing = folder.path().join("ttyUSB0").display().to_string();
    let wiring = format!("spi:{{ spi = '{missing}', reset = 1, busy = 2, dio1 = 3 }}");
    for (words, cause) in [
        (&[&*missing, &missing, "--modem", "rnode"][..], "ttyUSB0: No such file"),
        (&[&missing, &missing, "--modem", "rnode", "--frequency-hz", "868000000"], "must lie within one of"),
        (&[&missing, &missing, "--modem", "rnode", "--frequency-hz", "864000000"], "the band allows it 2 s"),
        (&["hat:wavshare", "hat:wavshare", "--modem", "sx1262"], "the known ones are waveshare"),
        (&[&wiring, &wiring, "--modem", "sx1262"], "SPI"),
    ] {
        let (succeeded, report) = radio_test(words)?;
        assert!(!succeeded && report.contains(cause), "{report}");
    }
    Ok(())
}
