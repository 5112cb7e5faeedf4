//! Fits the charger's process into a small board.

/// Keeps the kernel from backing this process with huge pages. The allocator asks for them, and each one is resident as
/// a whole once a byte of it is in use (`journal/contact-cost.md`). Call it before the charger is opened.
#[cfg(target_os = "linux")]
pub fn disable_huge_pages() {
    if let Err(error) = nix::sys::prctl::set_thp_disable(true) {
        tracing::warn!(%error, "cannot disable transparent huge pages; the charger may need more memory");
    }
}

/// Only Linux has transparent huge pages.
#[cfg(not(target_os = "linux"))]
pub fn disable_huge_pages() {}
