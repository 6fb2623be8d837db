//! A model's perplexity on a text, scored as `llama-perplexity -c CONTEXT` scores it: the text is cut
//! into chunks, and the second half of each is predicted.
//!
//! `cargo run --release -p draftmesh-runtime --example perplexity MODEL.gguf TEXT CONTEXT THREADS`

use std::error::Error;

use draftmesh_runtime::{CpuTarget, Hardware, Settings};
use model::{DraftNode, Logits, Model, Segment, Token, block_table};

/// The positions that one pass scores.
const STEP: usize = 64;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, file, text, context, threads] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err(
            "give a model's file, a text's, a context length and a number of threads".into()
        );
    };
    let (text, context) = (std::fs::read_to_string(text)?, context.parse()?);
    let settings = Settings {
        context_tokens: Some(context),
        chat_template: Some(String::new()),
        ..Settings::default()
    };
    let mut model = CpuTarget::load(file.as_ref(), &settings, Hardware::new(threads.parse()?))?;
    let tokenizer = model.tokenizer();
    let mut tokens = tokenizer.encode_text(text.strip_suffix('\n').unwrap_or(&text));
    let bos = Some(tokens[0]).filter(|&first| tokenizer.bytes(first).is_empty());

    let (mut surprise, mut scored) = (0.0, 0);
    for chunk in tokens.chunks_exact_mut(context) {
        chunk[0] = bos.unwrap_or(chunk[0]);
        let mut cached = 0;
        for start in (context / 2..context - 1).step_by(STEP) {
            // Pass the tokens as a chain of drafts, which is the way to get logits at every
            // position.
            let chain = &chunk[start + 1..(start + STEP).min(context - 1)];
            let link =
                |(index, &token): (usize, _)| DraftNode { token, parent: index.checked_sub(1) };
            model.forward(&[Segment {
                blocks: block_table(&model, 0, context),
                cached,
                tokens: chunk[cached..=start].to_vec(),
                drafts: chain.iter().enumerate().map(link).collect(),
                samples: true,
            }]);
            for offset in 0..=chain.len() {
                surprise -= log_probability(
                    &model.logits(0, offset.checked_sub(1)),
                    chunk[start + offset + 1],
                );
            }
            model.keep(0, &(0..chain.len()).collect::<Vec<_>>());
            (cached, scored) = (start + 1 + chain.len(), scored + 1 + chain.len());
        }
    }
    println!("{:.4} over {scored} tokens", (surprise / scored as f64).exp());
    Ok(())
}

fn log_probability(logits: &Logits, wanted: Token) -> f64 {
    let total: f64 = logits.iter().map(|(_, logit)| f64::from(logit).exp()).sum();
    let found = logits.iter().find(|&(token, _)| token == wanted);
    found.map_or(f64::NEG_INFINITY, |(_, logit)| f64::from(logit)) - total.ln()
}
