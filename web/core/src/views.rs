//! The core's values in the shapes that `client/src/types.ts` and `client/src/worker/core.ts` declare.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessellate_device as device;
use tessellate_device::membership::{
    self, ChangeId, Committed, DeviceInfo, GroupInfo, InviteInfo, MemberInfo, Refused, Status,
};
use tessellate_wire::{BoardId, DeviceId, Federation, GroupId, Hash, RelayId, RelaySet, UserId};

use crate::pages::Pages;
use crate::store::{MirroredStore, Write, take_writes};

type Core = device::Device<MirroredStore, Pages>;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Turn {
    writes: Vec<Write>,
    shreds: bool,
    outputs: Vec<Output>,
    events: Vec<Event>,
    deadline_ms: Option<f64>,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "camelCase")]
enum Output {
    Connect { connection: u64, url: Option<String> },
    Send { connection: u64, frame: ByteBuf },
    Close { connection: u64 },
    Sync,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum Event {
    Connectivity,
    Devices,
    #[serde(rename = "token-wanted")]
    TokenWanted,
    Outcome {
        change: f64,
        refusal: Option<Failure>,
        left_out: Vec<(UserId, Failure)>,
        ended_invites: Vec<DeviceId>,
    },
    Rebuilt {
        board: BoardId,
    },
    Changed {
        board: BoardId,
    },
    Listed {
        group: GroupId,
    },
    Refreshed {
        board: BoardId,
        update: ByteBuf,
    },
    Presence {
        board: BoardId,
        user: Option<UserId>,
        state: ByteBuf,
    },
    Delayed {
        reason: String,
        code: String,
    },
    Failed {
        reason: String,
    },
}

#[derive(Serialize)]
pub struct Failure {
    reason: String,
    code: String,
}

#[derive(Serialize)]
pub struct Started {
    pub change: f64,
    pub result: String,
}

#[derive(Serialize)]
pub struct Connectivity {
    state: &'static str,
    relays: Vec<Relay>,
}

#[derive(Serialize)]
struct Relay {
    name: String,
    reachable: bool,
    current: bool,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct BoardStatus {
    pub synced: bool,
    pub syncs_asked: f64,
    pub syncs_ended: f64,
    pub caught_up: bool,
    pub claimed: bool,
    pub saving: bool,
    pub receiving: bool,
    pub refused: bool,
    pub may_be_saved: bool,
    pub creating: bool,
    pub purged: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub moved_to: Option<GroupId>,
    pub standing: &'static str,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Role {
    Viewer,
    Editor,
    Admin,
    /// Only in the list of members, since no call gives it as a role.
    #[serde(skip_deserializing)]
    Owner,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Group {
    id: GroupId,
    title: String,
    access: &'static str,
    leaving: bool,
    needs_upgrade: bool,
    role: Option<Role>,
    #[serde(skip_serializing_if = "Option::is_none")]
    owner: Option<UserId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    kept_until: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    has_purged_boards: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    has_copy: Option<bool>,
    epoch: u64,
    fingerprint: Hash,
    updated_at: f64,
    unread: bool,
}

#[derive(Serialize)]
pub struct Member {
    user: UserId,
    role: Role,
    devices: Vec<DeviceId>,
    name: String,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Invite {
    id: DeviceId,
    role: Role,
    expires_at: f64,
    uses_left: Option<u32>,
    outlasts_leavers: bool,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Device {
    id: DeviceId,
    current: bool,
    revoked: bool,
    state: &'static str,
    name: String,
    added_at: Option<f64>,
    expires_at: Option<f64>,
    linked_by: Option<DeviceId>,
}

impl Turn {
    pub fn drain(core: &mut Core, wants_token: bool) -> Turn {
        let mut turn = Turn {
            writes: take_writes(core.store_mut()),
            shreds: core.store_mut().store.take_shredding(),
            outputs: Vec::new(),
            events: Vec::from_iter(wants_token.then_some(Event::TokenWanted)),
            deadline_ms: core.deadline().map(|deadline| deadline.0 as f64 / 1e3),
        };
        while let Some(output) = core.poll_output() {
            turn.outputs.push(Output::of(output, core.federation()));
        }
        while let Some(event) = core.poll_event() {
            turn.events.extend(Event::of(event, core));
        }
        turn
    }
}

impl Output {
    fn of(output: device::Output, federation: &Federation) -> Output {
        match output {
            device::Output::Connect { connection, node, .. } => {
                let url = federation.browser_url(node).map(String::from);
                Output::Connect { connection: connection.0, url }
            }
            device::Output::Send { connection, frame } => {
                Output::Send { connection: connection.0, frame: frame.into() }
            }
            device::Output::Close { connection } => Output::Close { connection: connection.0 },
            device::Output::Sync => Output::Sync,
        }
    }
}

impl Event {
    pub fn outcome(change: ChangeId, result: Result<Committed, Refused>) -> Event {
        Event::Outcome {
            change: change.0 as f64,
            refusal: result.as_ref().err().cloned().map(Failure::from),
            ended_invites: result.iter().flat_map(|committed| committed.ended_invites.clone()).collect(),
            left_out: result
                .into_iter()
                .flat_map(|it| it.left_out)
                .map(|(user, why)| (user, Refused(why).into()))
                .collect(),
        }
    }

    /// `None` for what the worker learns from the replica, or by asking after each turn.
    fn of(event: device::Event, core: &mut Core) -> Option<Event> {
        use device::Event::*;
        Some(match event {
            Connectivity(_) => Event::Connectivity,
            Membership(membership::Event::Devices) => Event::Devices,
            Membership(membership::Event::Outcome { change, result, .. }) => Event::outcome(change, result),
            Rebuilt { board } => Event::Rebuilt { board },
            Changed { board } => Event::Changed { board },
            Listed { group } => Event::Listed { group },
            Refreshed { board, update } => Event::Refreshed { board, update: ByteBuf::from(update) },
            Presence { board, device, state } => Event::Presence {
                board,
                user: core.with_membership(|membership, host| membership.user_of(host, board.group, device)),
                state: ByteBuf::from(state),
            },
            Dismissed { refusal, .. } | Throttled { refusal, .. } => {
                Event::Delayed { reason: refusal.to_string(), code: device::Code::from(&refusal).to_string() }
            }
            Failed(error) => Event::Failed { reason: error.to_string() },
            _ => return None,
        })
    }
}

impl From<Refused> for Failure {
    fn from(refused: Refused) -> Failure {
        Failure { code: refused.code().to_string(), reason: refused.0 }
    }
}

impl Connectivity {
    pub fn of(connectivity: device::Connectivity, federation: &Federation) -> Connectivity {
        let (state, current, reachable) = match connectivity {
            device::Connectivity::Offline => ("offline", None, RelaySet::default()),
            device::Connectivity::Online { node, reachable } => ("online", Some(node.relay), reachable),
            device::Connectivity::CutOff { node, reachable } => ("cut-off", Some(node.relay), reachable),
        };
        let relays = RelayId::ALL.map(|relay| Relay {
            name: federation.operator(relay).name.clone(),
            reachable: reachable.contains(relay),
            current: current == Some(relay),
        });
        Connectivity { state, relays: relays.into() }
    }
}

impl From<membership::Role> for Role {
    fn from(role: membership::Role) -> Role {
        match role {
            membership::Role::Viewer => Role::Viewer,
            membership::Role::Editor => Role::Editor,
            membership::Role::Admin => Role::Admin,
        }
    }
}

impl From<Role> for membership::Role {
    fn from(role: Role) -> membership::Role {
        match role {
            Role::Viewer => membership::Role::Viewer,
            Role::Editor => membership::Role::Editor,
            Role::Admin | Role::Owner => membership::Role::Admin,
        }
    }
}

impl Group {
    pub fn of(info: &GroupInfo, core: &mut Core) -> Group {
        let first_board = core.first_board(info.group);
        let access = match info.status {
            Status::Creating => "creating",
            Status::Joining => "joining",
            Status::Member => "member",
            Status::Removed => "removed",
            Status::Deleted => "deleted",
            Status::Forked => "forked",
        };
        let &GroupInfo { group: id, role, epoch, fingerprint, is_leaving: leaving, .. } = info;
        Group {
            id,
            title: info.title.clone(),
            access,
            leaving,
            needs_upgrade: info.needs_upgrade,
            role: role.map(Role::from),
            owner: info.owner,
            kept_until: info.kept_until_unix_s.map(|unix_s| unix_s as f64 * 1e3),
            has_purged_boards: core.has_purged_boards(id).then_some(true),
            has_copy: (info.status == Status::Deleted).then(|| core.holds_boards(id)),
            epoch,
            fingerprint,
            updated_at: first_board.as_ref().map_or(0.0, |board| board.updated_unix_s as f64 * 1e3),
            unread: first_board.is_some_and(|board| board.is_unread),
        }
    }
}

impl From<MemberInfo> for Member {
    fn from(MemberInfo { user, role, is_owner, devices, name }: MemberInfo) -> Member {
        Member { user, role: if is_owner { Role::Owner } else { role.into() }, devices, name }
    }
}

impl From<InviteInfo> for Invite {
    fn from(InviteInfo { invite, role, expires_unix_s, terms }: InviteInfo) -> Invite {
        Invite {
            id: invite,
            role: role.into(),
            expires_at: expires_unix_s as f64 * 1e3,
            uses_left: terms.uses,
            outlasts_leavers: terms.outlasts_leavers,
        }
    }
}

impl From<DeviceInfo> for Device {
    fn from(info: DeviceInfo) -> Device {
        let state = match info.state {
            membership::DeviceState::Active => "active",
            membership::DeviceState::Revoked => "revoked",
            membership::DeviceState::UnusedCode => "unused",
            membership::DeviceState::ExpiredCode => "expired",
        };
        let ms = |unix_s: u64| unix_s as f64 * 1e3;
        Device {
            id: info.device,
            current: info.is_this_device,
            revoked: info.is_revoked,
            state,
            name: info.name,
            added_at: info.added_unix_s.map(ms),
            expires_at: info.expires_unix_s.map(ms),
            linked_by: info.linked_by,
        }
    }
}
