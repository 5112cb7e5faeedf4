# Office records in runs

**Decision.** Records form a hash chain and travel in runs, which need a hash or a signature only where the receiver lacks the neighbouring record.

**Problem.** On `medium`, seed 1, office records cost 2.21 B per session in their final form, and a lagging charger needs all of them. Of a grant's 108 bytes, 64 were its signature. A record must still be valid on sight, because a top-up hands the phone one grant and nothing else.

## Options

Only the last was built; the verdicts on the others are on paper.

| Option | Verdict |
| --- | --- |
| The office signs a batch later, as a Merkle root or a checkpoint | A second kind of signed object that must spread too, and no gain before it arrives |
| Half-aggregated Ed25519 signatures | Still 32 B per record, and an aggregate cannot be split for the next receiver |
| Each record names the previous one's hash; every run has a previous hash and a signature, and includes short stretches that the receiver holds | 80 B or more per run. Fresh records enter at scattered chargers, so the newest part of every set is full of holes, and runs there are short. |
| **The same chain, but a run relies on the receiver's records** | No hash if the receiver holds the record before the run, no signature if it holds the one after. Filling a hole costs the bodies and a header of about 6 B, and nothing that the summary lists is sent again. |

- **The hash has 24 bytes, not 16.** A trusted signer does not make second-preimage resistance enough. A driver chooses the key in a `DriverKey` record, and one with a leaked ledger key can predict the rest while the office is idle. With 16 bytes, about 2^64 hashes would give a grant with the same hash, which any run would then authenticate. Few runs carry the hash, so the 8 bytes cost little.
- **A hole does not cascade.** After archive damage or an eviction, the unsigned records before the hole stay. The sender skips what a peer could not verify, and the hole's repair makes them sendable again. Forgetting them would have left entries that cite them pending, for no gain.
- **Public and long records keep their signatures.** Proof files and roster files quote an enrolment alone, and 64 allowances in a row would exceed a message.
- **An invalid run does not end the contact at once.** Were the office ever to sign two records with one number, honest holders would fail each other's runs at every contact.
- **The office's guard needed no new field.** Its tail always ends with the last signed record. A recovered office holds most records without signatures, and signs the same content again when a wallet needs one.

## The grant's body

A sample of 427 grants from the start of `medium`, seed 1, had 13.1 parts each, all multiples of 100 Wh. Bits per value:

| Field | Varint | Best number code | Chosen |
| --- | --- | --- | --- |
| Gap between chargers | 8 or more | 2.0 in (0, 1) | 2.6 in (1, 2), which suffers less if a valley's chargers are not neighbours in the roster |
| Total | 13.2 | 9.4 in (7, 1) | 9.7 in (7, 2) |
| Total × 100, for an old account | 20.7 | 17.7 in (9, 3) | 18.8 in (7, 2) |

The payment reference's hash stays at 8 bytes. With ten million payments, 6 bytes would collide with a probability of 16%, and the office would refuse a real payment.

## Measurements

`cowbridge sim SCENARIO --output-directory DIR`, seed 1, one run each, all on the same base commit with only these changes. Every check passed. The figures are from `metrics.json`.

| `small` | Before | Runs | Runs and packed totals |
| --- | --- | --- | --- |
| `ledger_bytes.records` per session | 2.04 B | 0.77 B | 0.59 B |
| `bytes.down.records` | 106.6 MB | 53.7 MB | 44.4 MB |
| `bytes.up.records` | 5.05 MB | 3.27 MB | 2.83 MB |
| CPU time, on a loaded machine | 145 s | 147 s | 162 s |

| `medium` | Before | Runs and packed totals |
| --- | --- | --- |
| `ledger_bytes.records` per session | 2.21 B | 0.69 B |
| `bytes.down.records` | 2,829 MB | 1,261 MB |
| `bytes.up.records` | 128.8 MB | 68.9 MB |
| Time to finality, p50 / p99 (limit 72.9 / 94.0 h) | 75.3 / 97.0 h | 74.9 / 96.6 h |
| CPU time, on a loaded machine | 30.1 min | 31.7 min |

The links gain less than the final form: 55% down and 47% up, against 69%. The likely cause is that a fresh record travels alone until its neighbours catch up, and then costs 24 B more than before, for the previous hash.

The CPU times come from single runs at a load of 50 to 110 on 32 cores, so they neither show nor rule out a slowdown of a few percent. A receiver now hashes each record even if the shared cache holds it.
