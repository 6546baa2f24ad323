//! Measures a burst with plain MLS Update proposals, then plays both designs over modelled links.

mod links;

use std::time::Instant;

use mls_rs::client_builder::MlsConfig;
use mls_rs::identity::SigningIdentity;
use mls_rs::identity::basic::{BasicCredential, BasicIdentityProvider};
use mls_rs::{CipherSuite, CipherSuiteProvider, Client, CryptoProvider, MlsMessage};
use mls_rs_crypto_awslc::AwsLcCryptoProvider;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SUITE: CipherSuite = CipherSuite::CURVE25519_AES128;

fn main() {
    for (members, each) in [(3, 1), (300, 100), (2000, 100)] {
        burst(members, each);
    }
    links::compare();
}

/// `each` adds, removals and updates in one commit.
fn burst(members: usize, each: usize) {
    let clients: Vec<_> = (0..members + each).map(client).collect();
    let package = |who: usize| {
        clients[who].generate_key_package_message(Default::default(), Default::default(), None).unwrap()
    };
    let mut committer = clients[0].create_group(Default::default(), Default::default(), None).unwrap();
    let onboarding =
        (1..members).fold(committer.commit_builder(), |commit, who| commit.add_member(package(who)).unwrap());
    let welcome = onboarding.build().unwrap().welcome_messages.remove(0);
    committer.apply_pending_commit().unwrap();
    let mut updaters: Vec<_> =
        (1..=each).map(|who| clients[who].join_group(None, &welcome, None).unwrap().0).collect();

    let stale = updaters[0].propose_update(Vec::new()).unwrap();
    let unrelated = committer.commit(Vec::new()).unwrap().commit_message;
    committer.apply_pending_commit().unwrap();
    assert!(committer.process_incoming_message(stale).is_err(), "a proposal dies with its epoch");
    updaters.iter_mut().for_each(|updater| _ = updater.process_incoming_message(unrelated.clone()).unwrap());

    let proposals: Vec<_> =
        updaters.iter_mut().map(|updater| updater.propose_update(Vec::new()).unwrap()).collect();
    let packages: Vec<_> = (members..members + each).map(package).collect();
    let start = Instant::now();
    proposals.iter().for_each(|proposal| _ = committer.process_incoming_message(proposal.clone()).unwrap());
    let commit = packages
        .into_iter()
        .fold(committer.commit_builder(), |commit, package| commit.add_member(package).unwrap());
    let commit =
        (each + 1..=2 * each).fold(commit, |commit, leaf| commit.remove_member(leaf as u32).unwrap());
    let commit = commit.build().unwrap().commit_message;
    committer.apply_pending_commit().unwrap();
    let build = start.elapsed();

    let start = Instant::now();
    for message in proposals[1..].iter().chain([&commit]) {
        updaters[0].process_incoming_message(message.clone()).unwrap();
    }
    let process = start.elapsed();
    let size = |message: &MlsMessage| message.to_bytes().unwrap().len();
    let proposed: usize = proposals.iter().map(size).sum();
    println!(
        "{members} members: commit {} B, proposals {proposed} B, build {build:.1?}, process {process:.1?}",
        size(&commit)
    );
}

fn client(who: usize) -> Client<impl MlsConfig> {
    let crypto = AwsLcCryptoProvider::with_enabled_cipher_suites(vec![SUITE]);
    let (secret, public) = crypto.cipher_suite_provider(SUITE).unwrap().signature_key_generate().unwrap();
    let identity =
        SigningIdentity::new(BasicCredential::new(format!("{who:032}").into()).into_credential(), public);
    Client::builder()
        .crypto_provider(crypto)
        .identity_provider(BasicIdentityProvider)
        .signing_identity(identity, secret, SUITE)
        .build()
}
