//! The device's own changes, in the shape of `ChangeInfo` in `client/src/types.ts`.

use serde::Serialize;
use tessellate_device::Code;
use tessellate_device::membership::{self, Change, ChangeId, ChangeInfo};
use tessellate_wire::{BoardId, DeviceId, GroupId, UserId};
use wasm_bindgen::prelude::*;

use crate::views::{self, Role};
use crate::{Core, Failure, Result, to_js};

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct View<'a> {
    id: f64,
    board: Option<GroupId>,
    asked: Asked<'a>,
    asked_at: f64,
    state: &'static str,
    refusal: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<String>,
    ended_invites: &'a [DeviceId],
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase")]
enum Asked<'a> {
    CreateBoard,
    Join,
    Add { users: &'a [UserId], role: Role },
    Remove { user: UserId },
    SetRole { user: UserId, role: Role },
    Rename { title: &'a str },
    SetName { name: &'a str },
    RotateKeys,
    ReplaceRecoveryKey,
    DeleteAccount,
    Leave,
    Delete,
    Undelete,
    SetOwner { user: UserId },
    Offboard { user: UserId, successor: Option<UserId> },
    CreateInvite { invite: DeviceId, role: Role, valid_for_seconds: f64 },
    RevokeInvite { invite: DeviceId },
    RevokeDevice { device: DeviceId },
    Purge { count: usize },
    Detach { to: tessellate_wire::GroupId },
    DetachBoard { board: BoardId },
    Untrash,
    Unknown,
}

#[wasm_bindgen]
impl Core {
    pub fn changes(&self) -> Result<JsValue> {
        to_js(&self.device.membership().changes().map(View::from).collect::<Vec<_>>())
    }

    /// The event that ended the change, unless it is waiting.
    pub fn outcome(&self, change: f64) -> Result<JsValue> {
        let info = self.device.membership().change_info(ChangeId(change as u64));
        let info = info.ok_or_else(|| {
            Failure(Code::OutcomeUnknown, "the change has ended, and its outcome has been dismissed".into())
        })?;
        to_js(&info.outcome.clone().map(|result| views::Event::outcome(info.id, result)))
    }

    #[wasm_bindgen(js_name = dismissChange)]
    pub fn dismiss_change(&mut self, change: f64) {
        self.device
            .with_membership(|membership, host| membership.dismiss_change(host, ChangeId(change as u64)));
    }
}

impl<'a> From<&'a ChangeInfo> for View<'a> {
    fn from(info: &'a ChangeInfo) -> View<'a> {
        let (state, refusal) = match &info.outcome {
            None => ("waiting", None),
            Some(Ok(_)) => ("committed", None),
            Some(Err(why)) => ("refused", Some(why)),
        };
        let committed = info.outcome.as_ref().and_then(|outcome| outcome.as_ref().ok());
        View {
            id: info.id.0 as f64,
            board: info.group,
            asked: Asked::from(info),
            asked_at: info.asked_unix_s as f64 * 1e3,
            state,
            refusal: refusal.map(|why| why.0.as_str()),
            code: refusal.map(|why| why.code().to_string()),
            ended_invites: committed.map_or(&[], |committed| &committed.ended_invites),
        }
    }
}

impl<'a> From<&'a ChangeInfo> for Asked<'a> {
    fn from(info: &'a ChangeInfo) -> Asked<'a> {
        match info.asked {
            membership::Asked::DetachBoard { board: key } => info
                .group
                .map_or(Asked::Unknown, |group| Asked::DetachBoard { board: BoardId { group, key } }),
            membership::Asked::CreateGroup => Asked::CreateBoard,
            membership::Asked::ReplaceRecoveryKey => Asked::ReplaceRecoveryKey,
            membership::Asked::DeleteAccount => Asked::DeleteAccount,
            membership::Asked::PurgeBoards { count } => Asked::Purge { count },
            membership::Asked::Detach { to } => Asked::Detach { to },
            membership::Asked::BringBack => Asked::Untrash,
            membership::Asked::Join => Asked::Join,
            membership::Asked::CreateInvite { invite, role, valid_for_s } => {
                Asked::CreateInvite { invite, role: role.into(), valid_for_seconds: valid_for_s as f64 }
            }
            membership::Asked::RevokeDevice { device, .. } => Asked::RevokeDevice { device },
            membership::Asked::Offboard { user, successor } => Asked::Offboard { user, successor },
            membership::Asked::Change(ref change) => match *change {
                Change::Add { ref users, role } => Asked::Add { users, role: role.into() },
                Change::Remove { user } | Change::RemoveKeepingLinks { user } => Asked::Remove { user },
                Change::SetRole { user, role } => Asked::SetRole { user, role: role.into() },
                Change::SetTitle { ref title } => Asked::Rename { title },
                Change::SetName { ref name } => Asked::SetName { name },
                Change::Rotate => Asked::RotateKeys,
                Change::RevokeInvite { invite } => Asked::RevokeInvite { invite },
                Change::Leave => Asked::Leave,
                Change::Delete => Asked::Delete,
                Change::Undelete => Asked::Undelete,
                Change::SetOwner { user } => Asked::SetOwner { user },
            },
            _ => Asked::Unknown,
        }
    }
}
