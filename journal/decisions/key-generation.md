# Key generation and encryption

Target: five times SEAL's speed on one core.

All times are medians of 7 (keys) or 21 (encryption) calls on one thread of a shared 32-core Zen 5
guest, with a load average of 25 to 50. The versions ran alternately, three times each, and every
run is listed. "SEAL" is the build in TenSEAL 0.3.18, without HEXL, called from Python; its times
exclude serialization and, for encryption, encoding. Ours include encoding, bit-packing and, for
keys, SHA-256 of the segments.

## First version: whole polynomials

Each digit was built with the evaluator's polynomial operations: NTT of the error, expansion of the
seed, product, packing. That was about 5 to 7 times SEAL at `small`, but 2.5 to 3.2 times at `full`
(253, 208, 226 ms against 626, 658, 621).

I expected the noise sampler or AES to dominate. They did not: sampling takes 0.1 ms per polynomial.
The profile had the time spread over the NTT, the product and unpacking.
A polynomial of `full` is 4.4 MB, so each of the four passes went to
main memory, and every digit read all 17 NTT tables again.

## Changes, at `full`, in milliseconds

| Version | Rotation key | Check of that key | Encode and encrypt, 16 limbs |
|---|---|---|---|
| Whole polynomials | 191, 226, 273 | 125, 144, 242 | 9.0, 10.4, 12.3 |
| One limb at a time, all digits of a prime together | 138, 159, 165 | 67, 51, 54 | 11.6, 8.8, 9.8 |
| Also huge pages for the key's buffer, and the error added before the plaintext's NTT | 127, 109, 133 | 67, 77, 67 | 8.8, 7.0, 8.7 |
| SEAL | 847, 782, 708 | | 53.6, 51.8, 47.6 |

The third row's two changes are independent: huge pages affect only keys, and the shared NTT only
encryption. Per-limb order gave no consistent gain for encryption, which has one digit and so no
table reuse. Before huge pages, the kernel had 19% of the samples, faulting in the 51 MB buffer.

The error is added to the plaintext's lowest integer digit, not to its floating-point coefficients.
At a scale above 2^53 the latter would round the error away and publish a noiseless ciphertext;
`ErrorsSurviveALargeScale` tests this.

In the same runs, keys took 2.0 to 2.2 ms at `small` (SEAL 14 to 19) and 13 to 16 ms at `medium`
(84 to 99); encryption took 0.22 to 0.24 ms (2.2 to 3.0) and 1.0 to 1.8 ms (9.1 to 11.2).

## What remains

Generation is 5.3 to 7.2 times SEAL at `full`. With the check, which SEAL does not have, it is 3.5
to 4.4 times. SHA-256 of the 51 MB takes 42 to 48 ms of the 109 to 133, and the format requires it.

A cheaper check would test one random combination of the digits. I kept the exact one, which
recovers each digit's error from limb 0 and requires every other residue to follow from it: a single
wrong residue would corrupt every job of the generation, and keys are generated on up to 16 threads.

## A stored secret is a seed

Storing coefficients would tie a `switch_key` target to one ring degree. A seed with a derivation
per parameter digest lets one archive secret outlive a change of parameters, and keeps the secret of
an insecure test parameter set unrelated to that of a secure one. The cost is that the derivation
can never change; a test pins it to values computed with the `openssl` command.

## Tiles, and a digest that vector code can compute

On idle guests, generation was 4.0 times SEAL with HEXL. SHA-256 took about half of the time.

**Multi-buffer SHA-256 of the 16 segments** would have kept the format. Debian's only library for it,
ipsec-mb 1.3, refuses messages above 64 KB, and has no way to continue a digest. The segments also differ
in length by a factor of 16, which would leave half of the lanes empty. On pieces of 45 KB it hashed a
key's 50 MB in 13 ms, against OpenSSL's 35 ms, on an idle 8-vCPU guest. With a busy sibling thread it took
22 to 24 ms against 35 to 41. Its AVX2 and SSE code took 24 ms.

Version 2 of the key format therefore hashes each piece of a segment, and then the pieces' digests. The
header fixes each segment's length, and the version is under the key digest, so neither can be confused.
Version 1 still opens. Processors without AVX-512 hash the pieces with OpenSSL.

Time over that of release 0.1.0; medians of 11 paired rounds on the 8-vCPU guest:

| Version | Generate, `full` | Load, `full` | Generate, `model-2048` | Load, `model-2048` |
|---|---|---|---|---|
| Release 0.1.0, ms | 96.2 | 45.6 | 4.60 | 3.04 |
| Tile by tile, with AES from ipsec-mb | 0.84 | 0.95 | 0.87 | 0.96 |
| Also pieces of 32 KB | 0.59 | 0.54 | 0.76 | 0.83 |
| **Instead pieces of 8 KB** | 0.57 | 0.55 | 0.61 | 0.61 |

"Tile by tile" finishes the error's NTT for one tile, expands that tile of the mask, and multiplies it
in packed form, all in the L1 cache. That alone gave 0.93 and 0.91 on two guests. Reading the 8-bit errors
in the NTT's first pass, and prefetching the key's bytes during the NTT, made it 0.91 and 0.88.

Loading is what a worker does with every fetched slice, so the new digest also helps the policies that
move the most keys, the baselines included.
