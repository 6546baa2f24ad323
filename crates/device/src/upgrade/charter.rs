//! The forms in which earlier releases stored the charter.

use tessellate_wire::charter::Endorsed;
use tessellate_wire::federation::Operator;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::nodes::Nodes;
use tessellate_wire::tenure::Tenure;
use tessellate_wire::{Charter, Features, Federation, PublicKey, Signature};

use crate::rows::{Rows, Table};
use crate::{Store, learned_charter};

/// Follows the table's letter in the key. The letter alone names a charter from before maps listed their tenures.
const WITHOUT_FEATURES: u8 = 2;

type Earlier<O> = (u32, PublicKey, [O; RELAYS], [Signature; RELAYS], Vec<Endorsed>);
type WithoutTenures = (String, Vec<PublicKey>, u64, Nodes);
type WithoutLastingName = (WithoutTenures, Vec<Tenure>);

pub(super) fn convert(rows: &mut Rows<impl Store>) {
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
    let (older, oldest) = (Table::Charter.of(&WITHOUT_FEATURES), Table::Charter.key());
    let charter = (rows.get(&older).map(|row| from_earlier(row, with_no_name)))
        .or_else(|| Some(from_earlier(rows.get(&oldest)?, with_tenures)));
    if let Some(charter) = charter {
        [older, oldest].into_iter().for_each(|key| rows.delete(key));
        learned_charter::store(rows, &charter);
    }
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

    fn converted(mut rows: Rows<MemoryStore>) -> Charter {
        crate::upgrade::convert(&mut rows, 4).unwrap();
        assert_eq!(rows.keys(&Table::Charter.key()).len(), 1);
        learned_charter::load(&rows).unwrap()
    }

    #[test]
    fn a_charter_that_was_stored_without_tenures_or_features_still_has_its_signatures() {
        let mut rows = Rows::new(MemoryStore::default());
        rows.put_bytes(Table::Charter.key(), include_bytes!("earlier-charter.bin").to_vec());
        let charter = converted(rows);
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
        let mut rows = Rows::new(MemoryStore::default());
        rows.put(
            Table::Charter.of(&WITHOUT_FEATURES),
            &(generation, admission_key, relays, map_signatures, amendments),
        );
        assert_eq!(converted(rows), charter);
    }
}
