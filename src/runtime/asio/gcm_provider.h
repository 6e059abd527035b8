// An OpenSSL provider that runs AES-GCM on the VAES code of Intel's ipsec-mb library.
//
// OpenSSL 3.0 has no such code. The provider serves gRPC and frames alike, and changes nothing on
// the wire. journal/decisions/data-path.md has its gain.
#pragma once

namespace keylease {

// Makes the process's later TLS contexts prefer the provider, which is named "keylease". Returns
// false and changes nothing without VAES and AVX-512, in FIPS mode, or with another OpenSSL than
// 3.0. A program calls it at its start. A library must not, because it affects every user of
// OpenSSL.
bool InstallGcmProvider();

}  // namespace keylease
