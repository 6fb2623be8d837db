//! The pages' files, built into the binary.

/// A file's path under `pages/`, and its text.
pub(super) type File = (&'static str, &'static str);

macro_rules! ours {
    ($($name:literal),*) => { &[$(($name, include_str!(concat!("../../pages/", $name)))),*] };
}

/// Includes files that `build.rs` has put in the build's output folder.
macro_rules! built {
    ($($name:literal),*) => { &[$(($name, include_str!(concat!(env!("OUT_DIR"), "/", $name)))),*] };
}

const OURS: &[File] = ours![
    "base.css",
    "dom.js",
    "icon.svg",
    "chat/attachment.js",
    "chat/chat.css",
    "chat/chat.html",
    "chat/chat.js",
    "chat/clipboard.js",
    "chat/conversation.js",
    "chat/decisions.js",
    "chat/eraser.js",
    "chat/files.js",
    "chat/history.js",
    "chat/idle.js",
    "chat/markdown.js",
    "chat/pdf-lines.js",
    "chat/pdf-reader.js",
    "chat/privacy.js",
    "chat/service.js",
    "chat/settings.js",
    "chat/sources.js",
    "chat/status.js",
    "chat/storage.js",
    "chat/streams.js",
    "chat/turns.js",
    "dashboard/api.js",
    "dashboard/cells.js",
    "dashboard/charts.js",
    "dashboard/dashboard.css",
    "dashboard/dashboard.html",
    "dashboard/dashboard.js",
    "dashboard/documents.js",
    "dashboard/format.js",
    "dashboard/keys.js",
    "dashboard/nodes.js",
    "dashboard/page.js",
    "dashboard/terminals.js",
    "dashboard/translations.js",
    "dashboard/usage.js"
];

/// These are empty in a gateway that was built without npm.
pub(super) const LIBRARIES: &[File] =
    built!["marked.js", "dompurify.js", "pdf.js", "pdf.worker.js", "uplot.js", "uplot.css"];

/// The tables by which pdf.js reads some Chinese, Japanese and Korean texts, with their files' names.
pub(super) const CHARACTER_MAPS: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/cmaps.rs"));

pub(super) const LANGUAGES: File =
    ("languages.json", include_str!(concat!(env!("OUT_DIR"), "/languages.json")));

pub(super) fn find(files: &[File], name: &str) -> Option<&'static str> {
    files.iter().find(|file| file.0 == name).map(|file| file.1)
}

pub(super) fn text(name: &str) -> &'static str {
    let found = [OURS, LIBRARIES, &[LANGUAGES]].iter().find_map(|files| find(files, name));
    found.unwrap_or_else(|| panic!("a page needs {name}, which is not built in"))
}
