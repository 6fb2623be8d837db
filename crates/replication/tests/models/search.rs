//! The exhaustive search, and the two things that a test may expect of it.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Model};

pub(crate) const SAFE: &str =
    "no ballot wins twice, and every leader has all that earlier ones commit";

/// A model that several threads can search, and whose failures can be printed.
pub(crate) trait Searchable:
    Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
    + Send
    + Sync
    + 'static
{
}

fn search<Rule: Searchable>(rule: Rule) -> impl Checker<Rule> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    rule.checker().threads(threads).spawn_bfs().join()
}

pub(crate) fn is_safe(rule: impl Searchable) {
    let checked = search(rule);
    println!("{} states", checked.unique_state_count());
    checked.assert_properties();
}

pub(crate) fn is_caught(rule: impl Searchable) {
    let events = search(rule).assert_any_discovery(SAFE).into_actions();
    println!("{} events: {events:?}", events.len());
}
