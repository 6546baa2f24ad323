//! The federation that a device belongs to. Other relays have none of its keys or boards.

use tessellate_wire::Hash;

use super::Device;
use crate::{Document, Error, Store};

const NOTE: &str = "federation";

impl<S: Store, D: Document> Device<S, D> {
    pub(super) fn check_federation(&self) -> Result<(), Error> {
        let is_other = self.note(NOTE).is_some_and(|noted| noted != self.name_federation());
        if is_other { Err(Error::OtherFederation) } else { Ok(()) }
    }

    /// Only once a relay has answered, so that a wrong file at the first start can be put right.
    pub(super) fn note_federation(&mut self) {
        if self.note(NOTE).is_none() {
            self.set_note(NOTE, Some(&self.name_federation()));
        }
    }

    /// By each seat's first key, which every later file of the federation still has.
    fn name_federation(&self) -> String {
        let first_keys = self.federation().relays.each_ref().map(|operator| operator.keys.first());
        Hash::of("tessellate federation", &first_keys).to_string()
    }
}
