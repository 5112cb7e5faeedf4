# Two conflicting receipts convicted nobody

**Who found it.** A review of the adversaries, by a model. An independent test of cheats showed it on real processes.

**How it showed.** A charger signed two receipts for one sequence number, and released neither entry. Nobody convicted it if the two phones visited different chargers, or one charger before and after a restart.

**Cause.** A charger kept such receipts in memory only, and relayed none. It kept the 64 with the lowest numbers, which the issuer chooses. When the entry arrived later, it dropped the receipt without a comparison.

**Fix.** The commitments are appended to a file, and compared with the entry when it arrives. The 64 per log are those with the lowest hash under a key of that charger. A commitment whose number no blocking set has accepted after two days is relayed for 30 days, by the new message `ReceiptCommitments`, and each charger that lacks the entry does the same at once. A charger that holds the entry compares it, and the phone drops the commitment there.

**Rejected.** Relaying at once: every lagging charger holds honest receipts for a day or so. Rewriting one register per commit: about 36 kB per contact at a busy charger with short windows.

**Tests.** `withheld_receipts.rs`, in which every charger restarts after each contact.

**Cost.** Nothing on the wire while all entries arrive within two days. Otherwise at most 8 commitments, or 1.1 kB, per contact and direction, and fewer in proportion in a shorter window. A first version sent 8 in any window: with 150 chargers of `medium-faults`, whose liars withhold entries, that added 0.8 kB per contact and direction, or 15% of the uploads. A contact that brings a new unmatched receipt costs one more sync. A charger keeps at most 4,096, or about 700 kB.
