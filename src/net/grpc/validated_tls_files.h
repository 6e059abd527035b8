// Copies of a process's TLS files that are always valid.
#pragma once

#include <memory>

#include "absl/status/statusor.h"
#include "keylease/v1/node.pb.h"

namespace keylease {

// gRPC takes renewed credentials only from files. It aborts at an empty one, and fails every
// handshake after another invalid one. Returns the paths of copies in memory, which follow the
// valid versions of `files` within a second, for as long as the result exists. Thread-safe.
absl::StatusOr<std::shared_ptr<const v1::TlsFiles>> MirrorTlsFiles(const v1::TlsFiles& files);

}  // namespace keylease
