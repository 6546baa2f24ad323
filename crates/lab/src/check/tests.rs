//! An honest history passes, and each way of doctoring it is caught.

use std::ops::Range;

use tessellate_wire::{Hash, RelayId, StreamId};

use super::{Fate, Promise, check};
use crate::history::{
    Arrival, Change, ChangeKind, Entered, GroupHistory, Outcome, Rereading, Seat, Sent, Stay,
};
use crate::network::tests::network;
use crate::time::{Micros, NEVER};

pub const SECOND: Micros = 1_000_000;
const ALICE: usize = 0;
const BOB: usize = 1;
const CAROL: usize = 2;

pub fn stream(author: usize) -> StreamId {
    StreamId([author as u8; 8])
}

fn enter(seat: &mut Seat, epoch: u64, at: Micros) {
    seat.epochs.push(Entered { epoch, fingerprint: Hash([epoch as u8; 32]), at });
}

/// It is saved after 120 ms, and seen after 30 ms.
fn edit(history: &mut GroupHistory, author: usize, at: Micros, epoch: u32, viewers: &[usize]) {
    let sent = history.seats[author].sent.entry(stream(author)).or_default();
    let sequence = sent.len() as u32;
    sent.push(Sent { due: at, saved: at + 120_000, bytes: 20, ..Sent::new(at) });
    for viewer in viewers {
        let sequences = sequence..sequence + 1;
        history.seats[*viewer].receive(Arrival {
            stream: stream(author),
            sequences,
            epoch,
            at: at + 30_000,
            added: 0,
            hindered: 0,
        });
    }
}

/// Alice edits at 5 s, removes Carol from 20 s to 21 s, and edits again at 30 s. Bob learns of it at 22 s.
pub fn honest() -> GroupHistory {
    let mut seat = Seat::new(RelayId::ALL[0]);
    (seat.is_full, seat.is_writer, seat.is_member, seat.is_viewer) = (true, true, true, true);
    (seat.is_timed, seat.arrivals, seat.board) = (true, Some(Vec::new()), Some(Hash::ZERO));
    seat.synced(0);
    enter(&mut seat, 1, 0);
    let (kind, outcome) = (ChangeKind::Remove(CAROL), Outcome::Committed { epoch: 2 });
    let removal = Change { asker: ALICE, kind, asked: 20 * SECOND, ended: 21 * SECOND, outcome };
    let mut history = GroupHistory {
        name: "test".into(),
        seats: vec![seat; 3],
        changes: vec![removal],
        repeats_changes: false,
        owners: None,
        rereading: None,
    };
    edit(&mut history, ALICE, 5 * SECOND, 1, &[BOB, CAROL]);
    enter(&mut history.seats[ALICE], 2, 21 * SECOND);
    enter(&mut history.seats[BOB], 2, 22 * SECOND);
    history.seats[CAROL].is_member = false;
    history.seats[CAROL].stop_watching(21 * SECOND);
    history.seats[CAROL].board = Some(Hash([1; 32]));
    edit(&mut history, ALICE, 30 * SECOND, 2, &[BOB]);
    history
}

fn broken(faults: &str, doctor: impl FnOnce(&mut GroupHistory)) -> Vec<Promise> {
    let mut history = honest();
    doctor(&mut history);
    check(&history, &network("", faults)).into_iter().map(|violation| violation.promise).collect()
}

fn first_edit(history: &mut GroupHistory) -> &mut Sent {
    &mut history.seats[ALICE].sent_mut(stream(ALICE), 0..1, 0)[0]
}

#[test]
fn an_honest_history_passes() {
    assert_eq!(broken("", |_| {}), []);
}

#[test]
fn forks_rollbacks_and_stragglers_are_caught() {
    let doctors: [fn(&mut GroupHistory); 6] = [
        |history| history.seats[BOB].forked_in = Some(2),
        |history| history.seats[BOB].epochs[1].fingerprint = Hash::ZERO,
        |history| {
            history.seats[BOB].epochs.insert(0, Entered { epoch: 2, fingerprint: Hash([2; 32]), at: NEVER })
        },
        |history| history.seats[BOB].epochs.truncate(1),
        |history| history.seats[BOB].is_member = false,
        |history| (history.seats[CAROL].is_member, history.seats[CAROL].is_viewer) = (true, false),
    ];
    for doctor in doctors {
        assert_eq!(broken("", doctor), [Promise::OneHistory]);
    }
}

#[test]
fn a_saved_edit_that_a_member_lacks_is_caught() {
    assert_eq!(broken("", |history| edit(history, ALICE, 40 * SECOND, 2, &[])), [Promise::SavedIsDelivered]);
    let gap = |history: &mut GroupHistory| {
        edit(history, ALICE, 40 * SECOND, 2, &[]);
        edit(history, ALICE, 41 * SECOND, 2, &[BOB]);
    };
    assert_eq!(broken("", gap), [Promise::SavedIsDelivered]);
}

