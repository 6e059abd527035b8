#include "coordinator/shard/archived_id_filter.h"

#include <utility>

#include "absl/hash/hash.h"

namespace keylease::coordinator {
namespace {

uint64_t HashId(std::string_view tenant, std::string_view job_id) {
  return absl::Hash<std::pair<std::string_view, std::string_view>>()({tenant, job_id});
}

void RaiseId(std::string& greatest_id, std::string_view job_id) {
  if (job_id > greatest_id) greatest_id = job_id;
}

}  // namespace

void ArchivedIdFilter::AddId(const std::string& tenant, std::string_view job_id) {
  if (current_hashes_.size() == set_size_) {
    for (auto& [name, entry] : tenants_) {
      RaiseId(entry.bound, entry.greatest_previous_id);
      entry.greatest_previous_id = std::exchange(entry.greatest_current_id, {});
    }
    previous_hashes_ = std::exchange(current_hashes_, {});
    // Growing a large set would pause the loop.
    current_hashes_.reserve(set_size_);
  }
  current_hashes_.insert(HashId(tenant, job_id));
  RaiseId(tenants_[tenant].greatest_current_id, job_id);
}

void ArchivedIdFilter::RaiseBound(const std::string& tenant, std::string_view job_id) {
  RaiseId(tenants_[tenant].bound, job_id);
}

bool ArchivedIdFilter::MayContain(const std::string& tenant, std::string_view job_id) const {
  const auto entry = tenants_.find(tenant);
  if (entry == tenants_.end()) return false;
  const uint64_t hash = HashId(tenant, job_id);
  return job_id <= entry->second.bound || current_hashes_.contains(hash) ||
         previous_hashes_.contains(hash);
}

}  // namespace keylease::coordinator
