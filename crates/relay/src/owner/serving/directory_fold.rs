//! Folding a user's `Keys` topic a page at a time, since it is never trimmed and may be far larger than memory.

use tessellate_group::{Directory, Mail, PackageKind, Revocation};
use tessellate_wire::identity::Credential;
use tessellate_wire::{DeviceId, Federation, UserId};

/// Of the records that count. That is several times what an answer may hold.
const MAX_HELD_BYTES: usize = 32 << 20;

#[derive(Debug)]
pub struct Fold {
    user: UserId,
    /// If not, it has all that says which credentials are trusted, at a fraction of the cost.
    wants_packages: bool,
    /// The chains of some devices, if all that is asked is whether those are revoked.
    authors: Option<Vec<Vec<DeviceId>>>,
    pass: Pass,
    directory: Directory,
}

/// A thief can make the first overflow. The next two then leave out what the recovery key has made void.
#[derive(Debug)]
enum Pass {
    Plain,
    RecoveryKeys,
    Sifted(Directory),
    /// If that overflows too: only the confirmed revocations that disown an author, which nothing else can void.
    Disowners(Directory),
}

pub enum Next {
    Page,
    FirstPage,
    Done,
    /// There is no answer, since leaving out a revocation would make it wrong.
    TooLarge,
}

impl Fold {
    pub fn new(user: UserId, wants_packages: bool, authors: Option<Vec<Vec<DeviceId>>>) -> Fold {
        Fold { user, wants_packages, authors, pass: Pass::Plain, directory: Directory::new(user) }
    }

    pub fn take_page(&mut self, records: &[&[u8]], is_last: bool, federation: &Federation) -> Next {
        let is_wanted = |record: &&&[u8]| match &self.pass {
            Pass::Plain => self.wants_packages || bears_on_trust(record),
            Pass::RecoveryKeys => Mail::in_record(record)
                .is_some_and(|mail| mail.revocation().is_some_and(Revocation::is_by_user)),
            Pass::Sifted(by_user) => {
                (self.wants_packages || bears_on_trust(record))
                    && signer_of(record).is_none_or(|signer| !by_user.is_disowned(&signer))
            }
            Pass::Disowners(by_user) => {
                matches!(Mail::in_record(record), Some(Mail::Confirmed(revocation, _))
                    if self.authors.iter().flatten().any(|chain| revocation.disowns_last_of(chain)))
                    && signer_of(record).is_none_or(|signer| !by_user.is_disowned(&signer))
            }
        };
        // Newest first, so that no signature of a superseded list is checked.
        let wanted: Vec<_> = records.iter().rev().filter(is_wanted).collect();
        self.directory.insert(wanted, |endorsement| endorsement.is_valid(federation));
        let held_bytes = || self.directory.all_records().iter().map(|record| record.len()).sum::<usize>();
        let overflows = !is_last && held_bytes() > MAX_HELD_BYTES;
        match self.pass {
            Pass::Plain if overflows => {
                (self.pass, self.directory) = (Pass::RecoveryKeys, Directory::new(self.user))
            }
            Pass::Sifted(ref by_user) if overflows && self.authors.is_some() => {
                (self.pass, self.directory) = (Pass::Disowners(by_user.clone()), by_user.clone())
            }
            Pass::Disowners(_) if overflows => return Next::Done,
            _ if overflows => return Next::TooLarge,
            _ if !is_last => return Next::Page,
            Pass::RecoveryKeys => {
                self.pass = Pass::Sifted(std::mem::replace(&mut self.directory, Directory::new(self.user)))
            }
            Pass::Plain | Pass::Sifted(_) | Pass::Disowners(_) => return Next::Done,
        }
        Next::FirstPage
    }

    pub fn into_directory(self) -> Directory {
        self.directory
    }
}

/// Without such a record, every device of the user is trusted.
pub fn bears_on_trust(record: &[u8]) -> bool {
    match Mail::in_record(record) {
        Some(Mail::Packages { packages, .. }) => {
            packages.iter().any(|package| package.kind == PackageKind::Code)
        }
        other => other.is_some_and(|mail| mail.revocation().is_some()),
    }
}

/// `None` for a recovery key, whose handover disowns the key itself and counts all the same.
fn signer_of(record: &[u8]) -> Option<Credential> {
    match Mail::in_record(record)? {
        Mail::Packages { packages, .. } => packages.into_iter().next().map(|package| package.credential),
        other => other.revocation().filter(|it| !it.is_by_user()).map(|it| it.signer.clone()),
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use tessellate_group::{Identity, Premise};
    use tessellate_wire::federation::Operator;
    use tessellate_wire::listing::Endorses;
    use tessellate_wire::record::{Header, Kind, Record};
    use tessellate_wire::{RelayId, RelaySigner, Rng, SecretKey, StreamId, Topic, encode};

    use super::*;

    fn federation_of(signers: &[RelaySigner; 5]) -> Federation {
        let relays = signers.each_ref().map(|signer| Operator {
            name: String::new(),
            keys: vec![signer.secret.public()],
            map_version: 0,
            nodes: Default::default(),
            tenures: Vec::new(),
            lasting_name: None,
            plan: Default::default(),
        });
        let admission_key = relays[0].keys[0];
        Federation { generation: 0, admission_key, token_keys: None, relays, features: Default::default() }
    }

    #[test]
    fn a_confirmed_revocation_of_an_author_is_found_in_a_directory_that_is_too_large_to_fold() {
        let rng = &mut Rng::seed_from_u64(1);
        let signers =
            RelayId::ALL.map(|relay| RelaySigner { relay, key: 0, secret: SecretKey::generate(rng) });
        let (user, key) = (Identity::of_user(SecretKey::generate(rng)), SecretKey::generate(rng));
        let own = Identity { credential: user.credential.extend(&user.key, DeviceId(key.public().0)), key };
        let record_of = |mail: Mail| {
            let header = Header {
                kind: Kind::Mail,
                epoch: 0,
                author: own.device(),
                stream: StreamId([0; 8]),
                sequence: 0,
            };
            Record::author(&Topic::Keys(own.user()), header, &encode(&mail), &own.key)
        };
        let junk = |_| Revocation::sign(&own, DeviceId(rng.random()), vec![DeviceId([0; 32]); 1900]);
        let mut records: Vec<_> = (0..650).map(junk).map(Mail::Revocation).map(record_of).collect();
        let (thief, federation) = (DeviceId([7; 32]), federation_of(&signers));
        let revocation = Revocation::sign(&own, thief, Vec::new());
        let endorsements = signers.iter().map(|signer| signer.sign(Endorses(revocation.hash()))).collect();
        records.push(record_of(Mail::Confirmed(revocation, endorsements)));

        let records: Vec<&[u8]> = records.iter().map(Vec::as_slice).collect();
        let (pages, mut page): (Vec<_>, _) = (records.chunks(64).collect(), 0);
        let chains = [vec![thief], vec![own.device()]];
        let mut fold = Fold::new(own.user(), false, Some(chains.to_vec()));
        loop {
            page = match fold.take_page(pages[page], page + 1 == pages.len(), &federation) {
                Next::Page => page + 1,
                Next::FirstPage => 0,
                Next::Done => break,
                Next::TooLarge => panic!("every author would pass"),
            };
        }
        assert!(matches!(fold.pass, Pass::Disowners(_)));
        let directory = fold.into_directory();
        assert_eq!(
            chains.map(|chain| directory.bears_out(&Premise::Author { user: own.user(), chain })),
            [false, true]
        );
    }
}
