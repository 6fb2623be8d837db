//! Collects the reports of all anchors and gateways, whether or not anyone has the dashboard open.
//!
//! Gateways do not know of each other. Each sends its own report to the anchors, which pass on
//! all that they have, so every gateway keeps the same history.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use protocol::report::{Count, Counts, GatewayReport};
use protocol::{AnchorId, CellId, Privacy};
use secrets::Keyring;
use tokio::time::Instant;

use super::events::{self, KeyEvents};
use super::history::{DAY_S, History, SAMPLE_EVERY};
use super::overview::{self, Overview, PastSpeed};
use super::survey::Survey;
use super::use_by_key::{self, Traffic};
use crate::service::Service;

/// A gateway that has missed two reports is taken to be down.
const SILENT_AFTER_S: u64 = 3 * SAMPLE_EVERY.as_secs();
/// How long a silent gateway stays listed, in seconds. It may have been shut down on purpose.
const FORGET_AFTER_S: u64 = 3_600;

/// What this gateway has seen of the service.
#[derive(Default)]
pub(crate) struct Monitor {
    pub(crate) history: History,
    /// The lowest `--privacy` setting among the anchors, when they last answered.
    pub(crate) privacy: Privacy,
    /// Whether any anchor had a peer, when they last answered.
    pub(crate) has_peers: bool,
    /// When a request for the chat page last made this gateway ask the anchors whether they have
    /// peers.
    pub(crate) asked_about_peers: Option<Instant>,
    /// Why the system prompt does not fit the model, if it does not.
    pub(crate) prompt_misfit: Option<String>,
    /// The latest sample in which replies were being written.
    last_speed: Option<PastSpeed>,
    /// Each node's uptime and counters, by its name, as it last reported them.
    counters: BTreeMap<String, (Duration, Counts)>,
    /// Each gateway's latest report, and when that report was first seen, by [its name in the list](Self::listed_name).
    gateways: BTreeMap<String, (GatewayReport, u64)>,
    key_events: KeyEvents,
    previous: Option<Overview>,
    began: u64,
}

pub(crate) fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

impl Monitor {
    /// Builds the overview from a `survey`, and adds what only the history knows, such
    /// as each key's use in the last day.
    pub(crate) fn overview(
        &self,
        service: &Service,
        keys: &Keyring,
        survey: &Survey,
        now: u64,
    ) -> Overview {
        let listed =
            |(name, (report, heard)): (&String, &(GatewayReport, u64))| overview::Gateway {
                name: overview::printable(name),
                answering: now.saturating_sub(*heard) <= SILENT_AFTER_S,
                uptime_s: report.uptime.as_secs(),
                connections: report.connections,
                streams: report.streams,
            };
        let reports = Vec::from_iter(survey.reports());
        let began = if self.previous.is_some() { self.began } else { now };
        let mut overview = survey.overview();
        if let Some(misfit) = &self.prompt_misfit {
            overview.cluster.warn(misfit);
        }
        Overview {
            model: service.known_model(),
            last_speed: self.last_speed,
            traffic: Traffic::of(&self.history.last_minute(now)),
            gateways: self.gateways.iter().map(listed).collect(),
            keys: use_by_key::list(&keys.grants(), &self.history.last_day(), &reports),
            keys_counted_since: (now < began + DAY_S).then_some(began),
            ..overview
        }
    }

    pub(crate) fn note_peers(&mut self, survey: &Survey) {
        let has_peers = survey.reports().map(|report| !report.work.statuses.is_empty()).max();
        self.has_peers = has_peers.unwrap_or(self.has_peers);
    }

