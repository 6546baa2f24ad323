//! Wrapping the recovery key, and starting a device from the vault.

use serde::Deserialize;
use serde_bytes::ByteBuf;
use tessellate_device::membership::{DeviceStanding, RecoveryKey, Status, Vault, VaultSecret};
use wasm_bindgen::prelude::*;

use crate::{Core, RECOVERING, Result};

#[derive(Deserialize)]
pub struct SignIn {
    vault: String,
    secret: ByteBuf,
}

impl SignIn {
    pub fn key(&self) -> Result<RecoveryKey> {
        Ok(self.vault.parse::<Vault>()?.open(&VaultSecret::new(&self.secret)?)?)
    }
}

#[wasm_bindgen]
impl Core {
    /// Nothing while another device may have replaced the key without this one's knowing.
    #[wasm_bindgen(js_name = wrapRecoveryKey)]
    pub fn wrap_recovery_key(&mut self, key: &str, secret: &[u8]) -> Result<Option<String>> {
        let (key, secret) = (key.parse()?, VaultSecret::new(secret)?);
        let vault = self.device.with_membership(|it, host| it.wrap_recovery_key(host, &key, &secret))?;
        Ok(self.device.membership().knows_current_key().then(|| vault.to_string()))
    }

    /// Whether the device is the one that the vault has started, or any working one of the vault's user.
    #[wasm_bindgen(js_name = isSignedIn)]
    pub fn is_signed_in(&self, sign_in: JsValue) -> Result<bool> {
        let key = key_in(sign_in)?;
        let is_active = self.device.membership().standing() == DeviceStanding::Active;
        Ok(self.stands_on(&key.to_string()) || is_active && key.user() == self.device.user())
    }

    /// Whether relays have turned the device down before it got anything, so that another may take its place.
    #[wasm_bindgen(js_name = isVacant)]
    pub fn is_vacant(&self) -> bool {
        let membership = self.device.membership();
        membership.standing().is_turned_down()
            && membership.groups().all(|info| info.status == Status::Joining)
            && !self.device.has_unsaved_work()
    }

    /// Goes on with a sign-in that was cut short, or opens the groups that the user has joined since.
    #[wasm_bindgen(js_name = resumeSignIn)]
    pub fn resume_sign_in(&mut self, sign_in: JsValue) -> Result<()> {
        let (key, is_unfinished) = (key_in(sign_in)?, self.device.note(RECOVERING).is_some());
        Ok(self.device.with_membership(|membership, host| match is_unfinished {
            _ if membership.is_recovering() => Ok(()),
            true => membership.resume_recovery(host, &key),
            false => membership.lend_recovery_key(host, &key),
        })?)
    }
}

fn key_in(sign_in: JsValue) -> Result<RecoveryKey> {
    serde_wasm_bindgen::from_value::<SignIn>(sign_in)?.key()
}
