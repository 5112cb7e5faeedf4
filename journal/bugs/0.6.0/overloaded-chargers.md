# A charger fell behind for good without noticing it

**Who found it.** Runs at full size. With windows of 250 kB, ten of 1,800 chargers ended behind, nine of them also in their certified heads, and none had given up a valley.

**How it showed.** A charger whose windows held less than the ledger's growth spent them on old entries, and learned neither the current heads nor its own drivers' transfers from other valleys.

**Cause.** It counted as overloaded only once it lacked six windows. That state was in memory, and a burst of visits reset it. Even then, a certificate got only a sixteenth of the window unless it added eight times its size in entries, and the transfer lists shared that sixteenth. So the last certificates of a drain came last. Evidence above an eighth of the window waited for spare bytes, which such a charger never has.

**Fix.**

- The charger compares its backlog with a day of its windows, at most once a day. It is overloaded once the backlog has exceeded that three times and has grown. The state and the rate of contacts are stored.
- It says so in its summary, and phones then send all certificates and their transfer lists ahead of the entries.
- A charger with a visit a week would need three weeks for that. So a phone does the same for a low-traffic charger whose certificates are more than a window of entries behind its own, if they fit into a quarter of the window. Without that limit, a charger with windows of 3 kB no longer caught up.
- Large evidence precedes the entries at both.

No order lets such a charger keep up with the entries while sales go on. It gets them once its windows have room.

**Tests.** `charger_with_a_growing_backlog_gets_every_certified_head_and_later_every_entry`, `charger_that_restarts_before_each_visit_notices_its_growing_backlog`, `charger_whose_visits_come_in_bursts_notices_its_growing_backlog` and `evidence_that_exceeds_its_share_precedes_the_entries`.

**Cost.** One small register, written about twice a day at a busy charger and at each contact of a quiet one. An overloaded charger spends up to three quarters of an upload on certificates. A restart loses the certificates, though not their heads, so the next visitor sends all again.

## Measurements

`sim`, one run each, release 0.5.0 against this fix together with other fixes of 0.6.0. Hours are p50 / p99. **Nothing was run at full size.**

| Workload | Figure | 0.5.0 | After |
| --- | --- | --- | --- |
| `medium-faults --seed 101 --chargers 120 --days 5 --drain-days 7` | Finality | 45.4 / 64.4 | 45.4 / 64.5 |
| `low-traffic --seed 1 --chargers 150 --low-traffic-share 0.07 --days 10 --drain-days 4 --window-bytes 180000`, with `--allowance-days 3`* | Finality | 45.3 / 159 | 45.3 / 158 |
| | Certification | 45.3 / 149 | 45.3 / 142 |
| `weekly --seed 11 --chargers 80 --window-bytes 120000 --days 21 --drain-days 7 --low-traffic-share 0.12`* | Finality | 49.3 / 459 | 49.3 / 459 |
| | Age of the heads after a visit | 143 / 357 | 135 / 348 |
| | Transfers from other valleys at most one visit late | 10 of 49 | **9 of 49** |
| Thin* | Finality, p50 | 46.1 | 46.2 |
| | Certification | 46.1 / 196 | 46.2 / 168 |
| | Of the 12 quiet chargers, those whose certified heads are a busy charger's ledger | 4 | 9 |
| | Their final entries, the median of about 41,000 | 26,400 | **8,000** |

*Thin* is `medium-faults --seed 66 --chargers 150 --days 4 --drain-days 8 --window-bytes 200000`, in which the 12 least visited chargers keep 14 to 39 visits, with windows of 24 kB. The runs with * preceded the last limits on the phone's own rule.

- **Heads cost entries.** On Thin, one certificate of each valley takes most of a window or more, so the quiet chargers end with far fewer entries. Its checks of promise 6 are inconclusive, because those chargers write entries until the end.
- **Large proofs.** Without the rule for them, seven of the 12 lacked the proof of a double vote. With it, every charger has every proof.
- **Transfers from other valleys reached a weekly charger no sooner,** because it [ignored their lists](ignored-transfer-lists.md).
- **Open: at full size, [the visitors lack the certificates](visitors-lack-certificates.md).**
