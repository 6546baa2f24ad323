//! Relays vote for no seat that a user's directory denies, and take away those that it comes to deny.

use std::cell::Cell;
use std::rc::Rc;

use rand::SeedableRng;
use tessellate_consensus::Assents;
use tessellate_device::membership::{Change, DeviceStanding, Enrolment, Host, Identity, Role, Status};
use tessellate_group::{Action, INTENT_WINDOW_EPOCHS, Intent, Keyring, Mail, Member, Revocation};
use tessellate_sim::{Dev, Fate, Lie, Message, Setup, World, keys_mail, relay};
use tessellate_storage::Store;
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::epoch::{EpochPeerMessage, EpochReply, EpochRequest, LeafProof, PastVote, Promised};
use tessellate_wire::listing::{Endorses, Listed};
use tessellate_wire::log::Records;
use tessellate_wire::peer::{Finding, PeerMessage};
use tessellate_wire::{GroupId, RelayId, RelaySet, Rng, Topic};

use crate::devices::{make_code, revoke};
use crate::forgotten_epochs::keep_relays_from_finishing;
use crate::invites::{accept, invite};
use crate::revoking::{is_seated, linked, lose};
use crate::support::{Membership, epoch_request, seconds};
use crate::trimming::age;

/// A user's directory and its groups are mostly at different nodes.
fn world(seed: u64) -> World {
    World::with(Setup { owners: [3, 1, 2, 3, 2], ..Setup::new(seed) })
}

pub fn identity(world: &World, device: Dev) -> Identity {
    world.device(device).membership().identity().clone()
}

fn send(world: &mut World, device: Dev, request: Request) {
    world.act(device, |core| core.with_membership(|_, host| host.send(request)));
}

/// Changed code at `device` sends an intent by `author`.
pub fn submit(world: &mut World, device: Dev, author: &Identity, group: GroupId, action: Action) {
    let intent = Intent::sign(author, group, world.epoch(device, group), action, &mut rng(world));
    let records = Records::one(intent.record());
    send(world, device, Request::Submit { topic: Topic::Intents(group), records, resend: true, frees: None });
}

fn rng(world: &World) -> Rng {
    Rng::seed_from_u64(world.now().0)
}

/// The device goes on proposing a seat for the outcast, as changed code would. Its lookups are answered with a
/// directory in which that is trusted, and it never hears of the relays' doubts.
fn collude(world: &mut World, device: Dev, outcast: Dev) {
    let (stolen, rng) = (identity(world, outcast), &mut rng(world));
    let signers = RelayId::ALL.map(|relay| world.signer(relay).clone());
    let handover = Revocation::of_code(&stolen).expect("it was linked");
    let endorsements = signers.iter().map(|signer| signer.sign(Endorses(handover.hash()))).collect();
    let records = Records::one(&keys_mail(&stolen, &Mail::Confirmed(handover, endorsements), rng).1);
    world.tamper(move |packet| match &mut packet.message {
        _ if packet.to != device.into() => Fate::Deliver,
        Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Doubted(_), .. }) => Fate::Drop,
        Message::ToDevice(ToDevice::Directory(listing)) if listing.signed.statement.user == stolen.user() => {
            let listed = Listed { records: Listed::digest_of(&records), ..listing.signed.statement };
            listing.signed = signers[listing.signed.relay.index()].sign(listed);
            listing.records = records.clone();
            Fate::Deliver
        }
        _ => Fate::Deliver,
    });
}

/// A device that no directory trusts, running, and Ann's own.
fn outcast(world: &mut World, kind: &str) -> (Dev, Dev) {
    let [ann] = world.add_users();
    if kind == "revoked" {
        let lost = linked(world, ann);
        lose(world, ann, lost);
        return (lost, ann);
    }
    let code = make_code(world, ann);
    if kind == "expired code" {
        world.places().into_iter().for_each(|place| world.jump_clock(place, 7200, seconds(0)));
        world.run_for(seconds(10));
    }
    let thief = world.add_device(Enrolment::Link(code));
    // It never has its code confirmed, so that stays listed as unused.
    world.tamper(move |packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(Request::Submit { topic: Topic::Keys(_), .. }))
            if packet.from == thief.into() =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.run_for(seconds(2));
    (thief, ann)
}

