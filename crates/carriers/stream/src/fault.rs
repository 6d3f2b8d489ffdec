//! Why a connection was ended or a transfer refused.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// The contact header is not that of TCPCL.
    NotTcpcl,
    /// The contact header is that of another version of TCPCL.
    OtherVersion,
    /// The peer insists on an extension that we don't know.
    UnknownExtension,
    /// A message of a type that TCPCLv4 doesn't have.
    UnknownMessage(u8),
    /// A message, extension item or answer that makes no sense at this point.
    Unexpected,
    TooLong,
    BadBundle,
    BadCrc,
    BadPayload,
    /// Pieces that don't add up to the bundle that they name.
    BadPieces,
    /// The peer is no unrevoked neighbour on the link that it names.
    Stranger,
    /// A proof or a tag is wrong.
    Forged,
    /// An authentic transfer that is not the next one.
    OutOfTurn,
    HandshakeTimeout,
    /// Too many connections have yet to prove who they are.
    Crowded,
    Silent,
    /// The peer is heard, but answers no transfer.
    Stalled,
    /// The neighbour runs a release with another wire version.
    OtherRelease,
    /// The peer ended the session, with this reason code.
    Terminated(u8),
    Closed,
    /// A newer session of the link, or a new plan, took its place.
    Replaced,
}

impl Fault {
    /// The label of its counter.
    pub fn name(self) -> &'static str {
        match self {
            Self::NotTcpcl => "not_tcpcl",
            Self::OtherVersion => "other_version",
            Self::UnknownExtension => "unknown_extension",
            Self::UnknownMessage(_) => "unknown_message",
            Self::Unexpected => "unexpected_message",
            Self::TooLong => "too_long",
            Self::BadBundle => "bad_bundle",
            Self::BadCrc => "bad_crc",
            Self::BadPayload => "bad_payload",
            Self::BadPieces => "bad_pieces",
            Self::Stranger => "stranger",
            Self::Forged => "forged",
            Self::OutOfTurn => "out_of_turn",
            Self::HandshakeTimeout => "handshake_timeout",
            Self::Crowded => "crowded",
            Self::Silent => "silent",
            Self::Stalled => "stalled",
            Self::OtherRelease => "other_release",
            Self::Terminated(_) => "terminated",
            Self::Closed => "closed",
            Self::Replaced => "replaced",
        }
    }
}
