//! What revoking a device costs, by the number of its user's groups: `cargo run --release --example revoking 250 1000`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tessellate_sim::{Fate, Message, World};
use tessellate_wire::device::{Request, ToDevice, ToRelay};

fn main() {
    for groups in std::env::args().skip(1).map(|count| count.parse::<usize>().expect("a number of groups")) {
        let mut world = World::new(1);
        let [kept] = world.add_users();
        let lost = world.link_device(kept);
        world.await_accounts(&[lost]);
        world.kill(lost);
        for _ in 0..groups / 50 {
            let create = |world: &mut World| {
                world.act(kept, |core| {
                    core.with_membership(|membership, host| membership.create_group(host, ""))
                })
            };
            let changes: Vec<_> = (0..50).map(|_| create(&mut world).expect("it is created").1).collect();
            world.run_for(Duration::from_secs(2));
            changes
                .into_iter()
                .for_each(|change| _ = world.await_outcome(kept, change).expect("it is created"));
        }
        world.run_for(Duration::from_secs(60));

        let counts = Rc::new(RefCell::new(BTreeMap::<String, usize>::new()));
        let counted = counts.clone();
        world.tamper(move |packet| {
            let text = match &packet.message {
                Message::ToRelay(ToRelay::Request(Request::Epoch { request, .. })) => format!("{request:?}"),
                Message::ToRelay(ToRelay::Request(request)) => format!("{:?}", request.operation()),
                Message::ToRelay(ToRelay::Hello(_)) => "Hello".into(),
                Message::ToDevice(ToDevice::Refused { refusal, .. }) => format!("{refusal:?}"),
                _ => return Fate::Deliver,
            };
            *counted
                .borrow_mut()
                .entry(text.chars().take_while(char::is_ascii_alphabetic).collect())
                .or_default() += 1;
            Fate::Deliver
        });
        let (id, began, started) = (world.device_id(lost), world.now(), Instant::now());
        let change = world
            .act(kept, |core| core.with_membership(|membership, host| membership.revoke_device(host, id)));
        let change = change.expect("the device is known");
        while world.device(kept).membership().change_info(change).is_some_and(|info| info.outcome.is_none()) {
            world.run_for(Duration::from_millis(100));
        }
        let (simulated, real) = (world.now() - began, started.elapsed());
        println!("{groups} groups: {simulated:?} simulated, {real:.1?} to simulate, {:?}", counts.borrow());
    }
}
