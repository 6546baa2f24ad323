//! The amendment that turns on features which change what relays store or vote on.
//!
//! It takes all five operators, since each gives up going back to a release without them.

use serde::{Deserialize, Serialize};

use crate::charter::CharterError;
use crate::ids::RELAYS;
use crate::{Charter, Features, Federation, Hash, RelayId, RelaySet, Signable, Signature};

/// "Every node of my relay has these features, and will keep them."
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Activation {
    /// The [`Federation::keys_hash`] of the keys that sign it.
    pub follows: Hash,
    pub features: Features,
}

impl Signable for Activation {
    const PURPOSE: &'static str = "tessellate activation";
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EndorsedActivation {
    pub activation: Activation,
    pub endorsements: Vec<(RelayId, Signature)>,
}

impl EndorsedActivation {
    pub fn endorsers(&self, federation: &Federation) -> RelaySet {
        federation.endorsers(&self.activation, &self.endorsements)
    }
}

impl Charter {
    /// Whether these have been on since the federation was assembled, so that no release without them has run in it.
    pub fn began_with(&self, features: Features) -> bool {
        let later = self.activations.iter().map(|endorsed| endorsed.activation.features);
        later.fold(self.federation.features, Features::without).contains(features)
    }

    /// The activation may be from any generation so far.
    pub fn activate(&mut self, endorsed: &EndorsedActivation) -> Result<(), CharterError> {
        let Activation { follows, features } = endorsed.activation;
        if self.federation.features.contains(features) {
            return Ok(());
        }
        let endorsers = endorsed.endorsers(&self.federation_at(follows)?).len();
        if endorsers < RELAYS {
            return Err(CharterError::NotUnanimous(endorsers));
        }
        self.federation.features = self.federation.features | features;
        self.activations.push(endorsed.clone());
        Ok(())
    }
}
