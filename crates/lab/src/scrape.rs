//! A node's Prometheus metrics, read back.

use std::collections::BTreeMap;

/// The value of each series, by its name and labels as they were printed.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Metrics(BTreeMap<String, f64>);

impl Metrics {
    /// Reads the text format, and skips what is not a sample.
    pub fn parse(text: &str) -> Self {
        let samples = text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| {
            let (series, value) = line.rsplit_once(' ')?;
            Some((series.to_owned(), value.parse().ok()?))
        });
        Self(samples.collect())
    }

    /// The total over all of a metric's series; zero if it has none.
    pub fn sum(&self, name: &str) -> f64 {
        self.sum_where(name, "")
    }

    /// The total over those of its series that have a label, given as `kind="prompt"`.
    pub fn sum_where(&self, name: &str, label: &str) -> f64 {
        let matches = |series: &str| {
            let (metric, labels) = series.split_once('{').unwrap_or((series, ""));
            metric == name && labels.contains(label)
        };
        self.0.iter().filter(|(series, _)| matches(series)).fold(0.0, |sum, (_, value)| sum + value)
    }

    /// These and `other`, added series by series.
    pub fn plus(self, other: &Self) -> Self {
        self.add(other, 1.0)
    }

    /// How much each series has grown since `earlier`.
    pub fn since(self, earlier: &Self) -> Self {
        self.add(earlier, -1.0)
    }

    fn add(mut self, other: &Self, sign: f64) -> Self {
        for (series, value) in &other.0 {
            *self.0.entry(series.clone()).or_default() += sign * value;
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_covers_one_metrics_series_and_no_others() {
        let text = "# HELP peers 9\npeers{state=\"a b\"} 2\npeers{state=\"c\"} 3\npeers_lost 7\n";
        let metrics = Metrics::parse(text);
        assert_eq!(metrics.sum("peers"), 5.0);
        assert_eq!(metrics.sum_where("peers", "state=\"c\""), 3.0);
        assert_eq!(metrics.since(&Metrics::parse("peers_lost 4")).sum("peers_lost"), 3.0);
    }
}
