//! The newest charter that relays have shown this device, as it is stored.

use tessellate_wire::charter::Endorsed;
use tessellate_wire::federation::{NodeInfo, Operator};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::{Charter, Federation, PublicKey, Signature};

use crate::Store;
use crate::rows::{Rows, Table};

/// Follows the table's letter in the key. The letter alone names an [`Earlier`] charter.
const FORM: u8 = 2;

/// A charter from before maps listed their tenures.
type Earlier = (u32, PublicKey, [EarlierOperator; RELAYS], [Signature; RELAYS], Vec<Endorsed>);
type EarlierOperator = (String, Vec<PublicKey>, u64, Vec<NodeInfo>);

pub(crate) fn load(rows: &Rows<impl Store>) -> Option<Charter> {
    rows.get(&Table::Charter.of(&FORM)).or_else(|| rows.get(&Table::Charter.key()).map(from_earlier))
}

pub(crate) fn store(rows: &mut Rows<impl Store>, charter: &Charter) {
    rows.delete(Table::Charter.key());
    rows.put(Table::Charter.of(&FORM), charter);
}

fn from_earlier((generation, admission_key, relays, map_signatures, amendments): Earlier) -> Charter {
    let relays = relays.map(|(name, keys, map_version, nodes)| Operator {
        name,
        keys,
        map_version,
        nodes,
        tenures: Vec::new(),
    });
    Charter { federation: Federation { generation, admission_key, relays }, map_signatures, amendments }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::RelayId;

    use super::*;
    use crate::MemoryStore;

    #[test]
    fn a_charter_that_was_stored_without_tenures_still_has_its_signatures() {
        let mut rows = Rows::new(MemoryStore::default());
        rows.put_bytes(Table::Charter.key(), include_bytes!("earlier-charter.bin").to_vec());
        let charter = load(&rows).unwrap();
        assert_eq!(charter.federation.edition().map_versions, [1, 1, 2, 1, 1]);
        RelayId::ALL.into_iter().for_each(|seat| charter.check_map_signature(seat).unwrap());
        store(&mut rows, &charter);
        assert_eq!(load(&rows), Some(charter));
    }
}
