//! A model's logits at every position of some texts, for comparing it with another implementation.
//!
//! `cargo run --release -p draftmesh-runtime --example logits MODEL.gguf THREADS < TOKENS > LOGITS`
//!
//! Each line of the input is one text, as token ids with spaces between them. For each token, the
//! output has the score of every token that could follow it, as little-endian floats of 32 bits.

use std::error::Error;
use std::io::{BufWriter, Write, stdin, stdout};

use draftmesh_runtime::{CpuTarget, Hardware, Settings};
use model::{DraftNode, Model, Segment, Token, block_table};

/// The positions that one pass scores.
const STEP: usize = 128;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, file, threads] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a model's file and a number of threads".into());
    };
    let hardware = Hardware::new(threads.parse()?);
    let mut model = CpuTarget::load(file.as_ref(), &Settings::default(), hardware)?;
    // The tokens that end a reply are listed as one, so the others keep this score.
    let mut scores = vec![f32::NEG_INFINITY; model.tokenizer().vocabulary_size() as usize];
    let mut output = BufWriter::new(stdout().lock());
    for line in stdin().lines() {
        let text: Result<Vec<_>, _> =
            line?.split_whitespace().map(|id| id.parse().map(Token)).collect();
        for (cached, tokens) in (0..).step_by(STEP).zip(text?.chunks(STEP)) {
            // Only draft tokens get logits at every position, so all but the first form a chain.
            let parents = (0..).map(|index: usize| index.checked_sub(1));
            let chain = tokens[1..].iter().zip(parents);
            model.forward(&[Segment {
                blocks: block_table(&model, 0, cached + tokens.len()),
                cached,
                tokens: tokens[..1].to_vec(),
                drafts: chain.map(|(&token, parent)| DraftNode { token, parent }).collect(),
                samples: true,
            }]);
            for offset in 0..tokens.len() {
                for (token, score) in model.logits(0, offset.checked_sub(1)).iter() {
                    scores[token.0 as usize] = score;
                }
                output.write_all(bytemuck::cast_slice(&scores))?;
            }
            model.keep(0, &Vec::from_iter(0..tokens.len() - 1));
        }
    }
    Ok(output.flush()?)
}
