# Clients learn the gateways

## The problem

A home has the gateways' addresses from the day of its certificate. In an operator's stress test of b65e0cf8, added gateways got no call, and retiring the
two original ones failed every job until each hospital had edited `client.json`.

## Where the list comes from

| Option | Verdict |
|---|---|
| One load-balanced name | Works, and stays supported, but adds a machine that can fail |
| The gateways that are attached to the coordinator | It changes with every restart and takeover, so clients would forget a gateway that is only rebooting |
| **The topology's, which `cluster init` commits** | The same record tells nodes of added shards ([decommissioning](decommissioning.md)) |

It travels in the response to `Ping`, which uses no quota and no coordinator call. A client sends one beside its first call, and then at most every 5 s while it makes calls.

## Who must not use it

| Client | Rule |
|---|---|
| Behind a load balancer or address translation | A list is adopted only if it has an address that the client knows. A gateway adds its own address, so replacing all gateways in one step still works |
| Behind a firewall or proxy that allows only the old addresses | A learned gateway gets no call until a probe has succeeded. Probing stops after 10 s, and resumes only when every other gateway has failed |
| Whose operator has changed `gateway_addresses` | `gateways.json` records the addresses from which it was learned, and is otherwise ignored |
| One short command | It probes no learned gateway in its first second. If no configured address is listed any more, it starts with the remembered ones |

A client that makes no call while every gateway it knows is replaced cannot learn anything. The manual's procedure keeps one old gateway for that reason.

## Result

13 nodes in network namespaces, 8 tenants, 2,000 jobs a minute. Two gateways were added, and the original two stopped 8 and 16 s later: 0 of 1,015 jobs failed,
and the longest gap was 0.2 s (one run).
