//! Prints what each file that is named would give as a document, and how long that took.
//!
//! ```sh
//! cargo run --release -p draftmesh-retrieval --example extract -- hours.pdf
//! ```

use std::error::Error;
use std::time::Instant;

use draftmesh_retrieval::{ExtractionService, Extractor, Format};

fn main() -> Result<(), Box<dyn Error>> {
    sandbox::init(&[sandbox::Entry::of::<ExtractionService>()]);
    for name in std::env::args().skip(1) {
        let (file, began) = (std::fs::read(&name)?, Instant::now());
        let extracted = Extractor::default().extract(Format::of(&name)?, file.into())?;
        print!("{}", extracted.text);
        extracted.notes.iter().for_each(|note| eprintln!("{note}"));
        eprintln!("{name} took {:.2?}", began.elapsed());
    }
    Ok(())
}
