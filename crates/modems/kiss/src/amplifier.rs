//! MeshCore's KISS modem gives the power straight to its chip, whatever amplifier follows. That can
//! break the law by 25 dB, or burn the amplifier out.

use crate::host::KissError;

/// The firmware ignores a power outside the chip's range without a word.
pub const LEAST_CHIP_DBM: i16 = -9;
const MOST_CHIP_DBM: i16 = 22;

/// A part of a board's name, its amplifier's gain in dB, and the most dBm that the amplifier takes. They
/// are from MeshCore's FAQ and board files, and from Meshtastic's where those are silent or laxer.
const BOARDS: [(&str, i16, i16); 10] = [
    ("30dBm", 11, 19),
    ("33dBm", 25, 8),
    ("Heltec T096", 13, 22),
    ("Heltec Tower V2", 11, 22),
    ("Heltec Tracker V2", 13, 22),
    ("Heltec V4", 12, 22),
    // Neither source gives its gain.
    ("Meshnology W12", 0, 4),
    ("RAK 3401", 12, 22),
    ("Station G", 21, 19),
    ("T-Beam 1W", 10, 22),
];

/// What to ask of this board's chip, for that power at the antenna socket.
pub fn chip_dbm(board: &str, power_dbm: u8) -> Result<i8, KissError> {
    let known = BOARDS.into_iter().find(|known| board.contains(known.0));
    let (gain, most) = known.map_or((0, MOST_CHIP_DBM), |(_, gain, most)| (gain, most));
    let wanted = i16::from(power_dbm) - gain;
    match wanted.clamp(LEAST_CHIP_DBM, most) {
        possible if possible == wanted => Ok(wanted as i8),
        nearest => Err(KissError::Setting {
            setting: "power_dbm",
            wanted: power_dbm.into(),
            used: (nearest + gain) as u32,
        }),
    }
}
