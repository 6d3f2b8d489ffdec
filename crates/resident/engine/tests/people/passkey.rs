//! An identity that a passkey brings back to a device which has been erased.

use harbor_engine::api::{Base64, Command, Content, PasskeyStep, Problem};

use crate::county::{County, QUAY};
use crate::street::{ANA, BEN, street};

impl County {
    fn passkey(&mut self, step: PasskeyStep) -> Result<Option<Base64>, Problem> {
        self.ask(ANA, Command::Passkey { step })
    }

    fn erase_ana(&mut self) {
        self.erase_device(ANA);
        self.hand_plan_to(ANA);
    }

    fn exchange(&mut self, words: &str) {
        for (from, to) in [(ANA, BEN), (BEN, ANA)] {
            let card = self.card_of(to);
            self.try_send(from, &card, Content::Text(words.into())).unwrap();
        }
        self.run_s(90);
    }
}

#[test]
fn a_new_or_an_old_identity_comes_back_again_and_again_and_each_text_is_shown_once() {
    for is_new in [true, false] {
        let (mut county, key, name) = (street(), Base64(vec![7; 32]), String::from("Ana"));
        is_new.then(|| county.erase_ana());
        let home = is_new.then(|| "quay".into());
        let handle = county.passkey(PasskeyStep::Handle { name: name.clone(), home }).unwrap().unwrap();
        let (handle_again, key_again) = (handle.clone(), key.clone());
        let blob = county.passkey(match is_new {
            true => PasskeyStep::Create { handle: handle_again, key: key_again, name },
            false => PasskeyStep::Seal { handle: handle_again, key: key_again },
        });
        let recover = |key| PasskeyStep::Recover { handle: handle.clone(), key, blob: blob.clone().unwrap() };
        assert!(county.passkey(recover(key.clone())).is_err(), "it replaced an identity");
        county.go(ANA, QUAY);
        let card = county.card_of(ANA);
        county.exchange("one");

        for words in ["two", "three"] {
            county.erase_ana();
            assert!(county.passkey(recover(Base64(vec![8; if is_new { 0 } else { 32 }]))).is_err());
            county.passkey(recover(key.clone())).unwrap();
            county.go(ANA, QUAY);
            assert_eq!(county.card_of(ANA), card);
            county.exchange(words);
            assert_eq!(county.has_read(ANA), [words]);
        }
        assert_eq!(county.has_read(BEN), ["one", "two", "three"]);
    }
}

#[test]
fn the_sample_of_each_kind_of_passkey_brings_its_identity_back() {
    let blob = "0b03c5de096a6f17e1f8f285028f3d14d6f0504f534dfedbad7fdd1649badfcf2a9b104b8ab12c9f56afacaa66163e311863a644bf14c7404b41bcdb85";
    let samples = [
        ("014434bed4babffbe70724ecfe01000000416e61", None, "5af063089325826e07581ea2d7c6450a"),
        ("024434bed4ee9fc10b4b88b5fc01000000416e61", Some(blob), "4bd704c745eeabd5e2b88f5a9b1ae9d9"),
    ];
    for (handle, blob, identity) in samples {
        let (mut county, bytes) = (street(), |text| Base64(hex::decode(text).unwrap()));
        county.erase_ana();
        let (handle, key, blob) = (bytes(handle), Base64(vec![7; 32]), blob.map(bytes));
        county.passkey(PasskeyStep::Recover { handle, key, blob }).unwrap();
        assert!(county.key_of(ANA).starts_with(identity));
    }
}
