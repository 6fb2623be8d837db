//! Finds the checkpoint's tensors for each of those that the file will have.

use architecture::{Conversion, Origin, Weight};

use crate::Error;
use crate::checkpoint::tensors::{Tensor, Tensors};

/// Every tensor of the file, in order, with the checkpoint's tensors that make it.
pub(super) fn weights(
    conversion: &Conversion,
    mut tensors: Tensors,
) -> Result<Vec<(Weight, Vec<Tensor>)>, Error> {
    let [input, output] = conversion.embeddings();
    let is_saved = matches!(&output.origin, Origin::Saved { names, .. } if tensors.has(&names[0]));
    let mut weights = vec![take(&mut tensors, input)?];
    if is_saved || !conversion.ties_embeddings {
        let output = take(&mut tensors, output)?;
        // Some tied models save the same matrix twice.
        if !output.1[0].equals(&weights[0].1[0])? {
            weights.push(output);
        }
    }
    for weight in Vec::from_iter(conversion.weights(|name| tensors.has(name))) {
        weights.push(take(&mut tensors, weight)?);
    }
    tensors.finish().map(|()| weights)
}

fn take(tensors: &mut Tensors, weight: Weight) -> Result<(Weight, Vec<Tensor>), Error> {
    let saved = match &weight.origin {
        Origin::Saved { names, shape, half, .. } => {
            names.iter().map(|name| tensors.take(name, shape, *half)).collect::<Result<_, _>>()?
        }
        Origin::Mxfp4 { name, .. } => super::mxfp4::take(tensors, name, &weight.shape)?,
        Origin::Computed(_) => Vec::new(),
    };
    Ok((weight, saved))
}
