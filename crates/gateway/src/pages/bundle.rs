//! Joins a page's modules into one script. A bundler from npm would make npm a need of every build.
//!
//! Each module becomes a function whose result is its exports, kept in `globalThis.modules` under its
//! path. Our modules may use `import { a } from`, `import * as a from`, `import "path"`, and `export`
//! before `const`, `function` or `class`, and no cycle. Anything else panics, and so fails the tests.

use std::fmt::Write;

use super::files;

/// The script that runs the module `entry` after all that it imports.
pub(super) fn bundle(entry: &str) -> String {
    let mut bundle = Bundle { script: "globalThis.modules = {};\n".into(), ..Bundle::default() };
    bundle.add(entry);
    bundle.script
}

#[derive(Default)]
struct Bundle {
    script: String,
    begun: Vec<String>,
    finished: Vec<String>,
}

/// A module's code without `import` or `export`, and its exports as the fields of an object.
struct Module {
    code: String,
    exports: Vec<String>,
}

impl Bundle {
    fn add(&mut self, path: &str) {
        if self.finished.iter().any(|it| it == path) {
            return;
        }
        assert!(!self.begun.iter().any(|it| it == path), "{path} imports itself");
        self.begun.push(path.into());
        let text = files::text(path);
        let Module { code, exports } = if path.ends_with(".json") {
            Module { code: String::new(), exports: vec![format!("default: {text}")] }
        } else if files::find(files::LIBRARIES, path).is_some() {
            library(text)
        } else {
            self.ours(path, text)
        };
        let body = format!("{code}\nreturn {{ {} }};", exports.join(", "));
        writeln!(
            self.script,
            "globalThis.modules[{path:?}] = await (async () => {{\n{body}\n}})();"
        )
        .expect("a string has room");
        self.finished.push(path.into());
    }

    /// Reads one of our modules. Prettier has put each `import` and `export` at the start of a line.
    fn ours(&mut self, path: &str, text: &str) -> Module {
        let mut module = Module { code: String::new(), exports: Vec::new() };
        let mut lines = text.lines();
        while let Some(line) = lines.next() {
            if let Some(rest) = line.strip_prefix("import ") {
                let mut statement = rest.to_owned();
                while !statement.ends_with(';') {
                    statement += lines.next().expect("an import ends");
                }
                module.code += &self.import(path, &statement);
            } else if let Some(declaration) = line.strip_prefix("export ") {
                module.exports.push(declared_names(declaration).into());
                module.code += declaration;
            } else {
                module.code += line;
            }
            module.code.push('\n');
        }
        module
    }

    /// Adds the module that `importer` names in `statement`, and returns the code that binds its exports.
    fn import(&mut self, importer: &str, statement: &str) -> String {
        let mut parts = statement.split('"');
        let bindings = parts.next().unwrap_or_default().trim_end_matches(" from ");
        let path = resolve(importer, parts.next().expect("an import has a path"));
        self.add(&path);
        let pattern = match bindings.strip_prefix("* as ") {
            Some(name) => name.to_owned(),
            None if bindings.starts_with('{') => bindings.replace(" as ", ": "),
            None if bindings.is_empty() => return String::new(),
            None => panic!("{importer} cannot `import {statement}`"),
        };
        format!("const {pattern} = globalThis.modules[{path:?}];")
    }
}

/// Reads a library, which imports nothing and ends with one `export { local as public, ... }`.
fn library(text: &str) -> Module {
    let Some((code, list)) = text.rsplit_once("export") else {
        return Module { code: text.into(), exports: Vec::new() };
    };
    let list = list.trim_start().strip_prefix('{').and_then(|it| it.split_once('}'));
    let field = |item: &str| match item.trim().split_once(" as ") {
        Some((local, public)) => format!("{public}: {local}"),
        None => item.into(),
    };
    let exports = list.expect("a library ends with its exports").0.split(',').map(field).collect();
    Module { code: code.into(), exports }
}

/// The name that a declaration binds, or the list of names in `const [a, b] = ...`.
fn declared_names(declaration: &str) -> &str {
    let keywords = ["const ", "class ", "function ", "function* "];
    let plain = declaration.trim_start_matches("async ");
    let rest = keywords.iter().find_map(|keyword| plain.strip_prefix(keyword));
    let names = rest.and_then(|rest| match rest.strip_prefix('[') {
        Some(list) => list.split_once(']'),
        None => rest.split_once([' ', '(']).filter(|it| it.0 != "{"),
    });
    names.unwrap_or_else(|| panic!("a module cannot `export {declaration}`")).0
}

fn resolve(importer: &str, relative: &str) -> String {
    let mut path: Vec<_> = importer.split('/').collect();
    path.pop();
    for part in relative.split('/') {
        match part {
            "." => {}
            ".." => path.truncate(path.len() - 1),
            name => path.push(name),
        }
    }
    path.join("/")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_library_keeps_its_code_and_exports_under_its_public_names() {
        let module = library("/* export it */var a,b;export{a as default,b};\n//# a map");
        assert_eq!(module.code, "/* export it */var a,b;");
        assert_eq!(module.exports, ["default: a", "b"]);
    }

    #[test]
    fn a_library_that_npm_did_not_install_exports_nothing() {
        assert!(library("").exports.is_empty());
    }

    #[test]
    fn a_variable_is_not_exported_since_importers_would_miss_its_changes() {
        assert!(std::panic::catch_unwind(|| declared_names("let count = 0;")).is_err());
    }
}
