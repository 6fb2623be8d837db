//! Fetches and converts a model, and prints the file that the CPU backend's examples take.
//!
//! `cargo run --release -p draftmesh-hub --example convert MODEL [COPY.gguf]`
//!
//! With a second argument, it also writes the model's smaller copy there.

use std::error::Error;

use draftmesh_hub::Settings;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args_os().skip(1);
    let model = arguments.next().ok_or("give a model's name or folder")?;
    let file = draftmesh_hub::resolve(model.as_ref(), &Settings::from_env())?;
    println!("{}", file.display());
    if let Some(copy) = arguments.next()
        && !draftmesh_hub::smaller_copy(&file, copy.as_ref())?
    {
        return Err("a copy would not be much smaller".into());
    }
    Ok(())
}
