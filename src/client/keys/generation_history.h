// What a tenant's home has seen of its generations, as marker files in TENANT_DIR/generations/.
//
// These files are not in secrets/, because they describe one cluster, and a tenant may keep its
// secrets for another.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "keylease/v1/keys.pb.h"

namespace keylease::client {

// Safe for concurrent threads and processes. Each change is synchronized before it returns.
class GenerationHistory {
 public:
  explicit GenerationHistory(const std::filesystem::path& home_directory)
      : directory_(home_directory / "generations") {}

  // A secret is pending from its creation until just before its first commit is sent. So a pending
  // secret has never been a generation, and only its upload may be resumed.
  absl::Status MarkPending(std::string_view secret_key_id) const;
  absl::Status ClearPending(std::string_view secret_key_id) const;
  bool IsPending(std::string_view secret_key_id) const;

  // An activation is unfinished from its start until its command has seen the acknowledgment.
  absl::Status MarkActivating(std::string_view secret_key_id) const;
  absl::Status ClearActivating(std::string_view secret_key_id) const;
  bool IsActivating(std::string_view secret_key_id) const;

  // An empty `secret_key_id` keeps the one that is recorded for `generation`.
  absl::Status MarkAcknowledged(uint64_t generation, std::string_view secret_key_id = {}) const;
  // Records that the service has reported `generation` as current, on a host that did not make it.
  // In a read-only home, only this object remembers it.
  void MarkObserved(uint64_t generation, std::string_view secret_key_id) const;
  // Zero if this home has not seen an acknowledgment.
  absl::StatusOr<uint64_t> GetNewestAcknowledged() const;
  // That generation and its secret key identifier, which the markers of earlier releases lack.
  absl::StatusOr<v1::GenerationIdentity> ReadNewestIdentity() const;

 private:
  absl::Status RemoveMarker(const std::string& name) const;
  absl::Status CreateMarker(const std::string& name, std::string_view content = {}) const;

  std::filesystem::path directory_;
  mutable std::atomic<uint64_t> newest_observed_ = 0;
};

// Fails with STALE_GENERATION if the service's `current` generation is older than
// `newest_acknowledged`, as after a restore. Read `newest_acknowledged` before `current`.
absl::Status CheckGenerationIsNewest(const v1::GenerationIdentity& current,
                                     uint64_t newest_acknowledged);

}  // namespace keylease::client