const OUTCASTS: [&str; 3] = ["revoked", "expired code", "unconfirmed code"];

#[test]
fn neither_a_link_nor_a_members_help_seats_an_outcast() {
    for kind in OUTCASTS {
        let mut world = world(1);
        let (thief, ann) = outcast(&mut world, kind);
        let [bob, eve, cat] = world.add_users();
        let group = world.group_of(bob, &[eve]);
        world.commit(bob, group, Change::Add { users: vec![world.user(ann)], role: Role::Admin });
        let elsewhere = world.group_of(eve, &[bob]);
        let link = invite(&mut world, eve, elsewhere, Role::Editor);
        world.kill(ann);
        world.kill(bob);
        world.mark_stolen(thief);

        // Eve commits for it, alone.
        collude(&mut world, eve, thief);
        let welcomes = count_welcomes(&mut world);
        let (stolen, helper) = (identity(&world, thief), identity(&world, eve));
        let package = Keyring::new(&stolen, &mut rng(&world)).last_resort().clone();
        submit(&mut world, eve, &helper, group, Action::AddDevice(package.clone()));
        let pass = LeafProof::new(&link.seat().0.key, elsewhere, stolen.device());
        submit(&mut world, eve, &stolen, elsewhere, Action::Join { pass, package: package.clone() });
        let (user, packages) = (stolen.user(), vec![package]);
        let add = Action::Add { user, role: Role::Admin, packages, revocations: Vec::new() };
        submit(&mut world, eve, &helper, elsewhere, add);
        let before = world.epoch(eve, elsewhere);
        world.run_for(seconds(30));
        assert!(welcomes.get() > 0, "Eve has tried");
        assert_eq!(world.epoch(eve, elsewhere), before, "{kind}");

        // An honest member turns the requests away, and nobody else's waits for them.
        world.kill(eve);
        world.start(bob);
        let joining = accept(&mut world, cat, &link);
        world.await_outcome(cat, joining).unwrap();
        world.commit(bob, group, world.removing(eve));
        world.run_for(seconds(10));
        assert!([group, elsewhere].iter().all(|group| !is_seated(&mut world, bob, *group, thief)), "{kind}");
        assert!(world.roster(bob, elsewhere).iter().any(|member| member.user == user), "the add was decided");
    }
}

/// They still vote.
fn keep_records_from_relays_3_and_4(world: &mut World) {
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Batch(_) | PeerMessage::Repair(_))
            if packet.to.relay() >= Some(relay(3)) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
}

#[test]
fn a_revoked_device_cannot_commit_its_own_join_through_a_relay_that_missed_the_revocation() {
    let mut world = world(2);
    let [ann, bob] = world.add_users();
    let lost = linked(&mut world, ann);
    let group = world.group_of(bob, &[]);
    let link = invite(&mut world, bob, group, Role::Editor);
    world.kill(bob);
    world.prefer_relay(ann, relay(0));
    world.prefer_relay(lost, relay(4));
    world.run_for(seconds(20));
    keep_records_from_relays_3_and_4(&mut world);
    lose(&mut world, ann, lost);
    world.mark_stolen(lost);
    collude(&mut world, lost, lost);
    let (proposals, votes) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
    let (proposed, voted) = (proposals.clone(), votes.clone());
    world.watch(move |packet| match packet.message {
        Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Accept { .. })) => {
            proposed.set(proposed.get() + 1)
        }
        Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Vote(_))) => voted.set(voted.get() + 1),
        _ => {}
    });
    let joining = accept(&mut world, lost, &link);
    world.run_for(seconds(10));
    assert!(proposals.get() > 0 && votes.get() == 0, "one vote would bind the next committer");

    // Once it hears that it is revoked, it gives up.
    world.stop_tampering();
    world.restart(lost);
    assert!(world.await_outcome(lost, joining).unwrap_err().0.contains("revoked"));
    assert_eq!(world.device(lost).membership().standing(), DeviceStanding::Revoked);
    let again = accept(&mut world, lost, &link);
    assert!(world.await_outcome(lost, again).unwrap_err().0.contains("revoked"));
    world.settle();
    assert_eq!(world.members(group), [bob]);
}

