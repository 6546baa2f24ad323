//! One group holds many boards, and one change hires or dismisses someone.

use serde_json::{Value, json};
use tessellate_sdk::yrs::{Map, ReadTxn, Transact};
use tessellate_sdk::{Error, Event, document_of};

use crate::harness::{Home, Relays, contents, holds, set, soon, team};

fn entry(home: &Home, group: &str, board: &str) -> (Value, Value) {
    let list = home.json(&["board", "list", group]);
    let entry = list.as_array().unwrap().iter().find(|entry| entry["id"] == board).expect("it is listed");
    (entry["title"].clone(), entry["unread"].clone())
}

#[test]
fn every_command_takes_any_board_and_one_change_covers_them_all() {
    let mut relays = Relays::start();
    let (ann, bob) = (relays.user("ann"), relays.user("bob"));
    let group = ann.group_with(&[]);
    let plan = ann.ok(&["board", "create", &group, "--title", "The secret plan"]);
    ann.set(&group, "where", "first");
    ann.set(&plan, "where", "plan");
    let file = relays.path("file").display().to_string();
    std::fs::write(&file, "attached").unwrap();
    let attachment = ann.ok(&["attachment", "add", &plan, &file]);

    relays.kill(0..5);
    assert!(!holds(&relays.node(0).dir, b"secret plan"));
    let copy = ann.unconfirmed(&["board", "create", &group, "--title", "Made offline"]);
    ann.unconfirmed(&["board", "set", &copy, "when", "offline"]);
    bob.unconfirmed(&["board", "set", &plan, "who", "Bob"]);
    relays.restart(0..5);
    ann.ok(&["sync"]);
    ann.ok(&["group", "add", &group, &bob.user]);

    assert_eq!(entry(&bob, &group, &copy), (json!("Made offline"), json!(true)));
    assert_eq!(bob.board(&plan), json!({ "where": "plan", "who": "Bob" }));
    assert_eq!(bob.board(&group), json!({ "where": "first" }));
    assert_eq!(bob.ok(&["attachment", "get", &plan, &attachment]), "attached");
    bob.ok(&["board", "export", &plan, "--yjs", "--output", &file]);
    bob.ok(&["board", "import", &copy, &file]);
    bob.ok(&["board", "rename", &copy, "A copy"]);
    assert_eq!(entry(&bob, &group, &copy), (json!("A copy"), json!(false)));
    assert_eq!(entry(&ann, &group, &copy), (json!("A copy"), json!(true)));
    assert_eq!(ann.board(&copy), json!({ "where": "plan", "who": "Bob", "when": "offline" }));
    assert_ne!(ann.run(&["group", "remove", &plan, &bob.user]).code, Some(0));

    ann.ok(&["group", "remove", &group, &bob.user]);
    bob.refused(&["board", "show", &copy], "not a member");
    bob.refused(&["board", "list", &group], "not a member");
    bob.refused(&["board", "create", &group], "not a member");
    bob.ok(&["group", "clear", &group]);
    assert!(!holds(&bob.path, b"secret plan"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_app_hears_of_each_board_by_its_id_and_waits_for_all_of_them() {
    let relays = Relays::start();
    let (sender, mut events) = tokio::sync::mpsc::unbounded_channel();
    let listening = relays.options(1).on_event(move |event| _ = sender.send(event.clone()));
    let [(ann, hers), (bob, his)] = team([relays.options(0), listening]).await;
    let ids = Vec::from_iter((0..50).map(|number| hers.group().create_board(&number.to_string()).unwrap()));
    ids.iter().for_each(|id| _ = set(&ann.open_board(*id).unwrap(), "id", &id.to_string()));
    set(&hers.subdocument("page").unwrap(), "text", "of a page");
    soon(hers.group().flush()).await.unwrap();
    assert_eq!(hers.group().count_unsaved(), Ok(0));

    assert_eq!(soon(his.group().sync_boards()).await.unwrap().len(), 51);
    let page = his.subdocument("page").unwrap();
    soon(page.sync()).await.unwrap();
    assert_eq!(contents(&page)["text"], "of a page");
    his.group().keep_current(ids[3].key, true).unwrap();
    let (mut merged_on, mut refreshed) = (Vec::new(), None);
    while refreshed.is_none() {
        match soon(events.recv()).await.unwrap() {
            Event::Refreshed { board, update } => {
                refreshed = Some((board, document_of(update.into()).unwrap()))
            }
            Event::OfBoard { board, event } if matches!(*event, Event::Merged { .. }) => {
                merged_on.push(board)
            }
            Event::Merged { .. } => panic!("the first board has no edit"),
            _ => {}
        }
    }
    let (board, document) = refreshed.unwrap();
    let text = document.transact().get_map("board").unwrap().get(&document.transact(), "id").unwrap();
    assert_eq!((merged_on, board, text.cast()), (vec![page.id()], ids[3], Ok(ids[3].to_string())));

    bob.set_online(false).unwrap();
    soon(hers.group().remove(bob.user()).unwrap()).await.unwrap();
    let late = his.group().create_board("Too late").unwrap();
    set(&bob.open_board(late).unwrap(), "key", "1");
    bob.set_online(true).unwrap();
    assert_eq!(soon(his.group().flush()).await, Err(Error::EditRefused));
    assert_eq!(bob.boards_with_refused_work(), Ok(vec![his.id(), late]));
    his.group().discard_refused().unwrap();
    assert_eq!(soon(his.group().flush()).await, Ok(()));
}

#[test]
fn a_mistyped_id_makes_no_board() {
    let relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    let mut mistyped = alice.ok(&["board", "create", &group]);
    let digit = if mistyped.pop() == Some('0') { '1' } else { '0' };
    mistyped.push(digit);
    alice.refused(&["board", "show", &mistyped], "no such board");
    alice.refused(&["board", "set", &mistyped, "key", "value"], "no such board");
    assert_eq!(alice.ok(&["board", "list", &group]).lines().count(), 2);
}
