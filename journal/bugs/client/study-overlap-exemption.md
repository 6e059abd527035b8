# Approvals under partial histories revealed one member's contribution

## Symptom

An independent tester found two sequences of studies that open one member's total, without `--allow-overlap`.

1. Take the sets A, B, C and A ∪ B ∪ C ∪ {v}, of which any three pass the overlap rule. Each of four holders approves a different three while the operator
   hides the others' approvals. Once all is visible, each approves its three again, and all four are released.
2. A restore loses a finished study of 40 members. A new generation of other holders then approves 39 of them.

## Causes

1. A holder skipped the overlap check for members that it had approved before, whatever the new entry's ancestors were. The argument for that assumed that some holder
   had checked the last set against all the others. But each had approved its sets under a history that lacked one. The Spin model had three free entries, and this takes seven.
2. A holder uploaded its logged history only when it approved something.

## Fix

The check is skipped only if every set among the new ancestors has also been among the ancestors of one of the holder's approvals. Its approvals are in one order, so it has then
accepted that whole family at once. The price: after any holder has allowed an overlap, the others' next approval needs the flag too.

Every `sync` uploads the logged entries that the service lacks. If their generation is lost as well, the holder signs them under its newest one.

The model has the forked history, with the old rule as a planted mistake. `ProtocolTest` has both sequences.

A review of the same code found that a holder dealt subkeys for a holder list of another consortium, which would have bound that generation to a log without its history. It now refuses.
