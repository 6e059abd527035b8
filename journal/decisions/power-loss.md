# Lost zones and lost power on separate machines

**The questions.** A process that is killed on one machine loses no unsynchronized write, and its peers see its connections close.
Do acknowledged results and accepted jobs survive when every machine really drops such writes, with provisional jobs, batched result writes and the in-sync set?
And how long does a silently lost zone stop a loaded cluster?
