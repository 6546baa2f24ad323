//! Membership's rows in the device's store, whose version covers their format.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessellate_wire::{decode, encode};

use super::{Error, Host};

/// The first byte of a row's key. The rest is the encoded id.
#[derive(Debug, Clone, Copy)]
#[repr(u8)]
pub(super) enum Table {
    Account = b'A',
    /// By change id: what has come of the change so far.
    Changes = b'C',
    Directory = b'D',
    /// By group and number: its latest certified epochs.
    Epochs = b'E',
    /// By group: the little that stays in memory.
    Groups = b'G',
    Keyring = b'K',
    /// By group: its MLS state and roster, at most a few stored epochs behind.
    Members = b'M',
    NextId = b'N',
    /// By digest: mail that is not saved yet.
    Posts = b'P',
    /// By group: its first epoch, until that is certified.
    Genesis = b'V',
    /// By group and id: the intents that this device has made or has yet to make.
    Wishes = b'W',
}

impl Table {
    pub fn get<T: DeserializeOwned>(self, host: &dyn Host, id: &impl Serialize) -> Result<T, Error> {
        decode(&self.get_bytes(host, id)?).map_err(|error| self.damaged(error))
    }

    pub fn get_bytes(self, host: &dyn Host, id: &impl Serialize) -> Result<bytes::Bytes, Error> {
        host.get(&self.key(id)).ok_or_else(|| self.damaged("a row is missing"))
    }

    pub fn all<Id: DeserializeOwned, T: DeserializeOwned>(
        self,
        host: &dyn Host,
    ) -> Result<Vec<(Id, T)>, Error> {
        let rows = host.scan(&[self as u8]).into_iter();
        let decoded = rows.map(|(key, value)| Ok((decode(&key[1..])?, decode(&value)?)));
        decoded.collect::<Result<_, tessellate_wire::Malformed>>().map_err(|error| self.damaged(error))
    }

    pub fn put(self, host: &mut dyn Host, id: &impl Serialize, value: &impl Serialize) {
        self.put_bytes(host, id, encode(value));
    }

    pub fn put_bytes(self, host: &mut dyn Host, id: &impl Serialize, value: Vec<u8>) {
        host.put(&self.key(id), value.into());
    }

    pub fn delete(self, host: &mut dyn Host, id: &impl Serialize) {
        host.delete(&self.key(id));
    }

    pub fn damaged(self, cause: impl std::fmt::Display) -> Error {
        Error::Damaged(format!("{self:?}: {cause}"))
    }

    fn key(self, id: &impl Serialize) -> Vec<u8> {
        encode(&(self as u8, id))
    }
}
