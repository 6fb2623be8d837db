//! What a kernel needs of AMX, so that tests can put a software model in its place.

pub(super) const TILE_ROWS: usize = 16;
pub(super) const TILE_ROW_BYTES: usize = 64;

/// Eight registers, each of 16 rows of 64 bytes. In memory, a tile's rows are `STRIDE` bytes apart.
pub(super) trait Tiles {
    fn zero<const TILE: usize>(&mut self);
    fn load<const TILE: usize, const STRIDE: usize>(&mut self, bytes: &[u8]);
    fn store<const TILE: usize, const STRIDE: usize>(&mut self, bytes: &mut [u8]);
    /// Word `n` of row `m` of the sums gains, for every `k`, the dot product of the bytes of word `k`
    /// of the unsigned tile's row `m` with those of word `n` of the signed tile's row `k`.
    fn add_product<const SUMS: usize, const UNSIGNED: usize, const SIGNED: usize>(&mut self);
}
