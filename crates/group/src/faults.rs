//! What a faulty committer can do without relays noticing.

use tessellate_wire::crypto::Seed;
use tessellate_wire::{GroupId, Rng, SecretKey, decode, encode};

pub use crate::mls::{agrees_with, mls_verifies};
use crate::value::{Body, Welcome, part_hash};
use crate::{Action, EpochValue, Error, Identity, Intent, KeyPackage, Keyring, Member, PackageKind, Role};

impl EpochValue {
    /// The same epoch with a commit that relays accept and that locks out every earlier member.
    pub fn with_unusable_commit(&self, committer: &Identity) -> Result<EpochValue, Error> {
        let mut body = Body::from_bytes(&self.body)?;
        body.commit = with_last_bit_flipped(&body.commit).into();
        Ok(EpochValue { body: body.to_bytes(), ..self.clone() }.signed_again(committer))
    }

    /// The same epoch with a Welcome that relays accept and that no newcomer can open.
    pub fn with_unusable_welcome(&self, committer: &Identity) -> Result<EpochValue, Error> {
        let mut welcome = self.sent_welcome()?;
        welcome.secrets = with_last_bit_flipped(&welcome.secrets).into();
        Ok(EpochValue { welcome: Some(encode(&welcome).into()), ..self.clone() }.signed_again(committer))
    }

    /// This epoch's key and Welcome secrets with the commit of `other`, which decides the same adds. Relays accept
    /// it, and the secrets open, but to another MLS state than the commit leads to.
    pub fn with_commit_of(&self, other: &EpochValue, committer: &Identity) -> Result<EpochValue, Error> {
        let welcome = Welcome { group_info: other.sent_welcome()?.group_info, ..self.sent_welcome()? };
        let welcome = Some(encode(&welcome).into());
        Ok(EpochValue { body: other.body.clone(), welcome, ..self.clone() }.signed_again(committer))
    }

    /// What relays can make alone: an epoch 1 of a group of their own that seats the package, under another's id.
    pub fn made_up(group: GroupId, package: &KeyPackage, rng: &mut Rng) -> Result<EpochValue, Error> {
        let (forger, _) = Identity::derive(&SecretKey::generate(rng), PackageKind::LastResort);
        let (mut member, genesis) = Member::create(&forger, Vec::new(), 0, rng)?;
        let (user, packages) = (package.credential.user, vec![package.clone()]);
        let add = Action::Add { user, role: Role::Editor, packages, revocations: Vec::new() };
        let mut value = member.propose(&[Intent::sign(&forger, genesis.group(), 0, add, rng)], 0, rng)?;
        value.header.group = group;
        Ok(value.signed_again(&forger))
    }

    /// Signs whatever parts the value has now.
    pub fn signed_again(mut self, committer: &Identity) -> EpochValue {
        self.header.body = part_hash(&self.body);
        self.header.welcome = self.welcome.as_deref().map(part_hash);
        self.signature = committer.key.sign(&self.header);
        self
    }

    /// Only a whole one can be signed.
    fn sent_welcome(&self) -> Result<Welcome, Error> {
        self.check_but_for_body()?;
        Ok(decode(self.welcome.as_ref().ok_or(Error::WelcomeMissing)?)?)
    }
}

impl Keyring {
    /// With the same seed, two devices' last-resort packages have the same keys.
    pub fn from_seed(identity: &Identity, seed: Seed) -> Keyring {
        Keyring::derived(identity, PackageKind::LastResort, seed)
    }
}

