//! Conversions of tiny random checkpoints, and downloads from a mock hub.

mod checkpoints;
mod downloads;
mod families;
mod folders;
mod mock;
mod tokenizers;

use std::num::NonZero;
use std::path::Path;
use std::time::Duration;

use cpu::{CpuTarget, Hardware};
use draftmesh_hub::Settings;

/// Settings with a cache of their own in `folder`, and no hub.
fn offline(folder: &Path) -> Settings {
    Settings {
        endpoint: String::new(),
        token: None,
        downloads: Some(folder.join("hub")),
        assets: Some(folder.join("assets")),
        is_offline: true,
        timeout: Duration::from_secs(120),
    }
}

fn load(file: &Path) -> CpuTarget {
    CpuTarget::load(file, &Default::default(), Hardware::new(NonZero::<u16>::MIN)).unwrap()
}
