//! Builds the pages' libraries and languages into the gateway.
//!
//! The libraries come from npm, at the versions and digests in `pages/package-lock.json`. Where
//! there is no npm the gateway still builds, and its pages do without Markdown, PDFs and charts.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

/// For each library file, the name under which it is served and its path in its npm package.
const LIBRARIES: [(&str, &str); 6] = [
    ("marked.js", "marked/lib/marked.esm.js"),
    ("dompurify.js", "dompurify/dist/purify.es.mjs"),
    // The legacy build also runs in browsers that are a few years old.
    ("pdf.js", "pdfjs-dist/legacy/build/pdf.min.mjs"),
    ("pdf.worker.js", "pdfjs-dist/legacy/build/pdf.worker.min.mjs"),
    ("uplot.js", "uplot/dist/uPlot.esm.js"),
    ("uplot.css", "uplot/dist/uPlot.min.css"),
];

fn main() -> io::Result<()> {
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets it"));
    let installed = install(&out);
    if let Err(error) = &installed {
        println!(
            "cargo::warning=no Markdown, PDFs or charts in the pages: `npm ci` failed: {error}"
        );
        println!("cargo::warning=install npm, and build again with NPM set to its path");
        println!("cargo::rerun-if-env-changed=NPM");
    }
    for (name, path) in LIBRARIES {
        let text = if installed.is_ok() {
            fs::read(out.join("node_modules").join(path))?
        } else {
            Vec::new()
        };
        fs::write(out.join(name), text)?;
    }
    let maps = if installed.is_ok() { keep_character_maps(&out)? } else { String::new() };
    fs::write(out.join("cmaps.rs"), format!("&[{maps}]"))?;
    // The packages take 40 MB, of which nothing more is needed.
    fs::remove_dir_all(out.join("node_modules")).ok();

    println!("cargo::rerun-if-changed=pages/languages");
    let mut languages = Vec::new();
    for entry in fs::read_dir("pages/languages")? {
        let path = entry?.path();
        let code = path.file_stem().unwrap_or_default().display();
        languages.push(format!("\"{code}\": {}", fs::read_to_string(&path)?));
    }
    languages.sort();
    fs::write(out.join("languages.json"), format!("{{{}}}", languages.join(",")))
}

/// Moves pdf.js's character maps and their licence out of its package, and lists them as Rust code.
fn keep_character_maps(out: &Path) -> io::Result<String> {
    let mut listed = Vec::new();
    for entry in fs::read_dir(out.join("node_modules/pdfjs-dist/cmaps"))? {
        let entry = entry?;
        let name = entry.file_name();
        fs::rename(entry.path(), out.join(&name))?;
        listed.push(format!("({name:?}, include_bytes!({name:?})),"));
    }
    listed.sort();
    Ok(listed.concat())
}

fn install(out: &Path) -> io::Result<()> {
    for file in ["package.json", "package-lock.json"] {
        println!("cargo::rerun-if-changed=pages/{file}");
        fs::copy(Path::new("pages").join(file), out.join(file))?;
    }
    let mut npm = Command::new(env::var_os("NPM").unwrap_or("npm".into()));
    let flags = ["--ignore-scripts", "--omit=optional", "--prefer-offline", "--no-audit"];
    let output = npm.arg("ci").args(flags).current_dir(out).output()?;
    let said = String::from_utf8_lossy(&output.stderr).replace('\n', " ");
    output.status.success().then_some(()).ok_or(io::Error::other(said))
}
