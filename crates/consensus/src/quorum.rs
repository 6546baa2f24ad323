//! Which signers may count together.

use tessellate_wire::epoch::Incarnations;
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{RelayId, RelaySet};

/// A relay, the key that it signed with, and the incarnations that it listed.
pub type Signer<'a> = (RelayId, u16, &'a Incarnations);

/// A majority of distinct relays, none of which knows a newer incarnation of another.
/// A message from before a relay's recovery thus never counts beside one from a peer that it recovered from.
/// Nor does one under a retired key count beside a peer that knows an incarnation of the next key.
pub fn is_quorum(signers: &[Signer]) -> bool {
    let agree = |(relay, _, own): &Signer, (other, _, seen): &Signer| {
        relay != other && seen[relay.index()] <= own[relay.index()]
    };
    let pairs = || (0..signers.len()).flat_map(|a| (0..signers.len()).map(move |b| (a, b)));
    (MAJORITY..=RELAYS).contains(&signers.len())
        && signers.iter().all(|(relay, key, own)| own[relay.index()].key <= *key)
        && pairs().all(|(a, b)| a == b || agree(&signers[a], &signers[b]))
}

/// Three relays may share only a liar with another three. So they count only where the other two cannot be had, and
/// each of them says so itself. `silent` is what each has said.
pub fn outweighs_a_liar(signers: RelaySet, mut silent: impl Iterator<Item = RelaySet>) -> bool {
    let names_the_rest = |named: RelaySet| {
        RelayId::ALL.into_iter().all(|relay| signers.contains(relay) || named.contains(relay))
    };
    signers.len() > MAJORITY || signers.len() == MAJORITY && silent.all(names_the_rest)
}

/// Every quorum among `messages`, which has at most one for each relay. Smaller ones come first.
pub fn quorums<'a, T>(messages: &[&'a T], signer: impl Fn(&'a T) -> Signer<'a>) -> Vec<Vec<&'a T>> {
    let subset = |bits: u32| -> Vec<&T> {
        messages.iter().enumerate().filter(|(index, _)| bits >> index & 1 == 1).map(|(_, m)| *m).collect()
    };
    let mut found: Vec<Vec<&T>> = (0..1u32 << messages.len())
        .filter(|bits| bits.count_ones() as usize >= MAJORITY)
        .map(subset)
        .filter(|members| is_quorum(&members.iter().map(|member| signer(member)).collect::<Vec<_>>()))
        .collect();
    found.sort_by_key(Vec::len);
    found
}
