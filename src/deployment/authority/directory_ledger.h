// The cluster directory's copy of the ledger (src/ledger/ledger.h), in DIR/ledger. These functions
// are thread-safe, and need no lock of the directory.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "deployment/cluster_directory.h"
#include "keylease/v1/ledger.pb.h"

namespace keylease::deployment {

// Converts the files of an earlier release if there is no ledger yet. It writes nothing.
absl::StatusOr<v1::Ledger> ReadLedger(const ClusterDirectory& directory);
// Merges `source` durably, and returns the result.
absl::StatusOr<v1::Ledger> AddToLedger(const ClusterDirectory& directory, const v1::Ledger& source);

// What an exchange must achieve. It is repeated until then, and fails with UNAVAILABLE after
// `timeout`.
struct ExchangeRequirement {
  // Every coordinator has received the directory's copy.
  bool reaches_all = false;
  // Some coordinator's disk has it.
  bool is_saved = false;
  // The copies of these coordinators have been read.
  std::vector<std::string> read_names;
  std::chrono::seconds timeout{10};
};

// Sends the directory's copy to each coordinator, and returns the union with the copies of those
// that respond within a few seconds, and with the files of the others in a local cluster. Its
// `read_failures` name the rest. It does not write to `directory`.
absl::StatusOr<v1::Ledger> ExchangeLedger(const ClusterDirectory& directory,
                                          const ExchangeRequirement& requirement = {});
// The same, and adds that union to `directory`.
absl::StatusOr<v1::Ledger> SynchronizeLedger(const ClusterDirectory& directory,
                                             const ExchangeRequirement& requirement = {});

}  // namespace keylease::deployment
