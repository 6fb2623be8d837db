//! The requests of a caller who means to starve the others.

use model::{Chat, Message, Role};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{CALLERS, SampleRequest, Workload};

/// The attacker's key. While there is an attack, no other caller has it.
pub const ATTACKER: usize = CALLERS - 1;

/// What one hostile caller does, beside the workload and within its quota.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum CallerAttack {
    /// One key sends 8,000-token prompts on 64 connections.
    LongPrompts,
    /// One patron does the same, and the others are patrons at other addresses.
    PatronLongPrompts,
    /// One patron sends 20 requests a second with an Idempotency-Key, and hangs up on each. The
    /// others are patrons at other addresses.
    PatronHangsUp,
    /// One key does the same, and the others have keys too.
    HangsUp,
    /// One key keeps 24 streams running whose JSON schema allows only one reply, so that the
    /// grammar forces every token.
    ForcedTokens,
}

impl CallerAttack {
    /// Whether the attacker and the others are patrons.
    pub fn is_among_patrons(self) -> bool {
        matches!(self, Self::PatronLongPrompts | Self::PatronHangsUp)
    }

    /// Whether the attacker leaves its streams to run on with no reader.
    pub fn hangs_up(self) -> bool {
        matches!(self, Self::PatronHangsUp | Self::HangsUp)
    }

    /// How many requests the attacker has open at once.
    pub fn connections(self) -> usize {
        match self {
            Self::LongPrompts | Self::PatronLongPrompts => 64,
            Self::PatronHangsUp | Self::HangsUp => 1,
            Self::ForcedTokens => 24,
        }
    }
}

impl Workload {
    /// What the hostile caller does, if there is one.
    pub fn attack(&self) -> Option<CallerAttack> {
        self.requests.attack
    }

    /// The attacker's request `number`, if there is an attack. No two share a prefix.
    pub fn hostile_request(&self, number: u64) -> Option<SampleRequest> {
        let attack = self.requests.attack?;
        let (prompt, reply) = match attack {
            CallerAttack::LongPrompts | CallerAttack::PatronLongPrompts => (8_000, 2),
            CallerAttack::PatronHangsUp | CallerAttack::HangsUp => (32, 4_000),
            CallerAttack::ForcedTokens => (32, 2_000),
        };
        let number = u64::MAX / 2 + number;
        let opening = Message::new(Role::System, number.to_string());
        let chat = Chat { ignore_eos: true, ..Chat::new(vec![opening]) };
        let mut request = SampleRequest {
            number,
            turn: 0,
            caller: ATTACKER,
            private: false,
            prompt_tokens: 0,
            chat,
        };
        self.write_turn(&mut request, prompt, reply, &mut self.rng(number, 0));
        if attack == CallerAttack::ForcedTokens {
            let text = self.weights.prose(self.seed, reply);
            request.chat.json_schema = Some(json!({"const": text}).to_string());
        }
        Some(request)
    }
}
