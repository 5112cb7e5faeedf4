# Credit went to chargers that were destroyed or not installed

**Found by** an independent test of the wallet, by a model; the chargers that are not installed were a documented limit.

**Symptom.** After `retire --destroyed`, the wallet moved 87 of 200 kWh to that charger, and plans counted on the credit there. During a rollout, top-ups went to chargers in their boxes.

**Cause.** Only the office knows of a grace period, and which keys it still holds.

**Fix.** The signed answer names both kinds, and the wallet treats them like a replaced charger. A visit, or a summary with an entry of that log, shows an installation.
A first request precedes any answer, so the office also leaves out parts at chargers that are not installed, if the request has others.

**Test.** `office_answers.rs` in the harness, and `tests/office/test_usual_chargers.py`.

**Cost.** Up to 2 bytes per such charger in each answer and wallet. A stop at a retiring charger is shown as blocked even while that still runs. 

**Without an answer.** The duty that signs due retirements also signs a public record for each charger whose notice differs from its last announcement. Signing in the commands was rejected: four paths change a notice, and an upgrade or a restore is none of them. A wallet goes by the announcement if that is newer than its last answer.
