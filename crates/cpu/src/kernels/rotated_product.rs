//! Chooses the kernel that multiplies by rotated weights.

use super::checksum::Fletcher;
use super::{Floats, InstructionSet, Line, rotated_matmul, rotation};

/// Multiplies by a strip of rotated weights. `outputs` has an entry for each token. `inputs` has one for
/// each token of the strip's first block, then for each token of its second, and so on.
///
/// If it `verifies`, it returns the strip's checksum, as of each line's last use. The lines are in
/// registers or the L1 cache then, so that costs little.
pub(crate) fn multiply_rotated(
    set: InstructionSet,
    strip: &[Line],
    inputs: &[rotation::Rounded],
    outputs: &mut [Floats],
    verifies: bool,
) -> Option<u64> {
    let mut checksum = verifies.then(Fletcher::default);
    let sums = checksum.as_mut();
    match set.0 {
        #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
        super::Level::Amx(simd, amx) => {
            super::tile_matmul::multiply(simd, &mut amx.configure(), strip, inputs, outputs, sums);
        }
        #[cfg(target_arch = "x86_64")]
        super::Level::Avx2(simd) => {
            super::narrow_matmul::multiply(simd, strip, inputs, outputs, sums)
        }
        _ => dispatch!(set, simd => rotated_matmul::multiply(simd, strip, inputs, outputs, sums)),
    }
    checksum.map(Fletcher::finish)
}
