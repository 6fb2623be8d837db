//! Moves good peers between cells of one vocabulary, until their numbers are in proportion to load.
//!
//! A peer that moves is probed and tried afresh, which costs it some seconds. So this tolerates much
//! larger differences than the balancing between a cell's anchors does, and acts more slowly.

use std::time::Duration;

use protocol::Address;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::map::{Measure, OpenAnchor, PROBED, PROVEN, ServiceMap, ServingCell, level};

/// A cell is given peers only if, for its load, it has less than this share of the giver's peers.
const SHORT_BELOW: f32 = 0.9;
/// The same, if it has no anchor on the giver's site. A peer is worth less further away.
const SHORT_AND_FAR_BELOW: f32 = 0.7;
/// The time constant with which a debt is paid. A peer is counted again about five seconds after it has
/// moved, and a loop overshoots unless its time constant is at least e times its delay.
const PAID_WITHIN: Duration = Duration::from_secs(20);

/// Which peers an anchor gives away.
#[derive(Clone, Copy)]
pub(crate) enum Giving {
    /// Those that have passed their probes and wait for trials. They have nothing to lose, so they go first.
    Untried,
    Proven,
}

impl Giving {
    /// The number of which a debt is a share.
    pub(crate) fn measure(self) -> Measure {
        match self {
            Self::Untried => PROBED,
            Self::Proven => PROVEN,
        }
    }
}

/// The cells that this one owes peers, each with the share of its peers that it owes them. Every
/// cell above the mean divides its excess among those below, in proportion to what they lack.
pub(super) fn debts(map: &ServiceMap, giving: Giving) -> Vec<(&ServingCell, f32)> {
    let family = map.family(map.vocabulary);
    let Some(&own) = family.iter().find(|cell| cell.id == map.own.cell) else { return Vec::new() };
    let owed = |taker: &ServingCell, measure: Measure| {
        let mean = level(&family, measure);
        let lack = |cell: &ServingCell| mean * cell.demand - cell.total(measure);
        let is_near = with_room(taker).any(|anchor| is_near(map, anchor));
        let short_below = if is_near { SHORT_BELOW } else { SHORT_AND_FAR_BELOW };
        let is_short = level(&[taker], measure) < short_below * level(&[own], measure);
        let all_lack: f32 = family.iter().map(|cell| lack(cell).max(0.0)).sum();
        if is_short && lack(taker) > 0.0 { -lack(own) * lack(taker) / all_lack } else { 0.0 }
    };
    let takers = family.iter().filter(|cell| with_room(cell).next().is_some());
    let debts = takers.filter_map(|&taker| {
        let power = owed(taker, PROBED).min(owed(taker, giving.measure()));
        (power > 0.0).then(|| (taker, power / own.total(giving.measure())))
    });
    debts.collect()
}

pub(super) fn creditor(map: &ServiceMap, giving: Giving, random: &mut SmallRng) -> Option<Address> {
    let &(cell, _) = debts(map, giving).choose_weighted(random, |&(_, share)| share).ok()?;
    let near = with_room(cell).filter(|anchor| is_near(map, anchor)).choose(random);
    near.or_else(|| with_room(cell).choose(random)).map(|anchor| anchor.port.address.clone())
}

fn with_room(cell: &ServingCell) -> impl Iterator<Item = &OpenAnchor> {
    cell.anchors.iter().filter(|anchor| !anchor.figures.is_full)
}

fn is_near(map: &ServiceMap, anchor: &OpenAnchor) -> bool {
    !anchor.port.site.is_apart_from(&map.site)
}

/// How many peers an anchor may give away now.
#[derive(Default)]
pub(crate) struct Allowance(pub(crate) f32);

impl Allowance {
    /// It never exceeds the number that is `owed`. So a peer that would tip the balance the other way
    /// stays, and none is sent back and forth.
    pub(crate) fn accrue(&mut self, owed: f32, elapsed: Duration) {
        self.0 = owed.min(self.0 + owed * elapsed.div_duration_f32(PAID_WITHIN));
    }
}
