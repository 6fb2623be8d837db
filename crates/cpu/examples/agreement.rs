//! How often a draft model's first choice is a target's token, at temperature 0.7.
//!
//! `cargo run --release -p draftmesh-cpu --example agreement TARGET DRAFTER`

use std::error::Error;
use std::num::NonZero;

use draftmesh_cpu::{CpuDraft, CpuTarget, Hardware, Settings};
use model::{Chat, DraftModel, Message, Model, Role};

const TOPICS: [&str; 8] =
    ["libraries", "volcanoes", "bread", "chess", "bees", "railways", "maps", "glass"];
const ASKS: [&str; 2] = ["Explain the history of", "Write a story about"];

fn main() -> Result<(), Box<dyn Error>> {
    let [_, target, drafter] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give the target's file, and then the drafter's".into());
    };
    let threads = NonZero::try_from(std::thread::available_parallelism()?)?;
    let hardware = Hardware::new(threads);
    let mut target = CpuTarget::load(target.as_ref(), &Settings::default(), hardware)?;
    let mut draft_model = CpuDraft::load(drafter.as_ref(), hardware)?;

    let questions = ASKS.iter().flat_map(|ask| TOPICS.map(|topic| format!("{ask} {topic}.")));
    let (mut positions, mut right, mut promised) = (0.0, 0.0, 0.0);
    for (seed, question) in (0..).zip(questions) {
        let request =
            chat(question).prepare(&*target.tokenizer(), target.context_tokens(), seed)?;
        draft_model.prefill(0, &request.prompt);
        for (index, token) in
            (request.prompt.len()..).zip(model::generate(&mut target, &request).tokens)
        {
            let first = draft_model.draft(&[Vec::new()], &mut request.sampling.into())[0][0];
            positions += 1.0;
            right += f32::from(first.token == token);
            promised += first.confidence;
            draft_model.prefill(index, &[token]);
        }
    }
    let (agreement, confidence) = (right / positions, promised / positions);
    println!("{positions} positions: agreement {agreement:.3}, mean confidence {confidence:.3}");
    Ok(())
}

fn chat(content: String) -> Chat {
    Chat {
        temperature: 0.7,
        max_tokens: Some(96),
        ignore_eos: true,
        ..Chat::new(vec![Message::new(Role::User, content)])
    }
}
