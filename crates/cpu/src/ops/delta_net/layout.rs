//! Where a Gated DeltaNet's values lie in a token's row and in a head's page.

use std::ops::Range;

use architecture::DeltaShape;

use crate::kernels::{Floats, GROUP};

/// Sizes are in groups. A shape's widths are multiples of 32.
pub(crate) trait Layout: Copy {
    /// That of a row's queries, keys and values.
    fn channel_groups(self) -> usize;

    fn row_groups(self) -> usize;

    /// That of one head's query, key and value.
    fn head_groups(self) -> usize;

    /// A head's *page* has its state, 32 columns after another, and then the queries, keys and values of the
    /// last tokens, for the convolution. Zeros are the page of the empty text.
    fn page_groups(self) -> usize;

    /// Copies a head's query, key and value out of a row.
    fn gather(self, head: usize, row: &[Floats], copy: &mut [Floats]);
}

impl Layout for DeltaShape {
    fn channel_groups(self) -> usize {
        self.channels() / GROUP
    }

    fn row_groups(self) -> usize {
        self.channel_groups() + 2 * self.value_heads.div_ceil(GROUP)
    }

    fn head_groups(self) -> usize {
        (2 * self.key_width + self.value_width) / GROUP
    }

    fn page_groups(self) -> usize {
        self.key_width * self.value_width / GROUP + (self.taps - 1) * self.head_groups()
    }

    fn gather(self, head: usize, row: &[Floats], mut copy: &mut [Floats]) {
        for part in parts(self, head) {
            copy.split_off_mut(..part.len()).expect("it has room").copy_from_slice(&row[part]);
        }
    }
}

/// Where a head's query, key and value are in a row.
fn parts(shape: DeltaShape, head: usize) -> [Range<usize>; 3] {
    let DeltaShape { key_heads, value_heads, key_width, value_width, is_grouped, .. } = shape;
    let key = if is_grouped { head / (value_heads / key_heads) } else { head % key_heads };
    let (key_groups, value_groups) = (key_width / GROUP, value_width / GROUP);
    let part = |first: usize, groups: usize| first..first + groups;
    [
        part(key * key_groups, key_groups),
        part((key_heads + key) * key_groups, key_groups),
        part(2 * key_heads * key_groups + head * value_groups, value_groups),
    ]
}
