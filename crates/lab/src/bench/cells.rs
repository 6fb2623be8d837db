//! What a benchmark's clients and its oracle do differently for a cluster with cells or sites.

use std::path::Path;

use anyhow::Result;

use super::point::Point;
use super::scenario::Scenario;
use crate::client::{Client, Exchange};
use crate::cluster::Manifest;
use crate::oracle::Oracle;

/// By Zipf's law, these callers together send 39.8% of the requests. In `cells` they share one key.
const CALLERS_OF_THE_BUSY_KEY: [usize; 3] = [0, 2, 9];
/// The site that takes each of five requests in `cells`. Gateways are on three sites in turn.
const SITE_OF_REQUEST: [usize; 5] = [0, 1, 0, 2, 0];
const SITES: usize = 3;

impl Point {
    /// A client that asks for each model in proportion to its cells.
    pub(super) fn client(&self, Manifest { mut urls, mut api_keys, .. }: Manifest) -> Client {
        if self.scenario == Scenario::Cells {
            for caller in CALLERS_OF_THE_BUSY_KEY.map(|caller| caller % api_keys.len()) {
                api_keys[caller] = api_keys[0].clone();
            }
            let unevenly =
                |urls: &[String]| SITE_OF_REQUEST.map(|site| urls[site % urls.len()].clone());
            urls = urls.chunks(SITES).flat_map(unevenly).collect();
        }
        let models =
            (0..self.topology.cell_count()).map(|cell| model::name(self.topology.model_of(cell)));
        let mut client = Client::new(&urls, &api_keys).asking_for_each(models.collect());
        client.sends_keys = self.idempotency_keys;
        client
    }

    /// Compares each reply with the oracle of the model that [`Self::client`] asked for.
    pub(super) async fn mismatches(
        &self,
        program: &Path,
        mut exchanges: Vec<Exchange>,
    ) -> Result<Vec<String>> {
        let cells = self.topology.cell_count();
        let corpus_of =
            |each: &Exchange| self.topology.model_of(each.request.number as usize % cells);
        exchanges.sort_by_key(corpus_of);
        let mut mismatches = Vec::new();
        for alike in exchanges.chunk_by(|one, other| corpus_of(one) == corpus_of(other)) {
            let corpus = corpus_of(&alike[0]).map(Path::to_string_lossy);
            let flags = Vec::from_iter(corpus.iter().flat_map(|file| ["--corpus", file]));
            let oracle = Oracle { flags: &flags, ..Oracle::new(program) };
            mismatches.extend(oracle.mismatches(alike).await?);
        }
        Ok(mismatches)
    }
}
