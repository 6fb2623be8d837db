//! The files that the pages of release 0.2.0 fetch from `/assets/`.
//!
//! Those pages load each script and style sheet by itself. Behind a load balancer, a page from a
//! gateway of 0.2.0 asks this gateway for some of them, and must get exactly what its own would send.
//! This module and `pages/0.2.0` can go once no release has to run beside 0.2.0.

use super::files::{self, File, files_in};

/// The files that have changed since 0.2.0, as they were.
const SUPERSEDED: &[File] = files_in!["pages/0.2.0":
    "dom.js",
    "chat/chat.js",
    "chat/conversation.js",
    "chat/eraser.js",
    "chat/service.js",
    "chat/settings.js",
    "chat/turns.js",
    "dashboard/api.js",
    "dashboard/keys.js",
    "dashboard/page.js",
    "dashboard/terminals.js",
    "dashboard/usage.js"
];

const UNCHANGED: &[&str] = &[
    "base.css",
    "chat/chat.css",
    "chat/clipboard.js",
    "chat/idle.js",
    "chat/markdown.js",
    "chat/status.js",
    "chat/storage.js",
    "dashboard/cells.js",
    "dashboard/charts.js",
    "dashboard/dashboard.css",
    "dashboard/dashboard.js",
    "dashboard/format.js",
    "dashboard/nodes.js",
];

pub(super) fn assets() -> impl Iterator<Item = File> {
    let unchanged = UNCHANGED.iter().map(|&name| (name, files::text(name)));
    SUPERSEDED.iter().copied().chain(unchanged).chain(files::LIBRARIES.iter().copied())
}
