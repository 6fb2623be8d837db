//! What a model's implementation cannot do, or does badly.

/// Whoever plans a model's passes must keep within these. The default sets no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Limits {
    /// A segment's drafts must form one chain, and a pass is dearer unless all its chains are
    /// equally long.
    pub even_chains: bool,
}
