//! The values of one scrape, and their OpenMetrics text.

use std::collections::BTreeMap;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::{Counters, Histogram, Label};

pub const METRICS_MEDIA_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Values are not escaped, so each must be a constant or a validated identifier.
type Labels<'a> = &'a [(&'static str, &'a str)];

#[derive(Debug)]
enum Value {
    Counter(f64),
    Gauge(f64),
    Histogram(f64, Vec<(f64, u64)>),
}

#[derive(Debug)]
struct Series {
    labels: Vec<(&'static str, String)>,
    value: Value,
}

/// The series of each name and help text. A counter's name gets the suffix `_total`.
#[derive(Debug, Default)]
pub struct MetricSet {
    families: BTreeMap<(&'static str, &'static str), Vec<Series>>,
    common_label: Option<(&'static str, String)>,
}

impl MetricSet {
    /// Sets a label for the series that are added from now on.
    pub fn set_common_label(&mut self, label: Option<(&'static str, String)>) {
        self.common_label = label;
    }

    pub fn add_gauge(&mut self, name: &'static str, help: &'static str, value: f64) {
        self.add_labeled_gauge(name, help, &[], value);
    }

    pub fn add_labeled_gauge(
        &mut self,
        name: &'static str,
        help: &'static str,
        labels: Labels,
        value: f64,
    ) {
        self.add_series(name, help, labels, Value::Gauge(value));
    }

    pub fn add_counter(&mut self, name: &'static str, help: &'static str, value: f64) {
        self.add_series(name, help, &[], Value::Counter(value));
    }

    /// Adds a series for every value of `L`, so that `rate` sees the first increment of each.
    pub fn add_counters<L: Label>(
        &mut self,
        name: &'static str,
        help: &'static str,
        labels: Labels,
        counters: &Counters<L>,
    ) {
        for label in L::ALL {
            let labels = [labels, &[(L::KEY, label.as_str())]].concat();
            let value = Value::Counter(counters.get_count(*label) as f64);
            self.add_series(name, help, &labels, value);
        }
    }

    pub fn add_histogram(
        &mut self,
        name: &'static str,
        help: &'static str,
        labels: Labels,
        histogram: &Histogram,
    ) {
        let (sum, buckets) = histogram.export_buckets();
        self.add_series(name, help, labels, Value::Histogram(sum, buckets));
    }

    fn add_series(&mut self, name: &'static str, help: &'static str, labels: Labels, value: Value) {
        let labels = labels.iter().map(|(key, text)| (*key, (*text).to_owned()));
        let labels = Vec::from_iter(labels.chain(self.common_label.clone()));
        let series = self.families.entry((name, help)).or_default();
        series.push(Series { labels, value });
    }

    pub(crate) fn encode_text(self) -> String {
        let mut registry = Registry::default();
        registry.register_collector(Box::new(self));
        let mut output = String::new();
        text::encode(&mut output, &registry).expect("writing to a String cannot fail");
        output
    }
}

impl Collector for MetricSet {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        for ((name, help), all_series) in &self.families {
            let metric_type = match all_series[0].value {
                Value::Counter(_) => MetricType::Counter,
                Value::Gauge(_) => MetricType::Gauge,
                Value::Histogram(..) => MetricType::Histogram,
            };
            let mut family = encoder.encode_descriptor(name, help, None, metric_type)?;
            for Series { labels, value } in all_series {
                let mut encoder = family.encode_family(labels)?;
                match value {
                    Value::Counter(value) => {
                        encoder.encode_counter::<NoLabelSet, _, f64>(value, None)?;
                    }
                    Value::Gauge(value) => encoder.encode_gauge(value)?,
                    Value::Histogram(sum, buckets) => {
                        let count = buckets.iter().map(|(_, count)| count).sum();
                        encoder.encode_histogram::<NoLabelSet>(*sum, count, buckets, None)?;
                    }
                }
            }
        }
        Ok(())
    }
}
