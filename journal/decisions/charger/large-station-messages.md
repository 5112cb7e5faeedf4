# A station's message is reduced while it arrives

**Decision.** The charger decodes WebSocket frames itself, and keeps only the ends of a long array in the payload. A connection
holds at most 512 KiB. `tungstenite` still does the handshake, the frame headers and all writing.

**Problem.** A stop may repeat every sample of its transaction, and is sent until it is answered. The limit of 1 MiB in 0.4.0
therefore blocked a station's queue for good. A limit of 64 MiB fixed that, but a board has 80 MB for the charger.

The table shows the growth of `charger run`'s peak resident memory, in one run each on x86-64 over loopback. The first
column is a release build, and the second a development build.

| Input | Whole message, then a parser that skips meter values | **Reduced while it arrives** |
| --- | --- | --- |
| One stop of 59 MiB | 121 MiB | 4 MiB |
| 8 such stops at once | 948 MiB | 13 MiB |
| 31 such stops at once | not run | 40 MiB |
| 59 MiB in an unknown field | 1,109 MiB | 4 MiB |
| 0.5 MiB of `{"a":0}`, the densest JSON tree | 42 MiB | 44 MiB |
| 1.3 MiB in 75 s | Closed by the idle timeout | Answered |

The timeout counted whole messages, and a station cannot answer a ping inside a frame. It now counts bytes.

Two options were rejected on paper. A lock that admits one large message at a time still needs 64 MiB, because `tungstenite`
reserves a frame's whole length. `serde_json::from_reader` buffers each string that it keeps, and needs a blocking reader on a
thread that must also write.

The cost: a reset of the register in the dropped part of an array is not seen, and the cooperative bears that energy.
