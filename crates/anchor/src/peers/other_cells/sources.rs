//! Chooses the model whose drafters a terminal fetches, and the anchor that it asks next.
//!
//! A change costs a terminal a download. So most of the sharing is done with terminals that have nothing
//! yet, and the others change only while one vocabulary is far better supplied than another.

use protocol::download::{Holding, Source};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::map::{PROBED, PROVEN, ServiceMap, ServingCell, level};

/// Terminals change to a vocabulary only if, for its load, it has less than this share of the peers that theirs has.
const SHORT_BELOW: f32 = 0.6;
/// Of the terminals that ought to change, this share is told to each time that they ask, which is about
/// once a minute.
const PACE: f32 = 0.1;
/// A terminal counts for its old model until its download has ended. If more were sent to anchors that
/// have this many downloads each, they would queue, and far too many would change.
const BUSY_DOWNLOADS: f32 = 8.0;

pub(super) fn choose(map: &ServiceMap, holding: &Holding, random: &mut SmallRng) -> Option<Source> {
    let held = map.cells.iter().find(|cell| match holding {
        Holding::Nothing => false,
        Holding::Unknown => cell.model == map.model,
        Holding::Model(name) => cell.model == *name,
    });
    let drawn = Vec::from_iter(map.live()).choose_weighted(random, |it| it.demand).ok().copied();
    let cell = match held.zip(drawn) {
        Some((held, drawn)) if random.random::<f32>() < chance_of_change(map, held, drawn) => drawn,
        _ => held.or(drawn)?,
    };
    let anchors = map.live().filter(|it| it.model == cell.model).flat_map(|it| &it.anchors);
    Some(Source {
        model: cell.model.clone(),
        is_here: cell.model == map.model,
        next: anchors.choose(random).map(|anchor| anchor.port.address.clone()),
    })
}

/// Terminals wait for a model whose cells are all down, since most outages are shorter than a download.
fn chance_of_change(map: &ServiceMap, held: &ServingCell, drawn: &ServingCell) -> f32 {
    let (givers, takers) = (map.family(held.vocabulary), map.family(drawn.vocabulary));
    let downloads = drawn.total(|it| it.downloads as f32) / drawn.anchors.len() as f32;
    if givers.is_empty() || downloads >= BUSY_DOWNLOADS {
        return 0.0;
    }
    let [by_proven, by_all] = [PROVEN, PROBED].map(|measure| {
        let (ours, theirs) = (level(&givers, measure), level(&takers, measure));
        if theirs < SHORT_BELOW * ours { 1.0 - theirs / ours } else { 0.0 }
    });
    PACE * by_proven.min(by_all)
}
