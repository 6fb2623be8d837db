//! Takes in what a pass has computed of the prompts that are being [echoed](crate::echo).

use std::time::Instant;

use model::Logprobs;
use protocol::Append;

use super::Engine;
use crate::verify::PassPlan;

impl Engine {
    /// `scores` has an entry for each of the plan's segments that echoes.
    pub(super) fn advance_echoes(
        &mut self,
        plan: &PassPlan,
        scores: Vec<Option<Vec<Logprobs>>>,
        now: Instant,
    ) -> Vec<Append> {
        let chunks = plan.batch.iter().zip(&plan.parts).filter(|(_, part)| part.echo.is_some());
        let mut appends = Vec::new();
        for ((chunk, part), scores) in chunks.zip(scores) {
            let Some(stream) = part.stream_in(&mut self.streams) else { continue };
            let append = stream.echo(chunk.tokens.len(), scores);
            self.cache.grew(part.table, stream.settled_text(), *stream.cached);
            if append.as_ref().is_some_and(|it| it.finish.is_some()) {
                self.release(part.stream, now);
            }
            appends.extend(append);
        }
        appends
    }
}
