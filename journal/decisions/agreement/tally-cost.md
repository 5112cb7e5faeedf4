# The cost of the tally

**Decision.** A committee keeps its members' claimed and verified lengths in two contiguous tables of 16-bit cells. It drops a statement as soon as no digest in it can
matter, and the rules skip members that have nothing beyond the final lengths.

**Problem.** Tallies and digests were about a quarter of an average charger's CPU time, and members a third of the simulator's heap.

**Wrong guess: that hashing was the cost.** Most of it was cache misses. Each pass visited 2,400 members, each with its own lanes and six pending statements. These never left,
because a charger that does not vote never verified their votes, and never gave up on them either. Digests are now 2% of a contact, and the whole tally about 12%.

| Change | Why it is safe |
| --- | --- |
| Lengths up to the final one count as 0, and rows of zeros are left out of the selection | The rules are built from minima and maxima, so results above the final length stay the same |
| The lengths that claims could finalize are kept until a statement arrives | They depend only on claims and quorum sets |
| Older statements go once the entries under the newest one are held | If that one mismatches, the effect is that of a lost statement |
| The rules repeat only if the node's own echo has passed the justified length | A smaller input cannot raise the result |
| A log that waits for a citation is not tried again until that arrives | The attempt could hash an archived block at every commit |
| A cited transfer is read from its notice, and a receipt's block is read once instead of twice | |

Archived blocks are still hashed for a receipt's status, and for a digest that names an archived length.

## Results

`cowbridge-benchmark --latency-rounds 0` with sets of 38 of 59, before and after all of those changes but the receipt's, with 32-bit cells. They were not timed singly.
Three alternating runs each on an 8-core AMD EPYC virtual machine, two at a time. CPU time in ms per contact.

| | Before | After |
| --- | --- | --- |
| `--days 5` | 35.9, 36.4, 38.0 | 29.5, 30.9, 31.4 |
| `--days 3`, on tmpfs | 29.0, 30.4, 31.4 | 27.5, 27.5, 28.1 |
| `--days 2 --daily-contacts 400 --voter` | 15.7, 16.2, 17.3 | 14.1, 14.9, 14.8 |
| Peak memory with `--days 5`, MB | 140, 143, 141 | 130, 125, 128 |

The simulator's peak on `medium` 1 fell from 3,587 to 3,083 MB. The 16-bit cells and a pending statement of 24 bytes came later, and were measured only together with other changes.
By calculation, the lengths of a member in a valley of 45 logs take 360 B, against 1,584 B at first. The cells widen for good once a log has 65,536 entries.

Reading lengths from the shared statements would save the tables, but costs an estimated five cache misses per member and rule. It was not tried.

## Short steps

Entries without authorizations were all checked in the commit that accepted them. Running the whole tally in steps would change ballots before the guard is saved.
A step therefore only computes what is acceptable, and checks up to 2,048 of those entries; the commit casts the ballots.

The benchmark's typical contacts show no gain: their longest step is 11 or 12 ms on tmpfs and 42 to 51 ms on disk, before and after. A first pair of runs on a loaded
machine gave 75 and 12 ms, which was noise. Full uploads, where the long commits were seen, were not timed again.
