//! Key packages and keys, which devices renew without the app.

use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tessellate_device::membership::Host;
use tessellate_group::{Directory, KeyPackage, Keyring, Mail, Reason};
use tessellate_sdk::{Board, Client, Role};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::epoch::EpochReply;
use tessellate_wire::listing::Breadth;
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{Rng, StreamId, Topic, decode, encode};

use crate::harness::{Puppet, Relays, contents, eventually, new_user, set, soon};

const DAY: Duration = Duration::from_secs(24 * 3600);

/// The puppet's newest list of key packages that its relay holds, with the list's generation.
///
/// Only that relay's answer to this call counts. An earlier one, or another relay's, may have an older list.
fn published(puppet: &Puppet) -> (u64, Vec<KeyPackage>) {
    let (user, mut directory) = (puppet.user(), None::<Directory>);
    let nonce = getrandom::u64().unwrap();
    eventually(|| {
        puppet.send(Request::Lookup { user, nonce, breadth: Breadth::Nearest });
        for message in &puppet.lock().heard {
            if let ToDevice::Directory(listing) = message
                && listing.signed.statement.nonce == nonce
                && !listing.records.0.is_empty()
            {
                let directory = directory.get_or_insert_with(|| Directory::new(user));
                directory.insert(listing.records.iter(), |_| true);
            }
        }
        directory.is_some()
    });
    let lists = directory.unwrap().records().into_iter().filter_map(|record| {
        let Ok(Record::Authored(authored)) = Record::parse(&record) else { return None };
        let Ok(Mail::Packages { generation, packages }) = decode(authored.body) else { return None };
        Some((generation, packages))
    });
    lists.max_by_key(|(generation, _)| *generation).unwrap()
}

/// Replaces the puppet's packages at every relay, and switches it off.
fn publish_and_go(relays: &mut Relays, puppet: &Puppet, packages: Vec<KeyPackage>) {
    let (identity, generation) = (puppet.identity(), published(puppet).0 + 1);
    let (topic, stream) = (Topic::Keys(identity.user()), StreamId([0; 8]));
    let header = Header { kind: Kind::Mail, epoch: 0, author: identity.device(), stream, sequence: 0 };
    let record =
        Record::author(&topic, header, &encode(&Mail::Packages { generation, packages }), &identity.key);
    puppet.lock().core.with_membership(|_, host| host.post(topic, record.into()));
    eventually(|| published(puppet).0 == generation);
    puppet.lock().is_offline = true;
    relays.wait_until_repaired();
}