    /// Returns how much all counters have grown since the last reports.
    pub(crate) fn take_reports(&mut self, own: GatewayReport, survey: &Survey, now: u64) -> Counts {
        if self.previous.is_none() {
            self.began = now;
        }
        self.privacy = survey.reports().map(|report| report.privacy).min().unwrap_or(self.privacy);
        self.note_peers(survey);
        let mut growth = Counts::default();
        for (cell, report) in survey.by_cell() {
            let mut counts = Counts::default();
            for (&token, used) in &report.work.join_tokens {
                counts.add(Count::ChatsRead(token), used.chats_read);
                counts.add(Count::AcceptedTokens(token), used.accepted_tokens);
            }
            let name = self.name_of(cell, report.anchor);
            self.take_counts(&name, report.uptime, counts, &mut growth, now);
        }
        // Several anchors pass on a report of each gateway. Use the newest.
        let mut relayed: Vec<_> =
            survey.reports().flat_map(|report| report.gateways.clone()).collect();
        relayed.push((Duration::ZERO, own));
        let linked = BTreeSet::from_iter(
            relayed.iter().filter_map(|(_, it)| Some((it.name.clone(), it.process?))),
        );
        relayed.retain(|(_, it)| {
            it.process.is_some() || linked.iter().all(|(name, _)| *name != it.name)
        });
        relayed.sort_by_cached_key(|(age, it)| (it.name.clone(), it.process, *age));
        relayed.dedup_by(|(_, a), (_, b)| (&a.name, a.process) == (&b.name, b.process));
        for (age, mut report) in relayed {
            let Some(name) = self.listed_name(&report, &linked) else { continue };
            let heard = now.saturating_sub(age.as_secs());
            let is_news = |(earlier, last): &(GatewayReport, u64)| {
                heard > last + 1 || report.process.is_some() && report.process != earlier.process
            };
            if self.gateways.get(&name).is_none_or(is_news) {
                let counts = std::mem::take(&mut report.counts);
                self.take_counts(&name, report.uptime, counts, &mut growth, now);
                self.gateways.insert(name, (report, heard));
            }
        }
        for (name, _) in self.gateways.extract_if(.., |_, (_, heard)| now > *heard + FORGET_AFTER_S)
        {
            self.counters.remove(&name);
        }
        growth
    }

    /// A gateway is listed under its own name, with a number if another that is `linked` to an anchor has
    /// that too. `None` if it is not known which of several has sent this report.
    fn listed_name(
        &self,
        report: &GatewayReport,
        linked: &BTreeSet<(String, u64)>,
    ) -> Option<String> {
        let GatewayReport { name, process, .. } = report;
        let namesakes = self.gateways.iter().filter(|(_, (it, _))| it.name == *name);
        let mut namesakes = namesakes.map(|(listed, (it, _))| (listed.clone(), it.process));
        if process.is_none() && namesakes.clone().count() > 1 {
            return None;
        }
        let has_ended = |it: Option<u64>| it.is_none_or(|it| !linked.contains(&(name.clone(), it)));
        let own = namesakes.clone().find(|(_, it)| it == process);
        if let Some((listed, _)) = own.or_else(|| namesakes.find(|&(_, it)| has_ended(it))) {
            return Some(listed);
        }
        let numbered = (2..).map(|number| format!("{name} ({number})"));
        [name.clone()].into_iter().chain(numbered).find(|it| !self.gateways.contains_key(it))
    }

    /// An anchor gets a longer name when its cluster becomes the first cell, and its counters go with it.
    fn name_of(&mut self, cell: Option<CellId>, anchor: AnchorId) -> String {
        let Some(cell) = cell else { return anchor.to_string() };
        let name = format!("{anchor} of {cell}");
        if let Some(counters) = self.counters.remove(&anchor.to_string()) {
            self.counters.insert(name.clone(), counters);
        }
        name
    }

    fn take_counts(
        &mut self,
        node: &str,
        uptime: Duration,
        counts: Counts,
        growth: &mut Counts,
        now: u64,
    ) {
        match self.counters.get(node) {
            Some((before, earlier)) if *before <= uptime => growth.add_growth(earlier, &counts),
            Some(_) => {
                self.history.mark(
                    now,
                    events::Kind::Change,
                    format!("{} restarted.", overview::printable(node)),
                );
                growth.merge(&counts);
            }
            // The node started before this gateway did, so it is not known when its counts so far
            // were made. Leave them out.
            None if uptime.as_secs() > now.saturating_sub(self.began) => {}
            None => growth.merge(&counts),
        }
        self.counters.insert(node.into(), (uptime, counts));
    }

