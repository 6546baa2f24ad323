//! What a faulty committer can do without relays noticing.

use tessellate_wire::{decode, encode};

use crate::value::{Body, part_hash};
use crate::{EpochValue, Error, Identity};

impl EpochValue {
    /// The same epoch with a commit that relays accept and that locks out every earlier member.
    pub fn with_unusable_commit(&self, committer: &Identity) -> Result<EpochValue, Error> {
        let mut body: Body = decode(&self.body)?;
        body.commit = with_last_bit_flipped(&body.commit).into();
        Ok(EpochValue { body: encode(&body).into(), ..self.clone() }.signed_again(committer))
    }

    /// The same epoch with a Welcome that relays accept and that no newcomer can open.
    pub fn with_unusable_welcome(&self, committer: &Identity) -> Result<EpochValue, Error> {
        let mut welcome = self.open_welcome()?;
        welcome.secrets = with_last_bit_flipped(&welcome.secrets).into();
        Ok(EpochValue { welcome: Some(encode(&welcome).into()), ..self.clone() }.signed_again(committer))
    }

    pub(crate) fn signed_again(mut self, committer: &Identity) -> EpochValue {
        self.header.body = part_hash(&self.body);
        self.header.welcome = self.welcome.as_deref().map(part_hash);
        self.signature = committer.key.sign(&self.header);
        self
    }
}

/// Both messages end in a tag that only members can check.
fn with_last_bit_flipped(message: &[u8]) -> Vec<u8> {
    let mut flipped = message.to_vec();
    flipped.last_mut().into_iter().for_each(|byte| *byte ^= 1);
    flipped
}
