# Identifiers, names and the parts of the replica

**Decision.** `ChargerId` and `DriverId` are newtypes in the crate `ids`, and the agreement's `NodeIndex` is `ChargerId`. `Replica` owns the data, each further job is a type
that borrows it, and a `Log` is read-only outside `replica`. The app's types are generated with ts-rs and committed.

**Problem.** All three identifiers were aliases of `u32`. `Replica` had 132 methods, and any code of the node could write a log's ballot. The wallet built untyped JSON, whose
shape the app declared by hand.

## Options

| Option | Outcome |
| --- | --- |
| `NodeIndex` as a third type | Rejected on paper: every node is a charger, so a conversion at each vote would catch nothing |
| The newtypes in `protocol` | Rejected: `fba`, `placement` and `scenario` need them, and do not depend on it |
| A typed vector for tables | Rejected on paper: it changes the type of every table. `Index<ChargerId>` on slices removes the casts, but a table of chargers still accepts a `DriverId` |
| `DriverId` for a scenario's drivers | Rejected: those are rows of a trace, which the testbed maps to enrolled numbers. They stay `u32`, as does `Fault::target`, which is either kind |
| Parts of `Replica` that own their data | Rejected on paper: checking an entry reads other logs, the records and the archive, so each call would take all three |
| Types that borrow `Replica` | Chosen: `Replayer`, `AccountReporter`, `RecordLookup`, `EvidenceChecker`, `BallotEditor`, `Archiver`, `AccountEvictor`, `LinkPredictor`. It keeps 97 methods |
| Generating the TypeScript in `scripts/build-app` | Rejected on paper: it would compile the treasury and SQLite once more. A test compares the committed files instead |
| One `Cooperative` for all tests | In part. The bundle tests use the harness's. The office's shares its founding, machines and contacts, but has two machines per key and phones that the test owns. The service's runs on real files, and shares the contacts |

The compiler found no confused identifier in the product. Some tests used one number as both a driver and a charger. Most edits were applied from the compiler's JSON
diagnostics. Wrapping at the place of the error reads badly, so the script changed the variable's binding where it could.

A tally now recovers all ballots of a batch before it checks any entry; it used to alternate log by log. It asserts that it reverses no finality. `Log::assert_invariants` reads the
chain, which costs a cache miss per log, so only debug builds run it.

**Kept.** JSON keys, workload names and printed reports still say "liar", and the key `news_time` stays. `Cooperative` and `Revocation` in `app/src/types.ts` are still written by hand.

## Check

`sim --allowance-days 3` on `small-faults` 11 (238,570 contacts) and on `medium-faults` 12 with `--days 3 --drain-days 5` (159,536), before and after the newtypes, and again
before and after the split of `Replica`. Every file is identical, apart from wall times: `receipt_ms`, the reports that include it, and `end_time`. CPU time was not compared.