#[test]
fn an_outcast_founds_no_group_and_is_no_first_member() {
    for kind in OUTCASTS {
        let mut world = world(3);
        let (thief, _) = outcast(&mut world, kind);
        let [eve] = world.add_users();
        let (stolen, rng) = (identity(&world, thief), &mut rng(&world));
        let packages = vec![Keyring::new(&stolen, rng).last_resort().clone()];
        let add = Action::Add { user: stolen.user(), role: Role::Admin, packages, revocations: Vec::new() };
        let honest = (identity(&world, eve), Vec::new(), true);
        for (founder, actions, is_sound) in
            [(stolen, Vec::new(), false), (honest.0.clone(), vec![add], false), honest]
        {
            let value = Member::create(&founder, actions, 0, rng).unwrap().1;
            let (group, request) = (value.group(), EpochRequest::Create(value.to_wire()));
            send(&mut world, eve, Request::Epoch { group, request });
            world.run_for(seconds(5));
            let (owner, certificate) =
                (world.federation().owner(relay(0), group.shard()), [b"C", &group.0[..], &[0]]);
            assert_eq!(world.store(owner).get(&certificate.concat()).is_some(), is_sound, "{kind}");
        }
    }
}

#[test]
fn a_group_made_offline_by_a_device_that_is_revoked_meanwhile_is_refused_and_stays_readable_there() {
    let mut world = world(4);
    let [ann] = world.add_users();
    let lost = linked(&mut world, ann);
    world.isolate(lost);
    let (group, created) = world.create_group(lost);
    world.set(lost, group, "draft", "yes");
    let change = revoke(&mut world, ann, lost);
    world.await_outcome(ann, change).unwrap();
    world.heal();
    assert!(world.await_outcome(lost, created).unwrap_err().0.contains("revoked"));
    assert_eq!(world.group(lost, group).unwrap().status, Status::Removed);
    assert!(world.board(lost, group).contains_key("draft"));
}

#[test]
fn an_add_that_was_asked_before_a_revocation_leaves_the_device_out() {
    assert_an_earlier_add_leaves_a_revoked_device_out(world(5));
}

#[test]
fn so_does_one_that_waits_in_the_slot_where_a_checkpoint_is_due() {
    let mut world = world(5);
    world.device_config.membership.checkpoint_every = 2;
    assert_an_earlier_add_leaves_a_revoked_device_out(world);
}

