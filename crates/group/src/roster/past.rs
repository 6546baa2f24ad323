//! What a roster remembers of those who have gone. It only grows, so [chapters](crate::chapter) take it over from Welcomes.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::codec::decode_first;
use tessellate_wire::{DeviceId, UserId, decode, encode};

use super::{Draft, Roster, Spare, Unseen, WriteSpan};
use crate::Error;
use crate::revocation::Revoked;

/// The entries that some run of epochs has made or changed.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Past {
    revoked: BTreeMap<UserId, Revoked>,
    writers: BTreeMap<DeviceId, Vec<WriteSpan>>,
    standbys: BTreeMap<DeviceId, (u64, Spare)>,
    /// It follows the rest unless it is empty, since chapters under rules version 3 end there.
    #[serde(skip)]
    unseen: BTreeMap<DeviceId, (u64, Unseen)>,
}

impl Past {
    pub fn to_bytes(&self) -> Vec<u8> {
        [encode(self), if self.unseen.is_empty() { Vec::new() } else { encode(&self.unseen) }].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Past, Error> {
        let (past, rest) = decode_first(bytes)?;
        Ok(if rest.is_empty() { past } else { Past { unseen: decode(rest)?, ..past } })
    }

    pub fn append(&mut self, later: Past) {
        self.revoked.extend(later.revoked);
        self.standbys.extend(later.standbys);
        self.unseen.extend(later.unseen);
        for (device, spans) in later.writers {
            self.writers.entry(device).or_default().extend(spans);
        }
    }
}

impl Roster {
    pub(crate) fn past(&self, epochs: Range<u64>) -> Past {
        // A list with no date is in a chapter already, or older than all of them.
        let revoked_in =
            |user| self.extension().and_then(|extension| extension.revoked_in.get(user).copied());
        let revoked =
            self.revoked.iter().filter(|(user, _)| epochs.contains(&revoked_in(*user).unwrap_or(0)));
        let writers = self.past_writers.iter().map(|(device, spans)| {
            (*device, Vec::from_iter(spans.iter().filter(|span| epochs.contains(&span.lost_in)).copied()))
        });
        let standbys = self.extension().into_iter().flat_map(|extension| extension.former_standbys.iter());
        let standbys = standbys.filter(|(_, (removed_in, _))| epochs.contains(removed_in));
        let unseen = self.fourth().into_iter().flat_map(|fourth| fourth.formerly_unseen.iter());
        let unseen = unseen.filter(|(_, (lost_in, _))| epochs.contains(lost_in));
        Past {
            unseen: unseen.map(|(device, unseen)| (*device, unseen.clone())).collect(),
            revoked: revoked.map(|(user, list)| (*user, list.clone())).collect(),
            writers: writers.filter(|(_, spans)| !spans.is_empty()).collect(),
            standbys: standbys.map(|(device, standby)| (*device, standby.clone())).collect(),
        }
    }

    /// `whole` is this roster as its epoch's value covers it. A Welcome holds that without what chapters do.
    pub(crate) fn for_welcome(&self, whole: &Bytes) -> Result<Bytes, Error> {
        let filed_epochs = self.bookmark().filed_epochs;
        if filed_epochs == 0 {
            return Ok(whole.clone());
        }
        let mut roster: Roster = decode(whole)?;
        roster.set_past(self.past(filed_epochs..u64::MAX));
        Ok(encode(&roster).into())
    }

    /// Makes a Welcome's roster whole again.
    pub(crate) fn restore(&mut self, mut filed: Past) {
        filed.append(self.past(0..u64::MAX));
        self.set_past(filed);
    }

    fn set_past(&mut self, Past { revoked, writers, standbys, unseen }: Past) {
        if let Some(fourth) = &mut self.standing.fourth {
            fourth.formerly_unseen = unseen.into();
        }
        (self.revoked, self.past_writers) = (revoked.into(), writers.into());
        if let Some(extension) = &mut self.standing.extension {
            extension.former_standbys = standbys.into();
        }
    }
}

impl Draft<'_> {
    /// The user's list of revoked devices, to be changed.
    pub(super) fn revoked_mut(&mut self, user: UserId) -> &mut Revoked {
        if let Some(extension) = &mut self.roster.standing.extension {
            extension.revoked_in.insert(user, self.before.epochs);
        }
        self.roster.revoked.get_or_insert(user, Revoked::default())
    }
}
