//! A page as one response, with its scripts and style sheets inside it.
//!
//! A load balancer can give each of a browser's requests to another gateway, and during an upgrade
//! those are of two releases. A page that fetches no code cannot mix their files, or lack one.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use ring::digest::{SHA256, digest};

use super::bundle::bundle;
use super::files;

pub(super) struct Document {
    pub(super) html: String,
    /// The page's content security policy. It allows only the page's own scripts and styles, by their
    /// digests, and nothing from another origin. With `trusted-types`, the browser lets only DOMPurify
    /// turn a string into markup, and lets the page start no worker but its reader of PDFs.
    pub(super) policy: String,
}

impl Document {
    /// Reads the HTML file `name`, and replaces each line that links to a script or a style sheet.
    pub(super) fn assemble(name: &str) -> Self {
        let [mut html, mut scripts, mut styles] = [const { String::new() }; 3];
        for line in files::text(name).lines() {
            let path_after = |start| line.trim_start().strip_prefix(start)?.split('"').next();
            if let Some(path) = path_after(r#"<script type="module" src=""#) {
                let script = inline(&escape(&bundle(path)), &mut scripts);
                html += &format!("<script type=\"module\">{script}</script>");
            } else if let Some(path) = path_after(r#"<link rel="stylesheet" href=""#) {
                html += &format!("<style>{}</style>", inline(files::text(path), &mut styles));
            } else {
                html += line;
            }
            html.push('\n');
        }
        let policy = format!(
            "default-src 'none'; script-src{scripts}; style-src{styles}; img-src 'self'; \
             connect-src 'self'; worker-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
             require-trusted-types-for 'script'; trusted-types dompurify pdf-reader"
        );
        Self { html, policy }
    }
}

/// Returns `text` as a browser will read it from HTML, and adds its digest to a policy's `sources`.
fn inline(text: &str, sources: &mut String) -> String {
    let text = text.replace("\r\n", "\n");
    let hash = BASE64_STANDARD.encode(digest(&SHA256, text.as_bytes()));
    *sources += &format!(" 'sha256-{hash}'");
    text
}

/// Hides the two sequences that HTML's parser acts on within a script. They can occur only in strings,
/// regular expressions and comments, where these spellings mean the same.
fn escape(script: &str) -> String {
    script.replace("<!--", r"<!-\x2d").replace("</script", r"<\/script")
}
