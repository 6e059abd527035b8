# The scenario `national`

## What it runs

The models are really fitted and converted: `bench/convert_national_models.py` writes them, the benchmark embeds them, and a test repeats the conversion. A generator of random trees was the first plan. It would have needed
its own evidence that depths, shared thresholds and leaf ranges equal the libraries', and those decide the ring and the layout.

| Question | Choice |
|---|---|
| Private weights | Each tenant shuffles the trees and changes every weight and leaf by up to 0.1%, so no plan, constant or check is shared. They are not models of the catalog, whose subscribers would share plans and constants |
| The keys' size | Only the keys of the unmerged plans that jobs run, in the seeded form. Counting both halves, or the keys for all batch sizes, would have let every key fit |
| Workspace | 4 GB, as on a 16 GB worker. The default third of the scaled-down key budget would be 0.6 GB |
| Batches | 20 per tenant and circuit, in a cycle. Copies of one batch have the same slots, and would never merge |
| The network | Four layers of 64 at `max_error` 0.01. No plan meets the default |

A job has 4 records on average, and a tree grid holds one record. So the 1,250 boosting jobs of a minute are 5,000 runs, which the first estimate had missed.

## Bulk tasks and memory

With 2 tenants and 2 workers, small boosting jobs waited 48 s in a worker's queue, while logistic jobs passed them. A worker switches threads between steps, but a ReLU network's task holds 1.6 GB of keys and most of the
workspace to its end. The scheduler knew neither.

| Option | Outcome |
|---|---|
| Stream the network's keys, so that small tasks may evict them | Each of 14 bootstraps of a chunk would fetch up to 1.3 GB again: about 29 core-s (calculated) |
| Do not cache a long task's constants | Each bootstrap would encode them again |
| Let small requests pass in the worker's queue | Those that do not fit beside the task would still wait |
| **Place a task only where it fits beside the bulk tasks, and limit the workers that those may crowd** | Chosen |

A bulk task is one of at least 3 s by the plan's estimate. It crowds a worker if the bulk tasks there take over half of its keys, workspace or threads. Short tasks reserve 1.5 times the cores that they have lately used, but bulk tasks
always get a quarter of the workers, and all of them 30 s after the last short task.

A part of a grid plan also had up to 13 records, which one thread computes in turn: 1.5 s with two runs. For batches up to 64, a part now has at most 0.25 s.
