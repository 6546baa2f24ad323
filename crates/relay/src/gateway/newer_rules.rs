//! Keeping native devices of release 0.6 out of groups whose rules they cannot follow.
//!
//! Its command line revokes no device once it has seen a Welcome to such a group, and anyone can add a user to one.
//! The npm package has no such fault, and tells its user better than a relay can.

use tessellate_group::{BASE_RULES, EpochValue};
use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::epoch::{Denial, EpochReply};
use tessellate_wire::{Features, Refusal, Topic, decode};

use super::sessions::Session;

/// What the session gets in place of this encoded answer, if that is such a Welcome.
pub(super) fn in_place_of(session: &Session, answer: &[u8]) -> Option<[ToDevice; 2]> {
    if session.is_browser || session.release.features.contains(Features::SAFEGUARDS) {
        return None;
    }
    let ToDevice::Epoch { group, reply: EpochReply::Welcome { seating, .. } } = decode(answer).ok()? else {
        return None;
    };
    (EpochValue::from_seating(&seating).ok()?.header.rules > BASE_RULES).then_some(())?;
    // Of all refusals, that release shows only a quota's words to its user.
    let refusal =
        Refusal::Quota(format!("this release's group rules; upgrade the app to use the group {group}"));
    Some([
        ToDevice::Refused { topic: Topic::Board(group.first_board()), operation: Operation::Epoch, refusal },
        // Without an epoch, the device does not ask for a seat either.
        ToDevice::Epoch { group, reply: EpochReply::Denied(Denial::NotMember { epoch: None }) },
    ])
}
