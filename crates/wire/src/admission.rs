//! Whether the service admits a user: tokens, and the keys that may sign them.

use serde::{Deserialize, Serialize};

use crate::charter::CharterError;
use crate::ids::MAJORITY;
use crate::{
    Charter, Federation, Hash, PublicKey, RelayId, RelaySet, SecretKey, Signable, Signature, UserId,
};

/// A false token is checked against each.
pub const MAX_TOKEN_KEYS: usize = 4;

/// The app maker's permission to use the relays.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdmissionToken {
    pub grant: Grant,
    pub signature: Signature,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub holder: Holder,
    pub expires_unix_s: Option<u64>,
}

/// Whom a token admits.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holder {
    #[default]
    Anyone,
    User(UserId),
    /// Anyone, but each node takes only so many new users a month. The serial gives each such token a count of its own.
    UsersPerMonth {
        limit: u32,
        serial: u64,
    },
}

impl Signable for Grant {
    const PURPOSE: &'static str = "tessellate admission";
}

impl AdmissionToken {
    pub fn issue(maker: &SecretKey, grant: Grant) -> AdmissionToken {
        AdmissionToken { signature: maker.sign(&grant), grant }
    }

    /// The one of these keys by which it admits the user at that date.
    pub fn admitting_key(&self, keys: &[PublicKey], user: UserId, unix_s: u64) -> Option<PublicKey> {
        let is_anothers = matches!(self.grant.holder, Holder::User(named) if named != user);
        let applies = !is_anothers && self.grant.expires_unix_s.is_none_or(|expiry| unix_s < expiry);
        keys.iter().copied().find(|key| applies && key.verifies(&self.grant, &self.signature))
    }
}

/// "From now on, these keys sign tokens, and no others."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenKeys {
    /// The [`Federation::keys_hash`] of the keys that endorse it, and their generation.
    pub follows: Hash,
    pub generation: u32,
    /// Two proposals that were made side by side get an order, which a count would not give them.
    pub proposed_unix_ms: u64,
    pub keys: Vec<PublicKey>,
}

impl Signable for TokenKeys {
    const PURPOSE: &'static str = "tessellate token keys";
}

/// The highest is in force. The generation comes first, so operators can always overrule their retired keys.
pub type TokenKeysRank = (u32, u64);

impl TokenKeys {
    pub fn rank(&self) -> TokenKeysRank {
        (self.generation, self.proposed_unix_ms)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EndorsedTokenKeys {
    pub list: TokenKeys,
    pub endorsements: Vec<(RelayId, Signature)>,
}

impl EndorsedTokenKeys {
    pub fn endorsers(&self, federation: &Federation) -> RelaySet {
        federation.endorsers(&self.list, &self.endorsements)
    }

    pub fn check_shape(&self) -> Result<(), CharterError> {
        let fits = (1..=MAX_TOKEN_KEYS).contains(&self.list.keys.len());
        fits.then_some(()).ok_or(CharterError::TokenKeyCount)
    }
}

impl Federation {
    /// Those whose tokens relays take now.
    pub fn admission_keys(&self) -> &[PublicKey] {
        self.token_keys.as_ref().map_or(std::slice::from_ref(&self.admission_key), |later| &later.list.keys)
    }

    pub fn token_keys_rank(&self) -> Option<TokenKeysRank> {
        self.token_keys.as_ref().map(|endorsed| endorsed.list.rank())
    }
}

impl Charter {
    /// Does nothing if a later list is in force.
    pub fn change_token_keys(&mut self, endorsed: &EndorsedTokenKeys) -> Result<(), CharterError> {
        if Some(endorsed.list.rank()) <= self.federation.token_keys_rank() {
            return Ok(());
        }
        endorsed.check_shape()?;
        let then = self.federation_at(endorsed.list.follows)?;
        if then.generation != endorsed.list.generation {
            return Err(CharterError::History);
        }
        let endorsers = endorsed.endorsers(&then).len();
        if endorsers < MAJORITY {
            return Err(CharterError::TooFewEndorsements(endorsers));
        }
        // Whoever carried it may have padded it.
        self.federation.token_keys.insert(endorsed.clone()).endorsements.truncate(RelayId::ALL.len());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    /// Tokens are stored in federation files, and apps' servers sign them.
    #[test]
    fn a_holder_without_a_limit_is_encoded_as_an_optional_user() {
        let user = UserId([7; 32]);
        assert_eq!(encode(&Holder::Anyone), encode(&None::<UserId>));
        assert_eq!(encode(&Holder::User(user)), encode(&Some(user)));
    }
}
