//! Settings from a file and from the environment. Flags on the command line override both.
//!
//! `retention = "5m"` under `[anchor]`, `DRAFTMESH_ANCHOR_RETENTION=5m` and `anchor --retention 5m` all say
//! the same. The first two are turned into the third before it is parsed, so a subcommand knows
//! only of flags, and every flag is a setting.

use std::collections::BTreeMap;
use std::env;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::parser::ValueSource;
use clap::{Arg, Command};
use toml::{Spanned, Value};

type Tables = BTreeMap<String, BTreeMap<String, Spanned<Value>>>;

/// Where `draftmesh init` puts the file.
const INSTALLED: &str = "/etc/draftmesh/draftmesh.toml";
/// The commands that an operator types on a server, each with a second table of the settings file.
/// They read [`INSTALLED`] if no other file is named, and take from the second table any setting
/// that their own leaves out.
const OPERATORS_COMMANDS: [(&str, &str); 11] = [
    ("anchors", "anchors"),
    ("backup", "anchors"),
    ("cells", "anchors"),
    ("doctor", "anchor"),
    ("documents", "status"),
    ("draft-model", "anchors"),
    ("model", "anchors"),
    ("secrets", "anchors"),
    ("status", "status"),
    ("terminals", "status"),
    ("usage", "status"),
];

/// The flags that default to a setting of another name, each with that setting's table and name.
const BORROWED: [(&str, &str, &str); 5] = [
    ("anchor-metrics", "anchor", "metrics-listen"),
    ("configured-url", "status", "url"),
    ("gateway-metrics", "gateway", "metrics-listen"),
    ("on-directory", "anchor", "directory"),
    ("on-witness", "anchor", "witness"),
];

/// The settings that an earlier release had, each with its table and the reason why it has gone.
const REMOVED: [(&str, &str, &str); 1] = [("anchor", "grace", "every reply now runs to its end")];

/// The flag that names the file.
pub(crate) fn flag() -> Arg {
    Arg::new("config")
        .long("config")
        .env("DRAFTMESH_CONFIG")
        .global(true)
        .value_name("FILE")
        .value_parser(clap::value_parser!(PathBuf))
        .help("A TOML file of flags, in a table for each command. DRAFTMESH_<COMMAND>_<FLAG> overrides it")
}

/// The command line, with whatever it left to the environment and the file.
pub(crate) struct Config {
    pub(crate) arguments: Vec<OsString>,
    /// For each flag that was not typed, where it came from.
    origins: BTreeMap<String, String>,
}

impl Config {
    /// Completes this process's arguments to `program`.
    pub(crate) fn gather(program: &Command) -> Result<Self> {
        let mut config = Self { arguments: env::args_os().collect(), origins: BTreeMap::new() };
        // Ignore errors in the arguments here. They are reported when the completed arguments are
        // parsed.
        let Ok(typed) = program.clone().ignore_errors(true).try_get_matches() else {
            return Ok(config);
        };
        let Some(role) = typed.subcommand_name().or(own_table(program)) else { return Ok(config) };
        let (mut command, mut typed) = (program, &typed);
        let mut inherited = Vec::new();
        while let Some((name, inner)) = typed.subcommand()
            && let Some(subcommand) = command.find_subcommand(name)
        {
            inherited.extend(command.get_arguments().filter(|flag| flag.is_global_set()));
            (command, typed) = (subcommand, inner);
        }
        let path = typed.try_get_one::<PathBuf>("config").ok().flatten();
        let shared = OPERATORS_COMMANDS.iter().find(|it| it.0 == role).map(|it| it.1);
        let installed = Some(Path::new(INSTALLED)).filter(|path| shared.is_some() && path.exists());
        let file = path
            .map(PathBuf::as_path)
            .or(installed)
            .map(|path| File::read(path, program))
            .transpose()?;

        let (mut given, mut open) = (Vec::new(), Vec::new());
        let is_typed = |flag: &&Arg| {
            typed.value_source(flag.get_id().as_str()) == Some(ValueSource::CommandLine)
        };
        for flag in command.get_arguments().chain(inherited) {
            if command.get_arguments().filter(is_typed).any(|other| are_one_setting(flag, other)) {
                continue;
            }
            let Some(name) = flag.get_long() else { continue };
            let variable = format!("DRAFTMESH_{role}_{name}").to_uppercase().replace('-', "_");
            match (typed.value_source(flag.get_id().as_str()), env::var(&variable)) {
                (Some(ValueSource::CommandLine), _) => {}
                (_, Ok(value)) => config.add(flag, name, &Value::String(value), variable)?,
                (Some(ValueSource::EnvVariable), _) => {
                    let own = flag.get_env().unwrap_or_default().display().to_string();
                    config.origins.insert(format!("--{name}"), own);
                }
                _ => {
                    open.push((flag, name));
                    continue;
                }
            }
            given.push(flag);
        }
        for (flag, name) in open {
            // Skip a setting that conflicts with one of higher priority. For example, one machine
            // may give --join although the shared file has --anchors.
            if !given.iter().any(|other| conflict(command, flag, other))
                && let Some(file) = &file
                && let Some((value, origin)) = file
                    .get(role, name)
                    .or_else(|| file.get(shared?, name))
                    .or_else(|| file.borrowed_by(name))
            {
                config.add(flag, name, value, origin)?;
            }
        }
        Ok(config)
    }

