# Three failures of the lifecycle swarm

**Found by** a run of the swarm on the new seeds 91000 to 91599, in both modes, by a model. None breaks safety. The first is [fixed](retired-charger-key.md), and the other two come from how the swarm enrols and publishes. The causes are from reading the shrunk scripts.

| Seed | Failure | Likely cause |
| --- | --- | --- |
| 91200 | A retired charger lacks a key that does not exclude it, and stops following the ledger | It was retired before that key reached it. Nobody carries keys to a retired charger, and the change that would exclude it waits for another retired validator |
| 91302, rollout | The same, at a charger that was enrolled after one of five restores | Its index was enrolled twice, which retires it. The swarm enrols without reservations |
| 91547, rollout | A log stalls | The script publishes a plan with a retired and a tampered validator, of four. `validators publish` refuses that plan, and the swarm skips it only once a key change has excluded the retired one |
