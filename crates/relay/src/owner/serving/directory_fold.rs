//! Folding a user's `Keys` topic a page at a time, since it is never trimmed and may be far larger than memory.

use tessellate_group::{Directory, Mail, PackageKind, Revocation};
use tessellate_wire::identity::Credential;
use tessellate_wire::{Federation, UserId};

/// Of the records that count. That is several times what an answer may hold.
const MAX_HELD_BYTES: usize = 32 << 20;

#[derive(Debug)]
pub struct Fold {
    user: UserId,
    /// If not, it has all that says which credentials are trusted, at a fraction of the cost.
    wants_packages: bool,
    pass: Pass,
    directory: Directory,
}

/// A thief can make the first overflow. The other two then leave out what the recovery key has made void.
#[derive(Debug)]
enum Pass {
    Plain,
    RecoveryKeys,
    Sifted(Directory),
}

pub enum Next {
    Page,
    FirstPage,
    Done,
    /// There is no answer, since leaving out a revocation would make it wrong.
    TooLarge,
}

impl Fold {
    pub fn new(user: UserId, wants_packages: bool) -> Fold {
        Fold { user, wants_packages, pass: Pass::Plain, directory: Directory::new(user) }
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
            _ if overflows => return Next::TooLarge,
            _ if !is_last => return Next::Page,
            Pass::RecoveryKeys => {
                self.pass = Pass::Sifted(std::mem::replace(&mut self.directory, Directory::new(self.user)))
            }
            Pass::Plain | Pass::Sifted(_) => return Next::Done,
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
