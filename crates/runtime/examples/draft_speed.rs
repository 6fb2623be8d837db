//! Times a draft model as a peer uses it.
//!
//! `draft_speed MODEL.gguf THREADS INSTRUCTIONS`

use std::num::NonZero;
use std::time::Instant;

use draftmesh_runtime::{CpuDraft, Hardware, InstructionSet};
use model::{DraftModel, Sampling, Token};

const CONTEXT_TOKENS: usize = 192;
const STEPS: usize = 9;
const SAMPLING: Sampling =
    Sampling { key: 1, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None };

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [file, threads, name] = &arguments[..] else {
        return Err("usage: draft_speed MODEL.gguf THREADS INSTRUCTIONS".into());
    };
    let threads: NonZero<u16> = threads.parse()?;
    let instructions = InstructionSet::available().into_iter().find(|set| set.name() == name);
    let instructions = instructions.ok_or("this machine lacks those instructions")?;
    let mut model = CpuDraft::load(file.as_ref(), Hardware { threads, instructions })?;
    for chunk in [12, 32, 96] {
        println!("prefill in chunks of {chunk}: {:.0} tokens/s", prefill_rate(&mut model, chunk));
    }
    for leaves in [1, 2, 4, 8] {
        println!("a step at {leaves} leaves: {:.1} ms", step_ms(&mut model, leaves));
    }
    Ok(())
}

fn prefill_rate(model: &mut CpuDraft, chunk: usize) -> f64 {
    let text = Vec::from_iter((0..CONTEXT_TOKENS as u32).map(Token));
    let began = Instant::now();
    for (index, tokens) in text.chunks(chunk).enumerate() {
        model.prefill(index * chunk, tokens);
    }
    CONTEXT_TOKENS as f64 / began.elapsed().as_secs_f64()
}

/// The median time of a step that extends each of `leaves` chains by one token.
fn step_ms(model: &mut CpuDraft, leaves: u32) -> f64 {
    let mut times = Vec::from_iter((1..=STEPS).map(|depth| {
        let paths = Vec::from_iter((0..leaves).map(|leaf| vec![Token(leaf); depth]));
        let began = Instant::now();
        model.draft(&paths, &mut SAMPLING.into());
        began.elapsed()
    }));
    times.sort();
    times[STEPS / 2].as_secs_f64() * 1e3
}
