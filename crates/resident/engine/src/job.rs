//! The parts of a message that give a crew a job, and answer one.

use harbor_bundle::ResidentKey;
use harbor_client::{CallId, CrewStep, Tagged};
use serde::{Deserialize, Serialize};

use crate::api::Degrees;

const STEPS_A_DEGREE: f64 = 1e5;

#[derive(Serialize, Deserialize)]
pub struct Given {
    pub number: u32,
    steps: Option<[i32; 2]>,
}

#[derive(Serialize, Deserialize)]
pub struct Answer {
    pub number: u32,
    pub step: CrewStep,
}

impl Tagged for Given {
    const TAG: u8 = 0x20;
}

impl Tagged for Answer {
    const TAG: u8 = 0x21;
}

/// A desk that was restored can work it out again, and nobody can who has neither read the call nor been given the job.
pub fn number_of(call: CallId, crew: &ResidentKey) -> u32 {
    let [a, b, c, d, ..] =
        blake3::derive_key("harbor job number 1", &[&call.0.to_be_bytes()[..], &crew.0].concat());
    u32::from_be_bytes([a, b, c, d])
}

impl Given {
    pub fn new(number: u32, at: Option<Degrees>) -> Self {
        let steps =
            at.map(|at| [at.latitude, at.longitude].map(|degrees| (degrees * STEPS_A_DEGREE).round() as i32));
        Self { number, steps }
    }

    pub fn at(&self) -> Option<Degrees> {
        let [latitude, longitude] = self.steps?.map(|steps| f64::from(steps) / STEPS_A_DEGREE);
        (latitude.abs() <= 90.0 && longitude.abs() <= 180.0).then_some(Degrees { latitude, longitude })
    }
}
