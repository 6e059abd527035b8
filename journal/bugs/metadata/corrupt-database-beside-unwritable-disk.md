# A corrupt database beside an unwritable disk kept three metadata nodes down

**Found by** a tester of the operator's procedures (promise G7). 0.5.0 has it too. Nothing was lost.

**Cause.** A plan omits one member, so each one started the healthy node beside a partner that cannot run etcd. With the corrupt disk erased, the healthy node started alone.

**Fix.** It also does so once etcd has exited seven times on the partner's directory without another cause, and its own log is the most recent. It confirms both other tokens first, and the corrupt node joins it.

Beside a slow disk, a second tester found that the plans alternated, and seven exits took over 100 s. A slow node can join too, so three failed starts suffice there.

**Tests.** `RestartPlanTest.StartsOneVoterBesideAFaultyDiskAndASuspectDirectory` and `.StartsOneVoterBesideASlowDiskAndAMemberThatFailsToStart`.
