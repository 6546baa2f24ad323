//! What mls-rs is told to allow.
//!
//! A commit carries no proposals. Every party derives them from the epoch's intents and hands them to
//! mls-rs as local proposals, so no change can lack an intent, and no key package is sent twice.

use std::cell::RefCell;
use std::convert::Infallible;

use mls_rs::group::proposal::Proposal;
use mls_rs::group::{GroupContext, Roster, Sender};
use mls_rs::identity::{CredentialType, SigningIdentity};
use mls_rs::mls_rules::{CommitDirection, CommitOptions, CommitSource, EncryptionOptions};
use mls_rs::mls_rules::{ProposalBundle, ProposalSource};
use mls_rs::time::MlsTime;
use mls_rs::{ExtensionList, IdentityProvider, MlsRules};
use mls_rs_core::error::IntoAnyError;
use mls_rs_core::identity::MemberValidationContext;

use super::signatures;

/// What one commit does to the tree.
#[derive(Clone, Default)]
pub struct TreeChanges {
    /// Each with the leaf index of its sender.
    pub proposals: Vec<(Proposal, u32)>,
    /// Only a commit with a path brings in a secret that the old keys do not reveal.
    pub needs_path: bool,
}

thread_local! {
    static CHANGES: RefCell<TreeChanges> = RefCell::default();
}

/// Every MLS call that builds or processes a commit must run inside this.
pub fn with_changes<T>(changes: &TreeChanges, call: impl FnOnce() -> T) -> T {
    CHANGES.set(changes.clone());
    let result = call();
    CHANGES.take();
    signatures::forget();
    result
}

#[derive(Clone)]
pub struct Policy;

#[derive(Debug, thiserror::Error)]
#[error("a commit must come from a member and carry no proposals of its own")]
pub struct ForeignCommit;

impl IntoAnyError for ForeignCommit {}

impl MlsRules for Policy {
    type Error = ForeignCommit;

    fn filter_proposals(
        &self,
        _: CommitDirection,
        source: CommitSource,
        _: &Roster,
        _: &GroupContext,
        mut proposals: ProposalBundle,
    ) -> Result<ProposalBundle, ForeignCommit> {
        let committer = match source {
            CommitSource::ExistingMember(member) if proposals.length() == 0 => Sender::Member(member.index),
            _ => return Err(ForeignCommit),
        };
        for (proposal, sender) in CHANGES.with_borrow_mut(|changes| std::mem::take(&mut changes.proposals)) {
            proposals.add(proposal, Sender::Member(sender), ProposalSource::Local);
        }
        if proposals.length() == 0 {
            // MLS gives an empty commit a path, which a new title or role has no use for.
            proposals.add(
                Proposal::GroupContextExtensions(ExtensionList::new()),
                committer,
                ProposalSource::Local,
            );
        }
        Ok(proposals)
    }

    /// The tree travels beside the Welcome. Inside, it would be hashed once for each newcomer.
    fn commit_options(
        &self,
        _: &Roster,
        _: &GroupContext,
        _: &ProposalBundle,
    ) -> Result<CommitOptions, ForeignCommit> {
        let needs_path = CHANGES.with_borrow(|changes| changes.needs_path);
        Ok(CommitOptions::new().with_path_required(needs_path).with_ratchet_tree_extension(false))
    }

    fn encryption_options(&self, _: &Roster, _: &GroupContext) -> Result<EncryptionOptions, ForeignCommit> {
        Ok(EncryptionOptions::default())
    }
}

/// A leaf is named by its signature key, the device id. Credentials are the roster's to check.
impl IdentityProvider for Policy {
    type Error = Infallible;

    fn validate_member(
        &self,
        _: &SigningIdentity,
        _: Option<MlsTime>,
        _: MemberValidationContext<'_>,
    ) -> Result<(), Infallible> {
        Ok(())
    }

    fn validate_external_sender(
        &self,
        _: &SigningIdentity,
        _: Option<MlsTime>,
        _: Option<&ExtensionList>,
    ) -> Result<(), Infallible> {
        Ok(())
    }

    fn identity(&self, identity: &SigningIdentity, _: &ExtensionList) -> Result<Vec<u8>, Infallible> {
        Ok(identity.signature_key.to_vec())
    }

    fn valid_successor(
        &self,
        before: &SigningIdentity,
        after: &SigningIdentity,
        _: &ExtensionList,
    ) -> Result<bool, Infallible> {
        Ok(before == after)
    }

    fn supported_types(&self) -> Vec<CredentialType> {
        vec![CredentialType::BASIC]
    }
}
