//! Tests that run the real programs. They are one test program, because each such program takes half
//! a minute to compile and link.

// The backend's tests, whose random models are borrowed here, know it by its full name.

mod bench;
mod bootstrap;
mod browser;
mod chaos;
mod chat_template;
mod config;
mod costly_schemas;
mod damaged_model;
#[cfg(target_os = "linux")]
mod drafters;
mod embeddings;
mod failover;
#[cfg(target_os = "linux")]
mod hanging_up;
#[cfg(target_os = "linux")]
mod haproxy;
mod key_changes;
#[cfg(target_os = "linux")]
mod logs;
mod measuring;
mod membership;
mod model_names;
mod packages;
mod real_model;
mod runbooks;
mod sdk;
mod security;
#[cfg(target_os = "linux")]
mod servers;
mod terminals;
mod up;
mod version;
#[cfg(target_os = "linux")]
mod workers;

/// Some tests compute the expected reply in this process, under the limits that an anchor has.
#[ctor::ctor(unsafe)]
fn use_the_sandbox() {
    sandbox::init(cli::SERVER_SERVICES);
}