fn assert_an_earlier_add_leaves_a_revoked_device_out(mut world: World) {
    let [ann, bob] = world.add_users();
    let lost = linked(&mut world, ann);
    let group = world.group_of(bob, &[]);
    world.tamper(move |packet| match packet.message {
        Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Prompt { .. }, .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let adding = world.change(bob, group, world.adding(&[ann]));
    world.run_for(seconds(3));
    world.kill(bob);
    world.stop_tampering();
    lose(&mut world, ann, lost);
    world.mark_stolen(lost);
    world.start(bob);
    let left_out = world.await_outcome(bob, adding).unwrap().left_out;
    assert!(left_out[0].1.contains("revoked"));
    world.assert_members(group, &[ann, bob]);
    assert!(!is_seated(&mut world, bob, group, lost));
    world.settle();
}

#[test]
fn a_member_cannot_bring_a_revocation_that_the_directory_refused() {
    let mut world = world(6);
    let (thief, ann) = outcast(&mut world, "expired code");
    let [bob, eve] = world.add_users();
    let group = world.group_of(bob, &[ann, eve]);
    let revenge = Revocation::sign(&identity(&world, thief), world.device_id(ann), Vec::new());
    let helper = identity(&world, eve);
    submit(&mut world, eve, &helper, group, Action::Revoke(revenge));
    let before = world.epoch(bob, group);
    world.run_until("it is decided", |world| world.epoch(bob, group) > before);
    assert!(is_seated(&mut world, bob, group, ann));
}

#[test]
fn relays_finish_a_revocation_whose_device_is_lost_midway() {
    let mut world = world(7);
    let [ann, bob] = world.add_users();
    let lost = linked(&mut world, ann);
    let shared = world.group_of(bob, &[ann]);
    // The thief joins another group, and tells its user's other devices nothing.
    let hidden = world.group_of(bob, &[]);
    let link = invite(&mut world, bob, hidden, Role::Editor);
    world.tamper(move |packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(request)) => match request.topic() {
            Topic::Inbox(_) if matches!(request, Request::Submit { .. }) => Fate::Drop,
            Topic::Intents(_) if packet.from == ann.into() => Fate::Drop,
            _ => Fate::Deliver,
        },
        _ => Fate::Deliver,
    });
    accept(&mut world, lost, &link);
    world.run_until("it has both seats", |world| {
        world.is_member(lost, hidden) && world.is_member(lost, shared)
    });
    world.kill(bob);
    world.deafen(lost);
    revoke(&mut world, ann, lost);
    world.run_for(seconds(1));
    world.destroy(ann);

    // Even if every relay loses power meanwhile.
    (0..5).for_each(|seat| world.power_off(relay(seat)));
    (0..5).for_each(|seat| world.start(relay(seat)));
    world.run_for(seconds(40));
    world.start(bob);
    world.run_until("it is out of both", |world| {
        !world.is_member(lost, hidden) && !world.is_member(lost, shared)
    });
    // The committer's relay may learn the epoch a moment after another.
    assert!(world.run_within(seconds(1), |world| !is_seated(world, bob, hidden, lost)));
    assert!(is_seated(&mut world, bob, shared, ann));
}

#[test]
fn a_seat_that_nobody_announced_is_found_after_every_relay_has_lost_its_disks_in_turn() {
    let mut world = world(13);
    world.device_config.membership.checkpoint_every = 4;
    let [ann, bob] = world.add_users();
    let lost = linked(&mut world, ann);
    let hidden = [(); 2].map(|()| world.group_of(bob, &[]));
    world.tamper(|packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(Request::Submit { topic: Topic::Inbox(_), .. })) => Fate::Drop,
        _ => Fate::Deliver,
    });
    for group in hidden {
        let link = invite(&mut world, bob, group, Role::Editor);
        accept(&mut world, lost, &link);
        world.run_until("it has the seat", |world| world.is_member(lost, group));
    }
    world.destroy(lost);
    // The refilled nodes follow every epoch of one group, and start the other from a checkpoint.
    age(&mut world, bob, hidden[1]);
    for seat in RelayId::ALL {
        let nodes: Vec<_> = world.nodes().into_iter().filter(|node| node.relay == seat).collect();
        nodes.iter().for_each(|node| world.wipe(*node));
        nodes.iter().for_each(|node| world.start(*node));
        world.run_for(seconds(120));
    }
    assert!(world.skips().checkpoints_sent_to_relays > 0);

    let change = revoke(&mut world, ann, lost);
    world.await_outcome(ann, change).unwrap();
    world.run_for(seconds(60));
    assert_eq!(hidden.map(|group| is_seated(&mut world, bob, group, lost)), [false; 2]);
}

fn assert_a_hidden_seat_is_found_after_an_upgrade(revoke_by: impl FnOnce(&mut World, [Dev; 2])) {
    let mut world = World::new(14);
    let [ann, bob] = world.add_users();
    let lost = linked(&mut world, ann);
    // More than one step of the migration takes.
    let groups = [(); 70].map(|()| world.group_of(bob, &[]));
    let hidden = groups.into_iter().max_by_key(|group| group.0).unwrap();
    world.tamper(|packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(Request::Submit { topic: Topic::Inbox(_), .. })) => Fate::Drop,
        _ => Fate::Deliver,
    });
    // The device is mostly gone before it can announce its seat.
    world.allow_idle_tamper();
    let link = invite(&mut world, bob, hidden, Role::Editor);
    accept(&mut world, lost, &link);
    world.run_until("it has the seat", |world| world.is_member(lost, hidden));
    world.destroy(lost);
    world.run_for(seconds(5));
    restart_without_tables(&mut world, b"GJQ");
    revoke_by(&mut world, [ann, lost]);
    world.run_for(seconds(60));
    assert!(!is_seated(&mut world, bob, hidden, lost));
}

