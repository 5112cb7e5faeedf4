# Installing a release: the old build supervises the new one

**Decision.** A new build first passes a self-test in a temporary cooperative. It then runs as a child of the old build, which reads every write before it reaches the disk. Nothing is ever restored. Validators take turns by evidence in the ledger, not by the clock. [Releases](../../../docs/reference/releases.md#installation-on-a-charger) has the steps.

## The problem

Two slots and a rollback are the usual way to update firmware. Here the rollback cannot include the data: a guard that goes back signs a second history, and the charger is convicted. So the old build must be able to continue from whatever the new one has written.

## Keeping the stores readable

| Option | Why not, or why |
| --- | --- |
| Copy the stores, and restore them on failure | Rolls the guard back |
| Run the new build on a copy, beside the old one | The real key signs two histories, and no real phone or station meets the new build |
| Pass the old build's store versions, and refuse newer ones | Misses a changed layout whose version was not raised, which is the likely mistake. Needs a table of all files |
| **The old build decodes each write** | Needs no table: for a register it opens a charger on copies of all registers. It also refuses a guard that retracts an entry, a vote or a counter, as a faulty migration would |

A guard write costs 3.2 ms more during a trial (median of 21; 1,800 chargers in 40 valleys, development profile, loaded x86-64 machine). The check guards against mistakes. A hostile build holds the key anyway.

The first comparison of ballots was wrong. The guard drops an echo once the accept has caught up, which read as a retraction. The sweep of power losses missed it, and one process test in about twenty failed. It now has a test of its own. Inserted once into every guard write and snapshot of the 413 harness tests, the corrected check refused none.

The old build keeps no replica during the trial, which would double the memory, so it does not validate the new build's entries. The self-test does that for an ordinary sale. A build that signs an invalid entry only in a rare case can still convict its charger, as one installed by hand can.

## The launcher

| Option | Why not, or why |
| --- | --- |
| A permanent parent process | Its rules could be fixed only by a site visit, and it must forward the watchdog for ever |
| `exec` with a boot counter, as in a boot loader | A build that hangs at its start costs 15 minutes per attempt, and a power loss looks like a crash |
| **`exec` of the newest slot that has passed; a parent only during a trial** | The package holds only the choice of a slot and the crash-loop counter. The rest arrives with each release |

No file says "on trial", so after a power loss there is nothing to repair: the old build starts, and tries again.

## Waves

Time slots from the clock were the first idea. They keep restarts apart, but a build that passes its trial and never votes would still reach everyone. So validators are ordered by a hash of the version, and each waits until those before it have reported the release and voted since. A timeout is needed for validators that are dead or have opted out, and took three attempts.

The table has the validators, of "43 of 69", that end up on a build that never votes; 27 block the set. The model is `simulate_rollout` in `waves.rs`: reports take 12 to 60 hours, and the release arrives within the given days. Rows two and three have 50 seeds per cell.

| After each 72 hours | 0 days | 3 days | 7 days | 14 days |
| --- | --- | --- | --- | --- |
| Skip 13 more of the unreported predecessors | 39 (one seed) | not run | not run | not run |
| Skip the next 13 positions of the order | 26 | 26 to 30 | 26 to 33 | 26 to 34 |
| **The same, unless the silent outnumber those that vote** | 13 | 13 | 13 | 13 to 15 |

The first skipped validators that were only waiting their turn, so two waves started at once. The second left no margin for a validator of the first wave that got the release late.

Chargers that are no validators start at once. Their trials protect their sales, and no quorum needs them.

## Faults that a review found

| Fault | Fix |
| --- | --- |
| A stored build was identified by its version. A charger installed it although the office had published a corrected file, or the owner had replaced the keys | The published file is verified at each start, and after each change of the file or the keys |
| A key change held while `release-keys` had the same text, so another order or comment revived the replaced keys | Keys are compared as sets |
| At a quiet charger the trial passes when its first session starts. A crash or a refused write in that session then started the build without a supervisor | Only a successful exit ends the supervision |
| A withdrawn build stayed on trial, and passed with the next sale | The heartbeat reports the withdrawal |
| Ten power losses, three weeks without a driver or 60 empty connections rejected a good release for good | Exponential backoff. A faulty build gets six attempts in 60 days instead of three |
| Pieces could take the last bytes of the disk, and the next journal write would stop the sales | None is requested or stored below 128 MB of free space |

Three limits remain. A charger that is never idle installs nothing. In a set of four, one validator that reports the release and then stays silent holds the others back until it is replaced, because a second failure would block the set. A lost data directory takes the slots with it.

## Runs

**Under systemd.** Debian 12 with systemd 252 in QEMU, with the packaged unit. A phone brought a delta to a second real build, 0.3.1. The main process ID stayed the same, and systemd counted no restart. Afterwards the watchdog still ended a stopped process after 2 minutes. A stopped candidate gave way to 0.3.0 after 120 s, and so did a reset of the machine right after a sale in the trial. All ten receipts of the two runs became final.

**A rolling upgrade from 0.2.0.** `tests/robustness/rolling_upgrade.py`, with six chargers and ten phones, on seeds 11 to 15: all 7,408 purchases were served in full and became final. 1,678 were between different releases, and 24 had to be repeated because a restart cut the contact. Its first run found that `office validators publish` gave no echo rule to a valley whose set stayed the same.

**A rolling upgrade from 0.4.0, by phone.** With `--by-phone`, five chargers keep the real package of 0.4.0 and get a delta of 14.9 MB between stripped development builds. The office, and the charger whose sessions stay open, take packages: that charger is never idle. On seeds 1 to 6, all 10,785 purchases were served in full and became final; 4,892 were between different releases, and 19 were repeated after a restart. After the activation, each old package started the carried build again on stores of format 4.
