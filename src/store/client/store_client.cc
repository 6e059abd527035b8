#include "store/client/store_client.h"

#include <utility>

#include "base/digest.h"
#include "runtime/await.h"

namespace keylease::store {

void StoreClient::DeleteAsync(uint32_t group, std::string name, StatusCallback done) {
  std::string end = GetNameSuccessor(name);
  DeleteRangeAsync(group, std::move(name), std::move(end), std::move(done));
}

void StoreClient::PutInAnyGroupAsync(std::string name, std::string content,
                                     Callback<v1::ObjectReference> done) {
  const uint32_t group = ChooseGroup(name);
  PutAsync(group, std::move(name), std::move(content), std::move(done));
}

uint32_t StoreClient::ChooseGroup(std::string_view name) const {
  const std::vector<uint32_t> groups = GetGroupIndexes();
  if (groups.size() == 1) return groups.front();
  uint32_t best_group = 0;
  std::string best_score;
  for (const uint32_t group : groups) {
    std::string score = ComputeDigest(std::to_string(group).append("/").append(name));
    if (score > best_score) {
      best_score = std::move(score);
      best_group = group;
    }
  }
  return best_group;
}

absl::StatusOr<v1::ObjectReference> StoreClient::Put(uint32_t group, std::string name,
                                                     std::string content) {
  return AwaitResult<absl::StatusOr<v1::ObjectReference>>(
      [&](auto done) { PutAsync(group, std::move(name), std::move(content), done); });
}

absl::StatusOr<std::string> StoreClient::Get(const v1::ObjectReference& reference) {
  return AwaitResult<absl::StatusOr<std::string>>([&](auto done) { GetAsync(reference, done); });
}

absl::StatusOr<std::string> StoreClient::GetRange(const v1::ObjectReference& reference,
                                                  uint64_t offset, uint64_t length,
                                                  RangeVerifier verify) {
  return AwaitResult<absl::StatusOr<std::string>>(
      [&](auto done) { GetRangeAsync(reference, offset, length, std::move(verify), done); });
}

absl::StatusOr<v1::ObjectReference> StoreClient::Stat(uint32_t group, std::string name) {
  return AwaitResult<absl::StatusOr<v1::ObjectReference>>(
      [&](auto done) { StatAsync(group, std::move(name), done); });
}

absl::StatusOr<Object> StoreClient::GetByName(uint32_t group, std::string name) {
  return AwaitResult<absl::StatusOr<Object>>(
      [&](auto done) { GetByNameAsync(group, std::move(name), done); });
}

absl::StatusOr<std::vector<Object>> StoreClient::List(uint32_t group, ListRequest request) {
  return AwaitResult<absl::StatusOr<std::vector<Object>>>(
      [&](auto done) { ListAsync(group, std::move(request), done); });
}

absl::Status StoreClient::DeleteRange(uint32_t group, std::string begin, std::string end) {
  return AwaitResult<absl::Status>(
      [&](auto done) { DeleteRangeAsync(group, std::move(begin), std::move(end), done); });
}

absl::Status StoreClient::Delete(uint32_t group, std::string name) {
  return AwaitResult<absl::Status>([&](auto done) { DeleteAsync(group, std::move(name), done); });
}

}  // namespace keylease::store
