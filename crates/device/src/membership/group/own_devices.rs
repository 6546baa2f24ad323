//! Keeping a group's seats in line with the directory of this device's user.

use tessellate_group::{Action, KeyPackage, PackageKind, Revocation, Role, Roster};

use crate::membership::account::Account;

/// Brings every revocation that the roster lacks, whether or not it takes a seat away, so that none is
/// given later. Seats the devices whose codes' seats go with that, and the user's secrets.
pub(super) fn user_chores(account: &Account, roster: &Roster, unix_s: u64) -> Vec<Action> {
    let (identity, directory) = (account.identity(), &account.directory);
    let is_unseated = |package: &KeyPackage| package.device().is_some_and(|seat| roster.seat(seat).is_none());
    // Before a handover takes the old key's seat, so that the group is never without one.
    let mut chores: Vec<_> = unseated_secrets(account, roster, unix_s).map(Action::AddDevice).collect();
    // This device could not commit its own removal, and would only get in the way of the one that revoked it.
    let is_owed = |known: &Revocation| !roster.upholds(known) && !known.disowns(&identity.credential);
    for revocation in directory.revocations().into_iter().filter(is_owed) {
        // A code can be used before its maker has seated it everywhere, and then gets no more seats.
        let is_of_own_code =
            revocation.is_of_code() && revocation.signer.certifier().certifier() == identity.credential;
        let has_heir = revocation.is_handover() && roster.seat(revocation.device).is_some() || is_of_own_code;
        if has_heir && account.is_trusted() {
            let is_heir =
                |package: &KeyPackage| package.credential == revocation.signer && is_unseated(package);
            chores.extend(directory.last_resort_packages().into_iter().find(is_heir).map(Action::AddDevice));
        }
        // The roster may have heard first that its signer was revoked later.
        let needs_restating = !roster.trusts_signer(&revocation) && account.is_trusted();
        let restate = |revocation: Revocation| revocation.restated_by(identity);
        chores.push(Action::Revoke(if needs_restating { restate(revocation) } else { revocation }));
    }
    chores
}

/// An admin's recovery key, and the open link codes that this device has made.
pub(super) fn unseated_secrets(
    account: &Account,
    roster: &Roster,
    unix_s: u64,
) -> impl Iterator<Item = KeyPackage> {
    let (identity, directory) = (account.identity(), &account.directory);
    let is_open_code = move |held: &&KeyPackage| {
        held.kind == PackageKind::Code
            && unix_s < held.expires_unix_s
            && held.credential.certifier() == identity.credential
            && directory.trusts(&held.credential)
    };
    let recovery = directory.recovery_package().filter(|_| roster.role(identity.user()) == Some(Role::Admin));
    let secrets = recovery.into_iter().chain(directory.holders().filter(is_open_code).cloned());
    secrets.filter(|package| package.device().is_some_and(|seat| roster.seat(seat).is_none()))
}
