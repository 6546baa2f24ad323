//! Shows a test the whole messages on a device's socket, although large ones travel in parts.

use tessellate_wire::parts::{Assembler, Part, Then};

/// One direction of one connection.
#[derive(Default)]
pub struct Interceptor(Assembler);

impl Interceptor {
    /// `edit` gets the encoded messages that the part completes. If it changes them, the receiver is made to
    /// discard the original, and what is returned must follow the part.
    pub fn pass(&mut self, part: &mut Part, edit: impl FnOnce(&[u8]) -> Vec<u8>) -> Vec<u8> {
        let Some(whole) = self.0.take(part.clone()).expect("a core's parts fit together") else {
            return Vec::new();
        };
        let edited = edit(&whole);
        if edited == whole {
            return Vec::new();
        }
        part.then = Then::Discard;
        edited
    }
}
