# Keeping the secret in SEAL

## One pipeline, two ciphers

The options were a separate SEAL path (export a layout, let the user pack, import files) or a
two-method interface under the existing path. With files, the user's code would have to repeat
packing, range checks, the known-answer record and rounding, and any mistake there is a silent wrong
answer. So `SlotCipher` has `Encrypt` and `Decrypt` on slots, `SecretKey` and `SealCipher` implement
it, and everything above is shared. The price is that SEAL must be callable from the client's
process; an air-gapped SEAL needs callbacks that carry the bytes across.

## Checks without the secret

- **Keys** cannot be checked algebraically, so each is applied to a test ciphertext and the user's
  decryptor must return the rotation, conjugate or square.
- **Which secret?** The identifier of a generation is random, and nothing tied it to the SEAL secret
  that the callbacks hold. After a regeneration, the old secret would have encrypted under the new
  label, and the job would fail only at verification. The import now stores a ciphertext of public
  values, and each use decrypts it first.
- **Noise.** The error bounds assume symmetric encryption. SEAL's public-key encryption looks the
  same on the wire, but its final division adds rounding noise that is several times larger, which
  could break the bound with every check passing. Each use measures the noise of a fresh ciphertext
  and refuses more than 1.4 times the expected value. A test confirms with SEAL that this separates
  the two.

## A wrong guess: version 4.1 in every header

SEAL 4.1.2 and 4.7.3 both load version 4.1, so the export wrote that. `seal-python` 4.4.0 loaded it;
the SEAL in TenSEAL 0.3.18 refused it as an "incompatible version". No fixed number serves all
releases. The export now repeats the minor version of the encryptor's last ciphertext, which is
always known, because the noise check encrypts first.

## BLAKE2Xb

OpenSSL 3.0 cannot set BLAKE2's parameter block, which BLAKE2Xb and the 32-byte `parms_id` need.
Debian's libb2 can, so the extendable output is a few calls to it, not a hash of our own. Our key
format has a different seed expansion, so imported keys store both halves.

The reader decompresses only what it parses and keeps only the required slices, so a small file
cannot make it allocate much, and unused Galois keys cost no seed expansion.

## Tested builds

The tests use the SEAL builds in `tenseal` (Zstandard, both seed types) and `seal-python`
(uncompressed). Neither writes zlib, which is tested on objects that the tests compress.

## Checks and formats

All checks run on the hospital's machine, through its own encryptor and decryptor.

| When | Check | Error |
|---|---|---|
| Import | A saved `SecretKey` among the keys is refused before any key is sent | `INVALID_ARGUMENT` |
| Import | Each key is applied to a test ciphertext, and must give the rotation, conjugate or square that its label promises | `KEY_MISMATCH` |
| Each use | A fresh ciphertext has the noise of symmetric encryption. Public-key encryption has more, and is refused | `KEY_MISMATCH` |
| Each use | The decryptor holds the generation's secret. `TENANT_DIR/seal/` has a ciphertext of public values for this; copy it to each machine that runs jobs | `KEY_MISMATCH` |
| Each result | As for any result | `VERIFICATION_FAILED` |

| | Supported |
|---|---|
| Objects | CKKS `Ciphertext`, `RelinKeys` and `GaloisKeys` of SEAL 4 |
| Seeds | None, BLAKE2Xb and SHAKE256 |
| Compression | None, zlib and Zstandard. The bit-packing of SEAL 4.6 is refused |
| Exported ciphertexts | Uncompressed, with the version of your encryptor's ciphertexts |

## Rules in 0.5.0

For a later circuit, repeat steps 3 and 4 with `extend=True`. To rotate, repeat them with a new secret, and with
`prepare=True` for several hosts. The cluster keeps a ciphertext of public values for each secret, by which every host
refuses a retired one. A restore of the cluster takes those that followed its backup from the coordinators' disks, up to
32 from each. If it has lost those disks, import on a host with the newest `seal/`. `seal_secret` may map generations to secrets, so that old results stay readable.
`keys generate --leave-seal` returns to Keylease's own secrets, which a generation uses if the mapping omits it.
