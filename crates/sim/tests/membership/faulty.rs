//! Members that misuse the turn. None can stall the group or keep its own seat.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use tessellate_device::Event;
use tessellate_device::membership::{self, Change, Identity};
use tessellate_group::{EpochValue, Error, Intent, Observer};
use tessellate_sim::{Dev, Fate, Lie, Message, Packet, Place, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::epoch::{Denial, EpochPeerMessage, EpochReply, EpochRequest};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{GroupId, Hash, RelayId, RelaySet};

use crate::copies::only_listen;
use crate::support::{Membership, epoch_request, seconds};

fn group_of_four(seed: u64) -> (World, GroupId, [Dev; 4]) {
    group_of_four_in(World::new(seed))
}

fn group_of_four_in(mut world: World) -> (World, GroupId, [Dev; 4]) {
    let [ann, bob, cat, eve] = world.add_users();
    let group = world.group_of(ann, &[bob, cat, eve]);
    world.save(ann, group, "before");
    world.run_for(seconds(3));
    (world, group, [ann, bob, cat, eve])
}

/// Fills in the Welcome of each proposal as a relay would, since a spoilt one must be signed whole.
fn complete_welcomes(world: &mut World) {
    let mut after = BTreeMap::<Hash, Observer>::new();
    world.tamper(move |packet| {
        if let Some(EpochRequest::Create(sent) | EpochRequest::Accept { value: Some(sent), .. }) =
            epoch_request(packet)
        {
            let value = EpochValue::from_wire(sent).unwrap();
            let before = after.get(&value.header.previous);
            if let Ok((next, _)) =
                before.map_or_else(|| Observer::genesis(&value), |before| before.validate(&value))
            {
                sent.welcome = next.welcome().cloned().unwrap_or_default();
                after.insert(value.hash(), next);
            }
        }
        Fate::Deliver
    });
}

/// Has the device sign a spoilt value in place of each that it proposes, and counts them.
fn spoil_commits(
    world: &mut World,
    device: Dev,
    spoil: fn(&EpochValue, &Identity) -> Result<EpochValue, Error>,
) -> Rc<Cell<u32>> {
    let (identity, count) = (world.device(device).membership().identity().clone(), Rc::new(Cell::new(0)));
    let counter = count.clone();
    world.tamper(move |packet| {
        if packet.from == device.into()
            && let Some(EpochRequest::Accept { accept, value: Some(value) }) = epoch_request(packet)
            && let Ok(spoilt) = spoil(&EpochValue::from_wire(value).unwrap(), &identity)
        {
            *value = spoilt.to_wire();
            accept.proposal.choice.value = value.hash();
            accept.proposal.signature = identity.key.sign(&accept.proposal.choice);
            counter.set(counter.get() + 1);
        }
        Fate::Deliver
    });
    count
}

#[test]
fn an_unusable_commit_is_reset_and_its_author_can_be_removed() {
    for seed in 0..4 {
        let (mut world, group, [ann, bob, cat, eve]) = group_of_four(seed);
        let spoilt = spoil_commits(&mut world, eve, EpochValue::with_unusable_commit);
        let epoch = world.epoch(ann, group);
        world.change(eve, group, Change::Rotate);
        world.run_until("the commit is chosen", |world| world.epoch(ann, group) > epoch);
        assert!(spoilt.get() > 0 && !world.device(ann).membership().is_current(group));

        let removal = world.change(ann, group, world.removing(eve));
        world.set(bob, group, "during", "yes");
        world.await_outcome(ann, removal).unwrap();
        world.await_key(cat, group, "during");

        let [new] = world.add_users();
        world.commit(ann, group, world.adding(&[new]));
        ["before", "during"].into_iter().for_each(|key| world.await_key(new, group, key));
        world.assert_members(group, &[ann, bob, cat, new]);
        world.settle();
    }
}

#[test]
fn the_reset_after_an_unusable_commit_lets_no_listening_thief_back_in() {
    for seed in 0..4 {
        let (mut world, group, [ann, bob, _, eve]) = group_of_four(seed);
        let thief = world.copy_device(bob);
        only_listen(&mut world, thief);
        world.await_key(thief, group, "before");
        world.commit(bob, group, Change::Rotate);
        world.save(bob, group, "rotated");
        world.run_for(seconds(5));
        let spoilt = spoil_commits(&mut world, eve, EpochValue::with_unusable_commit);
        world.commit(eve, group, Change::Rotate);
        world.destroy(eve);
        world.save(ann, group, "after");
        world.await_key(bob, group, "after");
        world.run_for(seconds(30));
        assert!(spoilt.get() > 0 && world.epoch(thief, group) == world.epoch(ann, group));
        assert_eq!(world.board(thief, group).into_keys().collect::<Vec<_>>(), ["before"]);
    }
}

#[test]
fn a_newcomer_whose_welcome_is_unusable_gets_another_leaf() {
    let mut world = World::new(1);
    complete_welcomes(&mut world);
    let (mut world, group, [ann, bob, cat, eve]) = group_of_four_in(world);
    let [new] = world.add_users();
    let spoilt = spoil_commits(&mut world, ann, EpochValue::with_unusable_welcome);
    world.commit(ann, group, world.adding(&[new]));
    assert!(spoilt.get() > 0);
    world.await_key(new, group, "before");
    world.assert_members(group, &[ann, bob, cat, eve, new]);
}

#[test]
fn a_member_that_hogs_the_ballot_cannot_put_off_its_removal() {
    for seed in 0..3 {
        let (mut world, group, [ann, bob, cat, eve]) = group_of_four(seed);
        // Its phase 2 never leaves, so it keeps the turn, asks for it again, and commits nothing.
        world.tamper(move |packet| match (packet.from == eve.into(), epoch_request(packet)) {
            (true, Some(EpochRequest::Accept { .. } | EpochRequest::Decline)) => Fate::Drop,
            _ => Fate::Deliver,
        });
        world.change(eve, group, Change::Rotate);
        world.run_for(ms(500));
        world.commit(ann, group, world.removing(eve));
        world.assert_members(group, &[ann, bob, cat]);
        world.settle();
    }
}

/// At each relay in turn, Eve's request is changed to one that can never be checked. Then she keeps the group busy.
fn is_removed_after_requests_for_a_later_slot(put_off: fn(&mut EpochRequest) -> bool) -> bool {
    let (mut world, group, [ann, bob, cat, eve]) = group_of_four(1);
    [ann, bob, cat].into_iter().for_each(|device| world.kill(device));
    let misled = Rc::new(Cell::new(RelaySet::default()));
    let seen = misled.clone();
    world.tamper(move |packet| {
        let (from, to) = (packet.from, packet.to.relay());
        if from == eve.into() && epoch_request(packet).is_some_and(put_off) {
            seen.set(seen.get().iter().chain(to).collect());
        }
        Fate::Deliver
    });
    let keep_busy = |world: &mut World| {
        for node in world.nodes() {
            let wanted = Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Wanted(group)));
            let from = world.federation().owner(node.relay.others().next().unwrap(), group.shard());
            world.inject(Packet { from: from.into(), to: node.into(), message: wanted });
        }
        world.run_for(seconds(1));
    };
    world.change(eve, group, Change::Rotate);
    keep_busy(&mut world);
    for seat in RelayId::ALL {
        world.heal();
        seat.others().for_each(|other| world.cut(eve, other));
        world.restart(eve);
        (0..60).take_while(|_| !misled.get().contains(seat)).for_each(|_| keep_busy(&mut world));
    }
    assert_eq!(misled.get().len(), 5);
    world.destroy(eve);
    world.start(ann);
    let removal = world.change(ann, group, world.removing(eve));
    (0..20).for_each(|_| keep_busy(&mut world));
    world.outcome(ann, removal).is_some_and(|outcome| outcome.is_ok())
}

