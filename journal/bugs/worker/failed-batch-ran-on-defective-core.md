# The members of a failed batch ran again on the defective core

`inject_faults --merge` gave a multiplier a stuck bit in 40 trials, and 32 stored a wrong result. The merged task's check had caught the defect each time.

A worker ran the members of any failed batch alone, at once. A plan whose jobs usually merge has no check for a lone job, so those ran twice, and both runs repeated the defect. Only
the client's checks were left. A lone task never had this path: it fails with `DATA_LOSS`, and the scheduler prefers another worker.

A batch that finds a hardware fault now fails all its members in the same way. Any other failure still runs them alone. In 120 further trials, 109 defects were detected and 11 changed no byte.
`BatchCorruptionTest.ADefectFailsEveryMemberInsteadOfRunningItAlone` failed without the fix.

Building a check at a plan's first use during probation would not have sufficed, because only one task builds it while the others run without.
