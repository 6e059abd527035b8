#!/usr/bin/env python3
# knobs.py BIN DEEP_COUNT RISK_COUNT ROUNDS SECONDS VARIANT...
import subprocess, sys, os, time, statistics as st, collections

H = os.path.dirname(os.path.abspath(__file__))
F = H + "/knobs"
V = sys.argv[6:]


def put(v):
    open(F + ".t", "w").write(v)
    os.rename(F + ".t", F)


put("0 0 0 0 0 0 0 0")
A = ["3 32 3"] * int(sys.argv[2]) + ["0 256 8"] * int(sys.argv[3])
A = A[::2] + A[1::2]
ps = [
    subprocess.Popen(
        [H + "/" + sys.argv[1]] + a.split(),
        stdout=-1,
        stderr=subprocess.DEVNULL,
        text=True,
        env=dict(os.environ, KNOBS=F, TMPDIR=H),
    )
    for a in A
]
for p in ps:
    p.stdout.readline()
for r in range(int(sys.argv[4])):
    for v in V:
        put(v)
        time.sleep(float(sys.argv[5]))
put("")
T = collections.defaultdict(list)
for a, p in zip(A, ps):
    for l in p.stdout:
        v, t = l.split(":")
        T[v, a[0]].append(float(t))
for v in V:
    print(
        v.ljust(14), *[f"{c}: {st.median(T[v, c]):.1f} n={len(T[v, c])}" for c in "30" if T[v, c]]
    )
