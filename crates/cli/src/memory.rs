//! How much memory this machine has.

/// This machine's memory, or its container's, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    /// All of it.
    pub total: u64,
    /// What could be taken now without swapping.
    pub available: u64,
}

impl Memory {
    /// What is assumed if the system does not say.
    const MODEST: Self = Self { total: 2 << 30, available: u64::MAX };

    /// Asks the system.
    pub fn measure() -> Self {
        Self::known().unwrap_or(Self::MODEST)
    }

    pub(crate) fn known() -> Option<Self> {
        let mut system = sysinfo::System::new().ok()?;
        system.refresh_memory();
        if system.total_memory() == 0 {
            return None;
        }
        let limit = system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory);
        Some(Self { total: system.total_memory().min(limit), available: system.available_memory() })
    }
}