async fn board_with_an_edit(owner: &Client) -> Board {
    let (group, created) = owner.create_group("").unwrap();
    soon(created).await.unwrap();
    let board = group.open_board().unwrap();
    soon(board.saved(set(&board, "a", "1"))).await.unwrap();
    board
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_used_key_package_is_replaced() {
    let relays = Relays::start();
    let (alice, bob) = (new_user(relays.options(0)).await, Puppet::new_user(&relays, 0));
    let (generation, before) = published(&bob);
    soon(board_with_an_edit(&alice).await.group().add(&[bob.user()], Role::Editor).unwrap()).await.unwrap();
    eventually(|| published(&bob).0 > generation);
    let after = published(&bob).1;
    assert_eq!(after.len(), before.len());
    assert_eq!(after.iter().filter(|package| !before.contains(package)).count(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_resort_package_seats_a_device_that_has_no_other() {
    let mut relays = Relays::start();
    let (alice, bob) = (new_user(relays.options(0)).await, Puppet::new_user(&relays, 0));
    publish_and_go(&mut relays, &bob, published(&bob).1[..1].to_vec());
    let boards = join_all([(); 2].map(|()| board_with_an_edit(&alice))).await;
    for board in &boards {
        assert_eq!(soon(board.group().add(&[bob.user()], Role::Editor).unwrap()).await.unwrap().left_out, []);
    }
    alice.close().await.unwrap();
    bob.lock().is_offline = false;
    eventually(|| boards.iter().all(|board| bob.lock().core.membership().is_current(board.group().id())));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_rotate_once_they_are_a_week_old() {
    let mut relays = Relays::start();
    let (alice, bob) = (new_user(relays.options(0)).await, Puppet::new_user(&relays, 1));
    let board = board_with_an_edit(&alice).await;
    let seated_in = soon(board.group().add(&[bob.user()], Role::Editor).unwrap()).await.unwrap().epoch;
    eventually(|| bob.is_member(board.group().id()));
    bob.lock().config.membership = Default::default();
    let group = board.group().id();
    alice.close().await.unwrap();
    // The device's own clock is two days fast at first, which counts for nothing.
    for (relays_ahead, pause, rotations) in [(6 * DAY, 8 * DAY, 0), (8 * DAY, Duration::ZERO, 1)] {
        bob.lock().is_offline = true;
        relays.set_clocks_ahead(0..5, relays_ahead.as_secs() as i64);
        bob.restart_after(pause);
        bob.lock().is_offline = false;
        eventually(|| bob.lock().core.with_membership(|_, host| host.date()).is_some());
        bob.lock().core.end_turn();
        eventually(|| {
            let strings = bob.lock();
            let membership = strings.core.membership();
            // A group is also settled before its rotation has begun.
            let has_rotated = membership.group(group).unwrap().epoch >= seated_in + rotations;
            has_rotated && membership.is_account_settled() && membership.is_settled(group)
        });
        assert_eq!(bob.lock().core.membership().group(group).unwrap().epoch, seated_in + rotations);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_twenty_welcomes_one_arrives_after_the_key_packages_have_rotated_twice() {
    let mut relays = Relays::start();
    let (alice, bob) = (new_user(relays.options(0)).await, Puppet::new_user(&relays, 1));
    bob.lock().is_offline = true;
    let mut groups = Vec::new();
    for _ in 0..20 {
        let board = board_with_an_edit(&alice).await;
        soon(board.group().add(&[bob.user()], Role::Editor).unwrap()).await.unwrap();
        groups.push(board.group().id());
    }
    alice.close().await.unwrap();
    let late = groups[7];
    bob.lock().incoming = Box::new(
        move |message| !matches!(message, ToDevice::Epoch { group, reply: EpochReply::Welcome { .. } } if *group == late),
    );
    bob.lock().is_offline = false;
    eventually(|| groups.iter().all(|group| bob.is_member(*group) != (*group == late)));
    for rotation in 1..=2 {
        let one_time = published(&bob).1.split_off(1);
        relays.set_clocks_ahead(0..5, rotation * 70 * DAY.as_secs() as i64);
        bob.restart_after(70 * DAY);
        eventually(|| published(&bob).1.iter().all(|package| !one_time.contains(package)));
    }

    bob.lock().incoming = Box::new(|_| true);
    bob.restart_after(Duration::ZERO);
    // Its key for epoch 0 opens Alice's edit.
    let reads = |group| bob.lock().core.with_membership(|groups, host| groups.content_key(host, group, 0));
    eventually(|| groups.iter().all(|group| bob.is_member(*group) && reads(*group).is_some()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn four_bad_key_packages_among_300_hold_up_nobody_and_their_devices_join_later() {
    let mut relays = Relays::start();
    let alice = new_user(relays.options(0)).await;
    let board = board_with_an_edit(&alice).await;
    let bad = [(); 4].map(|()| Puppet::new_user(&relays, 0));
    let mut expected = Vec::new();
    for (puppet, reason) in bad.iter().zip([Reason::ExpiredKeyPackage, Reason::BadKeyPackage].repeat(2)) {
        let mut keyring = Keyring::new(&puppet.identity(), &mut <Rng as rand::SeedableRng>::seed_from_u64(1));
        keyring.refill(&puppet.identity(), 0);
        let Mail::Packages { mut packages, .. } = keyring.mail() else { unreachable!() };
        match reason {
            Reason::ExpiredKeyPackage => _ = packages.remove(0),
            _ => packages.iter_mut().for_each(|package| package.mls.truncate(40)),
        }
        publish_and_go(&mut relays, puppet, packages);
        expected.push((puppet.user(), reason.to_string()));
    }
    let good = stream::iter(0..296).map(|index| new_user(relays.options(index % 5)));
    let good: Vec<Client> = good.buffered(32).collect().await;

    let users: Vec<_> = good.iter().map(Client::user).chain(bad.iter().map(Puppet::user)).collect();
    let mut left_out = soon(board.group().add(&users, Role::Editor).unwrap()).await.unwrap().left_out;
    left_out.sort();
    expected.sort();
    assert_eq!(left_out, expected);
    let group = board.group().id();
    for client in &good {
        soon(client.group(group).joined()).await.unwrap();
    }
    let read = good[295].group(group).open_board().unwrap();
    eventually(|| contents(&read).len() == 1);

    bad.iter().for_each(|puppet| puppet.lock().is_offline = false);
    eventually(|| bad.iter().all(|puppet| puppet.is_member(group)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn these_tests_take_no_late_answer_for_the_current_list() {
    let mut relays = Relays::start();
    let bob = Puppet::new_user(&relays, 0);
    let (generation, packages) = published(&bob);
    let is_listing = |message: &ToDevice| matches!(message, ToDevice::Directory(_));
    let late = bob.lock().heard.iter().find(|message| is_listing(message)).cloned().unwrap();
    publish_and_go(&mut relays, &bob, packages[..1].to_vec());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for _ in 0..20 {
                bob.lock().heard.push(late.clone());
                std::thread::sleep(Duration::from_millis(10));
            }
            bob.lock().is_offline = false;
        });
        assert_eq!(published(&bob).0, generation + 1);
    });
}
