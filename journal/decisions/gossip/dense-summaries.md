# Dense summaries, and the other fixed bytes of a contact

**Decision.** From wire version 5 on, the long lists of both summaries are columns of bits. They decode to the same values as before, with every fingerprint, in about half the bytes.
A charger selects that coding if it lists more than one position per 2 KiB of the window, and the phone answers likewise. **No more valleys are skipped than before:** that lost 6 h.
Heads, records and checkpoints keep their encodings.

## Where the bytes were

*V450* is `full --chargers 450 --area-scale 0.25 --days 4 --drain-days 7 --window-bytes 100000`, which has the valleys of the full size. Three contacts in 256 of seed 1 were dumped, before the change.
Mean bytes of both directions together:

| | Days 2 to 3, 283 contacts | Days 4 to 7, 1,038 contacts |
| --- | --- | --- |
| Authorizations; operations | 41,100; 16,600 | 24,600; 22,300 |
| Statements | 17,000 | 21,800 |
| Heads: signatures | 8,980 | 9,090 |
| Heads: authorization hashes; start hashes; framing | 1,690; 130; 520 | 1,950; 870; 620 |
| Records: bodies; signatures and hashes | 3,300; 1,440 | 4,950; 990 |
| Checkpoints, of which signatures are two thirds | 260 | 3,790 |
| **Summaries: logs**, 8.6 and 9.3 B each | 3,790 | 3,690 |
| **Summaries: signers**, 7.4 and 7.7 B each | 1,020 | 1,070 |
| **Summaries: requested entries; runs of records** | 600; 430 | 520; 520 |
| Receipts in `Begin`; `AccountReport` | 940; 370 | 520; 340 |
| Digests, and reports of missing data | 440 | 490 |

## The coding

A busy log grows a hundred times as fast as a quiet one, so the width of a difference follows the log's length. A valley's logs are neighbours and lag alike, so each chunk of 32 has its own signs, mask of zeros and exponent.
A script on 230 pairs of summaries compared the codes. The bytes are of all columns and some alternatives to them, without fingerprints, so they only rank the rows.

| Code | Chunk | Exponent | Bytes |
| --- | --- | --- | --- |
| Exp-Golomb | 8 | From the mean bit length | 2,285 |
| Exp-Golomb | 16 | The same; the same plus 1/4 | 2,190; 2,180 |
| Exp-Golomb | 16; 32 | The best one | 2,149; 2,120 |
| Rice | 16 | The best one | 2,097 |

The product has Exp-Golomb, chunks of 32 and the mean plus 1/4. A search would gain 1.5%. Rice codes would gain 2.4%, but need an escape for outliers. About a third of what remains is fingerprints.
A phone's fingerprint is nearly free where its length or counter is the charger's.

## Gains

One run each, of the change against its parent. `check` passed in all. Hours are p50 / p99. The bytes are the counter `summary`, which includes `Begin` and the digests, per contact of the whole run.

| Workload | Hours before | After | Bytes before | After |
| --- | --- | --- | --- | --- |
| V450 1, on whose messages the code was chosen | 63.5 / 137 | 61.1 / 129 | 4,900 | 2,880 |
| `full --chargers 300 --days 4 --drain-days 7 --window-bytes 70000` 3 | 87.4 / 155 | 82.9 / 140 | 4,130 | 2,680 |

That is more than 3% of a window should gain, so part of it is probably noise. The lists grow with the roster. These bytes are V450's during sales, scaled, and not measured:

| Chargers | Window | Plain | Dense | Share of the window saved |
| --- | --- | --- | --- | --- |
| 1,800 | 250 kB | 23 kB | 11.5 kB | 4.7% |
| 5,400 | 2 MB | 70 kB | 35 kB | 1.8% |

Over a whole run of 1,800 chargers, with its drain, the counter was 16.6 kB, so about 9 kB are expected there. Each doubling of the ledger's age adds a bit to a charger's length of each log.

**Cost.** Encoding and decoding both summaries of 1,800 logs, 530 signers and 600 requests takes 184 µs instead of 58: the best of 500, in the test profile. For 300 chargers that is an estimated 0.5% of a simulated contact.
So the plain coding stays where it takes under 0.5% of the window, as with 300 chargers and 2 MB.

## Failed: skipping valleys in short windows

A contact of V450 moves entries of 3.9 of the 10 valleys. The prototype listed the required valleys, the two nearest and those in which the phone is ahead. Of the others it listed, from the phone's partition on, as many as fill 60% of the window.
Low-traffic chargers skipped none. Both runs have dense summaries and [downloads by destination](download-destination.md), on V450 1:

| | Hours | Bytes of summaries |
| --- | --- | --- |
| Listing every valley that differs | 55.0 / 117 | 2,830 |
| Skipping | **61.4 / 126** | 2,320 |

**Wrong guess: that it would break even.** In the dumped contacts, a similar rule skipped 38% of the logs, but only 2.9% of the downloaded entries and 1.3% of the uploaded ones.
Those contacts were planned without destinations. The likely cause is that the scope is chosen before the phone names its destination, so it takes that choice away from the plan; this was not isolated.
Only that one setting was run. After the dense coding, skipping half of the logs of 1,800 chargers would save 1.5% of the window, which leaves no room for such a loss.

## Not built

The shares are of V450's window.

| Candidate | Share | Why it stays |
| --- | --- | --- |
| The signature of a block whose successor follows | 2.7% in sales, 3.8% after them | The receiver could neither pass that block on alone, nor prove a fork in it with one segment |
| The authorization hash at the receiver's tip | 1.0%; 0.4% | It is the only part of a head that a holder of the predecessor could derive, because the start hash is already omitted there. But an origin may sign two streams of authorizations without a conviction, and honest peers would then fail each other's signatures |
| The other authorization hashes | 0.7%; 1.6% | The signature covers them, and the receiver lacks the authorizations |
| Start hashes | 0.1%; 0.9% | The receiver lacks the predecessor |
| Signatures and hashes of records | 1.4%; 1.0% | Each run needs one of each, and a short download selects scattered records |
| Signatures of checkpoints | 0.2%; 2.6% | An aggregate could not be merged with others, or split into proofs |
| Receipts in `Begin` by their numbers | 0.9%; 0.5% | The signature keeps a stranger from probing entries. It does not grow with the roster |
| The phone's fingerprint where it is ahead | Under 0.1% | The charger compares it after the upload |
| Frames of 16 KiB | 0.3% | A cut would lose 6 kB more |
