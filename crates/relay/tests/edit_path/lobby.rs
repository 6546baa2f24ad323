//! What a crowd of new sessions waits for, and what it does not.

use tessellate_relay::Limits;
use tessellate_wire::device::{Interest, Request, ToDevice, ToRelay};
use tessellate_wire::encode;

use crate::rig::{Rig, inbox, keys, node};

/// Greetings are checked at the end of a turn, so all of these enter the lobby together.
fn crowd(
    rig: &mut Rig,
    size: usize,
    is_hurried: bool,
    mut ask: impl FnMut(&mut Rig, usize, u8),
) -> Vec<usize> {
    let clients: Vec<_> = (0..size).map(|_| rig.dial(node(0, 0))).collect();
    for (user, client) in (0..200).cycle().zip(&clients) {
        rig.greet(*client, user);
        if is_hurried {
            rig.send_frame(*client, &encode(&ToRelay::Hurry));
        }
        rig.request(
            *client,
            Request::Subscribe { topic: keys(user), interest: Interest::Live, opening: None },
        );
        ask(rig, *client, user);
    }
    rig.run_ms(3);
    clients
}

fn slow_rig() -> Rig {
    Rig::new(1, [1; 5], Limits { read_bytes_per_turn: 1, ..Limits::default() })
}

fn subscribed(rig: &Rig, clients: &[usize]) -> usize {
    let is_heads = |message: &ToDevice| matches!(message, ToDevice::Heads { .. });
    clients.iter().filter(|client| rig.clients[**client].got.iter().any(is_heads)).count()
}

#[test]
fn of_a_crowd_that_fails_over_only_the_mail_waits() {
    for (is_hurried, taken_at_once) in [(true, 200..=200), (false, 0..=3)] {
        let mut rig = slow_rig();
        let clients = crowd(&mut rig, 200, is_hurried, |rig, client, user| {
            _ = rig.submit(client, inbox(user), 10, true)
        });
        assert!(taken_at_once.contains(&rig.nodes[&node(0, 0)].status().records_taken));
        assert!(subscribed(&rig, &clients) <= 3);
        rig.run_ms(400);
        assert_eq!(subscribed(&rig, &clients), 200);
        assert!(clients.iter().all(|client| rig.saved(*client, 2).len() == 1));
    }
}

#[test]
fn a_request_does_not_overtake_one_for_the_same_topic() {
    let mut rig = slow_rig();
    let clients = crowd(&mut rig, 200, true, |rig, client, user| {
        rig.request(client, Request::Unsubscribe { topic: keys(user) })
    });
    assert_eq!(subscribed(&rig, &clients), 200);
    let writer = rig.connect(node(0, 0), 199);
    let digest = rig.submit(writer, keys(199), 10, false);
    rig.run_ms(400);
    assert_eq!((rig.saved(writer, 2), rig.delivered(clients[199])), ([digest].into(), [].into()));
}

#[test]
fn a_relay_does_not_drive_devices_away_while_it_takes_in_a_crowd_that_has_failed_over() {
    for is_hurried in [true, false] {
        let mut rig = slow_rig();
        let native = rig.connect(node(0, 0), 0);
        rig.run_ms(5000);
        crowd(&mut rig, 400, is_hurried, |_, _, _| {});
        for _late_turn in 0..3 {
            rig.now.0 += 210_000;
            rig.run_ms(1);
        }
        rig.send_frame(native, &encode(&ToRelay::Ping));
        rig.run_ms(1);
        let Some(ToDevice::Pong(pong)) = rig.clients[native].got.last() else { panic!("there is no pong") };
        assert_eq!(pong.busy.contains(node(0, 0).relay), !is_hurried);
    }
}
