//! Members that die with the turn, or misuse it or their role.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use tessellate_device::membership::Change;
use tessellate_group::{EpochValue, Intent};
use tessellate_sdk::{Board, Client, Role};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::epoch::{EpochReply, EpochRequest};
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{Refusal, StreamId, Topic};

use crate::harness::{Puppet, Relays, contents, eventually, new_user, set, soon, team};

/// Three honest admins with one saved edit, and Eve.
async fn group_with_eve(relays: &Relays, role: Role) -> ([(Client, Board); 3], Puppet) {
    let (team, eve) = (team([0, 1, 2].map(|relay| relays.options(relay))).await, Puppet::new_user(relays, 3));
    let board = &team[0].1;
    soon(board.saved(set(board, "before", "1"))).await.unwrap();
    soon(board.group().add(&[eve.user()], role).unwrap()).await.unwrap();
    eventually(|| eve.is_member(board.group().id()));
    (team, eve)
}

/// Eve is out, and a newcomer reads what was written before and after.
async fn assert_recovered(relays: &Relays, team: &[(Client, Board); 3], eve: &Puppet) {
    let (board, newcomer) = (&team[1].1, new_user(relays.options(4)).await);
    soon(board.group().add(&[newcomer.user()], Role::Viewer).unwrap()).await.unwrap();
    soon(board.saved(set(board, "after", "2"))).await.unwrap();
    assert!(board.group().members().unwrap().iter().all(|member| member.user != eve.user()));
    let read = newcomer.group(board.group().id()).open_board().unwrap();
    eventually(|| contents(&read).into_keys().eq(["after", "before"]));
}

/// Keeps Eve's phase 2 from leaving, and says whether she has reached it.
fn swallow_proposals(eve: &Puppet) -> Arc<AtomicBool> {
    let has_proposed = Arc::<AtomicBool>::default();
    let witness = has_proposed.clone();
    eve.lock().outgoing = Box::new(move |request| match request {
        Request::Epoch { request: EpochRequest::Accept { .. }, .. } => {
            witness.store(true, Relaxed);
            false
        }
        request => !matches!(request, Request::Epoch { request: EpochRequest::Decline, .. }),
    });
    has_proposed
}

/// Rotates Eve's keys until she has had the turn, which another member may get first.
fn give_eve_the_turn(eve: &Puppet, board: &Board, has_had_it: impl Fn() -> bool) {
    let group = board.group().id();
    eventually(|| {
        // The last committer keeps the turn for a while.
        std::thread::sleep(Duration::from_millis(2500));
        eve.change(group, Change::Rotate);
        eventually(|| has_had_it() || eve.lock().core.membership().is_settled(group));
        has_had_it()
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_member_takes_over_from_a_committer_that_dies_mid_burst() {
    let relays = Relays::start();
    let (team, eve) = group_with_eve(&relays, Role::Editor).await;
    let newcomers = join_all((0..12).map(|index| new_user(relays.options(index % 5)))).await;
    let has_proposed = swallow_proposals(&eve);
    give_eve_the_turn(&eve, &team[0].1, || has_proposed.load(Relaxed));
    let adders = team.iter().map(|(_, board)| board.group()).cycle();
    let adds: Vec<_> =
        adders.zip(&newcomers).map(|(group, new)| group.add(&[new.user()], Role::Editor).unwrap()).collect();
    eve.lock().is_offline = true;

    soon(join_all(adds)).await.into_iter().for_each(|outcome| assert_eq!(outcome.unwrap().left_out, []));
    for newcomer in newcomers {
        soon(newcomer.group(team[0].1.group().id()).joined()).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_hogs_the_ballot_cannot_put_off_its_removal() {
    let relays = Relays::start();
    let (team, eve) = group_with_eve(&relays, Role::Editor).await;
    let has_proposed = swallow_proposals(&eve);
    give_eve_the_turn(&eve, &team[0].1, || has_proposed.load(Relaxed));
    soon(team[0].1.group().remove(eve.user()).unwrap()).await.unwrap();
    assert_recovered(&relays, &team, &eve).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unusable_commit_is_reset_and_its_author_removed() {
    let relays = Relays::start();
    let (team, eve) = group_with_eve(&relays, Role::Editor).await;
    let identity = eve.identity();
    eve.lock().outgoing = Box::new(move |request| {
        if let Request::Epoch { request: EpochRequest::Accept { accept, value: Some(value) }, .. } = request {
            *value = EpochValue::from_wire(value).unwrap().with_unusable_commit(&identity).unwrap().to_wire();
            accept.proposal.choice.value = value.hash();
            accept.proposal.signature = identity.key.sign(&accept.proposal.choice);
        }
        true
    });
    let (group, device) = (team[0].1.group(), eve.identity().device());
    give_eve_the_turn(&eve, &team[0].1, || group.info().unwrap().unwrap().committer == Some(device));
    soon(group.remove(eve.user()).unwrap()).await.unwrap();
    assert_recovered(&relays, &team, &eve).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_busy_committer_cannot_censor_an_intent() {
    let relays = Relays::start();
    let (team, eve) = group_with_eve(&relays, Role::Editor).await;
    let (group, device) = (team[0].1.group(), eve.identity().device());
    let (id, censored) = (group.id(), Arc::<AtomicUsize>::default());
    let counter = censored.clone();
    eve.lock().incoming = Box::new(move |message| {
        if let ToDevice::Epoch { reply: EpochReply::Prompt { intents, .. }, .. } = message {
            let is_own = |record: &&[u8]| Intent::parse(id, record).unwrap().author() == device;
            counter.fetch_add(intents.iter().filter(|record| !is_own(record)).count(), Relaxed);
            *intents = intents.iter().filter(is_own).collect();
        }
        true
    });
    // The turn can move to an intent's author before Eve has been shown the intent.
    for _attempt in 0..10 {
        give_eve_the_turn(&eve, &team[0].1, || group.info().unwrap().unwrap().committer == Some(device));
        (0..100).for_each(|_| eve.change(id, Change::Rotate));
        soon(group.set_title("Censored").unwrap()).await.unwrap();
        if censored.load(Relaxed) > 0 {
            break;
        }
    }
    assert!(censored.load(Relaxed) > 0);
    soon(group.remove(eve.user()).unwrap()).await.unwrap();
    assert_recovered(&relays, &team, &eve).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relays_refuse_a_viewers_edit_that_its_own_device_lets_through() {
    let relays = Relays::start();
    let (team, eve) = group_with_eve(&relays, Role::Viewer).await;
    let (info, identity) = (team[0].1.group().info().unwrap().unwrap(), eve.identity());
    let (topic, stream) = (Topic::Board(info.group.first_board()), StreamId([0; 8]));
    let header =
        Header { kind: Kind::Edit, epoch: info.epoch, author: identity.device(), stream, sequence: 0 };
    let record = Record::author(&topic, header, b"graffiti", &identity.key);
    eve.send(Request::Submit {
        topic,
        records: [&record[..]].into_iter().collect(),
        resend: true,
        frees: None,
    });
    let is_refusal =
        |message: &ToDevice| matches!(message, ToDevice::Refused { refusal: Refusal::ReadOnly { .. }, .. });
    eventually(|| eve.lock().heard.iter().any(is_refusal));
}
