# How resident keys are stored

A key's form in memory decides both how many tenants fit a worker and how many bytes each key switch
reads. Three forms are built, give identical results, and are selected by `worker.key_storage`.

## Unpacking in registers

Eight residues of b bits are exactly b bytes, so one byte permutation, a shift and a mask unpack a
vector. The resident form is then the wire form: loading a segment is a copy and serving a peer is
another.

## Expanding the uniform half

The seed's stream is defined to be the packed tile itself, with rejected values replaced from after
its end. SEAL's primes lie just below a power of two, so a rejection is rare and expansion is the
cipher plus one comparison per vector. The cipher then decides:

| One tile of 11,520 bytes, three runs | µs |
|---|---|
| OpenSSL 3.0, AES-256-CTR | 2.12–2.35 |
| OpenSSL 3.0, AES-128-CTR | 1.70–1.81 |
| Libgcrypt 1.10, AES-128-CTR | 0.84–0.88 |

The seed is public and only has to look uniform, so AES-128 is enough. OpenSSL 3.0 has no VAES code for
CTR. OpenSSL is the default for cryptography; this one public stream comes from Libgcrypt
instead, which made seven hoisted rotations with seeded keys 19–24% faster.

Prefetching the stored half in bursts between 2 KB pieces of the stream gained 7–22% on hoisted
rotations. Skipping the comparison would gain 5–8% more, but needs a record of the tiles with
rejections, and so an expansion at every load. It was not built.

## Measurements

Seven hoisted rotations with cold keys, in ms, as the range of three alternating runs of
`measure_techniques`:

| Machine | Shape | `words` | `packed` | `seeded` |
|---|---|---|---|---|
| Zen 5, AVX-512, shared | N = 2048, 3 limbs | 0.33–0.58 | 0.27–0.43 | 0.24–0.42 |
| | N = 2048, 16 limbs | 9.3–12.8 | 7.0–9.0 | 6.6–8.6 |
| | `full`, 7 limbs | 34–43 | 23–35 | 23–35 |
| AVX2 only, 20 GB/s a core | N = 2048, 16 limbs | 7.9–8.2 | 8.6–8.8 | 11.0–11.3 |
| | `full`, 7 limbs | 29–30 | 32 | 39–41 |

With a cached key, `seeded` made a key switch on 3 limbs 33% slower.

Worker CPU time per job on reduced `scarce` runs, in ms, every result verified:

| Setting | `words` | `packed` | `seeded` |
|---|---|---|---|
| Zen 5, shared; 8 tenants, 4 workers, 5,000 jobs a minute | 15.5, 14.7, 15.6 | 14.4, 14.6, 13.2 | 14.2, 13.3, 14.2 |
| AVX2 only; 12 tenants, 16 workers, 40,000 jobs a minute | | 14.6, 15.0, 15.3 | 16.2, 17.2, 16.4 |

## Decision

`packed` was the default until [automatic storage](automatic-key-storage.md). It is never far from the fastest and takes 0.71 of the conventional memory.
`seeded` ties where memory is contended and costs 7–15% where arithmetic is the limit. Its half size
bought nothing in these runs, because the slices already fit: key traffic was under 0.25 MB a job.

Where the slices do not fit it wins by 1.4 to 1.5 times, now that the scheduler counts its size; see
[scarce-keys.md](scarce-keys.md). A key imported from SEAL has no seed and cannot shrink.

## A faster cipher did not change the default

ipsec-mb's AES-CTR uses 512-bit VAES, and produced 17 to 27 GB/s on a loaded guest where Libgcrypt's best
was 13. Seeds now expand with it where the processor allows. Time over that of release 0.1.0 with `packed`
keys, medians of 11 paired rounds on the 32-vCPU guest at a load of 30:

| `model-2048` | `packed` | `seeded`, Libgcrypt | `seeded`, ipsec-mb |
|---|---|---|---|
| Deep network | 0.90 | 0.80 | 0.76 |
| Risk score | 0.91 | 0.98 | 0.98 |

On an idle guest, `seeded` made the 64 × 64 matrix at `full` 0 to 21% slower than `packed`. It wins where
memory is saturated and the circuit is deep, and loses elsewhere.
