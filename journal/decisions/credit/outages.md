# Unavailable chargers

**Decision.** One public record lists a charger's outages, whether the treasurer has declared them or the office has detected them. Before a long one, the office signs recalls early, and the charger holds them back until its last few visits.

**Problem.** Top-ups kept flowing to a pass that had been switched off for six weeks, and the credit there was out of reach until spring. The only remedy was a retirement, which is for good.

The options were compared on paper; no variant was simulated. The durations are reasoned, not measured.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How wallets learn | A public record, also in each answer | Only the answer's list of unavailable chargers: an offline wallet sees one every six weeks on `rural`, and earlier wallets verify its fields |
| Who recalls | Office and wallet. A source moves only what it has, so both may order the same credit | Only wallets: the drivers who do not plug in during those days keep their credit at the pass. Only the office: its record needs 10 days to a valley without internet |
| When | Signed 20 visits ahead, executed 5 visits ahead | Executed on arrival: without an allowance, a rural charger would refuse its regulars for two weeks before it closes |
| Short outages | Under a week the credit stays | A recall, its finality and the new grant take longer than that |
| Silence | Against the valley's last sales, in the charger's own intervals | Against the office's clock: a closed road, or an office without a courier, would make every charger silent. Against statements: validators sign daily, so the other chargers would fall silent in any idle season |
| Credit at a silent charger | Stays | It may be selling, and no recall reaches it otherwise |
| No connector | A bit in the report's fault count | A further report operation, for one bit |

**Traps.**

- A silent charger gets no credit, so it might never sell, and so never end its silence. It repeats its report once it sees the record.
- A top-up voids earlier recalls, so the office signs again. A recall that is never executed would take credit after the reopening, so the office withdraws it four days before the end. At first it withdrew none of a wallet that keeps a reserve; it now spares only the recalls that the wallet has requested.
- A station that restarts during one visit made its charger unavailable until the next visit had reached the office. The condition must now hold at all contacts for an hour.
- Under a required reserve, the office returned no recalled credit. It now returns what exceeds the requirement.
- A second successor log inherited each outage twice, and cancelled ones too. It now inherits from the newest record on any of the charger's logs.
- A healthy charger can be silent by chance. The rule, applied to the contact times of `rural` 81 (300 chargers, 84 days) without any delay, gives 10 such silences, of 66 charger-days in all (0.3%).
- If every charger is unavailable, as in a cooperative that closes for the winter, a top-up is placed as if none were.
- Phones keep public records for good. Detected changes are therefore batched: at 18,000 chargers, once in 12 hours.
