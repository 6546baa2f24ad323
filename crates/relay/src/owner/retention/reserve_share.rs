//! How much of the disk's reserve devices may take for intents and directories, which membership needs.

use tessellate_wire::Refusal;

/// Every relay copies what the others take, and five such shares leave most of the default reserve to votes.
const SHARE_BYTES: usize = 8 << 20;

/// What has been taken since the node last had room. `None` while it has.
#[derive(Default)]
pub struct ReserveShare(Option<usize>);

impl ReserveShare {
    pub fn set_reached(&mut self, is_reached: bool) {
        self.0 = is_reached.then(|| self.0.unwrap_or(0));
    }

    pub fn take(&mut self, bytes: usize) -> Result<(), Refusal> {
        match &mut self.0 {
            Some(taken) if *taken + bytes > SHARE_BYTES => return Err(Refusal::DiskFull),
            Some(taken) => *taken += bytes,
            None => {}
        }
        Ok(())
    }
}
