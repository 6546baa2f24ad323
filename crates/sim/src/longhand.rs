//! Shows a test the runs on a device's socket, although most travel in [shorthand](tessellate_wire::shorthand).

use bytes::Bytes;
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::record::Record;
use tessellate_wire::shorthand::Reader;
use tessellate_wire::{Hash, Map};

/// Both directions of one connection.
#[derive(Default)]
pub struct Longhand {
    reader: Reader,
    submitted: Map<Hash, Bytes>,
    /// The device has missed some shorthand, so it could not read the rest.
    is_out_of_step: bool,
}

impl Longhand {
    pub fn note_request(&mut self, request: &Request) {
        let Request::Submit { topic, records, .. } = request else { return };
        let entry = |record| (Record::digest(topic, record), records.0.slice_ref(record));
        self.submitted.extend(records.iter().map(entry));
    }

    /// Writes the message out. If it was shorthand, returns it in both forms for [`Longhand::restore`].
    pub fn expand(&mut self, message: &mut ToDevice) -> Option<[ToDevice; 2]> {
        let ToDevice::Short(short) = message else { return None };
        let long = self.reader.expand(short.clone(), |digest| self.submitted.get(digest).cloned());
        let long = long.expect("a relay continues only threads that it has started for this listener");
        Some([std::mem::replace(message, long.clone()), long])
    }

    /// Gives the device the shorthand after all, as long as the test has left all of it alone.
    pub fn restore(&mut self, [short, long]: [ToDevice; 2], message: &mut ToDevice, copies: usize) {
        self.is_out_of_step |= copies != 1 || *message != long;
        if !self.is_out_of_step {
            *message = short;
        }
    }
}
