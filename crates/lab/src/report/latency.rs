//! A histogram of waits that is small on disk and adds up across workers.

use hdrhistogram::Histogram;
use hdrhistogram::serialization::{Serializer as _, V2DeflateSerializer};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::{Value, json};

use crate::time::Micros;

/// Accurate to 1%. A wait that never ends is recorded as [`NEVER`](crate::time::NEVER), 72 minutes.
#[derive(Debug, Clone)]
pub struct Latency(Histogram<u64>);

impl Latency {
    #[inline]
    pub fn record(&mut self, wait: Micros) {
        self.0.record(wait.into()).expect("the histogram grows as needed");
    }

    pub fn add(&mut self, other: &Latency) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn ms_at(&self, quantile: f64) -> f64 {
        (self.0.value_at_quantile(quantile) as f64 / 10.0).round() / 100.0
    }

    pub fn summary(&self) -> Value {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| self.ms_at(quantile));
        json!({ "count": self.count(), "p50": p50, "p99": p99, "p999": p999, "max": max })
    }
}

impl Default for Latency {
    fn default() -> Latency {
        Latency(Histogram::new(2).expect("two digits are in range"))
    }
}

impl Serialize for Latency {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        V2DeflateSerializer::new().serialize(&self.0, &mut bytes).map_err(ser::Error::custom)?;
        serializer.serialize_str(&hex::encode(bytes))
    }
}

impl<'de> Deserialize<'de> for Latency {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Latency, D::Error> {
        let bytes = hex::decode(String::deserialize(deserializer)?).map_err(de::Error::custom)?;
        let mut decoder = hdrhistogram::serialization::Deserializer::new();
        let mut histogram = decoder.deserialize(&mut bytes.as_slice()).map_err(de::Error::custom)?;
        histogram.auto(true);
        Ok(Latency(histogram))
    }
}
