//! What a user's `Keys` and `Inbox` topics hold.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::identity::Credential;
use crate::record::{Header, Kind, Record};
use crate::{DeviceId, GroupId, SecretKey, StreamId, Topic, UserId, codec};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mail {
    /// Keys: the author's key packages of a later `generation` replace those of earlier ones.
    KeyPackage { credential: Credential, generation: u64, is_last_resort: bool, package: Bytes },
    /// Keys: one of the user's devices disowns another.
    Revocation { credential: Credential, revocation: Revocation },
    /// Inbox: the user may have been added to this group. Only the group's epochs can confirm it.
    Invitation { group: GroupId },
}

/// A lost device can go on certifying others, so all that it certified fall with it, but for `spared`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub device: DeviceId,
    pub spared: Vec<DeviceId>,
}

impl Mail {
    pub fn sign(&self, topic: &Topic, key: &SecretKey, stream: StreamId) -> Bytes {
        let author = DeviceId(key.public().0);
        let header = Header { kind: Kind::Mail, epoch: 0, author, stream, sequence: 0 };
        Record::author(topic, header, &codec::encode(self), key).into()
    }

    /// Decodes a record without checking who wrote it.
    pub fn peek(record: &[u8]) -> Option<Mail> {
        let Ok(Record::Authored(authored)) = Record::parse(record) else { return None };
        codec::decode(authored.body).ok()
    }

    /// Decodes a record of the user's `Keys` topic, if one of the user's devices signed it.
    pub fn open_keys(user: UserId, record: &[u8]) -> Option<(DeviceId, Mail)> {
        let Ok(Record::Authored(authored)) = Record::parse(record) else { return None };
        let (author, mail) = (authored.header.author, codec::decode::<Mail>(authored.body).ok()?);
        let credential = mail.credential()?;
        let is_genuine = credential.user == user
            && credential.verify() == Some(author)
            && authored.is_signed_for(&Topic::Keys(user));
        is_genuine.then_some((author, mail))
    }

    pub fn credential(&self) -> Option<&Credential> {
        match self {
            Mail::KeyPackage { credential, .. } | Mail::Revocation { credential, .. } => Some(credential),
            Mail::Invitation { .. } => None,
        }
    }
}

impl Revocation {
    /// Whether the credential's device is the revoked one, or owes its place to it and is not spared.
    pub fn covers(&self, credential: &Credential) -> bool {
        let mut chain =
            credential.links.iter().map(|(device, _)| device).skip_while(|id| **id != self.device);
        chain.next().is_some() && !chain.any(|device| self.spared.contains(device))
    }
}
