//! Finds the sandboxed workers of a real anchor.

use std::fs;

use nix::unistd::Pid;

fn children(process: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let lists = threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok());
    let ids: String = lists.collect();
    ids.split_whitespace().map(|id| Pid::from_raw(id.parse().unwrap())).collect()
}

/// The workers of `service` under the process `anchor`. They are forked from a child of it.
pub(crate) fn workers_of(anchor: u32, service: &str) -> Vec<Pid> {
    let workers = children(Pid::from_raw(anchor as i32)).into_iter().flat_map(children);
    let command = |id: &Pid| fs::read_to_string(format!("/proc/{id}/cmdline")).unwrap_or_default();
    workers.filter(|id| command(id).contains(service)).collect()
}
