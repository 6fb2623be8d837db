//! Fetches and converts a model, and prints the file that the CPU backend's examples take.
//!
//! `cargo run --release -p draftmesh-hub --example convert MODEL [COPY.gguf]`
//!
//! With a second argument, it also writes the model's smaller copy there. Set `BITS` to 4 for weights of 4 bits.

use std::error::Error;

use draftmesh_hub::{Rounding, Settings};

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args_os().skip(1);
    let model = arguments.next().ok_or("give a model's name or folder")?;
    let rounding = match std::env::var("BITS").as_deref() {
        Ok("4") => Rounding::FourBits,
        Ok("8") | Err(_) => Rounding::EightBits,
        Ok(_) => return Err("set BITS to 8 or 4".into()),
    };
    let settings = Settings { rounding: Some(rounding), ..Settings::from_env() };
    let file = draftmesh_hub::resolve(model.as_ref(), &settings)?;
    println!("{}", file.display());
    if let Some(copy) = arguments.next()
        && !draftmesh_hub::smaller_copy(&file, copy.as_ref())?
    {
        return Err("a copy would not be much smaller".into());
    }
    Ok(())
}
