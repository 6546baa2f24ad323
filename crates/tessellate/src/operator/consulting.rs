//! Asking all five relays what is newer than a federation file. It takes no key, and their answers need no trust.

use tessellate_node::{files, newest};
use tessellate_wire::{Charter, Federation, LastingName, NodeId, RelayId, RelaySet};

const GATEWAYS_PER_RELAY: usize = 4;

/// Takes in whatever the relays prove to be newer, and returns those that were reached.
pub fn take_up_newest(charter: &mut Charter) -> RelaySet {
    let federation = &charter.federation.clone();
    std::thread::scope(|scope| {
        let call = |(relay, address)| (relay, scope.spawn(move || newest::fetch(federation, relay, address)));
        let addresses = RelayId::ALL.into_iter().flat_map(|relay| addresses_of(federation, relay));
        let mut reached = RelaySet::default();
        for (relay, call) in Vec::from_iter(addresses.map(call)) {
            let Ok(theirs) = call.join().expect("a call does not panic") else { continue };
            reached.insert(relay);
            if let Some(Ok(Some(merged))) = theirs.map(|theirs| charter.merge(&theirs)) {
                *charter = merged;
            }
        }
        reached
    })
}

fn addresses_of(federation: &Federation, relay: RelayId) -> impl Iterator<Item = (RelayId, &str)> {
    let gateways = federation.operator(relay).nodes.iter().filter_map(|node| node.device_address.as_deref());
    let mut gateways = Vec::from_iter(gateways);
    gateways.sort_by_cached_key(|_| files::random::<8>());
    let lasting = federation.device_address(NodeId { relay, number: LastingName::NUMBER });
    gateways.into_iter().take(GATEWAYS_PER_RELAY).chain(lasting).map(move |it| (relay, it))
}
