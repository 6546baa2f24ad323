//! What lies between relays, and between a device and its relay.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Links {
    /// Whether the relays are in five regions of the world, or side by side.
    pub regions: bool,
    /// Each packet between relays is held for up to this much longer.
    pub relay_jitter_ms: f64,
    pub relay_loss_percent: f64,
    /// So many packets between relays are held for up to `relay_reorder_ms`, while later ones pass them.
    pub relay_reorder_percent: f64,
    pub relay_reorder_ms: f64,
    /// One way, from a device to the relay in its own region.
    pub device_delay_ms: f64,
    pub device_jitter_ms: f64,
    pub device_loss_percent: f64,
    /// From the best to the worst. Each device has one.
    pub classes: Vec<LinkClass>,
}

/// A kind of last hop, such as Wi-Fi. Its delay, jitter and loss come on top of every device's.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkClass {
    pub name: String,
    /// Of the devices, relative to the other classes' shares.
    pub share: f64,
    pub delay_ms: f64,
    pub jitter_ms: f64,
    pub loss_percent: f64,
    /// No limit if not given.
    pub down_mbit_s: Option<f64>,
    pub up_mbit_s: Option<f64>,
}

impl Links {
    /// The index of the class for a draw between 0 and 1. `None` if there are no classes.
    pub fn class_at(&self, draw: f64) -> Option<usize> {
        let mut left = draw * self.classes.iter().map(|class| class.share).sum::<f64>();
        let found = self.classes.iter().position(|class| {
            left -= class.share;
            left < 0.0
        });
        found.or(self.classes.len().checked_sub(1))
    }

    pub fn class(&self, index: Option<usize>) -> Option<&LinkClass> {
        self.classes.get(index?)
    }

    pub(super) fn validate(&self) -> Result<()> {
        let added = self.classes.iter().map(|class| self.device_loss_percent + class.loss_percent);
        for percent in added.chain([self.relay_loss_percent, self.device_loss_percent]) {
            ensure!((0.0..100.0).contains(&percent), "a loss of {percent}% is out of range");
        }
        ensure!(
            (0.0..=100.0).contains(&self.relay_reorder_percent)
                && (self.relay_reorder_percent > 0.0) == (self.relay_reorder_ms > 0.0),
            "reordering needs a `relay_reorder_percent` of up to 100, and `relay_reorder_ms`"
        );
        for class in &self.classes {
            let mut amounts = [class.down_mbit_s, class.up_mbit_s, Some(class.share)].into_iter().flatten();
            let is_sound = amounts.all(|amount| amount > 0.0) && !class.name.is_empty();
            ensure!(is_sound, "a class of links needs a name, and a share and rates above zero");
        }
        Ok(())
    }
}
