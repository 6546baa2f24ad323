//! Cursors and selections: sealed, never stored, and the first thing to be dropped.

use std::sync::{Arc, Mutex};

use tessellate_device::YrsDocument;
use tessellate_sdk::{Event, Options, Role};
use tessellate_wire::Hash;
use tessellate_wire::device::ToDevice;

use crate::harness::{Downlink, Puppet, Relays, contents, eventually, holds, set, soon, team};

type Seen = Arc<Mutex<Vec<String>>>;

fn watching(options: Options) -> (Options, Seen) {
    let seen = Seen::default();
    let states = seen.clone();
    let note = move |event: &Event| {
        if let Event::Presence { state, .. } = event {
            states.lock().unwrap().push(String::from_utf8_lossy(state).into());
        }
    };
    (options.on_event(note), seen)
}

fn has(seen: &Seen, state: &str) -> bool {
    seen.lock().unwrap().iter().any(|seen| seen == state)
}

fn overheard(tap: &Puppet) -> Vec<Vec<u8>> {
    let records = |message: &ToDevice| match message {
        ToDevice::Presence { records, .. } => records.iter().map(Vec::from).collect(),
        _ => Vec::new(),
    };
    tap.lock().heard.iter().flat_map(records).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_newest_presence_travels_sealed_and_none_is_stored() {
    let mut relays = Relays::start();
    let (watcher, seen) = watching(relays.options(1));
    let [(_, alices), _bob] = team([relays.options(0), watcher]).await;
    let (tap, group) = (Puppet::new_user(&relays, 2), alices.group().id());
    soon(alices.group().add(&[tap.user()], Role::Viewer).unwrap()).await.unwrap();
    tap.lock().core.open_board(group.first_board(), YrsDocument::new(1)).unwrap();
    eventually(|| tap.lock().core.board_status(group.first_board()).is_synced);

    (0..1000).for_each(|nth| alices.set_presence(format!("cursor {nth:03}").into()).unwrap());
    eventually(|| has(&seen, "cursor 999"));
    let seen = seen.lock().unwrap().clone();
    assert!(seen.is_sorted() && seen.len() < 1000, "{seen:?}");

    eventually(|| !overheard(&tap).is_empty());
    let record = overheard(&tap).remove(0);
    assert!(memchr::memmem::find(&record, b"cursor").is_none());
    // Whatever was written before this edit is on the disk with it.
    soon(alices.saved(set(&alices, "after", "1"))).await.unwrap();
    relays.kill(0..5);
    assert!(!holds(&relays.cluster.dir, &record));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_that_falls_behind_loses_presence_and_no_edit() {
    let (relays, link) = (Relays::start(), Downlink::default());
    let (quick, seen_at_once) = watching(relays.options(0));
    let (slow, seen_late) = watching(relays.options(0).dialer(link.dialer()));
    let [(_, writer), _quick, (_, slow)] = team([relays.options(0), quick, slow]).await;
    let stall = link.valve.lock().await;
    let value = "x".repeat(40_000);
    let edits: Vec<_> = (0..500).map(|key| set(&writer, key, &value)).collect();
    soon(writer.saved(edits[499])).await.unwrap();
    let show = |state: &str, seen: &Seen| {
        eventually(|| {
            writer.set_presence(state.into()).unwrap();
            has(seen, state)
        });
    };
    show("during", &seen_at_once);
    show("later", &seen_at_once);

    drop(stall);
    eventually(|| contents(&slow).len() == 500);
    show("after", &seen_late);
    assert!(!has(&seen_late, "during"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_selection_of_a_thousand_shapes_is_not_sent_with_each_move() {
    let relays = Relays::start();
    let (watcher, seen) = watching(relays.options(1));
    let (latecomer, seen_late) = watching(relays.options(2));
    let [(_, alices), _bob, (carol, carols)] = team([relays.options(0), watcher, latecomer]).await;
    let (tap, group) = (Puppet::new_user(&relays, 3), alices.group().id());
    soon(alices.group().add(&[tap.user()], Role::Viewer).unwrap()).await.unwrap();
    tap.lock().core.open_board(group.first_board(), YrsDocument::new(1)).unwrap();
    eventually(|| tap.lock().core.board_status(group.first_board()).is_synced);
    drop(carols);

    let selection: String =
        (0..1000).map(|nth| format!("\"{:.36}\":true,", Hash::of("id", &nth).to_string())).collect();
    let state = |nth: usize| format!("clock {nth} {selection} pointer {}", nth * 997);
    let show = |nth, seen: &Seen| {
        alices.set_presence(state(nth).into()).unwrap();
        eventually(|| has(seen, &state(nth)));
    };
    (0..20).for_each(|nth| show(nth, &seen));
    let bytes = || overheard(&tap).iter().map(Vec::len).sum::<usize>();
    eventually(|| bytes() > selection.len());
    assert!(selection.len() > 40_000 && bytes() < selection.len() + 20 * 300, "{}", bytes());

    let carols = carol.group(group).open_board().unwrap();
    soon(carols.sync()).await.unwrap();
    show(20, &seen_late);

    let refusal = alices.set_presence(selection.repeat(2).into()).unwrap_err().to_string();
    assert!(refusal.contains("a presence state is larger than the limit"), "{refusal}");
    eventually(|| [&seen, &seen_late].iter().all(|seen| seen.lock().unwrap().last().unwrap().is_empty()));
    show(21, &seen);
}
