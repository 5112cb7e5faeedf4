//! Fits the charger's process into a small board.

/// Keeps the kernel from backing this process with huge pages. The allocator asks for them, and each one is resident as
/// a whole once a byte of it is in use (`journal/decisions/charger/contact-cost.md`). Call it before the charger is
/// opened.
#[cfg(target_os = "linux")]
pub fn disable_huge_pages() {
    if let Err(error) = nix::sys::prctl::set_thp_disable(true) {
        tracing::warn!(%error, "cannot disable transparent huge pages; the charger may need more memory");
    }
}

/// Only Linux has transparent huge pages.
#[cfg(not(target_os = "linux"))]
pub fn disable_huge_pages() {}

/// Runs `build` on a thread that then exits. The allocator reuses the pages of a live thread only for that thread, so
/// whatever another thread frees of the result would otherwise stay resident.
pub fn allocate_for_other_threads<T: Send>(build: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(build).join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
