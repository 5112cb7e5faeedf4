# Anonymous WebRTC connections exceeded a charger's memory budget

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** 256 connections each omitted one SCTP chunk, and sent the next 500 of 1,400 bytes. The charger's peak was 350 MB. With the earlier pool of 64 it was 115 MB, and 501 MB with larger chunks and a full pool of handshakes.

**Cause.** The limit counted unacknowledged chunks, not their bytes.

**Fix.** A connection ends if the packets with its unacknowledged chunks exceed three flow windows. The app has at most one in flight per channel. The same flood now peaks at 29 MB.

**Cost.** None for the app. Chunks of 20 bytes stay within both limits, and 256 such connections took 169 MB in one run. A full pool of handshakes beside them was not measured.

**Tests.** `unacknowledged_bytes_are_bounded_and_repetitions_count_once`.