    fn add(&mut self, flag: &Arg, name: &str, value: &Value, origin: String) -> Result<()> {
        let values = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
        for value in values {
            let text = match value {
                Value::String(text) => text.clone(),
                other => serde_json::to_string(other)?,
            };
            match text.as_str() {
                _ if flag.get_action().takes_values() => {
                    self.arguments.push(format!("--{name}={text}").into());
                }
                "true" => self.arguments.push(format!("--{name}").into()),
                "false" => {}
                _ => bail!("{origin} is a switch: set it to true or false"),
            }
        }
        self.origins.insert(format!("--{name}"), origin);
        Ok(())
    }

    /// Says where the flags that `message` names were set, unless they were typed.
    pub(crate) fn explain(&self, message: &str) -> String {
        // Ignore the usage line, which lists flags that are not at fault.
        let fault = message.split("Usage:").next().unwrap_or_default();
        let words: Vec<_> = fault.split(|c: char| !c.is_alphanumeric() && c != '-').collect();
        let named = self.origins.iter().filter(|(flag, _)| words.contains(&flag.as_str()));
        named.map(|(flag, origin)| format!("note: {flag} is set by {origin}\n")).collect()
    }
}

struct File {
    path: PathBuf,
    text: String,
    tables: Tables,
}

impl File {
    /// Checks the names in every table, so that a typo shows on the first machine to read it.
    fn read(path: &Path, program: &Command) -> Result<Self> {
        let text = text_file::read(path).with_context(|| {
            format!("cannot read {}; check --config or DRAFTMESH_CONFIG", path.display())
        })?;
        let tables = toml::from_str(&text).with_context(|| {
            format!("{} must be TOML, with each setting in a table such as [peer]", path.display())
        })?;
        let file = Self { path: path.into(), text, tables };
        for (role, settings) in &file.tables {
            let own = Some(program).filter(|_| own_table(program) == Some(role));
            let Some(command) = own.or(program.find_subcommand(role)) else {
                // Check the table's name only in `draftmesh` itself, since the other programs do
                // not know every command.
                if program.get_name() != "draftmesh" {
                    continue;
                }
                let hint = hint(role, program.get_subcommands().map(Command::get_name), "");
                bail!("[{role}] in {} is not a command; {hint}", path.display());
            };
            let known = flag_names(command);
            // A command with no flags here belongs to another program, which checks its table.
            if !known.is_empty()
                && let Some((name, value)) =
                    settings.iter().find(|(name, _)| !known.contains(&&***name))
            {
                if let Some((.., reason)) = REMOVED.iter().find(|it| (it.0, it.1) == (role, name)) {
                    let setting = file.origin(role, name, value);
                    bail!("{setting} has been removed, since {reason}; delete that line");
                }
                let hint = hint(name, known.into_iter(), &format!("{role} "));
                bail!("{} is not a setting; {hint}", file.origin(role, name, value));
            }
        }
        Ok(file)
    }

    fn get(&self, role: &str, name: &str) -> Option<(&Value, String)> {
        let value = self.tables.get(role)?.get(name)?;
        Some((value.get_ref(), self.origin(role, name, value)))
    }

    fn borrowed_by(&self, flag: &str) -> Option<(&Value, String)> {
        let (_, table, name) = BORROWED.iter().find(|it| it.0 == flag)?;
        self.get(table, name)
    }

    fn origin(&self, role: &str, name: &str, value: &Spanned<Value>) -> String {
        let line = self.text[..value.span().start].matches('\n').count() + 1;
        format!("`{name}` under [{role}] at {}:{line}", self.path.display())
    }
}

/// The table of a program whose flags need no subcommand.
fn own_table(program: &Command) -> Option<&str> {
    (program.get_name() == "draftmesh-peer").then_some("peer")
}

fn conflict(command: &Command, one: &Arg, other: &Arg) -> bool {
    let excludes = |one, other| command.get_arg_conflicts_with(one).contains(&other);
    excludes(one, other) || excludes(other, one) || are_one_setting(one, other)
}

/// A secret can be given as `--NAME` or as `--NAME-file`, and either overrides the other.
fn are_one_setting(one: &Arg, other: &Arg) -> bool {
    let is_file_of = |file: &str, secret| file.strip_suffix("-file") == Some(secret);
    let names = one.get_long().zip(other.get_long());
    names.is_some_and(|(one, other)| is_file_of(one, other) || is_file_of(other, one))
}

fn flag_names(command: &Command) -> Vec<&str> {
    let own = command.get_arguments().filter_map(Arg::get_long);
    own.chain(command.get_subcommands().flat_map(flag_names)).collect()
}

fn hint<'a>(wrong: &str, mut known: impl Iterator<Item = &'a str>, command: &str) -> String {
    match known.find(|name| strsim::damerau_levenshtein(wrong, name) <= 2) {
        Some(name) => format!("did you mean `{name}`?"),
        None => format!("`draftmesh {command}--help` lists them"),
    }
}
