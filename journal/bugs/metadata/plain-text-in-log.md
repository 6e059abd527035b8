# A metadata node's log has lines that are not JSON (part of F81)

**Found by** a tester of the dependencies, with etcd 3.4.

**How it shows.** Each start of etcd adds a line on a recognized environment variable, and a closed connection can add one of gRPC. `jq` stops at them.

**Cause.** etcd inherits the node's standard error, and writes those lines without its JSON logger.

**Fix.** etcd writes to a pipe. A thread of the supervisor passes on each JSON object, and wraps every other line in the event `etcd_output`.

**Test.** `test_every_line_of_a_metadata_log_is_json` fails with 0.5.0.
