//! A ledger is tied to its model's id, which digests the file and its logits. So a release that changed one
//! could not open older ledgers.

use gguf_rs_lib::format::GGUFTensorType::{I8, Q4_0, Q4_K, Q8_0};

use crate::files::{FAMILIES, Recipe};
use crate::llama_like_files::{LIKE_LLAMA, like_llama};
use crate::load;

/// For each of the [`FAMILIES`], those of a standard file and of a rotated one.
const IDS: [[&str; 2]; FAMILIES.len()] = [
    ["956df66a4e4e4c7818fc0296e6094ea2", "dd57c2983b9bce8631f4c4072f921a5d"],
    ["0130d916b8c58d1614d43b82a42b8e27", "5b99fb6369db48a9f3727c03f577b659"],
    ["75fe338c3542f18f8a9015002890d2b2", "5ba20f99c31a3e509d2d6bc213ffe89b"],
    ["f9fdefc0d2a9dc81aab4710476b01266", "c90ff0ab839d692abeea68fc0cd7fb70"],
    ["07bd7581d4d4c6676c20f5aca1bd6e2e", "47a7a86cfb81a8815e23ab8658168df6"],
];

#[test]
fn every_family_keeps_its_model_ids() {
    let found = FAMILIES.map(|family| {
        let standard = Recipe::new(family, &[Q4_0, Q8_0, Q4_K]);
        [standard, Recipe::new(family, &[I8]).with_int8_cache()]
            .map(|recipe| model::model_id(&mut load(recipe.write().path())).to_string())
    });
    assert_eq!(found, IDS);
}

#[test]
fn the_families_that_have_llamas_tensors_keep_their_model_ids() {
    let found = LIKE_LLAMA.map(|family| {
        let file = like_llama(family, &[Q4_0, Q8_0, Q4_K]).write();
        model::model_id(&mut load(file.path())).to_string()
    });
    assert_eq!(
        found,
        [
            "4766fec72547e52e7696535d478823ac",
            "8acc6def37843c5d575ea08fd595f0d3",
            "a755910f97ff435f8666a9fc4327e89e",
            "46832f0875082fddf84a966ee2decd59"
        ]
    );
}
