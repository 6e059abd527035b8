# A proxy whose credentials contain `@` was silently bypassed

**Found by** an independent test of the clients.

**How it showed.** With `http://jo%40ward.test:pass@HOST:PORT`, jobs succeeded over a direct connection.

**Cause.** gRPC decodes the URL's authority before it splits it at `@`, and uses no proxy if that or any other parsing fails.

**Fix.** The client splits at the last `@`, and gives gRPC the credentials as a `Proxy-Authorization` header. It refuses a malformed address.

**Cost.** The channel argument `grpc.http_connect_headers` is not in gRPC's public headers. The first test guards it.

**Tests.** `test_a_proxy_gets_credentials_with_reserved_characters`, which fails without the fix, and
`ProxyTest.AMalformedAddressIsRefusedWithoutItsPassword`.