#[test]
fn a_removed_writers_saved_edit_must_arrive_but_its_last_need_not_be_saved() {
    assert_eq!(
        broken("", |history| edit(history, CAROL, 20 * SECOND, 1, &[ALICE])),
        [Promise::SavedIsDelivered]
    );
    assert_eq!(
        broken("", |history| history.seats[CAROL].sent_mut(stream(CAROL), 0..1, 20 * SECOND)[0].due =
            20 * SECOND),
        []
    );
}

#[test]
fn different_boards_and_invented_edits_are_caught() {
    assert_eq!(broken("", |history| history.seats[BOB].board = Some(Hash([9; 32]))), [Promise::SameBoard]);
    let invented =
        Arrival { stream: stream(ALICE), sequences: 2..3, epoch: 2, at: 50 * SECOND, added: 0, hindered: 0 };
    assert_eq!(
        broken("", |history| assert_eq!(history.seats[BOB].receive(invented), 1)),
        [Promise::SameBoard]
    );
}

#[test]
fn each_kind_of_leak_to_a_removed_device_is_caught() {
    let doctors: [fn(&mut GroupHistory); 4] = [
        |history| edit(history, BOB, 10 * SECOND, 2, &[ALICE, CAROL]),
        |history| edit(history, ALICE, 40 * SECOND, 1, &[BOB, CAROL]),
        |history| edit(history, BOB, 21 * SECOND + 1, 1, &[ALICE, CAROL]),
        |history| enter(&mut history.seats[CAROL], 2, 23 * SECOND),
    ];
    for doctor in doctors {
        assert_eq!(broken("", doctor), [Promise::RemovalHolds]);
    }
}

#[test]
fn a_device_that_is_added_again_unawares_must_have_its_edits_saved_or_refused() {
    let unsaved = |made: Micros, is_refused: bool| {
        broken("", |history| {
            let (kind, outcome) = (ChangeKind::Add(CAROL..CAROL + 1), Outcome::Committed { epoch: 3 });
            history.changes.push(Change {
                asker: ALICE,
                kind,
                asked: 35 * SECOND,
                ended: 36 * SECOND,
                outcome,
            });
            for (seat, at) in history.seats.iter_mut().zip([36, 36, 50]) {
                enter(seat, 3, at * SECOND);
            }
            let carol = &mut history.seats[CAROL];
            (carol.is_member, carol.is_viewer) = (true, false);
            carol.sent_mut(stream(CAROL), 0..1, made);
            carol.edits_refused.extend(is_refused.then_some(made));
        })
    };
    assert_eq!(unsaved(40 * SECOND, true), []);
    assert_eq!(unsaved(40 * SECOND, false), [Promise::Progress]);
    assert_eq!(unsaved(51 * SECOND, true), [Promise::Progress]);
}

#[test]
fn only_a_committed_add_ends_a_removal() {
    let asked_back_at_35 = |edited_at: Micros, outcome: Outcome| {
        broken("", |history| {
            let is_back = outcome == Outcome::Committed { epoch: 3 };
            let (kind, asked, ended) = (ChangeKind::Add(CAROL..CAROL + 1), 35 * SECOND, 45 * SECOND);
            history.changes.push(Change { asker: ALICE, kind, asked, ended, outcome });
            history.seats.iter_mut().filter(|_| is_back).for_each(|seat| enter(seat, 3, ended));
            edit(history, BOB, edited_at, 2, &[ALICE, CAROL]);
        })
        .contains(&Promise::RemovalHolds)
    };
    assert!(asked_back_at_35(40 * SECOND, Outcome::Committed { epoch: 3 }));
    assert!(asked_back_at_35(50 * SECOND, Outcome::Refused("no".into())));
    assert!(!asked_back_at_35(50 * SECOND, Outcome::Committed { epoch: 3 }));
}

#[test]
fn an_add_with_no_outcome_ends_a_removal_only_from_the_epoch_in_which_others_saw_it_commit() {
    let is_leak = |seated_in: Option<u64>, entered: &[(u64, Micros)], edited_at: Micros| {
        broken("", |history| {
            let (kind, outcome) = (ChangeKind::Add(CAROL..CAROL + 1), Outcome::Waiting);
            history.changes.push(Change { asker: ALICE, kind, asked: 35 * SECOND, ended: NEVER, outcome });
            enter(&mut history.seats[BOB], 3, 40 * SECOND);
            enter(&mut history.seats[BOB], 4, 45 * SECOND);
            history.seats[CAROL].seated_in = seated_in;
            entered.iter().for_each(|(epoch, at)| enter(&mut history.seats[CAROL], *epoch, at * SECOND));
            edit(history, BOB, edited_at * SECOND, 2, &[CAROL]);
        })
        .contains(&Promise::RemovalHolds)
    };
    assert!(!is_leak(Some(4), &[(4, 46)], 50));
    assert!(is_leak(None, &[(4, 46)], 50), "nobody else has seen the add");
    assert!(is_leak(Some(1), &[(4, 46)], 50), "that is the seat which was removed");
    assert!(is_leak(Some(4), &[(3, 41), (4, 46)], 50), "it entered an epoch before the add");
    assert!(is_leak(Some(4), &[(4, 46)], 42), "it got an edit before the add");
}

