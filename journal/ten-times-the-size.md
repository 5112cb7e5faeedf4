# Runs at three and ten times the size

## `triple`, before any work on size

**Question.** With checkpoints but without any change for size, what limits finality at 5,400 chargers: the phones' downloads, the uploads, or statements? What does a charger cost there, and does `check` pass? Checkpoints have never run beyond 300 chargers. One machine cannot answer it: the simulator needs an estimated 180 GiB and 90 CPU hours, and the processes over 1 TB. 64 hosts of 32 GB are about the fewest that hold them with a margin.
