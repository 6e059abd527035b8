// The cluster directory's copy of the ledger (src/ledger/ledger.h), in DIR/ledger. These functions
// are thread-safe, and need no lock of the directory.
#pragma once

#include "absl/status/statusor.h"
#include "deployment/cluster_directory.h"
#include "keylease/v1/ledger.pb.h"

namespace keylease::deployment {

// Converts the files of an earlier release if there is no ledger yet. It writes nothing.
absl::StatusOr<v1::Ledger> ReadLedger(const ClusterDirectory& directory);
// Merges `source` durably, and returns the result.
absl::StatusOr<v1::Ledger> AddToLedger(const ClusterDirectory& directory, const v1::Ledger& source);

// Sends the directory's copy to each coordinator, and returns the union with the copies of those
// that respond within a few seconds. It does not write to `directory`.
absl::StatusOr<v1::Ledger> ExchangeLedger(const ClusterDirectory& directory);
// The same, and adds that union to `directory`.
absl::StatusOr<v1::Ledger> SynchronizeLedger(const ClusterDirectory& directory);

}  // namespace keylease::deployment