#[test]
fn a_partition_excuses_only_devices_that_did_not_know_at_relays_that_could_not() {
    let leak = |cut_s: Range<u32>, [bobs, carols]: [usize; 2], made: Micros| {
        let split = format!(
            "{{ at_s = {}, for_s = {}, do = 'partition', relays = [3, 4] }}",
            cut_s.start,
            cut_s.len()
        );
        broken(&split, |history| {
            history.seats[BOB].epochs[1].at = 29 * SECOND;
            for (seat, relay) in [(BOB, bobs), (CAROL, carols)] {
                let stay =
                    Stay { since: 0, relay: Some(RelayId::ALL[relay]), node: 0, hears: Default::default() };
                history.seats[seat].stays.push(stay);
            }
            edit(history, BOB, made, 1, &[ALICE, CAROL]);
        })
    };
    assert_eq!(leak(15..55, [3, 4], 21 * SECOND + 1), []);
    for (what, found) in [
        ("the sender knew", leak(15..55, [3, 4], 29 * SECOND + 1)),
        ("the sender's relay knew", leak(15..55, [0, 4], 22 * SECOND)),
        ("the reader's relay knew", leak(15..55, [3, 0], 22 * SECOND)),
        ("the cut had healed", leak(15..23, [3, 4], 25 * SECOND)),
        ("the cut began after the removal", leak(23..55, [3, 4], 25 * SECOND)),
    ] {
        assert_eq!(found, [Promise::RemovalHolds], "{what}");
    }
}

#[test]
fn a_commit_without_a_majority_is_caught() {
    assert_eq!(broken("{ at_s = 15, for_s = 10, do = 'kill', relays = [2, 3] }", |_| {}), []);
    assert_eq!(
        broken("{ at_s = 15, for_s = 10, do = 'kill', relays = [2, 3, 4] }", |_| {}),
        [Promise::MajorityRule]
    );
}

#[test]
fn edits_must_go_on_with_two_relays_and_not_with_one() {
    let two_left = "{ at_s = 1, for_s = 12, do = 'kill', relays = [2, 3, 4] }";
    assert_eq!(broken(two_left, |_| {}), []);
    assert_eq!(broken(two_left, |history| first_edit(history).saved = 14 * SECOND), [Promise::MajorityRule]);
    assert_eq!(
        broken("{ at_s = 1, for_s = 12, do = 'partition', relays = [0] }", |_| {}),
        [Promise::SavedIsDelivered]
    );
}

#[test]
fn what_never_ends_is_caught() {
    assert_eq!(broken("", |history| first_edit(history).saved = NEVER), [Promise::Progress]);
    assert_eq!(broken("", |history| history.seats[BOB].start_catching_up(SECOND)), [Promise::Progress]);
    assert_eq!(broken("", |history| history.changes[0].outcome = Outcome::Waiting), [Promise::Progress]);
    assert_eq!(broken("", |history| history.seats[BOB].edits_turned_down.push(1)), [Promise::Progress]);
}

#[test]
fn a_hire_must_find_every_board_of_its_group() {
    let lacks = |history: &mut GroupHistory| history.seats[0].lacked_in_space.push("a board".into());
    assert_eq!(broken("", lacks), [Promise::SavedIsDelivered]);
    assert_eq!(broken("", |history| history.seats[0].looks_around.push(SECOND..NEVER)), [Promise::Progress]);
}

#[test]
fn a_board_is_late_only_if_a_fresh_device_got_every_saved_edit_and_epoch() {
    let fates = |doctor: fn(&mut GroupHistory), read: fn(Seat) -> Rereading| {
        let mut history = honest();
        history.rereading = Some(read(history.seats[BOB].clone()));
        doctor(&mut history);
        check(&history, &network("", "")).into_iter().map(|violation| violation.fate).collect::<Vec<_>>()
    };
    let behind = |history: &mut GroupHistory| history.seats[BOB].got.clear();
    assert_eq!(fates(behind, Rereading::Synced), [Some(Fate::Late)]);
    assert_eq!(fates(behind, |_| Rereading::Failed("no".into())), [Some(Fate::Unread); 2]);
    let lacking: [fn(Seat) -> Rereading; 3] = [
        |seat| Rereading::Synced(Seat { got: Default::default(), ..seat }),
        |seat| Rereading::Synced(Seat { epochs: seat.epochs[..1].into(), ..seat }),
        |seat| {
            Rereading::Synced(Seat {
                epochs: vec![Entered { epoch: 2, fingerprint: Hash::ZERO, at: 0 }],
                ..seat
            })
        },
    ];
    for read in lacking {
        assert_eq!(fates(behind, read), [Some(Fate::Lost); 2]);
    }
    assert_eq!(fates(|history| history.seats[BOB].forked_in = Some(2), Rereading::Synced), [None]);
    assert_eq!(fates(|history| history.seats[BOB].board = Some(Hash([9; 32])), Rereading::Synced), [None]);
}
