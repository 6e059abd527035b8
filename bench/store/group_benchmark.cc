#include "bench/store/benchmarks.h"
#include "bench/store/collector.h"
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

// The verifier accepts everything, so the figures exclude the worker's SHA-256.
nlohmann::ordered_json MeasureKeyReads(TestGroup& group, const LoadOptions& options) {
  const v1::ObjectReference key = group.PutEverywhere("key", GenerateRandomBytes(kKeySize));
  return MeasureLoad(options, 1, [&](uint64_t index, const OperationDone& done) {
    group.GetClient().GetRangeAsync(
        key, index % (kKeySize / options.object_size) * options.object_size, options.object_size,
        [](std::string_view) { return true; }, [done](const auto& read) { done(read.status()); });
  });
}

}  // namespace

nlohmann::ordered_json MeasureGroup(const std::string& workload, const LoadOptions& options) {
  TestGroup group({});
  group.StartAllNodes();
  return workload == "keys" ? MeasureKeyReads(group, options)
                            : MeasureJobs(group.GetClient(), options);
}

}  // namespace keylease::store
