# A metadata node's log has lines that are not JSON (part of F81)

**Found by** a tester of the dependencies, with etcd 3.4.

**How it shows.** Each start of etcd adds a line on a recognized environment variable, and a closed connection can add one of gRPC. `jq` stops at them.

**Cause.** etcd inherits the node's standard error, and writes those lines without its JSON logger.

**Open.** No fix was tried. etcd's output would have to pass through `LogEvent`, as that of the compiler process does.

**Test.** `test_every_line_of_a_metadata_log_is_json` expects the failure.
