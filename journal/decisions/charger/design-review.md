# The design review of 0.4.0, item by item

**Decision.** Four of the five restructurings are done, and the fifth in the form of [valley states](valley-states.md). `core` depends on no other group of crates. The crates that the review proposed are not adopted.

**Problem.** The review found little duplication, and much implicit state: booleans that stand for phases, one word for several things, and office code in every charger.

## Restructurings

| Item | Outcome |
| --- | --- |
| Valleys in the replica | Done as `ValleyState::{Applied, Followed, Certified}` and `LogContent`, which lends a `LogState` only for an applied log. Logs stay in one table by index, not inside a `ValleyReplica`: an entry cites other logs by index. `get_final_length` is 0 only for a log that is not enrolled, or has nothing final |
| `monitor` out of `node` | Done, see below |
| The `replica`–`store` cycle | Gone. `KeyGuard` is a plain value of `replica`, `store` reads and writes it, and nothing in `replica` names `store` |
| Peers of 0.2.0 | Dropped. The oldest wire version is 3, that of 0.4.0. See below for what stays |
| The launcher of 0.3.0 | Its workarounds are not gathered in one module. Five remain, in `candidate.rs`, `crash_loop.rs`, `launcher.rs`, `mod.rs` and `verdict.rs`. Each is a few lines of the step that it changes, and names the release |
| Restore as a state machine | Done: `RestorePhase` and the pure `classify_payment`, [without timeouts](../office/restore-without-timeouts.md) |
| The stations' state | Done: `Presence`, `StopState` and `Confidence` are enums, time estimation is in `timing.rs`, and `rejected-registers` [is gone](station-doubt.md). `Transaction` keeps two booleans and `StationLink` four, each an independent observation |
| Liveness | Done: [one `ValidatorStatus`](../validators/validator-status.md), and every period is a multiple of one timeout |
| Row markers | Removed, not frozen: a [mapping](../office/bank-confirmed-formats.md) declares or ignores each column |

What still names a release before 0.4.0 reads what that release has signed or stored, or refuses something unsafe:

- `is_version_3` decodes and relays statements of version 2, which 0.4.0 signs before an activation and which proofs contain. Nothing signs one.
- `has_outdated_charger`, `Standing::is_unreported` and the condition on format 4 in `ledger_key.rs` make the office wait while the ledger cannot exclude an old charger. They serve no such peer, and without them the office would sign what that charger ignores.

## Layers

`runtime` depended on `phone` for three file types and the TCP client, so every charger linked the wallet.

| Option | Outcome |
| --- | --- |
| The file types in `protocol` or `sync` | Rejected on paper: neither depends on `storage`, which has the frames and headers |
| The client in `cli` | Rejected: `benchmark` needs it too, and `cli` is no library |
| The crates `core/files` and `phone/phone-tcp` | Chosen. The orphan rule forbids `impl PortableFile for Signed<MemberRequest>` in `phone`, so `SignedFileContent` carries the kind and version |

`tests/test_layering.py` reads the manifests. It fails on the earlier ones.

## The monitor

| Option | Outcome |
| --- | --- |
| A trait object that `Node::commit` calls | Rejected on paper: the office reads the monitor in 40 places, and would have to downcast it |
| Public `Committee` and `Log` | Rejected: it exposes lanes and ballots |
| The office owns it, and reads `ValleyVotes` | Chosen. `OfficeContact` updates it when the node's commit count has grown |

Its files keep their names and encoding. One thing differs: a contact whose accusation convicts a charger commits twice, and now counts as one contact, not two.

`replica/mod.rs` had 651 lines. Reading logs, writing them, the tally's batches and `Citations` now have a file each.

## Crates

| Proposal | Why not |
| --- | --- |
| `governor` for the login throttle | A successful login clears its account's failures, and `governor` cannot reset a key. The throttle is eight lines |
| `governor` for `StartLimit` | Its table has a hard bound of 4,096 starts, whatever addresses a phone invents. The keyed store of `governor` shrinks only when asked, and only by age |
| `jiff` durations | The cores compute with `i64` seconds, which are stored and signed, so each use would convert back. `DAY_S` and `HOUR_S` are now defined once for the product, in `ids`; `placement` keeps one as `f64`. Literals such as `7 * 86_400` stay where they define a named constant |
| `tokio` for `listener.rs` | Its handlers block on the node's lock and on fsync, so each would need a blocking thread all the same. The accept loop is 15 lines |

## Names

The review's table is applied, with the variables, files and comments that followed the old names.

| Shared name | Keeps it | Renamed |
| --- | --- | --- |
| `Statement` | The signed statement of federated voting | `MemberStatement` |
| `Closure` | | `PlanClosure`, `AccountClosure` |
| `Journal` | The treasury's double-entry journal | `StoreJournal`, `HostJournal` |
| `Link` | The encrypted link of a contact | `StationLink` |

`ContactError::UnexpectedMessage` names the phase and the message, and `HaltCause` the log and the lengths.

**Kept.** The salt label `"shortfall"`, which selects a report, and "shortfall" for missing money or energy. `PlanOutlook`, which the bindings export. The `is_old` that mean an age. "In good standing" in messages to the treasurer. `maximum_power_w` and its siblings, which are keys of `charger.toml`. The harness's `courier`, which the glossary defines.

## Copies and long files

A search for runs of six equal lines found about 35. The app's code field and backup card, and three setups in tests, now stand once. The rest are field lists of structs, frozen formats, migrations, the two bindings' own types, and the last steps of tests.

Seven test files of 610 to 962 lines are split by topic. The app's four message catalogs have just over 600 lines and stay whole: a translator works on one file per language.

## Check

`sim --allowance-days 3 --restore-day 6` on `scenario generate --chargers 24 --faults equivocate,crash` (874 contacts), before and after. All 20 files are identical, apart from wall times. The test vectors keep their bytes. CPU time was not compared.
