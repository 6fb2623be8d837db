//! A cluster keeps its format of weights until an operator names another.

use std::fs;
use std::path::Path;

use serde_json::{Map, json};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

use super::restores::Safe;
use super::rig::{Server, until};

/// Writes a checkpoint of one layer, whose weights are noise.
pub(crate) fn write_checkpoint(folder: &Path) {
    let layer = [
        ("input_layernorm", vec![256]),
        ("post_attention_layernorm", vec![256]),
        ("self_attn.q_proj", vec![256, 256]),
        ("self_attn.k_proj", vec![64, 256]),
        ("self_attn.v_proj", vec![64, 256]),
        ("self_attn.o_proj", vec![256, 256]),
        ("mlp.gate_proj", vec![256, 256]),
        ("mlp.up_proj", vec![256, 256]),
        ("mlp.down_proj", vec![256, 256]),
    ];
    let layer = layer.map(|(name, shape)| (format!("layers.0.{name}"), shape));
    let ends = [("embed_tokens".into(), vec![320, 256]), ("norm".into(), vec![256])];
    let (mut header, mut bytes) = (Map::new(), 0);
    for (name, shape) in layer.into_iter().chain(ends) {
        let end = bytes + size_of::<f32>() * shape.iter().product::<usize>();
        let tensor = json!({"dtype": "F32", "shape": shape, "data_offsets": [bytes, end]});
        header.insert(format!("model.{name}.weight"), tensor);
        bytes = end;
    }
    let header = serde_json::to_vec(&header).unwrap();
    let mut weights = [&(header.len() as u64).to_le_bytes(), &header[..]].concat();
    let weight = |index| (model::noise::hash(0, index as u64) % 200) as f32 / 1e3 - 0.1;
    weights.extend((0..bytes / size_of::<f32>()).map(weight).flat_map(f32::to_le_bytes));
    fs::write(folder.join("model.safetensors"), weights).unwrap();

    let spellings =
        (0..=255).map(|byte| format!("<0x{byte:02X}>")).chain(["▁", "</s>"].map(Into::into));
    let vocab = Map::from_iter(spellings.zip((0..).map(|id| json!(id))));
    let tokenizer = json!({
        "added_tokens": [],
        "pre_tokenizer": {"type": "Metaspace", "replacement": "▁", "prepend_scheme": "first", "split": false},
        "model": {"type": "BPE", "byte_fallback": true, "vocab": vocab, "merges": []},
    });
    let config = json!({
        "model_type": "llama", "hidden_size": 256, "intermediate_size": 256, "vocab_size": 320,
        "num_hidden_layers": 1, "num_attention_heads": 4, "num_key_value_heads": 1,
        "eos_token_id": 257, "tie_word_embeddings": true,
    });
    let template = "{% for message in messages %}{{ message.content }}\n{% endfor %}";
    fs::write(folder.join("tokenizer.json"), tokenizer.to_string()).unwrap();
    fs::write(folder.join("config.json"), config.to_string()).unwrap();
    fs::write(folder.join("chat_template.jinja"), template).unwrap();
}

fn has_four_bits(server: &Server) -> bool {
    let files = server.path("/var/lib/draftmesh-models/current").read_dir().unwrap();
    files.flatten().any(|file| hub::has_four_bits(&file.path()))
}

/// An address that leads to `server`, except for the connection that has the number `lost`.
async fn lossy_path_to(server: &Server, lost: usize) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, anchor) = (listener.local_addr().unwrap().to_string(), server.address());
    tokio::spawn(async move {
        for number in 0.. {
            let (mut near, _) = listener.accept().await.unwrap();
            if number != lost {
                let mut far = TcpStream::connect(&anchor).await.unwrap();
                tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
            }
        }
    });
    address
}

/// Bug 1401.
#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_model_keeps_the_format_whichever_of_its_connections_is_lost() {
    let (folder, mut server) = (tempfile::tempdir().unwrap(), Server::bare());
    write_checkpoint(folder.path());
    let (model, name) = (folder.path().display(), server.name.clone());
    let init = format!("init {name} --model {model} --weights-format 4-bit --no-standby");
    server.invite(&init, &mut []).await;
    until(async || server.http("GET /health", "", "").await.0 == 200).await;
    for lost in 0..4 {
        let path = lossy_path_to(&server, lost).await;
        let said = server.run(&format!("model {model} --anchors {path}")).await;
        assert!(said.contains("serves this model already"), "without connection {lost}: {said}");
    }
    assert!(has_four_bits(&server));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_format_that_a_change_of_model_gave_outlasts_the_next_change_and_a_restore() {
    let (folder, mut server) = (tempfile::tempdir().unwrap(), Server::bare());
    write_checkpoint(folder.path());
    let (model, name) = (folder.path().display(), server.name.clone());
    server.invite(&format!("init {name} --model {model} --no-standby"), &mut []).await;
    until(async || server.http("GET /health", "", "").await.0 == 200).await;
    assert!(!has_four_bits(&server));

    server.run(&format!("model {model} --weights-format 4-bit")).await;
    assert!(has_four_bits(&server));
    assert!(server.run(&format!("model {model}")).await.contains("serves this model already"));

    let safe = Safe::of(&server).await;
    server.erase().await;
    safe.restore_as_pilot_with(&mut server, &format!("--model {model}")).await;
    assert!(has_four_bits(&server));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_takes_the_context_and_the_template_from_the_ledgers_record() {
    let (folder, mut server) = (tempfile::tempdir().unwrap(), Server::bare());
    write_checkpoint(folder.path());
    let (model, name) = (folder.path().display(), server.name.clone());
    server.invite(&format!("init {name} --model {model} --no-standby"), &mut []).await;
    until(async || server.http("GET /health", "", "").await.0 == 200).await;
    let running = server.path("/here.toml");
    let edited = fs::read_to_string(&running)
        .unwrap()
        .replace("[anchor]\n", "[anchor]\ncontext-tokens = 512\n");
    fs::write(running, edited).unwrap();
    server.run(&format!("model {model}")).await;

    // The settings that are saved have missed that change, as a witness's do, and have an edit that never came into force.
    fs::write(server.path("/etc/draftmesh/unused.jinja"), "Unused").unwrap();
    server.add_setting("anchor", "chat-template = \"/etc/draftmesh/unused.jinja\"");
    let safe = Safe::of(&server).await;
    server.erase().await;
    safe.restore_as_pilot_with(&mut server, &format!("--model {model}")).await;
    let restored = server.read("draftmesh.toml");
    assert!(
        restored.contains("context-tokens = 512") && !restored.contains("unused"),
        "{restored}"
    );
}
