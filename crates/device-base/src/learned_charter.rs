//! The newest charter that relays have shown this device, as it is stored.

use tessellate_wire::Charter;

use crate::Store;
use crate::rows::{Rows, Table};

/// Follows the table's letter in the key. An upgrade converts the earlier forms.
const FORM: u8 = 3;

pub fn load(rows: &Rows<impl Store>) -> Option<Charter> {
    rows.get(&Table::Charter.of(&FORM))
}

pub fn store(rows: &mut Rows<impl Store>, charter: &Charter) {
    rows.put(Table::Charter.of(&FORM), charter);
}
