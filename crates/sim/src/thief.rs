//! A thief who holds a revoked device's store. It runs the device with the news of its revocation kept from it,
//! and signs whatever else it likes with the device's key.

use rand::RngExt;
use rand::seq::IndexedRandom;
use tessellate_device::membership::{Host, Identity};
use tessellate_group::{Action, Intent, Keyring, Mail, Revocation};
use tessellate_wire::crypto::random_bytes;
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::identity::LinkKind;
use tessellate_wire::log::Records;
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{GroupId, Rng, SecretKey, StreamId, Topic, encode};

use crate::{Dev, Fate, Message, World};

#[derive(Debug, Clone, Copy)]
pub enum Theft {
    /// Asks for a seat for the stolen device.
    Knock,
    /// Asks for one for a new key that the stolen one certifies.
    PlantDevice,
    /// The same, by way of a link code.
    PlantByCode,
    /// Asks for one for a key made from another device's link code, which was never used. No roster knows better.
    PlantByLeakedCode,
    /// Sends the group a revocation of another of the user's devices.
    RevokeInGroup,
    /// Sends the user's directory one.
    RevokeInDirectory,
}

impl Theft {
    pub const ALL: [Theft; 6] = [
        Theft::Knock,
        Theft::PlantDevice,
        Theft::PlantByCode,
        Theft::PlantByLeakedCode,
        Theft::RevokeInGroup,
        Theft::RevokeInDirectory,
    ];
}

impl World {
    /// The device hears no more of its user's directory, until [`World::stop_tampering`].
    #[track_caller]
    pub fn deafen(&mut self, device: Dev) {
        self.tamper(move |packet| match &packet.message {
            Message::ToDevice(
                ToDevice::Run { topic: Topic::Keys(_), .. } | ToDevice::Page { topic: Topic::Keys(_), .. },
            ) if packet.to == device.into() => Fate::Drop,
            _ => Fate::Deliver,
        });
    }

    /// The device's revocation has ended. From now on it is a violation if the device, or a key that it plants,
    /// has a seat in any epoch of any group, or if its store ever holds such an epoch's key.
    pub fn mark_stolen(&mut self, stolen: Dev) {
        let groups = self.checks.epochs.groups().into_iter();
        let newest = groups.map(|group| (group, self.checks.epochs.newest(group).unwrap_or(0))).collect();
        self.checks.removals.see_theft(stolen, self.device_id(stolen), newest);
    }

    /// Tries one way into the group with the key of a running device that is marked as stolen.
    pub fn attempt_theft(&mut self, stolen: Dev, group: GroupId, theft: Theft, rng: &mut Rng) {
        self.note(format_args!("THIEF at {stolen:?} tries {theft:?} in {group:?}"));
        let identity = self.device(stolen).membership().identity().clone();
        let is_sibling =
            |other: &Dev| self.user(*other) == identity.user() && self.device_id(*other) != identity.device();
        let siblings: Vec<Dev> = self.devices().into_iter().filter(is_sibling).collect();
        let victim = siblings.choose(rng).copied();
        let revenge = victim.map(|victim| Revocation::sign(&identity, self.device_id(victim), Vec::new()));
        let linker =
            victim.filter(|victim| matches!(theft, Theft::PlantByLeakedCode) && self.is_running(*victim));
        let author = match theft {
            Theft::PlantDevice => identity.certify(SecretKey::generate(rng), LinkKind::Device),
            Theft::PlantByCode | Theft::PlantByLeakedCode => {
                let linker = linker.map_or(&identity, |linker| self.device(linker).membership().identity());
                let code = linker.certify(SecretKey::generate(rng), LinkKind::Code);
                code.certify(SecretKey::generate(rng), LinkKind::Device)
            }
            _ => identity,
        };
        self.checks.removals.see_outcast(author.device());
        let epoch = self.checks.epochs.newest(group).unwrap_or(0).saturating_sub(rng.random_range(0..2));
        let intent = |action, rng: &mut Rng| {
            (Topic::Intents(group), Intent::sign(&author, group, epoch, action, rng).record().to_vec())
        };
        let (topic, record) = match (theft, revenge) {
            (Theft::RevokeInGroup, Some(revenge)) => intent(Action::Revoke(revenge), rng),
            (Theft::RevokeInDirectory, Some(revenge)) => keys_mail(&author, &Mail::Revocation(revenge), rng),
            _ => intent(Action::AddDevice(Keyring::new(&author, rng).last_resort().clone()), rng),
        };
        self.act(stolen, |core| {
            core.with_membership(|membership, host| {
                host.send(Request::Submit {
                    topic,
                    records: Records::one(&record),
                    resend: true,
                    frees: None,
                });
                membership.sync(host, group);
            })
        });
    }
}

pub fn keys_mail(author: &Identity, mail: &Mail, rng: &mut Rng) -> (Topic, Vec<u8>) {
    let (topic, stream) = (Topic::Keys(author.user()), StreamId(random_bytes(rng)));
    let header = Header { kind: Kind::Mail, epoch: 0, author: author.device(), stream, sequence: 0 };
    (topic, Record::author(&topic, header, &encode(mail), &author.key))
}
