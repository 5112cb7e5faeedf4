# The cluster and its check at 18,000 chargers

**Decision.** Every host reads one `setup.bin` with the packed scenario, and derives its own share. A host journals no row that the merge would drop, and compresses its chargers' final reports together. Charger processes read the opening balances from one genesis file, as `charger run` does. `cluster stop` ends a run early with all its figures.

**Problem.** `tenfold` has 18,000 chargers, of which 900 lie, 400,000 phones and 20 million contacts. Its machines have 32 GB of memory and 8 GB of disk, every one gets the same files, of at most 1 GiB, and all are paid for while one works. Sizes marked * are calculated, not measured.

| Part | Before | Now |
| --- | --- | --- |
| Files for the hosts | 363 MB for `triple`, so 1.2 GB*, and 1.2 GB of CSV for the merge | 423 MB, of which 172 MB are the genesis file |
| Opening balances, per charger process | The sealed bytes and their decoded copy: 350 MB* | An index |
| Steps of tampered logs, in the first host's journals | One row per charger, log and contact at which it grew: tens of GB* | Those of 50,000 pairs, and the last of each other pair unless the host has journaled it |
| Log ends, one per pair of chargers | 2.4 GB* in the journals, 5 GB* in the merge | Compressed per host; the merge unpacks one host per thread |
| The last observation, after a charger is reopened | Every row again: 1.4 GB* | Only new rows |
| Smallest splitting and blocking sets | 400 systems of 18,000 nodes, all in memory: 2 GB* | The validators and two observers per distinct set |
| The record's CSV files | One core per file, at about half a million rows a second | Chunks on all cores |

## Options

| Question | Option | Why not |
| --- | --- | --- |
| Shares | Compress each host's share | All shares still go to every machine, beside a scenario for the merge. The number of hosts would be fixed before the machines are known |
| | Fetch it from the first host | One more protocol, and 250 hosts wait for one |
| | **Derive it** | Chosen. It costs each host about 15 s of CPU time and 4 GB for a moment, at each start |
| Tampered logs | Journal only each charger's last step before the middle of the drain | A host's power loss would erase the evidence of a reversal, also in small tests. So small runs still journal every step |
| | Journal a step only if it is the host's longest | About 900 MB*, and it hides a conflict at a shorter length |
| Log ends | Differences from a reference | A charger that holds distant valleys as certified differs in most logs. Compression needs no reference |
| The limit | Compute it beforehand | The merge needs only the first host, so the others need not wait for it |

## Placement

On `triple`, two of 65 machines ran at 98% while the others waited at 25%. We took that for uneven placement, which was **a wrong guess**: they had 1.01 times the mean contacts at their chargers, and 1.10 times at their phones. Other tenants had stolen a fifth of their time. We had also begun to weigh the number of chargers three times as much as their contacts, and reverted that.

Phones now fill each host to an equal load by their contacts, not to an equal number, because that 1.10 was the placement's only error. A host with a busy tampered charger gets fewer. Neither gain was measured. Contacts at a tampered charger still run one at a time: its firmware holds one contact, and the measured wait was for stolen cores.

## Rehearsal

Two of 500 hosts of `tenfold` 63 ran on one overloaded machine, with the others absent, and were stopped at trace hour 49. The merge and the report then took 176 s of CPU time and 6.2 GB. That tests founding, the stop and the sizes of everything but the ledger, which stayed empty.
