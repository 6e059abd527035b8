// A StoreClient for tests that keeps the objects in memory.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "store/client/store_client.h"

namespace keylease::store {

// Starts with group 0. Callbacks run on the calling thread. Thread-safe.
class InMemoryStore : public StoreClient {
 public:
  void SetGroups(const std::vector<v1::StoreGroup>& groups) override;
  std::vector<uint32_t> GetGroupIndexes() const override;
  v1::ObjectReference PutAsync(uint32_t group, std::string name, std::string content,
                               Callback<v1::ObjectReference> done) override;
  void GetAsync(const v1::ObjectReference& reference, Callback<std::string> done) override;
  // Does not wait, because PutAsync completes before it returns.
  void AwaitAsync(const v1::ObjectReference& reference, Callback<std::string> done) override {
    GetAsync(reference, std::move(done));
  }
  void GetRangeAsync(const v1::ObjectReference& reference, uint64_t offset, uint64_t length,
                     RangeVerifier verify, Callback<std::string> done) override;
  void StatAsync(uint32_t group, std::string name, Callback<v1::ObjectReference> done) override;
  void GetByNameAsync(uint32_t group, std::string name, Callback<Object> done) override;
  void ListAsync(uint32_t group, ListRequest request, Callback<std::vector<Object>> done) override;
  void ScanAsync(uint32_t group, std::string begin, std::string end, size_t limit,
                 Callback<ScanResult> done) override;
  void DeleteRangeAsync(uint32_t group, std::string begin, std::string end,
                        StatusCallback done) override;

  // Makes every operation fail with `status` until it is set to OK.
  void SetFailure(absl::Status status);

  // Replaces the content of an object and keeps its reference, as if every replica were corrupt.
  void ReplaceContent(const v1::ObjectReference& reference, std::string content);

  // Returns the number of content bytes that GetAsync and GetRangeAsync have read.
  uint64_t GetReadByteCount() const;

 private:
  struct Group {
    std::map<std::string, Object> objects;
    std::vector<std::pair<std::string, std::string>> deleted_ranges;
  };

  // These two require `mutex_`.
  absl::StatusOr<Group*> FindGroup(uint32_t group);
  absl::StatusOr<const Object*> FindObject(uint32_t group, const std::string& name);

  absl::StatusOr<v1::ObjectReference> InsertObject(const Object& object);
  absl::StatusOr<Object> CopyObject(uint32_t group, const std::string& name);
  absl::StatusOr<std::string> CopyRange(const v1::ObjectReference& reference, uint64_t offset,
                                        uint64_t length);
  absl::StatusOr<std::vector<Object>> ListObjects(uint32_t group, const ListRequest& request);
  absl::StatusOr<ScanResult> ScanRange(uint32_t group, const std::string& begin,
                                       const std::string& end, size_t limit);
  absl::Status EraseRange(uint32_t group, std::string begin, std::string end);

  mutable std::mutex mutex_;
  std::map<uint32_t, Group> groups_ = {{0, {}}};
  absl::Status failure_;
  uint64_t read_byte_count_ = 0;
};

}  // namespace keylease::store
