# Five more readers took a pruned record for an absent one

**Found by** independent tests of checkpoints and of old ledgers, by a model. The rule and the repair are those of [the records of a new valley](records-of-a-new-valley.md). Each row has a test in the harness's `pruned_records.rs`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A void recall took 98 kWh after a restart | The top-up that had made it void was deposited, and so pruned | The charger keeps that top-up, and so does a complete snapshot. A recall waits while a later record is unavailable |
| A restored wallet showed 9 kWh of 59 | Reports listed only held grants, and pruning makes the live ones sparse | They list the sparse ones too |
| A successor log forgot its grants after damage | Indexing again read only held records | It reads the sparse ones too, as do an upgrade and a key change |
| A replaced phone was refused for five weeks | The key that an entry after the snapshot had bound was pruned, and nothing requested it | The charger keeps its bound keys, and requests a record that its own entry lacks |
| No record was pruned after a valley's last retirement | That valley got no further snapshot | A valley without a charger in service limits no pruning |

**Cost.** A charger keeps one grant per driver who has had credit there. It executes no recall that is older than its index of grants, which has a million records.

**Not chosen.** A withdrawal of each void recall by the office: it does not reach a charger that has pruned and is offline.
