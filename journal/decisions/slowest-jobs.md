# Where the slowest jobs' time goes

## The questions for separate machines

One machine cannot hold `national` beside other work, and cannot hold `full-size` or `crowded` at all.

1. How much of `national`'s waits for dispatch did the scheduler's fixes remove, and what do its slowest jobs wait for now? The smallest cluster is its 4 workers, with the other roles on machines of their own.
2. After the work on speed: does `national` meet its limits, also through its faults and with one worker at 60% of its speed?
3. What are the highest rates of `full-size` and `crowded` beside 0.5.0's on the same machines, and what is the tail of `full-size` through six faults at 80% of its rate?
