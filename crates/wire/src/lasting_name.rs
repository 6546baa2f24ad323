//! An address of a relay that outlasts its nodes, for devices whose map has none of today's.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::charter::{is_host_and_port, is_websocket_url};
use crate::{Federation, NodeId};

/// It leads to any of the relay's gateways, through DNS or a balancer. It is written `HOST:PORT[,BROWSER_URL]`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct LastingName {
    device_address: String,
    browser_url: Option<String>,
}

impl LastingName {
    /// In place of a node's number: whichever gateway answers at the name.
    pub const NUMBER: u16 = u16::MAX;
}

impl Federation {
    /// Where a native device dials the node, or the relay's lasting name.
    pub fn device_address(&self, node: NodeId) -> Option<&str> {
        match node.number {
            LastingName::NUMBER => Some(&self.operator(node.relay).lasting_name.as_ref()?.device_address),
            _ => self.node(node)?.device_address.as_deref(),
        }
    }

    /// The same for a browser.
    pub fn browser_url(&self, node: NodeId) -> Option<&str> {
        match node.number {
            LastingName::NUMBER => self.operator(node.relay).lasting_name.as_ref()?.browser_url.as_deref(),
            _ => self.node(node)?.browser_url.as_deref(),
        }
    }
}

impl FromStr for LastingName {
    type Err = String;

    fn from_str(text: &str) -> Result<LastingName, String> {
        let (address, url) = text.split_once(',').map_or((text, None), |(address, url)| (address, Some(url)));
        if !is_host_and_port(address) || !url.is_none_or(is_websocket_url) {
            return Err("a lasting name is HOST:PORT, or HOST:PORT,wss://URL".into());
        }
        Ok(LastingName { device_address: address.into(), browser_url: url.map(Into::into) })
    }
}

impl fmt::Display for LastingName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.device_address)?;
        self.browser_url.iter().try_for_each(|url| write!(f, ",{url}"))
    }
}

impl TryFrom<String> for LastingName {
    type Error = String;

    fn try_from(text: String) -> Result<LastingName, String> {
        text.parse()
    }
}

impl From<LastingName> for String {
    fn from(name: LastingName) -> String {
        name.to_string()
    }
}
