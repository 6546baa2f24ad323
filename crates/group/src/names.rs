//! The names that members give themselves. They are in the roster because a viewer can write nowhere else.

use bytes::Bytes;
use tessellate_wire::{Rng, UserId};

use crate::error::require;
use crate::{Action, ContentKey, Error, Member, Reason};

pub const MAX_NAME_BYTES: usize = 160;
const NAME_CONTEXT: &[u8] = b"tessellate name";

impl Member {
    pub fn set_name(&self, name: &str, rng: &mut Rng) -> Result<Action, Error> {
        require(name.len() <= MAX_NAME_BYTES, "the name is too long")?;
        let key = self.key(self.epoch()).ok_or(Error::LockedOut)?;
        Ok(Action::SetName {
            epoch: self.epoch(),
            sealed: key.seal(NAME_CONTEXT, name.as_bytes(), rng).into(),
        })
    }

    pub fn name_of(&self, user: UserId) -> Option<String> {
        let (epoch, sealed) = self.roster().sealed_name(user)?;
        String::from_utf8(self.key(*epoch)?.open(NAME_CONTEXT, sealed)?).ok()
    }
}

pub(crate) fn check_size(sealed: &Bytes) -> Result<(), Reason> {
    if sealed.len() <= MAX_NAME_BYTES + ContentKey::OVERHEAD_BYTES { Ok(()) } else { Err(Reason::TooLarge) }
}
