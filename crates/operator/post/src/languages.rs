//! What the office says to the reader of a postcard, in its writer's language. Its reader may not share that, so the
//! English follows. The Spanish, Haitian Creole and Chinese are model-translated.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Language {
    #[default]
    En,
    Es,
    Ht,
    Zh,
}

/// In the order of [`Language`]. Each `{}` takes the next value.
pub type Phrase = [&'static str; 4];

pub const START_WITH: Phrase = [
    "Start your reply with {}",
    "Empiece su respuesta con {}",
    "Kòmanse repons ou ak {}",
    "回复时请以 {} 开头",
];
pub const HOURS_OLD: Phrase =
    ["written {} h ago", "escrito hace {} h", "ekri sa gen {} èdtan", "写于 {} 小时前"];
pub const DAYS_OLD: Phrase =
    ["written {} days ago", "escrito hace {} días", "ekri sa gen {} jou", "写于 {} 天前"];
pub const FOOT: Phrase = [
    "From {}, over the emergency radio network of {}.\n\
     Nobody has checked that name. Reply to answer, in a few words and with no files.\n\
     The post office that carries these can read them.",
    "De {}, por la red de radio de emergencia de {}.\n\
     Nadie ha comprobado ese nombre. Responda con pocas palabras y sin archivos.\n\
     La oficina de correos puede leer estos mensajes. Responda STOP para no recibir más.",
    "Se {} ki voye l, sou rezo radyo ijans {}.\n\
     Pèsonn pa verifye non sa a. Reponn ak kèk mo, san fichye.\n\
     Biwo lapòs la ka li mesaj sa yo. Reponn STOP pou pa resevwa ankò.",
    "来自 {}，经由 {} 的应急无线电网络。\n此姓名未经核实。请简短回复，不要带附件。\n邮局能看到这些内容。回复 STOP 即可退订。",
];
pub const WHOSE: Phrase = [
    "Not passed on yet: \"{}\". To send it, reply {}. For anyone else, use the code in their text.",
    "Aun sin enviar: \"{}\". Para enviarlo, responda {}.",
    "Poko voye: \"{}\". Pou voye l, reponn {}.",
    "尚未转达：“{}”。如要发送，请回复 {}。",
];
pub const CODE_FOR: Phrase = ["{} for {}", "{} para {}", "{} pou {}", "{}（给 {}）"];
pub const NO_WORDS: Phrase = [
    "Nothing was passed on. To write to {}, send {} and your words in one text.",
    "No se ha enviado nada. Para escribir a {}, mande {} y sus palabras en un solo mensaje.",
    "Anyen pa t voye. Pou ekri {}, voye {} ak mo ou yo nan yon sèl mesaj.",
    "没有转达任何内容。要写给 {}，请在同一条短信中发送 {} 和您的话。",
];
pub const TOO_LATE: Phrase = [
    "Not passed on. The postcard that you answer is over 30 days old.",
    "No se ha enviado. La postal a la que responde tiene más de 30 días.",
    "Li pa t voye. Kat postal w ap reponn nan gen plis pase 30 jou.",
    "未转达。您回复的明信片已超过 30 天。",
];

impl Language {
    pub fn of(code: &str) -> Self {
        serde_json::from_value(code.into()).unwrap_or_default()
    }

    pub fn say(self, phrase: Phrase, values: &[&str]) -> String {
        let values = values.iter().copied().chain(std::iter::repeat(""));
        phrase[self as usize].split("{}").zip(values).flat_map(|(words, value)| [words, value]).collect()
    }

    /// In this language, and then in English.
    pub fn both(self, between: &str, say: impl Fn(Self) -> String) -> String {
        if self == Self::En { say(self) } else { [say(self), say(Self::En)].join(between) }
    }
}
