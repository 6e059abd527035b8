# A slow passphrase command held every call beyond its timeout

**Found by** an independent test of the clients.

**How it showed.** With a `KEYLEASE_PASSPHRASE_COMMAND` of 15 s, `score(timeout=2)` took 15.5 s. `get_plan(timeout=2)` on another
thread took 15 s, although it needs no secret.

**Cause.** The caller read the command's output without a deadline, while it held the mutexes of the client's caches and of the
derived keys. The wait for another process's lock on `secrets/` had no deadline either.

**Fix.** The command runs on a thread of its own, for which each call waits without a mutex until its timeout. Later calls
join that run for 60 s, so calls with short timeouts succeed once it ends. A call with a timeout polls for a directory's lock.

**Rejected.** Killing the command at the timeout: a slow one would then never finish.

**Cost.** A command that hangs keeps its thread and process, and another may start every 60 s. An output for which no call waited
stays in memory until the next call.

**Tests.** `test_timeout_ends_the_wait_for_the_passphrase_command` and the next test of `test_key_files.py` fail without the fix.

## The outcome of an earlier run

**Found by** an independent test of the fix above, which had caused it.

**How it showed.** With a command of 3 s, `score(timeout=2)` every 61 s never succeeded. A call also got the failure of a run
that had ended before the call started.

**Cause.** A run's age decided whether its outcome was used, not the outcome.

**Fix.** The output of an earlier run is used at any age if it decrypts the file. Otherwise the call starts another run. A caller
that cannot verify the passphrase always starts its own.

**Cost.** A call that joins a failing run starts the command once more, and can time out before it sees the failure.

**Test.** The three cases of `test_call_uses_only_the_right_output_of_an_earlier_passphrase_command` fail without the fix.
