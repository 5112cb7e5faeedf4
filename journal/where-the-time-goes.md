# Where the time goes at full size

**Question.** On real processes at full size, what do a session and a machine wait for? One machine cannot answer it: 1,800 charger processes and 40,000 phones need over 250 GB.
