//! Checking a device's greeting. It takes three signatures or more, so it runs as a job.

use tessellate_wire::admission::AdmissionToken;
use tessellate_wire::device::Hello;
use tessellate_wire::identity::SessionProof;
use tessellate_wire::limits::PROTOCOL_VERSION;
use tessellate_wire::{DeviceId, PublicKey, Refusal, RelayId, UserId};

use super::Gateway;
use crate::SessionId;
use crate::context::Context;

#[derive(Debug)]
pub struct Admission {
    pub session: SessionId,
    pub hello: Box<Hello>,
    pub relay: RelayId,
    pub challenge: u128,
    pub token_keys: Vec<PublicKey>,
    pub unix_s: u64,
}

#[derive(Debug)]
pub struct Verdict {
    pub session: SessionId,
    pub identity: Result<Admitted, Refusal>,
}

#[derive(Debug)]
pub struct Admitted {
    pub device: DeviceId,
    pub user: UserId,
    pub token: AdmissionToken,
    /// The key that signed it.
    pub token_key: PublicKey,
}

impl Admission {
    pub fn run(self) -> Verdict {
        Verdict { session: self.session, identity: self.check() }
    }

    fn check(&self) -> Result<Admitted, Refusal> {
        let Hello { version, credential, signature, token, .. } = &*self.hello;
        if *version != PROTOCOL_VERSION {
            return Err(Refusal::Version { supported: PROTOCOL_VERSION });
        }
        let token = token.clone().ok_or(Refusal::NotAdmitted)?;
        let token_key = token
            .admitting_key(&self.token_keys, credential.user, self.unix_s)
            .ok_or(Refusal::NotAdmitted)?;
        let proof = SessionProof { relay: self.relay, challenge: self.challenge };
        let device = credential.verify().filter(|device| device.key().verifies(&proof, signature));
        Ok(Admitted {
            device: device.ok_or(Refusal::BadCredential)?,
            user: credential.user,
            token,
            token_key,
        })
    }
}

impl Gateway {
    /// A key that no longer signs tokens may have been stolen, so the sessions that it has admitted end too.
    pub fn dismiss_unadmitted(&mut self, cx: &mut Context) {
        let keys = cx.federation.admission_keys();
        for id in self.sessions.matching(|session| session.token_key.is_some_and(|key| !keys.contains(&key)))
        {
            self.dismiss(cx, id, Refusal::NotAdmitted);
        }
    }
}
