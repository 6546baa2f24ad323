//! Records of a kind, or with a payload, that only a later release knows.
//!
//! Such a record waits, so that an upgrade merges it, and meanwhile the board is incomplete. But a faulty member or
//! relay can make one up, and no upgrade would help. Real ones come only with a feature that the federation has turned
//! on. So a device that has all of those waits only on the word of a present writer, whom an admin can remove.
//! The own relay could hide a feature, so a removed writer's record is given up only on the word of witnesses.

use strum::EnumCount;
use tessellate_wire::Topic;
use tessellate_wire::codec::decode_first;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::receipt::Holds;
use tessellate_wire::record::{Authored, LaterRecord};

use super::Replica;
use crate::Store;
use crate::context::Core;
use crate::membership::{Authority, ContentKey};
use crate::reading::cursor::WITH_ONE_HONEST;
use crate::reading::holdings::Question;
use crate::sealing::{Payload, unseal};

impl Replica {
    /// For an edit whose payload did not decode. Returns whether it must wait.
    pub(super) fn note_later_payload<S: Store>(
        &mut self,
        core: &mut Core<S>,
        record: &Authored,
        key: &ContentKey,
    ) -> bool {
        let plaintext = unseal(&Topic::Board(self.board), record, key).unwrap_or_default();
        decode_first::<u32>(&plaintext).is_ok_and(|(variant, _)| variant as usize >= Payload::COUNT) && {
            let authority = self.authority(core, &record.header);
            self.note_later(core, authority)
        }
    }

    /// For a record that did not parse. Returns whether it must wait.
    pub(super) fn note_later_kind<S: Store>(&mut self, core: &mut Core<S>, record: &[u8]) -> bool {
        let authority = match LaterRecord::parse(&Topic::Board(self.board), record) {
            Some(LaterRecord::Authored { author, epoch }) => self.right(core, author, epoch),
            Some(LaterRecord::Unverifiable) => Authority::Never,
            None => return false,
        };
        self.note_later(core, authority) || authority == Authority::Unknown
    }

    fn note_later<S: Store>(&mut self, core: &Core<S>, authority: Authority) -> bool {
        let may_count = authority == Authority::Holds || !core.context.config.lacking_features().is_empty();
        self.has_unreadable |= may_count;
        may_count
            || matches!(authority, Authority::LostIn(epoch) if self.may_be_of_hidden_feature(core, epoch))
    }

    /// Goes by the relays that have answered since the writer's `removal`.
    fn may_be_of_hidden_feature<S: Store>(&mut self, core: &Core<S>, removal: u64) -> bool {
        let known = core.context.config.release.features;
        let [deny, name] = [true, false].map(|has_all| {
            let says_so =
                |holds: &Holds| holds.epoch >= Some(removal) && known.contains(holds.features()) == has_all;
            core.context.holdings.relays(Topic::Board(self.board), Question::EARLIEST, says_so).len()
        });
        let is_named = name >= WITH_ONE_HONEST;
        let is_open = !is_named && deny < MAJORITY;
        self.has_unreadable |= is_named;
        self.awaits_features |= is_open;
        self.is_blocked |= is_open;
        is_named || is_open
    }
}