#[test]
fn a_proposal_for_a_later_slot_displaces_no_other() {
    assert!(is_removed_after_requests_for_a_later_slot(|request| {
        let EpochRequest::Accept { accept, .. } = request else { return false };
        accept.proposal.choice.slot += 1000;
        true
    }));
}

#[test]
fn a_high_ballot_for_a_later_slot_displaces_no_other() {
    assert!(is_removed_after_requests_for_a_later_slot(|request| {
        let EpochRequest::Prepare(prepare) = request else { return false };
        (prepare.slot, prepare.claim.ballot.round) = (prepare.slot + 1000, 1 << 30);
        true
    }));
}

#[test]
fn a_busy_committer_cannot_censor_an_intent() {
    let (mut world, group, [ann, bob, cat, eve]) = group_of_four(1);
    let (own_id, censored) = (world.device_id(eve), Rc::new(Cell::new(0)));
    let counter = censored.clone();
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Prompt { intents, .. }, .. }) =
            &mut packet.message
            && packet.to == eve.into()
        {
            let is_own = |record: &&[u8]| Intent::parse(group, record).unwrap().author() == own_id;
            counter.set(counter.get() + intents.iter().filter(|record| !is_own(record)).count());
            *intents = intents.iter().filter(is_own).collect();
        }
        Fate::Deliver
    });
    let flood: Vec<_> = (0..100).map(|_| world.change(eve, group, Change::Rotate)).collect();
    world.await_outcome(eve, flood[1]).unwrap();
    world.commit(ann, group, world.removing(cat));
    assert!(censored.get() > 0);
    assert_eq!(world.outcome(eve, flood[99]), None, "the removal had to wait for the flood to end");
    world.assert_members(group, &[ann, bob, eve]);
}

