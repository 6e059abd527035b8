# Forwarding an input from store to store

## The problem

At 130,000 jobs a minute, each of 8 gateways sends about 250 MB/s, near the most that its link has carried. It sends every input twice.

## Options

Megabytes per mean job at `auto`, with 0.42 in and 0.11 out, calculated.

| Option | Gateways send | Stores send | Verdict |
|---|---|---|---|
| Two writes from the gateway | 0.96 | 0.53 | The default |
| **The first store forwards the write, and returns its peer's response with its own** | 0.53 | 0.96 | Built, as `gateway.forward_inputs` |
| The second store fetches from the first | 0.53 | 0.96 | One more round trip. Not built |
| The input goes from the gateway to the worker, and is stored only if the job lasts | 0.53 | 0.11 | The only option that removes bytes. But an accepted job would then depend on one gateway's memory. Not built |

Forwarding raises the gateways' roofline from 145,000 to 260,000 jobs a minute, above the workers' 168,000. It removes no byte: a store
handles a quarter more, and with a network that runs on the nodes' own cores the stores were already 66 to 78% busy. So it is off by default.

## Faults

The client still decides the quorum from two responses, by the same rule. The forwarding store authenticates its peer by name, and the peer checks
the slot. A response that is missing after 0.2 s, or is an error, makes the client write to that replica itself, and hedges and retries
are never forwarded. The stores' simulated fault histories run with forwarding for part of their inputs.
