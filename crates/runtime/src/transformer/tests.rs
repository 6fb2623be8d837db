//! A pass over layers that no family has yet.

use std::num::NonZero;

use architecture::Architecture;
use cpu::Hardware;
use gguf::Gguf;
use gguf_rs_lib::format::GGUFTensorType::Q8_0;
use model::{BlockId, Token};

use super::*;
use crate::random_files::{Recipe, VOCABULARY};

#[test]
fn layers_with_different_numbers_of_kv_heads_share_a_block() {
    let mut recipe = Recipe::new("llama", &[Q8_0]);
    for name in ["blk.0.attn_k.weight", "blk.0.attn_v.weight"] {
        recipe.tensors.get_mut(name).unwrap().0[1] *= 2;
    }
    let written = recipe.write();
    let [mut whole, mut resumed] = [(); 2].map(|()| {
        let mut file = Gguf::open(written.path()).unwrap();
        let mut architecture = Architecture::read(&mut file).unwrap();
        let architecture::Mixer::Attention(first) = &mut architecture.layers[0].mixer else {
            unreachable!()
        };
        first.kv_heads *= 2;
        let hardware = Hardware::new(NonZero::new(2).unwrap());
        let (weights, mut backend) =
            Weights::load(file, &architecture, VOCABULARY, hardware).unwrap();
        backend.verifies = true;
        Transformer::new(weights, backend)
    });
    let (table, text) = ([0, 1].map(BlockId), Vec::from_iter((0..40).map(Token)));
    let logits = |model: &mut Transformer, cached: usize| {
        let inputs = Vec::from_iter(Input::text(&table, cached, &text[cached..], true));
        assert!(model.forward_unless(&inputs, &AtomicBool::new(false)));
        model.logits(0).0.to_vec()
    };
    let expected = logits(&mut whole, 0);
    resumed.cache.import(&table[..1], 32, &whole.cache.export(&table[..1], 32)).unwrap();
    assert_eq!(logits(&mut resumed, 32), expected);
}
