# Records stopped arriving after 4,096 epochs

**Who found it.** A test of the documented limits, by a model.

**How it showed.** Of 6,000 records in as many epochs, a charger with windows of 250 kB got 5,229, and never another one. Nothing reported an error.

**Cause.** A summary listed only the first 4,096 runs of records. Phones sent all later ones again at each contact, oldest first, until those duplicates filled the window.

**Fix.** A summary with too many runs fills gaps instead of omitting runs. It keeps the newest 2,047 gaps, and a range of the others that changes with each contact. So epochs have no limit. An error at the office was rejected: it would end top-ups and blocks for good.

**Cost.** Beyond 4,096 epochs, a lost old record takes more contacts to return, and a shortfall may not name it. The format is unchanged.

**The roster.** An enrolment without a free index already failed before it signed anything. The error now names the limit.

**Tests.** `limits.rs` in the harness.
