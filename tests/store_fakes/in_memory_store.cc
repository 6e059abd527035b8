#include "tests/store_fakes/in_memory_store.h"

#include <algorithm>

#include "base/digest.h"

namespace keylease::store {

void InMemoryStore::SetGroups(const std::vector<v1::StoreGroup>& groups) {
  const std::lock_guard lock(mutex_);
  for (const v1::StoreGroup& group : groups) groups_.try_emplace(group.index());
}

std::vector<uint32_t> InMemoryStore::GetGroupIndexes() const {
  const std::lock_guard lock(mutex_);
  std::vector<uint32_t> indexes;
  for (const auto& [index, group] : groups_) indexes.push_back(index);
  return indexes;
}

v1::ObjectReference InMemoryStore::PutAsync(uint32_t group, std::string name, std::string content,
                                            Callback<v1::ObjectReference> done) {
  Object object;
  object.reference.set_group(group);
  object.reference.set_name(std::move(name));
  object.reference.set_size(content.size());
  object.reference.set_digest(ComputeDigest(content));
  object.content = std::move(content);
  done(InsertObject(object));
  return object.reference;
}

void InMemoryStore::GetAsync(const v1::ObjectReference& reference, Callback<std::string> done) {
  GetRangeAsync(
      reference, 0, reference.size(),
      [&](std::string_view bytes) { return ComputeDigest(bytes) == reference.digest(); },
      std::move(done));
}

void InMemoryStore::GetRangeAsync(const v1::ObjectReference& reference, uint64_t offset,
                                  uint64_t length, RangeVerifier verify,
                                  Callback<std::string> done) {
  absl::StatusOr<std::string> bytes = CopyRange(reference, offset, length);
  if (bytes.ok() && !verify(*bytes)) {
    bytes = MakeError(ErrorCode::kDataLoss, "object " + reference.name() + " is corrupt");
  }
  done(std::move(bytes));
}

void InMemoryStore::StatAsync(uint32_t group, std::string name,
                              Callback<v1::ObjectReference> done) {
  const absl::StatusOr<Object> object = CopyObject(group, name);
  if (!object.ok()) return done(object.status());
  done(object->reference);
}

void InMemoryStore::GetByNameAsync(uint32_t group, std::string name, Callback<Object> done) {
  done(CopyObject(group, name));
}

void InMemoryStore::ListAsync(uint32_t group, ListRequest request,
                              Callback<std::vector<Object>> done) {
  done(ListObjects(group, request));
}

void InMemoryStore::ScanAsync(uint32_t group, std::string begin, std::string end, size_t limit,
                              Callback<ScanResult> done) {
  done(ScanRange(group, begin, end, limit));
}

void InMemoryStore::DeleteRangeAsync(uint32_t group, std::string begin, std::string end,
                                     StatusCallback done) {
  done(EraseRange(group, std::move(begin), std::move(end)));
}

void InMemoryStore::SetFailure(absl::Status status) {
  const std::lock_guard lock(mutex_);
  failure_ = std::move(status);
}

void InMemoryStore::ReplaceContent(const v1::ObjectReference& reference, std::string content) {
  const std::lock_guard lock(mutex_);
  groups_.at(reference.group()).objects.at(reference.name()).content = std::move(content);
}

uint64_t InMemoryStore::GetReadByteCount() const {
  const std::lock_guard lock(mutex_);
  return read_byte_count_;
}

absl::StatusOr<InMemoryStore::Group*> InMemoryStore::FindGroup(uint32_t group) {
  KL_RETURN_IF_ERROR(failure_);
  const auto found = groups_.find(group);
  if (found != groups_.end()) return &found->second;
  return MakeError(ErrorCode::kUnavailable, "store group " + std::to_string(group) + " is unknown");
}

absl::StatusOr<const Object*> InMemoryStore::FindObject(uint32_t group, const std::string& name) {
  KL_ASSIGN_OR_RETURN(const Group* state, FindGroup(group));
  const auto found = state->objects.find(name);
  if (found != state->objects.end()) return &found->second;
  const bool is_deleted =
      std::any_of(state->deleted_ranges.begin(), state->deleted_ranges.end(),
                  [&](const auto& range) { return range.first <= name && name < range.second; });
  if (is_deleted) return MakeError(ErrorCode::kDeleted, "object " + name + " was deleted");
  return MakeError(ErrorCode::kNotFound, "object " + name + " does not exist");
}

absl::StatusOr<v1::ObjectReference> InMemoryStore::InsertObject(const Object& object) {
  const std::lock_guard lock(mutex_);
  const v1::ObjectReference& reference = object.reference;
  const absl::StatusOr<const Object*> existing = FindObject(reference.group(), reference.name());
  if (existing.ok() && (*existing)->reference.digest() != reference.digest()) {
    return MakeError(ErrorCode::kAlreadyExists,
                     "object " + reference.name() + " exists with other content");
  }
  if (!existing.ok() && !HasErrorCode(existing.status(), ErrorCode::kNotFound)) {
    return existing.status();
  }
  groups_[reference.group()].objects.try_emplace(reference.name(), object);
  return reference;
}

absl::StatusOr<Object> InMemoryStore::CopyObject(uint32_t group, const std::string& name) {
  const std::lock_guard lock(mutex_);
  KL_ASSIGN_OR_RETURN(const Object* object, FindObject(group, name));
  return *object;
}

absl::StatusOr<std::string> InMemoryStore::CopyRange(const v1::ObjectReference& reference,
                                                     uint64_t offset, uint64_t length) {
  const std::lock_guard lock(mutex_);
  KL_ASSIGN_OR_RETURN(const Object* object, FindObject(reference.group(), reference.name()));
  if (offset > object->content.size() || length > object->content.size() - offset) {
    return MakeError(ErrorCode::kInvalidArgument, "the range exceeds object " + reference.name());
  }
  read_byte_count_ += length;
  return object->content.substr(offset, length);
}

absl::StatusOr<std::vector<Object>> InMemoryStore::ListObjects(uint32_t group,
                                                               const ListRequest& request) {
  const std::lock_guard lock(mutex_);
  KL_ASSIGN_OR_RETURN(const Group* state, FindGroup(group));
  std::vector<Object> objects;
  for (auto entry = state->objects.lower_bound(
           std::max(request.prefix, GetNameSuccessor(request.start_after)));
       entry != state->objects.end() && entry->first.starts_with(request.prefix) &&
       objects.size() < request.limit;
       ++entry) {
    const Object& object = entry->second;
    const bool has_content =
        request.include_content && object.content.size() <= kMaxListedContentSize;
    objects.push_back({object.reference, has_content ? object.content : ""});
  }
  return objects;
}

absl::StatusOr<ScanResult> InMemoryStore::ScanRange(uint32_t group, const std::string& begin,
                                                    const std::string& end, size_t limit) {
  const std::lock_guard lock(mutex_);
  KL_ASSIGN_OR_RETURN(const Group* state, FindGroup(group));
  ScanResult result{.end = end};
  for (auto entry = state->objects.lower_bound(begin);
       entry != state->objects.end() && entry->first < result.end; ++entry) {
    if (result.objects.size() == limit) {
      result.end = entry->first;
    } else {
      result.objects.push_back({entry->second.reference, ""});
    }
  }
  result.has_tombstone = std::any_of(
      state->deleted_ranges.begin(), state->deleted_ranges.end(),
      [&](const auto& range) { return range.first < result.end && begin < range.second; });
  return result;
}

absl::Status InMemoryStore::EraseRange(uint32_t group, std::string begin, std::string end) {
  const std::lock_guard lock(mutex_);
  KL_ASSIGN_OR_RETURN(Group * state, FindGroup(group));
  if (begin >= end) return absl::OkStatus();
  state->objects.erase(state->objects.lower_bound(begin), state->objects.lower_bound(end));
  state->deleted_ranges.emplace_back(std::move(begin), std::move(end));
  return absl::OkStatus();
}

}  // namespace keylease::store
