# Where the time goes at full size

## The questions for separate machines

One machine of 32 cores holds 4 workers, and its other roles and the driver compete with them for caches. It cannot answer these:

1. What limits `full-size` on 20 workers of 4 cores, whose target is 400,000 jobs a minute: the workers' arithmetic, the links, or coordination?
2. Which jobs are the slowest 1% there, and what do they wait for?
3. What limits `crowded` (target 100,000) and `thousand` (1,000,000)?
