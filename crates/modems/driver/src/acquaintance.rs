//! What has been learnt of the modem on one port. It outlasts each opening, and each thread that a new plan starts.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use harbor_kiss::KissError;
use harbor_modem::{Fault, ReceiverFault};
use harbor_region::{ModemKind, Port};
use harbor_sx1262::ChipError;

use crate::serial_names::SerialNames;

/// Its clones share all that they learn.
#[derive(Clone)]
pub struct Acquaintance {
    port: Port,
    known: Arc<Mutex<Known>>,
}

#[derive(Default)]
pub(crate) struct Known {
    pub serial_names: SerialNames,
    /// The faults that opening the modem again doesn't disprove, each with what would. The latest is last.
    standing: Vec<(Proof, String)>,
    /// What the modem was taken for then.
    kind: Option<ModemKind>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Proof {
    Heard,
    Sent,
}

impl From<Port> for Acquaintance {
    fn from(port: Port) -> Self {
        Self { port, known: Arc::default() }
    }
}

impl Acquaintance {
    pub fn port(&self) -> &Port {
        &self.port
    }

    pub(crate) fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Known {
    /// Faults may have come of taking it for the wrong kind, and another kind may have no way to disprove them.
    pub fn take_for(&mut self, kind: ModemKind) {
        if self.kind.replace(kind) != Some(kind) {
            self.standing.clear();
        }
    }

    pub fn note(&mut self, fault: &Fault) {
        use KissError::{Mute, TransmitFailed, Unreported};
        let proof = match (fault.downcast_ref(), fault.downcast_ref()) {
            _ if fault.is::<ReceiverFault>() => Proof::Heard,
            (Some(Mute | TransmitFailed | Unreported), _)
            | (_, Some(ChipError::Unfinished | ChipError::Interrupt)) => Proof::Sent,
            _ => return,
        };
        self.prove(proof);
        self.standing.push((proof, fault.to_string()));
    }

    /// True if that ends a fault.
    pub fn prove(&mut self, proof: Proof) -> bool {
        self.standing.extract_if(.., |(wanted, _)| *wanted == proof).count() > 0
    }

    pub fn standing(&self) -> Option<String> {
        self.standing.last().map(|(_, cause)| cause.clone())
    }
}
