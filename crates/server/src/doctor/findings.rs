//! What `draftmesh doctor` prints.

use std::fmt::Display;

/// Prints each finding as it is made, and counts the faults.
#[derive(Default)]
pub(super) struct Findings {
    pub faults: usize,
}

impl Findings {
    pub(super) fn ok(&self, topic: &str, finding: impl Display) {
        println!("ok    {topic:6} {finding}");
    }

    /// The cluster works, but not as well as it should.
    pub(super) fn warn_if(
        &self,
        is_poor: bool,
        topic: &str,
        finding: impl Display,
        fix: impl Display,
    ) {
        match is_poor {
            true => println!("warn  {topic:6} {finding}\n             fix: {fix}"),
            false => self.ok(topic, finding),
        }
    }

    pub(super) fn fail(&mut self, topic: &str, finding: impl Display, fix: impl Display) {
        println!("FAIL  {topic:6} {finding}\n             fix: {fix}");
        self.faults += 1;
    }
}