#[test]
fn a_seat_that_nobody_announced_is_found_in_a_store_that_has_no_seatings() {
    assert_a_hidden_seat_is_found_after_an_upgrade(|world, [ann, lost]| {
        let change = revoke(world, ann, lost);
        world.await_outcome(ann, change).unwrap();
    });
}

#[test]
fn it_is_also_found_if_nodes_restart_before_the_migration_has_reached_its_group() {
    assert_a_hidden_seat_is_found_after_an_upgrade(|world, [ann, lost]| {
        let change = revoke(world, ann, lost);
        // A large store's migration outlasts the revocation's rounds. This one is kept at its first step.
        for _ in 0..3300 {
            for node in world.nodes() {
                world.feed_node(node, |core| core.store_mut().delete(b"J"));
            }
            world.run_for(tessellate_sim::ms(190));
        }
        world.await_outcome(ann, change).unwrap();
        world.nodes().into_iter().for_each(|node| world.shut_down(node));
        world.nodes().into_iter().for_each(|node| world.start(node));
    });
}

/// As after an upgrade from a format that lacks them.
fn restart_without_tables(world: &mut World, tables: &[u8]) {
    let mut emptied = std::collections::BTreeSet::new();
    for node in world.nodes() {
        world.feed_node(node, |core| {
            let store = core.store_mut();
            for &table in tables {
                let rows = store.scan(&[table][..]..&[table + 1][..], usize::MAX);
                rows.iter().for_each(|(key, _)| store.delete(key));
                emptied.extend(rows.first().map(|_| table));
            }
        });
        world.shut_down(node);
    }
    assert_eq!(emptied, tables.iter().copied().collect(), "each table had rows");
    world.nodes().into_iter().for_each(|node| world.start(node));
}

/// Bob is away, and is the only member who could seat the device that revokes the stolen one.
fn revoke_from_outside(world: &mut World) -> (GroupId, [Dev; 2]) {
    world.device_config.membership.seats_every_key = false;
    let (stolen, key) = world.add_user();
    let [bob] = world.add_users();
    let group = world.group_of(bob, &[stolen]);
    [bob, stolen].into_iter().for_each(|device| world.kill(device));
    let revoker = world.add_device(Enrolment::Recover(key));
    world.await_accounts(&[revoker]);
    world.run_for(seconds(3));
    let change = revoke(world, revoker, stolen);
    world.await_outcome(revoker, change).unwrap();
    world.destroy(revoker);
    (group, [bob, stolen])
}

#[test]
fn the_first_member_online_after_a_revocation_takes_the_seat_away() {
    let mut world = World::new(15);
    let (group, [bob, stolen]) = revoke_from_outside(&mut world);
    world.run_for(seconds(1));
    world.start(bob);
    world.run_for(seconds(5));
    assert!(!is_seated(&mut world, bob, group, stolen));
}

#[test]
fn a_revocation_that_an_earlier_release_stored_is_carried() {
    let mut world = world(16);
    let (group, [bob, stolen]) = revoke_from_outside(&mut world);
    world.run_for(seconds(3));
    // That release left no intent, and planned none.
    restart_without_tables(&mut world, b"GJQhIP");
    world.run_for(seconds(10));
    world.start(bob);
    world.run_for(seconds(5));
    assert!(!is_seated(&mut world, bob, group, stolen));
}

/// Counts the proposals that relays are sent with a Welcome. One relay that lies could pass that on, votes or not.
fn count_welcomes(world: &mut World) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counted = count.clone();
    world.watch(move |packet| {
        if let Some(EpochRequest::Accept { value: Some(value), .. }) = epoch_request(packet) {
            counted.set(counted.get() + usize::from(!value.welcome.is_empty()));
        }
    });
    count
}

