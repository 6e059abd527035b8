# K50: the known issues listed two bugs, and said that none gave a wrong answer

**Found by** a reading of the journal. The other open bugs stood as limits on several pages, or only here.

**Fix.** The page is gone. The README lists the open bugs, worst first, each with a remedy, and most have an expected-failure test. The remedies were not tested one by one. The old leads and unexplained stalls K20, K27, K28,
K31 to K35 and K37 to K39 had not been reproduced or refuted then. [K35](../store/repeated-writes-starve-catch-up.md) and [K39](../coordinator/old-leads.md) have been run since.

K49, that a subscriber can learn a linear model and that the dashboard and the metrics are open to their machine and network, and K22, that three metadata nodes need each other to restart, remain stated limits of the design.
