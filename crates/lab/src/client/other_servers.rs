//! Reads the streams of other OpenAI-compatible servers, whose events have no ids and name no token.

use anyhow::Result;
use serde_json::Value;

use super::Client;
use crate::history::{Attempt, Ending, Event, Millis};

impl Client {
    /// A client for a server that needs no key, and that sends each token in an event of its own.
    pub(crate) fn for_another_server(url: &str) -> Self {
        Self { take_event, ..Self::new(&[url.into()], &["none".into()]) }
    }
}

fn take_event(_: &str, data: &str, at: Millis, seen: &mut Attempt) -> Result<Option<Ending>> {
    if data == "[DONE]" {
        return Ok(Some(Ending::Done));
    }
    let chunk: Value = serde_json::from_str(data)?;
    let choice = &chunk["choices"][0];
    if let Some(text) = choice["delta"]["content"].as_str() {
        seen.events.push(Event { at, text: text.into(), ..Event::default() });
    }
    if let (Some(reason), Some(last)) = (choice["finish_reason"].as_str(), seen.events.last_mut()) {
        last.finish = Some(reason.into());
    }
    Ok(chunk.get("error").map(|error| Ending::Error(error.to_string())))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::client::Options;

    #[tokio::test]
    async fn the_events_that_open_and_close_a_stream_are_no_tokens() {
        let events = [
            r#"{"choices":[{"delta":{"role":"assistant","content":null}}]}"#,
            r#"{"choices":[{"delta":{"content":"Hello"}}]}"#,
            r#"{"choices":[{"delta":{},"finish_reason":"stop"}]}"#,
            "[DONE]",
        ];
        let body = futures::stream::iter(events.map(|event| Ok(format!("data: {event}\n\n"))));
        let options = Options { timeout: Duration::from_secs(60), ..Options::default() };
        let (client, mut seen, mut tokens) =
            (Client::for_another_server(""), Attempt::default(), 0);
        let ending = client.read_events(body, &options, &mut seen, |_| tokens += 1).await.unwrap();
        assert_eq!((ending, tokens), (Ending::Done, 1));
        assert_eq!(seen.events[0].finish.as_deref(), Some("stop"));
    }
}
