# Booking a backlog in slices

**Decision.** A refresh of more than 2,048 entries commits in slices, and collections and contacts run between them. The database notes that the refresh is partial. Until it ends, `reconcile` checks nothing, a shared balance offers no share, and every other command first books the remaining slices. [The manual](../../../docs/office-performance.md#backlogs) has the rules and the figures.

## Problem

A day's sessions of 400,000 members held the treasury's one writer for over a minute, and the app times out after 15 s. The benchmark hid this, because no app had a payment to collect during the booking. One app in ten now has.

## Which decisions need the backlog

| Decision | Reads | So |
| --- | --- | --- |
| The amount of a collection | Payments | It needs no session |
| Its parts for debts, and a grant from the reserve | The office's own books, which it catches up itself | It needs the replay, which runs first, in slices of its own |
| A share of a shared balance | The phones' booked credit and debts | None is due until the end |

## Options

| Option | Why not |
| --- | --- |
| Answer collections inside the booking's transaction | A grant would leave before the mirror has it |
| Slice the office's books too, so that each commit reconciles | A prefix by log can hold a transfer's arrival without its departure, and any top-up catches the books up |
| Slice by driver | A log's cursor would need a staging table to survive a crash |
| Sessions before balances | A session could precede its account or its voucher, and post an overdraft |

## Measurements

80,000 members, 3,600 chargers, 8,000 apps and 32 contacts. Old and new ran at the same time, once each, at a load average of 110 on 32 cores.

| During the booking | One transaction | Slices |
| --- | --- | --- |
| Duration | 86 s | 90 s |
| Collections that timed out | 800 of 956 | 0 of 800 |
| Collection p50 / p99 | 15,001 / 15,015 ms | 754 / 2,967 ms |
| Contacts that timed out | 9 of 266 | 0 of 316 |
| Poll p99 | 234 ms | 181 ms |

During the delivery, 6 of 3,090 collections timed out before, and 0 of 2,603 after. An earlier run of the old code with 160,000 members on ten cores booked in 47 s, with a poll p99 of 82 ms and 17 of 177 contacts timed out.

With 400,000 members and 40,000 apps only the new code ran, once, and missed both targets: 703 s, and timeouts of 1.3% of polls, 6.2% of collections and 21% of contacts. The first sessions were committed 295 s after the start, and the next 760,000 took 233 s. That run was not profiled. A second one, at a load average of 60 and stopped after about a minute, committed its first sessions within that minute, so the machine's load explains much of the 295 s. It then booked about 40,000 sessions in roughly 10 s, against 18,000 a second without apps and slices. Its largest symbol, with 14% of the office's CPU time, was an unnamed closure, probably the scan of all logs in each answer. Measure on an idle machine first.

## What the tests found

The whole suite of the office service also ran once with slices of one entry. One test of 534 failed: balances were committed before the mirror had their entries. Each slice that stores balances now updates the mirror first.

On an idle machine, with 160,000 members and 40,000 apps, three alternating runs each: the parent of 8edc2f87 booked in 36.1 s (33.0 to 37.8), and dfea79e0 in 46.9 s (42.4 to 49.9), which is 30% longer. Timeouts of collections fell from 16 to 21% to none, and peak memory from 5.3 to 5.6 GB to 2.1 GB. Both ran the newer `open_apps`. Generating 400,000 members did not finish within a timeout of 300 s.

## Not done

- Collections still miss 300 ms. Two stages of a refresh and several duties visit every charger in one step. A second thread that waits for the backlog books slices too, so a collection can queue behind two.
- Development builds check the account index in each answer, so `full_year` takes half an hour to enrol 400,000 members. Use a release build.
