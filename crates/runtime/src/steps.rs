//! Runs a charger's work in short steps, each under its own acquisition of the lock. A sale then waits for one step,
//! not for a whole upload, commit or snapshot. See `journal/contact-cost.md`.

use std::ops::DerefMut;

use cowbridge_charger::{Charger, ChargerContact, Progress};
use cowbridge_node::NodeError;
use cowbridge_sync::ContactError;

/// About as much as one step writes: 13 ms on flash that takes 10 MB/s.
const STEP_WRITE_BYTES: usize = 128 * 1_024;

/// Like [`ChargerContact::receive`], but calls `lock_charger` for each step. It does early what the commit would do at
/// once, which the charger cannot tell from another phone's commit in mid-upload.
pub fn receive_in_steps<Guard: DerefMut<Target = Charger>>(
    contact: &mut ChargerContact,
    lock_charger: impl Fn() -> Guard,
    bytes: &[u8],
    is_connector_available: &dyn Fn(u16) -> bool,
    time: i64,
) -> Result<Vec<u8>, ContactError> {
    contact.get_link().push(bytes)?;
    loop {
        let progress = contact.run_step(&mut lock_charger(), is_connector_available, time)?;
        if contact.is_gossiping() && !contact.is_done() && progress != Progress::Committed {
            let mut next_log = 0;
            while lock_charger().get_node_mut().check_received_entries(&mut next_log) {}
            // Whatever is left would be written by the next sale, before its receipt.
            lock_charger().get_node_mut().persist_if_buffered(STEP_WRITE_BYTES)?;
        }
        match progress {
            Progress::NeedsInput => return Ok(contact.get_link().take_output()),
            Progress::Uploaded => {
                let mut next_member = 0;
                while lock_charger().get_node_mut().verify_received_statements(&mut next_member) {}
            }
            Progress::Committed => {}
        }
    }
}

/// Completes the compaction that a commit has scheduled, if there is one.
pub fn compact_in_steps<Guard: DerefMut<Target = Charger>>(
    lock_charger: impl Fn() -> Guard,
    time: i64,
) -> Result<(), NodeError> {
    while lock_charger().get_node_mut().run_compaction_step(STEP_WRITE_BYTES, time)? {}
    Ok(())
}
