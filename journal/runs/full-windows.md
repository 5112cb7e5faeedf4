# Full windows at full size

## Questions

| Run | Question | Why one machine cannot answer it |
| --- | --- | --- |
| `full --days 4 --drain-days 7 --window-bytes 250000` 166, before and after the changes | What does a session wait for when the windows are full, and which bytes fill them? Do the gains at 300 chargers hold at 1,800, where summaries and statements weigh more? Does `check` pass? | 1,800 charger processes and 40,000 phones need over 250 GB |
| `full-faults`, after the changes | Is finality with whole windows and 90 liars no worse? | The same |