#[test]
fn word_of_an_epoch_that_does_not_exist_stops_edits_only_for_a_while() {
    let (mut world, group, [ann, bob, ..]) = group_of_four(1);
    let lie = |world: &mut World| {
        world.act(ann, |core| {
            core.with_membership(|membership, host| membership.handle_epoch_heard(host, group, 1 << 30, None))
        });
    };
    lie(&mut world);
    assert!(!world.device(ann).membership().is_current(group));
    let edit = world.set(ann, group, "late", "yes");
    // Real epochs must not keep the rumour alive.
    for _ in 0..10 {
        world.commit(bob, group, Change::Rotate);
        lie(&mut world);
        world.run_for(seconds(2));
    }
    assert!(world.is_saved(edit));
    lie(&mut world);
    assert!(world.device(ann).membership().is_current(group));
    world.await_key(bob, group, "late");
}

#[test]
fn a_committer_leaves_a_relay_that_passes_on_no_promises() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.prefer_relay(ann, relay(0));
    world.run_for(seconds(3));
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Promise { .. }, .. })
            if Place::from(relay(0)).covers(packet.from) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    // Only Ann can commit this, and it is not her change that is late.
    world.restart(ann);
    world.commit(bob, group, Change::Leave);
}

/// The relay hears no peer's promise, and has the two take turns at ever longer intervals.
#[test]
fn two_committers_do_not_stay_a_minute_with_a_relay_that_stalls_them_in_turn() {
    let mut world = World::new(1);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(ann, &[bob, cat]);
    [ann, cat].into_iter().for_each(|device| world.prefer_relay(device, relay(0)));
    world.run_for(seconds(3));
    world.make_liar(relay(0), &[Lie::IgnoreRemovals], 1.0);
    [ann, cat].into_iter().for_each(|device| world.restart(device));
    let (began, change) = (world.now(), world.change(bob, group, Change::Leave));
    world.await_outcome(bob, change).unwrap();
    assert!(world.now() - began < seconds(20), "it took {:?}", world.now() - began);
}

#[test]
fn a_device_carries_a_removal_to_a_relay_that_is_cut_off() {
    let (mut world, group, [ann, _, _, eve]) = group_of_four(1);
    (0..4).for_each(|seat| world.cut(relay(4), relay(seat)));
    world.run_for(seconds(3));
    world.commit(ann, group, Change::Rotate);
    let epoch = world.commit(ann, group, world.removing(eve)).epoch;
    let enforces = |world: &mut World| {
        world.act(ann, |core| {
            core.with_membership(|membership, host| membership.ask_enforced(host, group, epoch))
        });
        world.run_for(ms(400));
        let answer = world.events(ann).iter().rev().find_map(|event| match event {
            Event::Membership(membership::Event::Enforced { by, .. }) => Some(by.contains(relay(4))),
            _ => None,
        });
        answer.expect("the relay answers")
    };
    assert!(!enforces(&mut world));
    let holds = Rc::new(Cell::new(false));
    let witness = holds.clone();
    world.watch(move |packet| {
        let says_so = matches!(packet.message, Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Newest(newest) | EpochReply::Epochs { newest, .. }, .. }) if newest == epoch);
        witness.set(witness.get() || says_so && Place::from(relay(4)).covers(packet.from));
});
    // A device uses a relay without a majority only when it can reach no other.
    (0..4).for_each(|seat| world.cut(ann, relay(seat)));
    world.run_until("the cut-off relay holds the epoch", |_| holds.get());
    assert!(enforces(&mut world));
}

/// The roster would refuse this value too, but not in a group that has only had epochs under older rules.
#[test]
fn acceptors_object_to_a_new_epoch_under_older_rules() {
    let (mut world, group, [ann, .., eve]) = group_of_four(1);
    spoil_commits(&mut world, eve, |value, identity| {
        let mut older = value.clone();
        older.header.rules = tessellate_group::BASE_RULES - 1;
        Ok(older.signed_again(identity))
    });
    let has_objected = Rc::new(Cell::new(false));
    let seen = has_objected.clone();
    world.watch(move |packet| {
        if let Message::ToDevice(ToDevice::Epoch {
            reply: EpochReply::Denied(Denial::Invalid { reason, .. }),
            ..
        }) = &packet.message
        {
            seen.set(seen.get() || reason.contains("outdated rules"));
        }
    });
    let before = world.epoch(ann, group);
    assert_eq!(world.commit(eve, group, Change::Rotate).epoch, before + 1);
    assert!(has_objected.get());
}

/// The first relay stands for a passing fault, and the second for a liar that the device meets next.
#[test]
fn a_change_gets_past_two_relays_in_a_row_that_sit_on_it() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.prefer_relay(ann, relay(3));
    world.run_for(seconds(10));
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Prompt { .. }, .. })
            if [0, 3].map(|seat| Some(relay(seat))).contains(&packet.from.relay()) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    let change = world.change(ann, group, Change::Rotate);
    world.run_for(seconds(9));
    world.prefer_relay(ann, relay(0));
    assert!(world.run_within(seconds(30), |world| world.outcome(ann, change).is_some()));
}
