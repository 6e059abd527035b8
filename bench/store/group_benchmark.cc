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

Task<absl::Status> PutAndGet(ObjectStore& store, std::string name, Buffer content) {
  KL_CO_ASSIGN_OR_RETURN(const v1::ObjectReference reference,
                         co_await store.Put(0, std::move(name), std::move(content)));
  co_return (co_await store.Get(reference)).status();
}

Task<absl::Status> RunJob(ObjectStore& store, uint64_t index, Buffer input) {
  KL_CO_RETURN_IF_ERROR(co_await PutAndGet(store, GetIndexedName("cells/", index), input));
  co_return co_await PutAndGet(store, GetIndexedName("tenants/t/results/", index),
                               input.GetSlice(0, input.GetSize() / kResultSizeDivisor));
}

// A job's latency covers its input and its result, but not its record and their deletion.
nlohmann::ordered_json MeasureJobs(BlockingStore& client, const LoadOptions& options) {
  const Buffer input(GenerateRandomBytes(options.object_size));
  const auto ignore = [](const auto& /*result*/) {};
  Collector collector([&](uint64_t begin, uint64_t end) {
    ThrowIfError(client.DeleteRange(0, "cells/", GetIndexedName("cells/", end)));
    for (uint64_t index = begin; index < end; ++index) {
      for (const char* prefix : {"tenants/t/results/", "tenants/jobs/"}) {
        client.Start([name = GetIndexedName(prefix, index)](
                         ObjectStore& store) { return store.Delete(0, name); },
                     ignore);
      }
    }
  });
  return MeasureLoad(options, 1, [&](uint64_t index, const OperationDone& done) {
    collector.RecordStart(index);
    client.Start(
        [=](ObjectStore& store) {
          return store.Put(0, GetIndexedName("tenants/jobs/", index),
                           input.GetSlice(0, kRecordSize));
        },
        ignore);
    client.Start([=](ObjectStore& store) { return RunJob(store, index, input); }, done);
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
    const auto verify = [is_verified, digest = digests[range_index]](std::string_view range) {
      return !is_verified || HashRange(range) == digest;
    };
    group.GetClient().Start(
        [=](ObjectStore& store) {
          return store.GetRange(key, range_index * range_size, range_size, verify);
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
