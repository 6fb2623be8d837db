//! What passes cost, in ms: one token from each of several streams, and a prompt.
//!
//! `cargo run --release -p draftmesh-cpu --example passes MODEL.gguf THREADS [avx512|avx2|portable]`

use std::error::Error;
use std::time::Instant;

use draftmesh_cpu::{CpuTarget, Hardware, InstructionSet, Settings};
use model::{BlockId, Model, Segment, Token};

const STREAMS: [usize; 11] = [1, 2, 4, 8, 16, 32, 64, 96, 128, 192, 256];
const PROMPT_TOKENS: usize = 512;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, file, threads, set @ ..] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a model's file, and then a number of threads".into());
    };
    let is_wanted = |it: &InstructionSet| set.first().is_none_or(|name| name == it.name());
    let instructions = InstructionSet::available().into_iter().find(is_wanted);
    let instructions = instructions.ok_or("this machine lacks those instructions")?;
    let hardware = Hardware { threads: threads.parse()?, instructions };
    let settings = Settings { chat_template: Some(String::new()), ..Settings::default() };
    let mut model = CpuTarget::load(file.as_ref(), &settings, hardware)?;

    // All the streams continue the one prompt, each in a last block of its own.
    let shared = (PROMPT_TOKENS / model.block_tokens()) as u32;
    let segment = |stream: usize, cached: usize, tokens: usize, repeat: usize| Segment {
        blocks: (0..shared).chain([shared + stream as u32]).map(BlockId).collect(),
        cached,
        tokens: (0..tokens)
            .map(|index| Token(256 * (1 + repeat as u32) + (stream + index) as u32))
            .collect(),
        drafts: Vec::new(),
        samples: true,
    };
    let prefill = median_ms(&mut model, 3, |repeat| vec![segment(0, 0, PROMPT_TOKENS, repeat)]);
    print!("{} prefill {:.2} a token;", instructions.name(), prefill / PROMPT_TOKENS as f64);
    for streams in STREAMS {
        let batch =
            |repeat| (0..streams).map(|stream| segment(stream, PROMPT_TOKENS, 1, repeat)).collect();
        print!(" {streams}: {:.1}", median_ms(&mut model, (64 / streams).max(3), batch));
    }
    println!();
    Ok(())
}

/// Each repeat has other tokens, which choose other experts.
fn median_ms(model: &mut CpuTarget, repeats: usize, batch: impl Fn(usize) -> Vec<Segment>) -> f64 {
    let time = |repeat| {
        let (batch, began) = (batch(repeat), Instant::now());
        model.forward(&batch);
        began.elapsed()
    };
    let mut times: Vec<_> = (0..repeats).map(time).collect();
    times.sort();
    times[repeats / 2].as_secs_f64() * 1e3
}