    /// Marks each key that has been added or revoked. `keys` must be up to date, or the old keys
    /// that the gateway hears of later would be taken for new ones.
    pub(crate) fn note_keys(&mut self, keys: &Keyring, now: u64) {
        for text in self.key_events.take(&keys.all()) {
            self.history.mark(now, events::Kind::Change, text);
        }
    }

    pub(crate) fn record(&mut self, overview: Overview, growth: &Counts, now: u64) {
        for (kind, text) in
            self.previous.iter().flat_map(|before| events::between(before, &overview))
        {
            self.history.mark(now, kind, text);
        }
        self.last_speed =
            overview.cluster.speed.map(|speed| PastSpeed { at: now, speed }).or(self.last_speed);
        self.history.record(now, &overview.cluster, growth);
        self.previous = Some(overview);
    }
}

#[cfg(test)]
mod tests {
    use protocol::CallerId;
    use protocol::report::Report;

    use super::*;

    const REQUESTS: Count = Count::Requests(CallerId(1));

    fn gateway(name: &str, uptime_s: u64, requests: u64) -> GatewayReport {
        let mut report = GatewayReport {
            name: name.into(),
            uptime: Duration::from_secs(uptime_s),
            ..Default::default()
        };
        report.counts.add(REQUESTS, requests);
        report
    }

    /// Takes a sample, and returns how many new requests it counted. `relayed` has each anchor's
    /// copy of another gateway's report, with that copy's age.
    fn sample(monitor: &mut Monitor, now: u64, relayed: &[(u64, GatewayReport)]) -> u64 {
        let report = |(id, (age_s, other)): (u32, &(u64, GatewayReport))| Report {
            anchor: AnchorId(id),
            gateways: vec![(Duration::from_secs(*age_s), other.clone())],
            ..Report::default()
        };
        let survey = Survey::of_cluster((0..).zip(relayed).map(report).collect());
        let growth = monitor.take_reports(gateway("own", now - 100, 0), &survey, now);
        monitor.record(survey.overview(), &growth, now);
        growth.get(REQUESTS)
    }

    #[test]
    fn two_gateways_with_one_name_are_both_listed_and_counted_through_a_restart() {
        let monitor = &mut Monitor::default();
        let twin = |process, uptime_s, requests| GatewayReport {
            process,
            ..gateway("twin", uptime_s, requests)
        };
        sample(monitor, 100, &[(1, twin(Some(7), 900, 70)), (1, twin(Some(8), 900, 5))]);
        let copies =
            [(1, twin(Some(7), 905, 73)), (1, twin(Some(8), 905, 6)), (0, twin(None, 905, 6))];
        assert_eq!(sample(monitor, 105, &copies), 4);
        assert_eq!(
            sample(monitor, 110, &[(1, twin(Some(7), 910, 73)), (1, twin(Some(1), 2, 2))]),
            2
        );
        assert!(monitor.gateways.keys().eq(["own", "twin", "twin (2)"]));
        assert_eq!(monitor.history.since(0, 110).events[0].text, "twin (2) restarted.");
    }

    #[test]
    fn another_gateways_requests_count_once_through_stale_copies_and_its_restart() {
        let monitor = &mut Monitor::default();
        assert_eq!(sample(monitor, 100, &[(1, gateway("other", 900, 70))]), 0);
        let (stale, fresh) = (gateway("other", 900, 70), gateway("other", 905, 73));
        assert_eq!(sample(monitor, 105, &[(6, stale.clone()), (1, fresh.clone()), (1, fresh)]), 3);
        assert_eq!(sample(monitor, 110, &[(11, stale)]), 0);
        assert_eq!(sample(monitor, 115, &[(0, gateway("other", 2, 5))]), 5);
        assert_eq!(monitor.history.since(0, 115).events[0].text, "other restarted.");
    }
}