#[test]
fn an_honest_committer_shows_no_relay_a_welcome_for_an_outcast() {
    for kind in ["expired code", "unconfirmed code"] {
        let mut world = world(8);
        let (thief, ann) = outcast(&mut world, kind);
        let [bob] = world.add_users();
        let group = world.group_of(bob, &[ann]);
        world.run_for(seconds(5));
        let (before, welcomes) = (world.epoch(bob, group), count_welcomes(&mut world));
        let stolen = identity(&world, thief);
        let package = Keyring::new(&stolen, &mut rng(&world)).last_resort().clone();
        submit(&mut world, bob, &stolen, group, Action::AddDevice(package));
        world.run_until("it is decided", |world| world.epoch(bob, group) > before);
        assert_eq!(welcomes.get(), 0, "{kind}");
    }
}

#[test]
fn nor_for_a_device_that_was_revoked_while_its_own_add_waited() {
    let mut world = world(9);
    let [ann, bob] = world.add_users();
    let lost = linked(&mut world, ann);
    let group = world.group_of(bob, &[]);
    world.tamper(move |packet| match packet.message {
        Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Prompt { .. }, .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let adding = world.change(bob, group, world.adding(&[ann]));
    world.run_for(seconds(3));
    lose(&mut world, ann, lost);
    world.run_for(seconds(10));
    world.stop_tampering();
    let welcomes = count_welcomes(&mut world);
    assert!(world.await_outcome(bob, adding).unwrap().left_out[0].1.contains("revoked"));
    assert_eq!(welcomes.get(), 1, "only the one for Ann's other device");
}

/// A group of Bob's with both of Ann's devices, of which the second is stolen.
fn with_a_thief(seed: u64, role: Role) -> (World, [Dev; 3], GroupId) {
    let mut world = world(seed);
    let [ann, bob] = world.add_users();
    let lost = linked(&mut world, ann);
    let group = world.group_of(bob, &[]);
    world.commit(bob, group, Change::Add { users: vec![world.user(ann)], role });
    world.assert_members(group, &[ann, lost, bob]);
    world.deafen(lost);
    (world, [ann, lost, bob], group)
}

#[test]
fn a_thief_that_first_unseats_its_revoker_in_a_group_loses_its_own_seat_all_the_same() {
    let (mut world, [ann, lost, bob], group) = with_a_thief(10, Role::Editor);
    // The directory never hears of this.
    let stolen = identity(&world, lost);
    let strike = Revocation::sign(&stolen, world.device_id(ann), vec![stolen.device()]);
    submit(&mut world, lost, &stolen, group, Action::Revoke(strike));
    world.run_until("Ann has no seat", |world| !world.is_member(ann, group));

    let change = revoke(&mut world, ann, lost);
    world.await_outcome(ann, change).unwrap();
    world.run_for(seconds(30));
    assert!(!is_seated(&mut world, bob, group, lost));
}

#[test]
fn a_thief_that_is_alone_cannot_outlast_its_revocation_by_making_epochs() {
    let (mut world, [ann, lost, bob], group) = with_a_thief(11, Role::Admin);
    world.kill(bob);
    world.tamper(move |packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(request))
            if packet.from == ann.into() && request.topic().group().is_some() =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    revoke(&mut world, ann, lost);
    world.run_for(seconds(2));
    world.destroy(ann);
    world.run_for(seconds(700));

    let expiry = world.epoch(lost, group) + INTENT_WINDOW_EPOCHS + 2;
    while world.epoch(lost, group) < expiry {
        world.commit(lost, group, Change::SetTitle { title: "mine".into() });
    }
    world.start(bob);
    world.run_until("the thief is out", |world| !world.is_member(lost, group));
}

#[test]
fn a_seat_that_had_one_vote_before_a_revocation_is_taken_away_however_late_it_is_given() {
    let mut world = world(12);
    let [ann, bob] = world.add_users();
    let lost = linked(&mut world, ann);
    let group = world.group_of(bob, &[]);
    let link = invite(&mut world, bob, group, Role::Editor);
    let before = world.epoch(bob, group);
    world.kill(bob);
    // All five assent to the value, and only relay 0 hears that they have.
    let has_voted = Rc::new(Cell::new(false));
    let voted = has_voted.clone();
    world.tamper(move |packet| match packet.message {
        Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Assents { .. }))
            if packet.to.relay() != Some(relay(0)) =>
        {
            Fate::Drop
        }
        Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Vote(_))) => {
            voted.set(true);
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    accept(&mut world, lost, &link);
    world.run_until("one relay has voted", |_| has_voted.get());
    world.destroy(lost);
    keep_relays_from_finishing(&mut world);
    world.run_for(seconds(10));
    let change = revoke(&mut world, ann, lost);
    world.await_outcome(ann, change).unwrap();
    world.destroy(ann);
    world.run_for(seconds(700));

    // Bob's four promises must include relay 0's, which reports the vote.
    world.pause(relay(4));
    world.stop_tampering();
    world.start(bob);
    world.run_until("the seat is given", |world| world.epoch(bob, group) > before);
    world.resume(relay(4));
    assert!(is_seated(&mut world, bob, group, lost));
    world.run_for(seconds(30));
    assert!(!is_seated(&mut world, bob, group, lost));
}

#[test]
fn a_false_add_that_meets_its_authors_promotion_stalls_nobody() {
    let mut world = world(13);
    let (thief, _) = outcast(&mut world, "revoked");
    let [bob, eve] = world.add_users();
    let group = world.group_of(bob, &[eve]);
    world.run_for(seconds(5));
    world.tamper(move |packet| match packet.message {
        Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Prompt { .. }, .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let promotion = world.change(bob, group, Change::SetRole { user: world.user(eve), role: Role::Admin });
    world.run_for(seconds(1));
    let (stolen, helper) = (identity(&world, thief), identity(&world, eve));
    let packages = vec![Keyring::new(&stolen, &mut rng(&world)).last_resort().clone()];
    let add = Action::Add { user: stolen.user(), role: Role::Admin, packages, revocations: Vec::new() };
    submit(&mut world, eve, &helper, group, add);
    world.run_for(seconds(1));
    world.stop_tampering();
    world.await_outcome(bob, promotion).unwrap();
    world.run_for(seconds(10));
    assert!(!is_seated(&mut world, bob, group, thief));
}

fn agree_to_all_at_relay_2(world: &mut World) {
    world.make_liar(relay(2), &[Lie::Equivocate], 1.0);
    // It may never come to a vote.
    world.allow_idle_tamper();
    world.tamper(|packet| {
        if let Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Checked { finding, .. })) =
            &mut packet.message
            && packet.from.relay() == Some(relay(2))
        {
            *finding = Finding::Agrees;
        }
        Fate::Deliver
    });
}

#[test]
fn two_relays_that_missed_a_revocation_and_a_liar_give_the_device_no_seat() {
    let mut world = world(17);
    let [ann, bob] = world.add_users();
    let lost = linked(&mut world, ann);
    let group = world.group_of(bob, &[]);
    let link = invite(&mut world, bob, group, Role::Editor);
    world.kill(bob);
    world.prefer_relay(ann, relay(0));
    world.prefer_relay(lost, relay(4));
    world.run_for(seconds(20));
    keep_records_from_relays_3_and_4(&mut world);
    lose(&mut world, ann, lost);
    world.mark_stolen(lost);
    collude(&mut world, lost, lost);
    agree_to_all_at_relay_2(&mut world);
    let welcomes = count_welcomes(&mut world);
    accept(&mut world, lost, &link);
    assert!(!world.run_within(seconds(20), |world| world.is_member(lost, group)), "it got a seat");
    assert!(welcomes.get() > 0, "it has tried");
}

#[test]
fn two_relays_that_missed_a_revocation_and_a_liar_give_the_device_no_seat_in_a_new_group() {
    let mut world = world(17);
    let [ann] = world.add_users();
    let lost = linked(&mut world, ann);
    world.prefer_relay(ann, relay(0));
    world.prefer_relay(lost, relay(4));
    world.run_for(seconds(20));
    keep_records_from_relays_3_and_4(&mut world);
    lose(&mut world, ann, lost);
    world.mark_stolen(lost);
    collude(&mut world, lost, lost);
    agree_to_all_at_relay_2(&mut world);
    let voters = Rc::new(Cell::new(RelaySet::default()));
    let seen = voters.clone();
    world.watch(move |packet| {
        if let Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Vote(vote))) = &packet.message {
            seen.set(seen.get().iter().chain([vote.relay]).collect());
        }
    });
    world.create_group(lost);
    world.run_for(seconds(20));
    // With two, the liar's own vote would make a certificate.
    assert!(voters.get().iter().filter(|voter| *voter != relay(2)).count() < 2, "it got a seat");
}

