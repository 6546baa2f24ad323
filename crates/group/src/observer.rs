//! A group as a relay follows it: everything but the secrets.

use crate::{EpochValue, Error, Roster, Transition};

/// Immutable, `Send` and `Sync`, so that values can be validated on any thread.
#[derive(Clone)]
pub struct Observer {}

impl Observer {
    /// Validates epoch 0.
    pub fn genesis(value: &EpochValue) -> Result<(Observer, Transition), Error> {
        todo!()
    }
    /// Validates a value for the next epoch, Welcome included, and returns the state after it.
    pub fn validate(&self, value: &EpochValue) -> Result<(Observer, Transition), Error> {
        todo!()
    }
    pub fn roster(&self) -> &Roster {
        todo!()
    }
    pub fn to_bytes(&self) -> Vec<u8> {
        todo!()
    }
    pub fn from_bytes(bytes: &[u8]) -> Result<Observer, Error> {
        todo!()
    }
}
