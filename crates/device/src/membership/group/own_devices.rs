//! Keeping a group's seats in line with the directory of this device's user.

use tessellate_group::{Action, KeyPackage, Revocation, Role, Roster};

use crate::membership::account::Account;

/// Brings every revocation that the roster lacks, whether or not it takes a seat away, so that none is
/// given later. Seats the devices whose codes' seats go with that, and an admin's recovery key.
pub(super) fn user_chores(account: &Account, roster: &Roster) -> Vec<Action> {
    let (identity, directory) = (account.identity(), &account.directory);
    let is_unseated = |package: &KeyPackage| package.device().is_some_and(|seat| roster.seat(seat).is_none());
    let mut chores = Vec::new();
    // Before a handover takes the old key's seat, so that the group is never without one.
    if roster.role(identity.user()) == Some(Role::Admin) {
        chores.extend(directory.recovery_package().filter(is_unseated).map(Action::AddDevice));
    }
    // This device could not commit its own removal, and would only get in the way of the one that revoked it.
    let is_owed = |known: &Revocation| !roster.upholds(known) && !known.disowns(&identity.credential);
    for revocation in directory.revocations().into_iter().filter(is_owed) {
        if revocation.is_handover() && roster.seat(revocation.device).is_some() && account.is_trusted() {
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
