//! Checking a device's greeting. It takes three signatures or more, so it runs as a job.

use tessellate_wire::device::Hello;
use tessellate_wire::identity::SessionProof;
use tessellate_wire::limits::PROTOCOL_VERSION;
use tessellate_wire::{DeviceId, PublicKey, Refusal, RelayId, UserId};

use crate::SessionId;

#[derive(Debug)]
pub struct Admission {
    pub session: SessionId,
    pub hello: Box<Hello>,
    pub relay: RelayId,
    pub challenge: u128,
    pub maker: PublicKey,
    pub unix_s: u64,
}

#[derive(Debug)]
pub struct Verdict {
    pub session: SessionId,
    pub identity: Result<(DeviceId, UserId), Refusal>,
}

impl Admission {
    pub fn run(self) -> Verdict {
        Verdict { session: self.session, identity: self.check() }
    }

    fn check(&self) -> Result<(DeviceId, UserId), Refusal> {
        let Hello { version, credential, signature, token, .. } = &*self.hello;
        if *version != PROTOCOL_VERSION {
            return Err(Refusal::Version { supported: PROTOCOL_VERSION });
        }
        if !token.as_ref().is_some_and(|token| token.admits(&self.maker, credential.user, self.unix_s)) {
            return Err(Refusal::NotAdmitted);
        }
        let proof = SessionProof { relay: self.relay, challenge: self.challenge };
        let device = credential.verify().filter(|device| device.key().verifies(&proof, signature));
        Ok((device.ok_or(Refusal::BadCredential)?, credential.user))
    }
}
