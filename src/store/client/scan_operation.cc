#include "store/client/scan_operation.h"

#include <algorithm>
#include <map>

#include "base/digest.h"

namespace keylease::store {

QuorumOperation::Completion ScanOperation::HandleReply(size_t slot, Reply reply) {
  if (!reply.status.ok() || !reply.response.is_serving()) return nullptr;
  pages_[slot] = std::move(*reply.response.mutable_page());
  if (std::count(pages_.begin(), pages_.end(), std::nullopt) > 1) return nullptr;
  std::optional<ScanResult> result = MergePages();
  if (!result) return nullptr;
  return [done = std::move(done_), shared = std::make_shared<ScanResult>(*std::move(result))] {
    done(std::move(*shared));
  };
}

QuorumOperation::Completion ScanOperation::MakeFailure(const absl::Status& status) {
  return [done = std::move(done_), status] { done(status); };
}

bool ScanOperation::PrepareRetry(size_t slot) {
  if (!undecided_name_.empty()) GetGroup().RequestRepair(slot, undecided_name_);
  return true;
}

std::optional<ScanResult> ScanOperation::MergePages() {
  ScanResult result{.end = GetHeader().scan().range().end()};
  std::map<std::string_view, Versions> versions_by_name;
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    if (!pages_[slot]) continue;
    result.end = std::min(result.end, pages_[slot]->end());
    for (const v1::StoredObject& object : pages_[slot]->objects()) {
      versions_by_name[object.name()][slot] = &object;
    }
  }
  versions_by_name.erase(versions_by_name.lower_bound(result.end), versions_by_name.end());
  for (const std::optional<v1::StorePage>& page : pages_) {
    if (!page) continue;
    for (const v1::NameRange& tombstone : page->tombstones()) {
      result.has_tombstone = true;
      versions_by_name.erase(versions_by_name.lower_bound(tombstone.begin()),
                             versions_by_name.lower_bound(tombstone.end()));
    }
  }
  for (const auto& [name, versions] : versions_by_name) {
    if (ResolveName(versions, result.objects)) continue;
    undecided_name_ = name;
    return std::nullopt;
  }
  return result;
}

bool ScanOperation::ResolveName(const Versions& versions, std::vector<Object>& objects) {
  std::map<std::string_view, std::vector<size_t>> slots_by_digest;
  size_t absent_count = 0;
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    if (versions[slot] != nullptr) {
      slots_by_digest[versions[slot]->digest()].push_back(slot);
    } else if (pages_[slot]) {
      ++absent_count;
    }
  }
  if (absent_count >= kQuorumSize) return true;
  const size_t required_count = slots_by_digest.size() > 1 ? kQuorumSize : required_copy_count_;
  for (const auto& [digest, slots] : slots_by_digest) {
    if (slots.size() < required_count) continue;
    for (const size_t slot : slots) {
      const v1::StoredObject& stored = *versions[slot];
      const bool has_content =
          GetHeader().scan().include_content() && stored.size() <= kMaxListedContentSize;
      if (has_content && ComputeDigest(stored.content()) != stored.digest()) {
        GetGroup().RequestRepair(slot, stored.name());
        continue;
      }
      objects.push_back({MakeReference(GetHeader().group(), stored), stored.content()});
      return true;
    }
  }
  return false;
}

}  // namespace keylease::store
