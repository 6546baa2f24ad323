//! Keeping a group's seats in line with the directory of this device's user.

use tessellate_group::{Action, KeyPackage, PackageKind, Revocation, Roster};
use tessellate_wire::identity::Credential;

use crate::Settings;
use crate::account::Account;

/// Brings every revocation that takes a seat away. The others need no intent, since relays check each new seat against
/// the directory. Seats the user's secrets, and the devices that have used a code whose seat goes or never came.
pub(super) fn user_chores(
    account: &Account,
    settings: &Settings,
    roster: &Roster,
    unix_s: u64,
    has_committed: bool,
) -> Vec<Action> {
    let (identity, directory) = (account.identity(), &account.directory);
    // Before a handover takes the old key's seat, so that the group is never without one.
    let mut chores: Vec<_> =
        unseated_secrets(account, settings, roster, unix_s).map(Action::AddDevice).collect();
    // This device could not commit its own removal, and would only get in the way of the one that revoked it.
    let mut revocations = directory.revocations();
    revocations.retain(|known| !known.disowns(&identity.credential));
    // If each of the user's devices saw to each used code, they would soon spend its allowance.
    let is_party = |heir: &Credential| [heir, &heir.certifier().certifier()].contains(&&identity.credential);
    revocations.retain(|known| !known.is_of_code() || has_committed || is_party(&known.signer));
    for mut revocation in revocations {
        chores.extend(unseated_heir(account, roster, &revocation).map(Action::AddDevice));
        if !roster.upholds(&revocation) && roster.seats_any_disowned_by(&revocation) {
            // The roster may have heard first that its signer was revoked later.
            if !roster.trusts_signer(&revocation) && account.is_trusted() {
                revocation = revocation.restated_by(identity);
            }
            chores.push(Action::Revoke(revocation));
        }
    }
    chores
}

/// A code can be used before its maker has seated it everywhere, and then gets no more seats.
fn unseated_heir(account: &Account, roster: &Roster, handover: &Revocation) -> Option<KeyPackage> {
    let heir = handover.is_of_code().then_some(&handover.signer)?;
    let is_of_own_code = heir.certifier().certifier() == account.identity().credential;
    let is_owed = (is_of_own_code || roster.seat(handover.device).is_some())
        && roster.seat(heir.claimed_device()?).is_none()
        && roster.trusts_holder(heir)
        && account.directory.trusts(heir)
        && account.is_trusted();
    is_owed.then(|| account.directory.last_resort_packages().into_iter().find(|it| it.credential == *heir))?
}

/// The user's recovery key, and the open link codes that this device has made.
pub(super) fn unseated_secrets(
    account: &Account,
    settings: &Settings,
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
    let has_room = roster
        .role(identity.user())
        .is_some_and(|role| settings.seats_key_of(role) && roster.has_room_for_key(role, 0));
    let recovery = directory.recovery_package().filter(|_| has_room);
    let secrets = recovery.into_iter().chain(directory.holders().filter(is_open_code).cloned());
    secrets.filter(|package| package.device().is_some_and(|seat| roster.seat(seat).is_none()))
}
