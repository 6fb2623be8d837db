//! Sends a new peer on, if this anchor cannot use it or has far more than its share of the service's.
//!
//! Nothing is known of a newcomer, so only their number is evened out. An anchor cannot tell which site
//! is near to a peer either. It names an anchor on each, and the peer takes the first to answer.

use std::collections::BTreeSet;

use model::Fingerprint;
use protocol::Address;
use protocol::cells::peers::PeerPort;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::map::{ServiceMap, ServingCell, level};

/// How many peers an anchor with an average load may have beyond its share.
const SLACK: f32 = 50.0;
/// A peer that is told of fewer anchors than this draws one, and does not look for the nearest.
const CHOICES: usize = 4;
/// More would take too many of a dead anchor's peers out of its cell.
const FALLBACKS: usize = 2;

/// `connected` is this anchor's number of peers now. It may be far ahead of the census.
pub(super) fn referral(
    map: &ServiceMap,
    vocabulary: Fingerprint,
    connected: usize,
    is_full: bool,
    random: &mut SmallRng,
) -> Vec<Address> {
    let family = map.family(Some(vocabulary));
    // The slack is shared out by load too. Otherwise a busy cell would have to lag to be drawn more often.
    let level = level(&family, |it| it.connected as f32 + SLACK);
    let most = |cell: &ServingCell| level * cell.demand / cell.anchors.len() as f32;
    let is_crowded = match family.iter().find(|cell| map.has_census && cell.id == map.own.cell) {
        Some(own) => connected as f32 > most(own),
        // Newcomers go to every anchor alike, so the others of this cell are a sample of the service.
        None => map.own.others_mean.is_some_and(|mean| connected as f32 > mean + SLACK),
    };
    if map.vocabulary == Some(vocabulary) && !(map.own.is_closed || is_full || is_crowded) {
        return Vec::new();
    }
    let mut rooms = Vec::new();
    for cell in family.iter().filter(|cell| !map.own.is_closed || cell.id != map.own.cell) {
        for anchor in &cell.anchors {
            let room = most(cell) - anchor.figures.connected as f32;
            let is_own = (cell.id, anchor.id) == (map.own.cell, map.own.anchor);
            if room > 0.0 && !is_own && !anchor.figures.is_full {
                rooms.push((&anchor.port, room));
            }
        }
    }
    let (ports, sites) = draw(rooms, random);
    ports.take(sites.max(CHOICES)).collect()
}

/// A cell with another vocabulary will do if there is no other, since it sends peers on.
pub(super) fn fallbacks(map: &ServiceMap, random: &mut SmallRng) -> Vec<Address> {
    let mut others = Vec::from_iter(map.live().filter(|cell| cell.id != map.own.cell));
    if others.iter().any(|cell| cell.vocabulary == map.vocabulary) {
        others.retain(|cell| cell.vocabulary == map.vocabulary);
    }
    let ports = others.iter().flat_map(|cell| &cell.anchors).map(|anchor| (&anchor.port, 1.0));
    draw(ports.collect(), random).0.take(FALLBACKS).collect()
}

/// Shuffles `ports` by their weights (Efraimidis and Spirakis's method), and then brings the first of each
/// site to the front. Also returns the number of sites.
fn draw<'a>(
    mut ports: Vec<(&'a PeerPort, f32)>,
    random: &mut SmallRng,
) -> (impl Iterator<Item = Address> + use<'a>, usize) {
    ports.iter_mut().for_each(|(_, weight)| *weight = -random.random::<f32>().ln() / *weight);
    ports.sort_by(|(_, one), (_, other)| one.total_cmp(other));
    let mut sites = BTreeSet::new();
    let (firsts, rest): (Vec<_>, Vec<_>) =
        ports.into_iter().map(|(port, _)| port).partition(|port| sites.insert(&port.site));
    (firsts.into_iter().chain(rest).map(|port| port.address.clone()), sites.len())
}
