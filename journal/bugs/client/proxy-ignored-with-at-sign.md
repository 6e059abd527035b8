# A proxy whose credentials contain `@` was silently bypassed

**Found by** an independent test of the clients.

**How it showed.** With `http://jo%40ward.test:pass@HOST:PORT`, jobs succeeded over a direct connection.

**Cause.** gRPC decodes the URL's authority before it splits it at `@`, and uses no proxy if that or any other parsing fails. It also
applies `no_proxy` by its own rule, even to the proxy of `client.json`.

**Fix.** The channel's target is the proxy, with the gateway and the credentials as arguments of gRPC's CONNECT handshake. A malformed address
is refused. A first version only passed the credentials that way, which left the fault of `no_proxy`.

**Cost.** Those two channel arguments are not in gRPC's public headers. The first test guards them.

**Tests.** `test_a_proxy_gets_credentials_with_reserved_characters` and `test_no_proxy_does_not_override_a_configured_proxy`, which
fail without the fix, and
`ProxyTest.AMalformedAddressIsRefusedWithoutItsPassword`.

An independent test of the fix found a regression: only gRPC had honoured an IPv6 address without brackets in `no_proxy`.
`ProxyTest.TheEnvironmentAppliesToAllButLoopbackAndExcludedHosts` now requires that of the client.
