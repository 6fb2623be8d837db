//! Prints the very requests of `draftmesh bench --seed SEED`, as an input file for aiperf, so that
//! the two can be compared. See journal/outside-tools.md.
//!
//! Usage: aiperf_input SEED COUNT

use anyhow::Context;
use draftmesh_lab::workload::Workload;
use serde_json::json;
use stand_in::Weights;

fn main() -> anyhow::Result<()> {
    let number = |place| -> anyhow::Result<u64> {
        Ok(std::env::args().nth(place).context("usage: aiperf_input SEED COUNT")?.parse()?)
    };
    let workload = Workload::new(Weights::built_in(), number(1)?);
    for chat in 0..number(2)? {
        // aiperf lays `extra` over the body that it makes from `text`.
        println!(
            "{}",
            json!({"text": format!("chat {chat}"), "extra": workload.request(chat).body()})
        );
    }
    Ok(())
}
