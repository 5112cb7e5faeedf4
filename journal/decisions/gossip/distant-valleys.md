# Distant valleys

**Decision.** A charger follows every valley until a day's entries fill three windows. Beyond that it follows the nearest 2,560 logs, and finalizes the others by certificates.
That is for its memory: following all is faster at every size, and `min_followed_logs` selects it. Entries do not wait for their certificate, and there are no batches.

**Problem.** At 18,000 chargers a phone cannot carry the ledger's growth, and a charger that follows every valley needs an estimated 630 MB.

## The budget

Per contact of a phone that keeps up, with three contacts a day. The first three rows are the means of the [model](#the-model) with unlimited bandwidth, and records are computed.

| kB | `full` | `triple` | `tenfold` |
| --- | --- | --- | --- |
| Entries with their heads, and the nearby authorizations | 480 | 1,180 | 3,530 |
| Statements | 90 | 260 | 800 |
| Certificates, without hashes | 30 | 90 | 245 |
| Records, in runs | 32 | 96 | 320 |
| Share of all that fits into 2 MB | All | All on average, but not after a night | 40% |

**Wrong guess: certificates save bytes.** A valley has two a day, of 1.9 kB each, or 3.3 kB for a phone that lacks the entries. Its statements take 4.8 kB per flight, and a later one
replaces them. Entries take three quarters in any case.

## The model

A throwaway program counts bytes on a trace like the generator's, seed 1. Each valley is one stream of entries, one of statements and one of certificates. A certificate exists 18 h after
its round begins. The model has no liars, records or requests for lagging chargers. On `full` it gives 46 / 72 h at 2 MB and 64 / 142 h at 250 kB, against 45 / 65 and 76 / 139 in
`sim`, so it flatters the median of a short window. Hours are p50 / p99, one run each.

| | Unlimited | In the window | The nearest 40 valleys, unlimited; in the window |
| --- | --- | --- | --- |
| `triple`, following all | 51 / 77 | 51 / 85 | 47 / 69; 48 / 69 |
| `tenfold`, following all | 63 / 91 | 75 / 140 | 51 / 78; 61 / 103 |
| `tenfold`, following 48 | 97 / 138 | Not run | |

The variants ran on half of `tenfold`: 200 valleys in 950 kB. Its unlimited figure is 54 / 82 h. *Near* is the nearest 20 valleys, and the last column's p50 is of the nearest 40, which take 49 h at best.

| Half of `tenfold` | Hours | Near p50 |
| --- | --- | --- |
| Following all, as before | 72 / 137 | 63 |
| Near valleys count eight times | 69 / 167 | 52 |
| And distant statements only once in 24 h | 69 / 161 | 52 |
| The same, with three times | 69 / 146 | 54 |
| And two thirds of the valleys only 9 h deep | 68 / 154 | 54 |
| Instead, younger entries first; entries once in 24 h; a bias of 3; partitions by geography | 68 / 154; 70 / 148; 69 / 150; 69 / 147 | 52 to 54 |
| Instead, no heads at all | 67 / 131 | 53 |
| Following 28, with a quarter of the window for certificates | 97 / 152 | 67 |
| And near valleys three times | 95 / 162 | 57 |
| The same with an eighth for certificates | 98 / 161 | 55 |
| And phones partition the certificates too | 99 / 163 | 55 |

- Certificates cost about a day at the median. The p99 is the entries of chargers with five to eight visits a day, whose windows hardly hold the ledger.
- A weight for near valleys trades the p99 for their finality. Only a charger with distant valleys has it. On `full` at 250 kB it gave 62 / 159 instead of 64 / 142 h.
- **Batches were not built.** The row without heads bounds them: 2 / 15 h here, and 5 / 15 h on `full` at 250 kB. Real ones gain less, because entries would have to wait for their certificate.
- **`full` at 250 kB cannot reach 65 / 110 h by certificates,** which take 79 / 113 h in the model with unlimited bandwidth.

## Rural traffic

On half of `rural-tenfold`, in 950 kB, phones come days apart. A short download continued only tips of the last four days, and otherwise left a gap that made its entries useless.

| Half of `rural-tenfold` | p50 / p90, h |
| --- | --- |
| Unlimited | 492 / 624 |
| Before | 643 / 2,967 |
| A tip under 64 entries behind always continues (chosen) | 624 / 1,013 |
| And no heads | 575 / 886 |
| With heads, following 24 | 842 / 1,118 |

So such a cooperative follows all. More than 1% of the pairs never became final in any of these windows.

## In the simulator

*Wide* is `full --chargers 320 --area-scale 5.6 --days 3 --drain-days 7 --window-bytes 55000`: 40 valleys whose entries fill 3.6 windows a day. Each set is the three busiest chargers of six
valleys, with a threshold of 11. A run takes six to nine CPU minutes.

| Wide, seed 1; the limit is 61.2 / 89.8 h | Hours | Checkpoints; statements; entries, kB down |
| --- | --- | --- |
| Following all | 91.7 / 147 | 2.9; 8.6; 19.8 |
| Following the nearest 90 logs, without their weight | 101 / 151 | 5.6; 6.8; 19.3 |

Both pass `check`, which includes the office's ledger. Seed 2, following 90 logs with the final rules, takes 99.6 / 161 h against a limit of 59.6 / 91.1, and **fails `equal_ledgers`.** The office is
complete. One charger is still catching up on a remote valley after seven days of drain, and three lack the certificate of one log's last two entries, which end in a transfer. Following all, it takes 91.5 / 145 h and passes.

Ledgers that are not large hardly change. The second build also has the digests of valleys.

| Seed 2 | Before | After |
| --- | --- | --- |
| `medium --chargers 100 --days 4 --drain-days 5 --window-bytes 111000` | 41.7 / 61.3 | 41.8 / 61.5 |
| `low-traffic --chargers 100 --low-traffic-share 0.07 --days 8 --drain-days 5 --window-bytes 120000`, with `--allowance-days 3` | 43.1 / 142 | 43.1 / 142 |

**The model is too optimistic for `triple`.** On real processes, seed 62 took 1.18 / 1.22 times the limit before these changes, and the model says 1.01 / 1.10. There a session has 2.6 B of
records, three times the budget above, and records took 14% of the downloads.

**What failed.** The first sets had a threshold of 12, which has no echo rule and so no short certificates. Every valley stayed followed, and the comparison was void.

## Statements and records

**The office needs statements besides certificates,** because its monitor replaces validators that it does not hear. So distant statements cannot stop. Busy chargers request them with the interest of a relay, and
phones carry a sixteenth of a download. A third of the chargers relaying each would save 16 MB per charger, but take an estimated two days per valley crossed.
A statement that repeats its claims travels only every third day. That gain was not measured.

The cache kept 2 MB of relayed statements, and a phone counts all as relayed once a second has passed. The 1,069 or more validators of `triple` need about 4 MB, so the bound now follows the roster.

Records stay one sequence. A charger cannot waive a gap, because that may be a revocation. Instead the records that name a nearby charger go first, which at `tenfold` is an estimated 27 kB of the 83 kB for the latest
records. Wide cannot show that gain: a quarter of its records are nearby, and with the first sets it went from 97.9 to 97.6 h.

## Constants that stay

| Constant | Why |
| --- | --- |
| 256 partitions | A phone carries a range of about 100 valleys, so its start needs no finer steps |
| A cache of ten windows | A phone's intake is bounded by its windows, not by the ledger: five days at `tenfold` |
| A third of a window for sealed keys | The 1.7 MB take three contacts, once per change of the key |
