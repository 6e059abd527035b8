# The model catalog

## Problem

Offering one model to 40 hospitals meant registering it 40 times, and each hospital could then read its weights.

## Where it is stored

| Option | Why not, or why |
|---|---|
| In the cell's record | Needs its own operator calls, backup, quota and audit log, and a way to reach other shards |
| A copy in each subscriber's objects | 40 copies, and each path that reads a tenant's circuits must know which are private |
| **The record of a reserved tenant, `catalog~0`** | Chosen. It gets all of those from the tenant code. A subscription is an ordinary circuit entry that names the catalog's object |

A gateway checks for withdrawals against a list that is at most 1 s old, and a withdrawal returns after that second. So
a job makes no further call. Workers already cached plans and encoded constants by digest, without the tenant, and a
test checks that two subscribers get the same plan digest.

## What would have leaked

Removing a plan's constants is not enough. Reading the compiler showed these:

| Part | Leak | Remedy |
|---|---|---|
| Known answers | Up to 64 per plan, different for each batch size, near the corner where the output is largest. That gives the sign of every weight | Two fixed records that do not depend on the weights. They may lie where a sigmoid is flat, so they detect a slightly wrong weight less well |
| Lane weights | The client applies part of the last polynomial | No lanes for these models. The time that this costs was not measured |
| Scales of intermediate values | A scale may absorb a constant | Only the ports' values are sent |
| Stage names, compiler errors | Node names and ranges | One unnamed stage; errors keep only their code |
| Key selection | The client compiled every circuit | The gateway selects the keys. The client refuses a switch key from it |

The interface lists the message fields that it keeps, so a new one is omitted by default. The first version also
renumbered the ports' values. Every result then failed its position tag, which depends on those indices.

The output ranges, the error bound and the results themselves still follow from the weights. A linear model of n inputs
falls to n + 1 chosen records, and the manual says so.
