// Tells which job identifiers the archive cannot have, so that their admission needs no read.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"

namespace keylease::coordinator {

// Holds the hashes of the identifiers that a shard has archived most recently. For all others, it
// has one bound per tenant. It has no false negatives. Not thread-safe.
class ArchivedIdFilter {
 public:
  // Two hash sets of this size take 19 MB, and cover at least 90 s at 600,000 jobs a minute.
  static constexpr size_t kDefaultSetSize = 900'000;

  explicit ArchivedIdFilter(size_t set_size = kDefaultSetSize) : set_size_(set_size) {}

  void AddId(const std::string& tenant, std::string_view job_id);
  // Adds every identifier of `tenant` that is not greater than `job_id`.
  void RaiseBound(const std::string& tenant, std::string_view job_id);
  bool MayContain(const std::string& tenant, std::string_view job_id) const;

 private:
  struct Tenant {
    std::string bound;
    // The tenant's greatest identifiers in `current_hashes_` and in `previous_hashes_`.
    std::string greatest_current_id;
    std::string greatest_previous_id;
  };

  const size_t set_size_;
  absl::flat_hash_map<std::string, Tenant> tenants_;
  absl::flat_hash_set<uint64_t> current_hashes_;
  absl::flat_hash_set<uint64_t> previous_hashes_;
};

}  // namespace keylease::coordinator