#[test]
fn a_new_group_waits_only_so_long_for_a_fourth_relays_check() {
    for (are_down, within) in [(true, seconds(2)), (false, seconds(4))] {
        let mut world = world(18);
        let [ann] = world.add_users();
        world.prefer_relay(ann, relay(0));
        world.run_for(seconds(10));
        (3..5).filter(|_| are_down).for_each(|seat| world.kill(relay(seat)));
        world.run_for(seconds(5));
        world.tamper(|packet| match packet.message {
            Message::Peer(PeerMessage::Epoch(_)) if packet.from.relay() >= Some(relay(3)) => Fate::Drop,
            _ => Fate::Deliver,
        });
        if are_down {
            world.allow_idle_tamper();
        }
        // Its outcome also waits for relays that are in touch and never take the epoch.
        let (group, change) = world.create_group(ann);
        let is_certified =
            |world: &mut World| world.group(ann, group).is_some_and(|info| info.status != Status::Creating);
        assert!(world.run_within(within, is_certified), "with two down: {are_down}");
        assert!(world.await_outcome(ann, change).is_ok());
    }
}

/// Relay 4 says that it has voted for the last proposal, with the assents that it has seen if they are enough.
fn claim_votes_at_relay_4(world: &mut World) -> Rc<Cell<usize>> {
    let (liar, claims) = (world.signer(relay(4)).clone(), Rc::new(Cell::new(0)));
    let (counted, mut last, mut seen) = (claims.clone(), None, Assents::default());
    world.distrust(relay(4));
    world.tamper(move |packet| {
        match &mut packet.message {
            Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Accept { accept, .. })) => {
                last = Some(accept.proposal.clone())
            }
            Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Assents { assents, .. })) => {
                assents.iter().for_each(|one| seen.add(one.clone()))
            }
            Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Promise { promise, .. }, .. }) => {
                let earlier = last.as_ref().filter(|one| one.choice.ballot < promise.statement.ballot);
                // Five promises would show that the value was never chosen.
                if promise.relay == relay(3) {
                    return Fate::Drop;
                } else if let Some(proposal) = earlier.filter(|_| promise.relay == relay(4)) {
                    let voted =
                        vec![PastVote::new(proposal, seen.proof(proposal.choice).unwrap_or_default())];
                    *promise = liar.sign(Promised { voted, ..promise.statement.clone() });
                    counted.set(counted.get() + 1);
                }
            }
            _ => {}
        }
        Fate::Deliver
    });
    claims
}

#[test]
fn a_liar_that_claims_a_vote_for_a_members_proposal_gives_an_outcast_no_seat() {
    let mut world = world(18);
    let (thief, _) = outcast(&mut world, "revoked");
    let [eve] = world.add_users();
    world.prefer_relay(eve, relay(0));
    let group = world.group_of(eve, &[]);
    world.run_for(seconds(10));
    world.mark_stolen(thief);
    collude(&mut world, eve, thief);
    let claims = claim_votes_at_relay_4(&mut world);
    let (stolen, helper) = (identity(&world, thief), identity(&world, eve));
    let packages = vec![Keyring::new(&stolen, &mut rng(&world)).last_resort().clone()];
    let add = Action::Add { user: stolen.user(), role: Role::Admin, packages, revocations: Vec::new() };
    submit(&mut world, eve, &helper, group, add);
    world.run_for(seconds(30));
    assert!(!is_seated(&mut world, eve, group, thief));
    assert!(claims.get() > 0, "the liar has tried");
}
