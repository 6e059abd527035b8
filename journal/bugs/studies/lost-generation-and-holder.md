# A consortium may stay stuck if a restore loses a generation and one of its new holders is lost

**Open, and only a lead.** A tester of the fixes saw it once with 0.5.0 and once with 765c9e90, without a control. The cause is unknown, and no fix was tried.

**Trigger.** Take a backup, replace the holders, restore the backup, and lose one of the new holders' homes. The earlier holders have handed over to a list that the cluster no longer has. It belongs with K23 and F67.
