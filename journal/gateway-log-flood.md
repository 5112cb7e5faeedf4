# One datagram wrote hundreds of warnings

**Who found it.** An independent test of the guards against visitors, by a model.

**How it showed.** A STUN request with 360 `MAPPED-ADDRESS` attributes wrote 360 lines to the charger's log.

**Cause.** The WebRTC libraries warn of each odd field, and the charger logged all their events.

**Fix.** `charger run` logs them only with `--log-level debug`.

**Cost.** A technician needs that level to see why a browser's connection fails.

**Tests.** `test_odd_datagrams_write_nothing_to_the_chargers_log`.
