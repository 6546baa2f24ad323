//! The file in which an operator lists the nodes that its relay should have.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::Deserialize;
use tessellate_trust::toml_file;
use tessellate_wire::LastingName;
use tessellate_wire::federation::NodeInfo;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeList {
    /// Without it, the relay keeps any that it has.
    pub lasting_name: Option<LastingName>,
    pub nodes: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    pub number: u16,
    address: String,
    browser_url: Option<String>,
    #[serde(default)]
    role: Role,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Role {
    #[default]
    Both,
    Gateway,
    Owner,
}

impl NodeList {
    pub fn load(path: &Path) -> anyhow::Result<NodeList> {
        let list: NodeList = toml_file::read(path, toml_file::parse)?;
        list.check().map(|()| list).with_context(|| path.display().to_string())
    }

    pub fn entry(&self, number: u16) -> Option<&Entry> {
        self.nodes.iter().find(|entry| entry.number == number)
    }

    pub fn owners(&self) -> BTreeSet<u16> {
        self.nodes.iter().filter(|entry| entry.role != Role::Gateway).map(|entry| entry.number).collect()
    }

    fn check(&self) -> anyhow::Result<()> {
        let (mut numbers, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        for Entry { number, address, browser_url, role } in &self.nodes {
            ensure!(numbers.insert(number), "two nodes have the number {number}");
            ensure!(addresses.insert(address), "two nodes have the address {address}");
            ensure!(
                !address.contains(','),
                "node {number} has more than HOST:PORT as its address; use `browser_url`"
            );
            ensure!(
                browser_url.is_none() || *role != Role::Owner,
                "node {number} is only an owner, so it serves no browsers"
            );
        }
        ensure!(!self.owners().is_empty(), "no node would own shards");
        ensure!(
            self.nodes.iter().any(|entry| entry.role != Role::Owner),
            "no node would be left for devices"
        );
        Ok(())
    }
}

impl Entry {
    /// As a map lists it, with no shards.
    pub fn node(&self) -> NodeInfo {
        NodeInfo {
            number: self.number,
            device_address: (self.role != Role::Owner).then(|| self.address.clone()),
            browser_url: self.browser_url.clone(),
            trunk_address: self.address.clone(),
            shards: Default::default(),
            gained_at: 0,
        }
    }
}
