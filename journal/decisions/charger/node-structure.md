# The node as five parts

**Decision.** The node has five layers, each of which uses only earlier ones.

**Problem.** `Node` had 26 fields, nearly all visible to the 27 files that added methods to it. Nothing showed which code could change the rollback guard, and only a
comment said that a statement must follow its write.

## Options

| Option | Outcome |
| --- | --- |
| Directories only, with `impl Node` in each | Rejected on paper: every field stays visible everywhere |
| Parts that exchange events | Rejected on paper: a fork convicts, a conviction halts, and a branch switch forces a snapshot, all inside one fixed-point loop. Queues would reorder those steps |
| Parts in layers, with short-lived structs of borrows | Chosen |

The layers are `replica`, `store`, `evidence`, `consensus` and `gossip`, and each uses only earlier ones. `Round` borrows the first four mutably for one input or one run
of the voting rules. `Offer` borrows immutably, so a download cannot change a conclusion. `Compactor` borrows what a snapshot holds.

Three cycles had to be cut. The snapshot holds the convictions, so `store` takes them as a plain map. Taking in a segment depends on what members have claimed, so it
belongs to `consensus`. Restoring the own log's tail can halt the node, so it reports that to its caller.

`Store::save_ballots` is the only source of a `StatementPermit`, which signing a statement consumes. Two new assertions: a guarded ballot never retracts, and a journaled
segment continues its log.

[The layout](layout.md) later made a `Log` read-only outside `replica`.

## Check

`sim` on `medium` 1 and `small-faults` 1, before and after: `replicas.csv`, `ledger.csv` and `finality.csv` are identical, and so is `plug_ins.csv` without its wall times,
which has the bytes of every contact. CPU time was not compared.