/// Both messages end in a tag that only members can check.
fn with_last_bit_flipped(message: &[u8]) -> Vec<u8> {
    let mut flipped = message.to_vec();
    flipped.last_mut().into_iter().for_each(|byte| *byte ^= 1);
    flipped
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::{Signer, SigningKey};
    use mls_rs::mls_rs_codec::MlsEncode;
    use rand::SeedableRng;

    use super::*;
    use crate::Observer;
    use crate::mls::{Keyed, TreeChanges};

    /// A group of two, and its founder's proposal to remove the other member and add a third.
    fn proposal() -> (Identity, Observer, EpochValue) {
        let rng = &mut Rng::seed_from_u64(1);
        let [founder, second, third] =
            [(); 3].map(|()| Identity::derive(&SecretKey::generate(rng), PackageKind::LastResort));
        let add = |(identity, keyring): &(Identity, Keyring)| Action::Add {
            user: identity.user(),
            role: Role::Editor,
            packages: vec![keyring.last_resort().clone()],
            revocations: Vec::new(),
        };
        let (mut member, genesis) = Member::create(&founder.0, vec![add(&second)], 0, rng).unwrap();
        let intents = [Action::RemoveUser(second.0.user()), add(&third)]
            .map(|action| Intent::sign(&founder.0, genesis.group(), 0, action, rng));
        (founder.0, Observer::genesis(&genesis).unwrap().0, member.propose(&intents, 0, rng).unwrap())
    }

    #[test]
    fn relays_refuse_a_signed_commit_that_differs_from_its_intents() {
        let (committer, relay, value) = proposal();
        assert!(relay.validate(&value.clone().signed_again(&committer)).is_ok());
        let seed = committer.key.seed();
        let commit_alone = |needs_path| {
            let changes = TreeChanges { needs_path, ..TreeChanges::default() };
            Keyed::start(&committer, seed).unwrap().commit(&changes, &[], seed).unwrap().message
        };
        let honest = || Body::from_bytes(&value.body).unwrap();
        for (body, error) in [
            (
                Body { commit: commit_alone(false), ..honest() },
                "a commit has a path exactly when it removes or updates",
            ),
            (Body { commit: commit_alone(true), ..honest() }, "the commit's path does not fit the tree"),
            (
                Body { intents: honest().intents[1..].to_vec(), ..honest() },
                "a commit has a path exactly when it removes or updates",
            ),
            (
                Body {
                    commit: [&honest().commit[..honest().commit.len() - 33], &[1, 0]].concat().into(),
                    ..honest()
                },
                "the commit's tags have another length",
            ),
            (
                Body { intents: [honest().intents, honest().intents].concat(), ..honest() },
                "the intent is not waiting",
            ),
        ] {
            let forged = EpochValue { body: body.to_bytes(), ..value.clone() }.signed_again(&committer);
            assert_eq!(relay.validate(&forged).err(), Some(Error::Invalid(error)));
        }
    }

    #[test]
    fn relays_refuse_a_signed_welcome_that_would_mislead_a_newcomer() {
        let (committer, relay, value) = proposal();
        let honest = || value.open_welcome().unwrap().0;
        let flipped = |part: &[u8]| with_last_bit_flipped(part).into();
        // A signature field that is too long, and ends in a right signature.
        let wrong = [&honest().group_info[..honest().group_info.len() - 66], &[0x40, 66]].concat();
        let signed = (b"MLS 1.0 GroupInfoTBS".to_vec(), wrong[4..].to_vec()).mls_encode_to_vec().unwrap();
        let right = SigningKey::from_bytes(&committer.key.seed().0).sign(&signed).to_bytes();
        for welcome in [
            Welcome { group_info: [&wrong[..], &[0x40, 64], &right].concat().into(), ..honest() },
            Welcome { tree: flipped(&honest().tree), ..honest() },
            Welcome { roster: flipped(&honest().roster), ..honest() },
            Welcome { group_info: flipped(&honest().group_info), ..honest() },
            Welcome { history: Default::default(), ..honest() },
        ] {
            let forged = EpochValue { welcome: Some(encode(&welcome).into()), ..value.clone() };
            let forged = forged.signed_again(&committer);
            assert!(matches!(relay.validate(&forged), Err(Error::Invalid(_))));
            assert!(matches!(relay.validate(&forged.in_outline().unwrap()), Err(Error::Invalid(_))));
        }
    }

    #[test]
    fn relays_refuse_an_epoch_that_drops_or_changes_its_chapter() {
        let rng = &mut Rng::seed_from_u64(1);
        let (founder, _) = Identity::derive(&SecretKey::generate(rng), PackageKind::LastResort);
        let (mut member, genesis) = Member::create(&founder, Vec::new(), 0, rng).unwrap();
        let (keyring, mut relay) = (Keyring::new(&founder, rng), Observer::genesis(&genesis).unwrap().0);
        for epoch in 1..=crate::CHAPTER_EPOCHS {
            let title =
                Intent::sign(&founder, genesis.group(), epoch - 1, member.set_title("", rng).unwrap(), rng);
            let value = member.propose(&[title], 0, rng).unwrap();
            let honest = || Body::from_bytes(&value.body).unwrap();
            if let Some(chapter) = honest().chapter {
                let changed = crate::Chapter(with_last_bit_flipped(&chapter.0).into());
                for (chapter, error) in [
                    (None, "the epoch closes no chapter"),
                    (Some(changed), "the chapter is not the group's history"),
                ] {
                    let forged =
                        EpochValue { body: Body { chapter, ..honest() }.to_bytes(), ..value.clone() };
                    assert_eq!(
                        relay.validate(&forged.signed_again(&founder)).err(),
                        Some(Error::Invalid(error))
                    );
                }
            }
            relay = relay.validate(&value).unwrap().0;
            member.process(&keyring, &value).unwrap();
        }
        assert!(relay.chapter().is_some());
    }
}
