//! What an operator tells the others about itself: its name, its public key and its nodes.

use std::path::Path;

use anyhow::{anyhow, ensure};
use serde::{Deserialize, Serialize};
use tessellate_trust::toml_file;
use tessellate_wire::federation::{NodeInfo, Operator};
use tessellate_wire::nodes::Nodes;
use tessellate_wire::tenure::Tenure;
use tessellate_wire::{LastingName, PublicKey, SecretKey, Shards, Signature};

/// Of descriptions, proposals and ledgers.
pub const VERSION: u32 = 1;

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Description {
    version: u32,
    pub name: String,
    pub key: PublicKey,
    map_version: u64,
    lasting_name: Option<LastingName>,
    pub map_signature: Signature,
    nodes: Nodes,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    tenures: Vec<Tenure>,
}

impl Description {
    /// Describes the operator as the holder of `key`.
    pub fn sign(operator: Operator, key: &SecretKey) -> anyhow::Result<Description> {
        let map_signature = key.sign(&operator.map());
        let Operator { name, map_version, nodes, tenures, lasting_name, .. } = operator;
        Description {
            version: VERSION,
            name,
            key: key.public(),
            map_version,
            map_signature,
            nodes,
            tenures,
            lasting_name,
        }
        .checked()
    }

    pub fn load(path: &Path) -> anyhow::Result<Description> {
        let description: Description =
            toml_file::read(path, |text| toml_file::parse_versioned(text, VERSION))?;
        description.checked().map_err(|error| anyhow!("{}: {error}", path.display()))
    }

    /// The operator in a seat that has had no other key.
    pub fn operator(&self) -> Operator {
        let Description { name, key, map_version, nodes, tenures, lasting_name, .. } = self.clone();
        Operator {
            name,
            keys: vec![key],
            map_version,
            nodes,
            tenures,
            lasting_name,
            plan: Default::default(),
        }
    }

    pub fn checked(self) -> anyhow::Result<Description> {
        let operator = self.operator();
        operator.check_shape().map_err(anyhow::Error::msg)?;
        ensure!(
            self.key.verifies(&operator.map(), &self.map_signature),
            "the description is not signed by its key"
        );
        Ok(self)
    }
}

/// Reads `HOST:PORT`, or `HOST:PORT,BROWSER_URL`, as a node that has no number or shards yet.
pub fn parse_node(text: &str) -> Result<NodeInfo, String> {
    let (address, url) = text.split_once(',').map_or((text, None), |(address, url)| (address, Some(url)));
    Ok(NodeInfo {
        number: 0,
        device_address: Some(address.into()),
        browser_url: url.map(Into::into),
        trunk_address: address.into(),
        shards: Shards::default(),
        gained_at: 0,
    })
}
