//! Fetches and converts a model, and prints the file that the CPU backend's examples take.
//!
//! `cargo run --release -p draftmesh-hub --example convert MODEL`

use std::error::Error;

use draftmesh_hub::Settings;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args_os().skip(1);
    let model = arguments.next().ok_or("give a model's name or folder")?;
    let file = draftmesh_hub::resolve(model.as_ref(), &Settings::from_env())?;
    println!("{}", file.display());
    Ok(())
}
