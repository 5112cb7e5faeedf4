# A lost or older `stations` file gave energy away

**Who found it.** A review of the documents, and an independent test of the connectors, by models.

**How it showed.** A running session was billed 0 of 600 Wh. With an older file, a closed session was started again.

**Cause.** Only that file had the start reading, and its sessions were never compared with the ledger's.

**Fix.** The open sessions and their transactions are copied to the secure directory at the remote start and at the start. A restart completes the state from that copy, and drops the sessions that the ledger has closed.

**Cost.** Two small writes per session, to the new secure register `meter-checkpoint`, which 0.3.0 ignores.

**Tests.** `session_is_billed_in_full_after_the_loss_of_the_state_file` and `older_state_file_reopens_no_closed_session` in `crates/charger/stations/tests/stations/restarts.rs`.
