//! The newest charter that relays have shown this device, as it is stored.

use tessellate_wire::charter::Endorsed;
use tessellate_wire::federation::Operator;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::nodes::Nodes;
use tessellate_wire::tenure::Tenure;
use tessellate_wire::{Charter, Features, Federation, PublicKey, Signature};

use crate::Store;
use crate::rows::{Rows, Table};

/// Follows the table's letter in the key. The letter alone names a charter from before maps listed their tenures.
const FORM: u8 = 3;
const WITHOUT_FEATURES: u8 = 2;

type Earlier<O> = (u32, PublicKey, [O; RELAYS], [Signature; RELAYS], Vec<Endorsed>);
type WithoutTenures = (String, Vec<PublicKey>, u64, Nodes);
type WithoutLastingName = (WithoutTenures, Vec<Tenure>);

pub(crate) fn load(rows: &Rows<impl Store>) -> Option<Charter> {
    let with_no_name = |((name, keys, map_version, nodes), tenures): WithoutLastingName| Operator {
        name,
        keys,
        map_version,
        nodes,
        tenures,
        lasting_name: None,
        plan: Default::default(),
    };
    let with_tenures = |operator: WithoutTenures| with_no_name((operator, Vec::new()));
    (rows.get(&Table::Charter.of(&FORM)))
        .or_else(|| Some(from_earlier(rows.get(&Table::Charter.of(&WITHOUT_FEATURES))?, with_no_name)))
        .or_else(|| Some(from_earlier(rows.get(&Table::Charter.key())?, with_tenures)))
}

pub(crate) fn store(rows: &mut Rows<impl Store>, charter: &Charter) {
    rows.delete(Table::Charter.key());
    rows.delete(Table::Charter.of(&WITHOUT_FEATURES));
    rows.put(Table::Charter.of(&FORM), charter);
}

fn from_earlier<O>(earlier: Earlier<O>, operator: impl Fn(O) -> Operator) -> Charter {
    let (generation, admission_key, relays, map_signatures, amendments) = earlier;
    let federation = Federation {
        generation,
        admission_key,
        token_keys: None,
        relays: relays.map(operator),
        features: Features::NONE,
    };
    Charter { federation, map_signatures, amendments, activations: Vec::new() }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::RelayId;

    use super::*;
    use crate::MemoryStore;

    #[test]
    fn a_charter_that_was_stored_without_tenures_or_features_still_has_its_signatures() {
        let mut rows = Rows::new(MemoryStore::default());
        rows.put_bytes(Table::Charter.key(), include_bytes!("earlier-charter.bin").to_vec());
        let charter = load(&rows).unwrap();
        assert_eq!(charter.federation.edition().map_versions, [1, 1, 2, 1, 1]);
        RelayId::ALL.into_iter().for_each(|seat| charter.check_map_signature(seat).unwrap());
        let Charter {
            federation: Federation { generation, admission_key, relays, .. },
            map_signatures,
            amendments,
            ..
        } = &charter;
        let relays =
            relays.each_ref().map(|old| (&old.name, &old.keys, old.map_version, &old.nodes, &old.tenures));
        rows.delete(Table::Charter.key());
        rows.put(
            Table::Charter.of(&WITHOUT_FEATURES),
            &(generation, admission_key, relays, map_signatures, amendments),
        );
        assert_eq!(load(&rows).as_ref(), Some(&charter));
        store(&mut rows, &charter);
        assert_eq!(load(&rows), Some(charter));
    }
}
