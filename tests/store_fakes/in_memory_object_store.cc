#include "tests/store_fakes/in_memory_object_store.h"

#include <algorithm>

#include "store/client/object_kind.h"
#include "store/client/protocol.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

auto FindTombstones(const InMemoryObjectStore::Group& group, const std::string& begin,
                    const std::string& end) {
  decltype(ScanResult::tombstones) tombstones;
  for (const auto& range : group.deleted_ranges) {
    if (range.first < end && begin < range.second) tombstones.insert(range);
  }
  return tombstones;
}

bool IsDeleted(const InMemoryObjectStore::Group& group, const std::string& name) {
  return !FindTombstones(group, name, GetNameSuccessor(name)).empty();
}

}  // namespace

void InMemoryObjectStore::SetGroups(const std::vector<v1::StoreGroup>& groups) {
  for (const v1::StoreGroup& group : groups) state_->groups.try_emplace(group.index());
}

std::vector<uint32_t> InMemoryObjectStore::GetGroupIndexes() const {
  std::vector<uint32_t> indexes;
  indexes.reserve(state_->groups.size());
  for (const auto& [index, group] : state_->groups) indexes.push_back(index);
  return indexes;
}

ObjectStore::GroupHealth InMemoryObjectStore::GetGroupHealth(uint32_t group) {
  const Group& state = state_->groups.at(group);
  return {.writable_bytes = state.writable_bytes, .is_stalled = state.is_stalled};
}

Task<absl::Status> InMemoryObjectStore::WriteObject(v1::ObjectReference reference, Buffer content) {
  KL_CO_ASSIGN_OR_RETURN(Group* const group, co_await ReachGroup(reference.group()));
  const std::string& name = reference.name();
  if (IsRelocatable(GetObjectKind(name))
          ? reference.size() > group->writable_bytes
          : group->is_reserve_exhausted && !name.starts_with(kRecordCopyRoot)) {
    co_return MakeObjectError(ErrorCode::kDiskFull, name, "does not fit");
  }
  if (IsDeleted(*group, name)) co_return MakeDeletedError(name);
  const Object& stored =
      group->objects.try_emplace(name, Object{reference, std::string(content.GetView())})
          .first->second;
  if (stored.reference.digest() == reference.digest()) co_return absl::OkStatus();
  co_return MakeObjectError(ErrorCode::kAlreadyExists, name, "exists with other content");
}

Task<absl::StatusOr<Buffer>> InMemoryObjectStore::ReadBytes(v1::ObjectReference reference,
                                                            uint64_t offset, uint64_t length,
                                                            RangeVerifier verify) {
  KL_CO_ASSIGN_OR_RETURN(const Group* const group, co_await ReachGroup(reference.group()));
  const std::string& name = reference.name();
  if (IsDeleted(*group, name)) co_return MakeDeletedError(name);
  const auto object = group->objects.find(name);
  if (object == group->objects.end()) co_return MakeNotFoundError(name);
  const std::string& content = object->second.content;
  Buffer bytes(content.substr(std::min<size_t>(offset, content.size()), length));
  state_->read_byte_count += length;
  if (bytes.GetSize() == length && verify(bytes.GetView())) co_return bytes;
  co_return MakeObjectError(ErrorCode::kDataLoss, name, "fails verification");
}

Task<absl::StatusOr<ScanResult>> InMemoryObjectStore::ScanNames(uint32_t index,
                                                                ScanOptions options) {
  KL_CO_ASSIGN_OR_RETURN(const Group* const group, co_await ReachGroup(index));
  ScanResult result{.end = options.end};
  for (auto entry = group->objects.lower_bound(options.begin);
       entry != group->objects.end() && entry->first < result.end; ++entry) {
    const Object& object = entry->second;
    if (result.objects.size() == options.limit) {
      result.end = entry->first;
    } else if (options.include_content && object.content.size() <= kMaxListedContentSize) {
      result.objects.push_back(object);
    } else {
      result.objects.push_back({object.reference});
    }
  }
  result.tombstones = FindTombstones(*group, options.begin, result.end);
  co_return result;
}

Task<absl::Status> InMemoryObjectStore::DeleteNames(uint32_t index, std::string begin,
                                                    std::string end) {
  KL_CO_ASSIGN_OR_RETURN(Group* const group, co_await ReachGroup(index));
  if (begin >= end) co_return absl::OkStatus();
  group->objects.erase(group->objects.lower_bound(begin), group->objects.lower_bound(end));
  group->deleted_ranges.emplace_back(std::move(begin), std::move(end));
  co_return absl::OkStatus();
}

Task<absl::StatusOr<InMemoryObjectStore::Group*>> InMemoryObjectStore::ReachGroup(uint32_t index) {
  co_await GetRuntime().Sleep(state_->latency);
  KL_CO_RETURN_IF_ERROR(state_->failure);
  const auto group = state_->groups.find(index);
  if (group != state_->groups.end()) co_return &group->second;
  co_return MakeError(ErrorCode::kUnavailable,
                      "store group " + std::to_string(index) + " is not known to this node");
}

}  // namespace keylease::store
