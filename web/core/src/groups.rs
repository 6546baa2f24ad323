//! Members, invites and the user's devices. A call that starts a change returns the number of its outcome.

use std::time::Duration;

use serde::Deserialize;
use tessellate_device::membership::{
    Change, DeviceStanding, Host, InviteLink, LinkTerms, RecoveryKey, Revoking,
};
use tessellate_wire::{DeviceId, UserId};
use wasm_bindgen::prelude::*;

use crate::owning::OwnerLookup;
use crate::views::{self, Role, Started};
use crate::{Core, RECOVERING, Result, to_js};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum Request {
    Add(Vec<UserId>, Role),
    Remove(UserId),
    RemoveKeepingInvites(UserId),
    SetRole(UserId, Role),
    Rename(String),
    SetName(String),
    RevokeInvite(DeviceId),
    Rotate,
    Leave,
    Delete,
    Undelete,
    SetOwner(UserId),
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Terms {
    max_uses: Option<u32>,
    outlasts_leavers: Option<bool>,
}

#[wasm_bindgen]
impl Core {
    pub fn groups(&mut self) -> Result<JsValue> {
        let groups = Vec::from_iter(self.device.membership().confirmed_groups().cloned());
        to_js(&Vec::from_iter(groups.iter().map(|info| views::Group::of(info, &mut self.device))))
    }

    /// Whether `groups` or `changes` differ since the last call. Not every difference has an event.
    #[wasm_bindgen(js_name = haveGroupsChanged)]
    pub fn have_groups_changed(&mut self) -> bool {
        let (membership, (groups, changes)) = (self.device.membership(), &mut self.listed);
        let stamp = Some(membership.groups_stamp());
        let may_differ = std::mem::replace(&mut self.groups_stamp, stamp) != stamp;
        let have_changed =
            may_differ && !membership.confirmed_groups().eq(&*groups) || !membership.changes().eq(&*changes);
        if have_changed {
            *groups = membership.confirmed_groups().cloned().collect();
            *changes = membership.changes().cloned().collect();
        }
        have_changed
    }

    pub fn members(&mut self, group: &str) -> Result<JsValue> {
        let group = group.parse()?;
        let members = self.device.with_membership(|membership, host| membership.members(host, group));
        to_js(&members.into_iter().map(views::Member::from).collect::<Vec<_>>())
    }

    pub fn invites(&mut self, group: &str) -> Result<JsValue> {
        let group = group.parse()?;
        let invites = self.device.with_membership(|membership, host| membership.invites(host, group));
        to_js(&invites.into_iter().map(views::Invite::from).collect::<Vec<_>>())
    }

    #[wasm_bindgen(js_name = inviteSecret)]
    pub fn invite_secret(&mut self, group: &str, invite: &str) -> Result<Option<String>> {
        let (group, invite) = (group.parse()?, invite.parse()?);
        let link =
            self.device.with_membership(|membership, host| membership.invite_link(host, group, invite));
        Ok(link.map(|link| link.to_string()))
    }

    #[wasm_bindgen(js_name = clearGroup)]
    pub fn clear_group(&mut self, group: &str) -> Result<()> {
        Ok(self.device.clear_group(group.parse()?)?)
    }

    pub fn devices(&self) -> Result<JsValue> {
        to_js(&self.device.membership().devices().into_iter().map(views::Device::from).collect::<Vec<_>>())
    }

    #[wasm_bindgen(js_name = isAccountSettled)]
    pub fn is_account_settled(&self) -> Result<bool> {
        let membership = self.device.membership();
        match membership.standing() {
            standing if standing.is_turned_down() => Err(standing.into()),
            _ => Ok(membership.is_account_published() && !membership.awaits_first_group()),
        }
    }

    #[wasm_bindgen(js_name = createGroup)]
    pub fn create_group(&mut self, title: &str) -> Result<String> {
        Ok(self
            .device
            .with_membership(|membership, host| membership.create_group(host, title))?
            .0
            .to_string())
    }

    pub fn change(&mut self, group: &str, request: JsValue) -> Result<f64> {
        let group = group.parse()?;
        let change = match serde_wasm_bindgen::from_value(request)? {
            Request::Add(users, role) => Change::Add { users, role: role.into() },
            Request::Remove(user) => Change::Remove { user },
            Request::RemoveKeepingInvites(user) => Change::RemoveKeepingLinks { user },
            Request::SetRole(user, role) => Change::SetRole { user, role: role.into() },
            Request::Rename(title) => Change::SetTitle { title },
            Request::SetName(name) => Change::SetName { name },
            Request::RevokeInvite(invite) => Change::RevokeInvite { invite },
            Request::Rotate => Change::Rotate,
            Request::Leave => Change::Leave,
            Request::Delete => Change::Delete,
            Request::Undelete => Change::Undelete,
            Request::SetOwner(user) => Change::SetOwner { user },
        };
        Ok(self.device.with_membership(|membership, host| membership.change(host, group, change))?.0 as f64)
    }

    #[wasm_bindgen(js_name = createInvite)]
    pub fn create_invite(
        &mut self,
        group: &str,
        role: JsValue,
        valid_for_s: f64,
        terms: JsValue,
    ) -> Result<JsValue> {
        let Terms { max_uses: uses, outlasts_leavers } = serde_wasm_bindgen::from_value(terms)?;
        let terms = LinkTerms { uses, outlasts_leavers: outlasts_leavers.unwrap_or(false) };
        let (group, role) = (group.parse()?, serde_wasm_bindgen::from_value::<Role>(role)?.into());
        let valid_for = Duration::from_secs(valid_for_s as u64);
        let (link, change) = self.device.with_membership(|membership, host| {
            membership.create_invite_with(host, group, role, valid_for, terms)
        })?;
        to_js(&Started { change: change.0 as f64, result: link.to_string() })
    }

    pub fn join(&mut self, link: &str) -> Result<JsValue> {
        let link: InviteLink = link.parse()?;
        let change = self.device.with_membership(|membership, host| membership.accept_invite(host, &link))?;
        to_js(&Started { change: change.0 as f64, result: link.group.to_string() })
    }

    #[wasm_bindgen(js_name = linkDevice)]
    pub fn link_device(&mut self) -> Result<String> {
        Ok(self.device.with_membership(|membership, host| membership.link_device(host))?.to_string())
    }

    #[wasm_bindgen(js_name = revokeDevice)]
    pub fn revoke_device(
        &mut self,
        device: &str,
        keep: Option<Vec<String>>,
        key: Option<String>,
    ) -> Result<f64> {
        let (device, how) = (device.parse()?, revoking(keep, key)?);
        Ok(self
            .device
            .with_membership(|membership, host| membership.revoke_device_with(host, device, &how))?
            .0 as f64)
    }

    #[wasm_bindgen(js_name = revokedWith)]
    pub fn revoked_with(
        &self,
        device: &str,
        keep: Option<Vec<String>>,
        key: Option<String>,
    ) -> Result<Vec<String>> {
        let revoked = self.device.membership().revoked_with(device.parse()?, &revoking(keep, key)?)?;
        Ok(revoked.iter().map(ToString::to_string).collect())
    }

    #[wasm_bindgen(js_name = renameDevice)]
    pub fn rename_device(&mut self, name: &str) -> Result<()> {
        Ok(self.device.with_membership(|membership, host| membership.rename_device(host, name))?)
    }

    pub fn standing(&self) -> String {
        let name = match self.device.membership().standing() {
            DeviceStanding::Active => "active",
            DeviceStanding::Linking => "linking",
            DeviceStanding::Revoked => "revoked",
            DeviceStanding::CodeUsed => "code-used",
            DeviceStanding::CodeExpired => "code-expired",
            DeviceStanding::KeyReplaced => "key-replaced",
            DeviceStanding::CodeCancelled => "code-cancelled",
            DeviceStanding::KeyUnconfirmed => "key-unconfirmed",
        };
        name.into()
    }

    pub fn recovery(&self) -> Option<String> {
        let membership = self.device.membership();
        self.device.note(RECOVERING).filter(|_| !membership.has_exhausted_recovery_key())?;
        Some(if membership.is_recovering() { "under-way" } else { "needs-key" }.into())
    }

    /// Nothing while the device cannot tell whether the key has taken effect. The lookup is of its own user.
    #[wasm_bindgen(js_name = nextRecoveryKey)]
    pub fn next_recovery_key(&mut self, current: &str, own: &OwnerLookup) -> Result<Option<String>> {
        let current: RecoveryKey = current.parse()?;
        self.device.membership().check_key(&current)?;
        if self.device.membership().judge_key_after(&current, &own.0).transpose()?.is_none() {
            return Ok(None);
        }
        Ok(Some(self.device.with_membership(|_, host| current.successor(host.rng()))?.to_string()))
    }

    #[wasm_bindgen(js_name = replaceRecoveryKey)]
    pub fn replace_recovery_key(&mut self, current: &str, new: &str) -> Result<f64> {
        let (current, new) = (current.parse()?, new.parse()?);
        Ok(self
            .device
            .with_membership(|membership, host| membership.replace_recovery_key(host, &current, &new))?
            .0 as f64)
    }

    #[wasm_bindgen(js_name = deleteAccount)]
    pub fn delete_account(&mut self, key: &str) -> Result<f64> {
        let key = key.parse()?;
        Ok(self.device.with_membership(|membership, host| membership.delete_account(host, &key))?.0 as f64)
    }

    #[wasm_bindgen(js_name = resumeRecovery)]
    pub fn resume_recovery(&mut self, key: &str) -> Result<()> {
        let key = key.parse()?;
        Ok(self.device.with_membership(|membership, host| membership.resume_recovery(host, &key))?)
    }

    /// False while the device cannot tell. It throws for a key whose replacement has not happened.
    #[wasm_bindgen(js_name = knowsRecoveryKey)]
    pub fn knows_recovery_key(&self, key: &str) -> Result<bool> {
        Ok(self.device.membership().judge_key(&key.parse()?).transpose()?.is_some())
    }
}

fn revoking(keep: Option<Vec<String>>, key: Option<String>) -> Result<Revoking> {
    let keep = keep.iter().flatten().map(|device| device.parse()).collect::<std::result::Result<_, _>>()?;
    Ok(Revoking { keep, recovery_key: key.map(|key| key.parse()).transpose()? })
}
