# Old records and idle logs never reached a charger

**Who found it.** An independent test of storage and recovery, by a model, on five chargers.

**How it showed.** After a closed road a sale was final nowhere. An emptied charger never sold again, a validator with one damaged record
never voted on a log again, and a successor finalized nothing. The windows were empty, and no status showed a lag.

**Cause.** A charger offers an update for 96 hours, and phones called evicted records known. They requested older data only for a visited charger
that reported a lag, and the lag counts accepted entries, so it is 0 just when finality is blocked. Nothing told a first-time visitor what to bring.

**Fix.** `docs/architecture.md` has the rules, under "Old data".

- A phone requests what any visited charger lacked, evicted or not, and logs of which it has nothing. A charger continues a phone's tip of an idle log.
- A phone reports its last charger's *shortfall* to the next one, which asks its own visitors to fetch it.
- Random samples cover visitors that no report reaches.
- Eviction ran just before the upload and took the oldest blocks, which had been fetched for that very charger. The upload now still has them.
- Records were evicted in order of arrival, so old ones, or a first visit to the office, displaced the newest. The newer half now stays.
- `charger status` lists what is lacking. Test runs scale the phones' caches.

| Option | Verdict, on paper |
| --- | --- |
| Set the lag for any gap | Lost numbers are permanent gaps, so every charger would lag |
| Only samples | A year's records are some 60 times a sample. Kept as the fallback |
| A signed request that every party relays | It names the phone's last stop to the next, and twenty overloaded chargers would keep all phones fetching |
| An unnamed report, one hop, filtered by the holder | Chosen. Nobody can withdraw it, so it expires after 40 days |

**Tests.** `old_data.rs` in the harness, with a seeded test of random holes and visitors. Its grants are derived from the cache's limit.

**Cost.** Two new messages and a summary extension, which earlier releases skip. No stored format changes. One run each, seed 11, both with scaled caches,
together with the changes of `public-records.md` and `receipted-entries.md`:

| Workload | Finality before, p50 / p99 | After | Bytes per contact before, up / down | After |
| --- | --- | --- | --- | --- |
| `medium` | 44.0 / 65.3 h | 44.0 / 65.2 h | 7,777 / 77,591 | 7,820 / 78,098 |
| `medium --days 4 --drain-days 7 --window-bytes 41666` | 124 h / never | 139 h / never | 7,617 / 32,089 | 8,065 / 31,707 |

**What failed.** The second row was meant to repeat the 250 kB run of `full`, in which 11 chargers end behind. It does not: summaries, statements and a charger's own
traffic do not shrink with the roster, so 95% of the windows are used, and the ledgers differ at the end with either build. By reading, a phone in that run
never took an idle log unless all that it lacked fitted into one download. That is fixed, but the run has not been repeated.
