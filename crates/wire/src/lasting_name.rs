//! An address of a relay that outlasts its nodes, for devices whose map has none of today's.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::charter::{is_host_and_port, is_websocket_url};
use crate::{Federation, NodeId};

/// It leads to any of the relay's gateways, through DNS or a balancer. It is written `HOST:PORT[,BROWSER_URL]`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct LastingName(String);

impl LastingName {
    /// In place of a node's number: whichever gateway answers at the name.
    pub const NUMBER: u16 = u16::MAX;

    pub(crate) fn check_shape(&self) -> Result<(), String> {
        let is_sound =
            is_host_and_port(self.device_address()) && self.browser_url().is_none_or(is_websocket_url);
        is_sound.then_some(()).ok_or_else(|| "a lasting name is HOST:PORT, or HOST:PORT,wss://URL".into())
    }

    fn device_address(&self) -> &str {
        self.0.split_once(',').map_or(&self.0, |(address, _)| address)
    }

    fn browser_url(&self) -> Option<&str> {
        Some(self.0.split_once(',')?.1)
    }
}

impl Federation {
    /// Where a native device dials the node, or the relay's lasting name.
    pub fn device_address(&self, node: NodeId) -> Option<&str> {
        match node.number {
            LastingName::NUMBER => Some(self.operator(node.relay).lasting_name.as_ref()?.device_address()),
            _ => self.node(node)?.device_address.as_deref(),
        }
    }

    /// The same for a browser.
    pub fn browser_url(&self, node: NodeId) -> Option<&str> {
        match node.number {
            LastingName::NUMBER => self.operator(node.relay).lasting_name.as_ref()?.browser_url(),
            _ => self.node(node)?.browser_url.as_deref(),
        }
    }
}

impl FromStr for LastingName {
    type Err = String;

    fn from_str(text: &str) -> Result<LastingName, String> {
        let name = LastingName(text.into());
        name.check_shape().map(|()| name)
    }
}

impl fmt::Display for LastingName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}
