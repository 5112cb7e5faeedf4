# One WebRTC connection stalled the gateway

**Who found it.** An independent test of the guards against visitors, by a model.

**How it showed.** After one-byte fragments on 50,000 SCTP streams and 160 kB of FORWARD TSN chunks, payments failed for up to 19 s. The connection held 47 MB.

**Cause.** `str0m` accepts every stream and a megabyte of fragments, visits all streams for each such chunk, and has no setting for either.

**Fix.** A DTLS provider checks the plaintext packets on their way to SCTP, and ends a connection that leaves the subset which the app uses. A limit on streams alone would leave the same fault for many fragments on one stream,
so it also bounds the chunks beyond the last acknowledgement, and requires acknowledged chunks to form whole messages in order. It follows the gateway's own acknowledgements, because a packet with a wrong checksum would otherwise advance only the check.

**Cost.** One map entry per unacknowledged chunk. A client other than the app may use neither unordered nor unreliable channels.

**Tests.** `stream_beyond_the_limit_ends_only_its_connection`, and those in `sctp_limits.rs`.
