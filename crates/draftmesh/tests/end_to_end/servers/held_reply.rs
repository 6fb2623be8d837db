//! A reply that stays unfinished for as long as a test needs, and so holds up a change of model.

use serde_json::json;

use super::rig::Server;

/// A reply in the background, which would take minutes to finish.
pub(crate) struct HeldReply {
    id: String,
}

impl HeldReply {
    /// Begins a reply through the gateway of `server`.
    pub(crate) async fn at(server: &Server, key: &str) -> Self {
        let long = json!({"model": "default", "input": "Hello.", "background": true,
            "max_output_tokens": 8000, "ignore_eos": true});
        let response = server.set_up("POST /v1/responses", key, &long.to_string()).await;
        Self { id: response["id"].as_str().unwrap().into() }
    }

    /// Cancels the reply, which must not have ended by itself.
    pub(crate) async fn cancel(self, server: &Server, key: &str) {
        let cancel = format!("POST /v1/responses/{}/cancel", self.id);
        assert_eq!(server.set_up(&cancel, key, "").await["status"], "cancelled");
    }
}
