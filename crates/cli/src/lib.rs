//! Settings, logging, signals and the choice of model, for all three programs.

mod config;
pub mod context;
pub mod defaults;
pub mod drafters;
pub mod log;
pub mod memory;
pub mod models;
pub mod scraping;
pub mod shared_memory;
pub mod stop;

use std::backtrace::{Backtrace, BacktraceStatus};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Parser;
use sandbox::Entry;

use crate::config::Config;

/// The exit code for settings that cannot be read, which is the one that clap uses. It tells a
/// supervisor that restarting will not help.
const MISUSE: u8 = 2;

/// The work of unknown cost that a peer runs in child processes. It renders no chats, and leaving
/// that service out keeps Jinja out of its program.
pub const PEER_SERVICES: &[Entry] = &[Entry::of::<grammar::GrammarService>()];
/// The work of unknown cost that a program which loads a target model runs in child processes:
/// grammars and chat templates.
pub const SERVER_SERVICES: &[Entry] =
    &[Entry::of::<grammar::GrammarService>(), Entry::of::<chat_template::Renderer>()];

/// Parses the flags, the environment and the config file, calls `run`, and reports its error.
/// `services` are those that the program runs in the sandbox.
/// `--version` prints the release, followed by `build`.
pub fn main<Flags: Parser>(
    build: &str,
    services: &[Entry],
    run: impl FnOnce(Flags) -> Result<()>,
) -> ExitCode {
    sandbox::init(services);
    let version: &str = format!("{} ({build})", env!("CARGO_PKG_VERSION")).leak();
    let program = Flags::command().version(version).arg(config::flag());
    let config = match Config::gather(&program) {
        Ok(config) => config,
        Err(error) => {
            eprintln!("error: {error:#}");
            return MISUSE.into();
        }
    };
    log::start();
    abort_on_panic();
    raise_file_limit();
    let matches = program.try_get_matches_from(&config.arguments);
    let flags = matches.and_then(|matches| Flags::from_arg_matches(&matches));
    let (message, code) = match flags.map(run) {
        Ok(Ok(())) => {
            log::flush();
            return ExitCode::SUCCESS;
        }
        Ok(Err(error)) => (format!("error: {error:#}\n"), ExitCode::FAILURE),
        Err(help) if !help.use_stderr() => help.exit(),
        Err(error) => (error.to_string(), MISUSE.into()),
    };
    log::end_with(format!("{message}{}", config.explain(&message)));
    code
}

/// The path of another of the three programs. They are installed in one folder.
pub fn sibling(name: &str) -> Result<PathBuf> {
    let path = std::env::current_exe()?.with_file_name(name);
    ensure!(
        path.exists(),
        "this command needs {}, which is not installed; install the {name} package, or run \
         `cargo build --release`",
        path.display()
    );
    Ok(path)
}

/// Lets this process and its children open as many sockets as the system allows. The usual
/// starting limit, 1,024, is less than an anchor or a fleet needs.
pub fn raise_file_limit() {
    #[cfg(unix)]
    {
        use nix::sys::resource::{Resource, getrlimit, setrlimit};
        if let Ok((soft, hard)) = getrlimit(Resource::RLIMIT_NOFILE) {
            // Errors are ignored. Some systems report an infinite hard limit, and then refuse to
            // set it.
            let _ = setrlimit(Resource::RLIMIT_NOFILE, hard, hard)
                .or_else(|_| setrlimit(Resource::RLIMIT_NOFILE, soft.max(10_240), hard));
        }
    }
}

/// Makes a panic in any task or thread stop the whole process, since it means that an invariant is
/// broken.
fn abort_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        let mut reason = format!("thread '{}' {panic}\n", thread.name().unwrap_or("<unnamed>"));
        if backtrace.status() == BacktraceStatus::Captured {
            reason += &backtrace.to_string();
        }
        log::end_with(reason);
        std::process::abort();
    }));
}
