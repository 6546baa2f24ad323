//! What a company does as the owner of its groups.

use tessellate_device::membership::{ChangeId, Lookup};
use wasm_bindgen::prelude::*;

use crate::views::Started;
use crate::{Core, Result, to_js};

#[wasm_bindgen]
pub struct OwnerLookup(pub(crate) Lookup);

#[wasm_bindgen]
impl OwnerLookup {
    #[wasm_bindgen(js_name = isAnswered)]
    pub fn is_answered(&self) -> bool {
        self.0.is_answered()
    }
}

#[wasm_bindgen]
impl Core {
    #[wasm_bindgen(js_name = lookUpOwner)]
    pub fn look_up_owner(&mut self, user: &str) -> Result<OwnerLookup> {
        let user = user.parse()?;
        Ok(OwnerLookup(self.device.with_membership(|membership, _| membership.look_up(user))))
    }

    #[wasm_bindgen(js_name = createOwnedGroup)]
    pub fn create_owned_group(&mut self, title: &str, owner: &OwnerLookup) -> Result<JsValue> {
        let (group, change) = self
            .device
            .with_membership(|membership, host| membership.create_owned_group(host, title, &owner.0, &[]))?;
        to_js(&Started { change: change.0 as f64, result: group.to_string() })
    }

    pub fn offboard(&mut self, user: &str, successor: Option<String>) -> Result<f64> {
        let (user, successor) = (user.parse()?, successor.map(|user| user.parse()).transpose()?);
        Ok(self.device.with_membership(|membership, host| membership.offboard(host, user, successor))?.0
            as f64)
    }

    #[wasm_bindgen(js_name = groupsAwaiting)]
    pub fn groups_awaiting(&self, change: f64) -> Result<Vec<String>> {
        let groups = self.device.membership().groups_awaiting(ChangeId(change as u64))?;
        Ok(groups.iter().map(ToString::to_string).collect())
    }
}
