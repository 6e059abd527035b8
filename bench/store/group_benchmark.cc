#include "bench/store/benchmarks.h"
#include "bench/store/collector.h"
#include "ckks/keys/segment_hasher.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

constexpr size_t kRecordSize = 600;
// The size of an input divided by that of its result.
constexpr size_t kResultSizeDivisor = 4;
constexpr size_t kKeySize = size_t{256} << 20;
constexpr size_t kHashingThreadCount = 4;

// Calls `done` once the object has been written and read.
void PutAndGet(StoreClient& client, std::string name, std::string content,
               const OperationDone& done) {
  client.PutAsync(0, std::move(name), std::move(content),
                  [&client, done](const absl::StatusOr<v1::ObjectReference>& reference) {
                    if (!reference.ok()) return done(reference.status());
                    client.GetAsync(*reference, [done](const auto& read) { done(read.status()); });
                  });
}

// A job's latency covers its input and its result, but not its record and their deletion.
nlohmann::ordered_json MeasureJobs(StoreClient& client, const LoadOptions& options) {
  const std::string input = GenerateRandomBytes(options.object_size);
  const auto ignore = [](const auto& /*result*/) {};
  Collector collector([&](uint64_t begin, uint64_t end) {
    ThrowIfError(client.DeleteRange(0, "cells/", GetIndexedName("cells/", end)));
    for (uint64_t index = begin; index < end; ++index) {
      client.DeleteAsync(0, GetIndexedName("tenants/t/results/", index), ignore);
      client.DeleteAsync(0, GetIndexedName("tenants/jobs/", index), ignore);
    }
  });
  return MeasureLoad(options, kHashingThreadCount, [&](uint64_t index, const OperationDone& done) {
    collector.RecordStart(index);
    client.PutAsync(0, GetIndexedName("tenants/jobs/", index), input.substr(0, kRecordSize),
                    ignore);
    PutAndGet(client, GetIndexedName("cells/", index), input, [&, index, done](const auto& status) {
      if (!status.ok()) return done(status);
      PutAndGet(client, GetIndexedName("tenants/t/results/", index),
                input.substr(0, input.size() / kResultSizeDivisor), done);
    });
  });
}

std::string HashRange(std::string_view range) {
  return ckks::ComputeSegmentDigest(ckks::GetDefaultInstructionSet(), ckks::kKeyFormatVersion,
                                    range);
}

// With `is_verified`, each range is hashed as a worker hashes a key's segment.
nlohmann::ordered_json MeasureKeyReads(TestGroup& group, bool is_verified,
                                       const LoadOptions& options) {
  const size_t range_size = options.object_size;
  const std::string content = GenerateRandomBytes(kKeySize);
  const v1::ObjectReference key = group.PutEverywhere("key", content);
  std::vector<std::string> digests(kKeySize / range_size);
  for (size_t index = 0; index < digests.size(); ++index) {
    digests[index] = HashRange(std::string_view(content).substr(index * range_size, range_size));
  }
  return MeasureLoad(options, 1, [&](uint64_t index, const OperationDone& done) {
    const size_t range_index = index % digests.size();
    group.GetClient().GetRangeAsync(
        key, range_index * range_size, range_size,
        [is_verified, digest = digests[range_index]](std::string_view range) {
          return !is_verified || HashRange(range) == digest;
        },
        [done](const auto& read) { done(read.status()); });
  });
}

}  // namespace

nlohmann::ordered_json MeasureGroup(const std::string& workload, const LoadOptions& options) {
  TestGroup group({.check_access = AllowAllAccess});
  group.StartAllNodes();
  return workload == "jobs" ? MeasureJobs(group.GetClient(), options)
                            : MeasureKeyReads(group, workload == "verified-keys", options);
}

}  // namespace keylease::store
