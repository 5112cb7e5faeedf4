# A restore dropped newer files and kept damaged ones

**Who found it.** Independent tests of restores and of the operator's tools, by models.

**How it showed.** `restore` replaced an intact, newer ledger, and so lost a block and 351 grants. It kept a damaged guard, `genesis` or `office.toml`. It refused a whole mirror for one flipped bit in `roster`. The restored office lacked the app's certificate, and did not start.

**Cause.** The ledger came from the newest manifest, other files only if absent, and each source was valid or not as a whole.

**Fix.** Each part is chosen by itself. The ledgers are opened, the one with the most entries wins, and it gets the records that only the office's own has. A guard or settings file that does not load is replaced. The certificate and its key are in the encrypted key file.

**Cost.** A restore opens every ledger and reads the whole of its own. Release 0.3.0 cannot read the new key file.

**Tests.** `restored_files.rs`; `damaged_file_of_a_mirror_leaves_its_treasury_restorable`.
