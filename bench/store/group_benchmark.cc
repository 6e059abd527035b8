#include <fmt/format.h>

#include <ctime>
#include <future>
#include <thread>

#include "base/digest.h"
#include "base/metrics.h"
#include "bench/store/benchmarks.h"
#include "bench/store/collector.h"
#include "ckks/keys/segment_hasher.h"
#include "runtime/combinators.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

constexpr size_t kRecordSize = 600;
// The size of an input divided by that of its result.
constexpr size_t kResultSizeDivisor = 4;
constexpr std::chrono::milliseconds kPollInterval{10};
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

// The tenants' results alternate on the disk, so the order of names is not that of the segments.
Task<absl::Status> PutResults(ObjectStore& store, LoadOptions options) {
  constexpr size_t kTenantCount = 16;
  const Buffer content(GenerateRandomBytes(options.object_size));
  const std::string digest = ComputeDigest(content.GetView());
  const size_t step = std::clamp<size_t>((size_t{16} << 20) / options.object_size, 1, 1024);
  for (size_t begin = 0; begin < options.object_count; begin += step) {
    std::vector<Task<absl::StatusOr<v1::ObjectReference>>> writes;
    for (size_t index = begin; index < std::min(begin + step, options.object_count); ++index) {
      const std::string prefix = fmt::format("tenants/{}/results/", index % kTenantCount);
      writes.push_back(store.Put(0, GetIndexedName(prefix.c_str(), index), content, digest));
    }
    for (const auto& reference : co_await WhenAll(store.GetRuntime(), std::move(writes))) {
      KL_CO_RETURN_IF_ERROR(reference.status());
    }
  }
  co_return absl::OkStatus();
}

void WaitUntilComplete(const TestGroup& group, size_t slot) {
  while (!group.GetStatus(slot).serving() || group.GetStatus(slot).lacks_objects()) {
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

nlohmann::ordered_json MeasureRecovery(const std::string& operation, const LoadOptions& options) {
  constexpr size_t kSlot = 2;
  const bool is_refill = operation == "refill";
  if (!is_refill && options.object_size <= 2048) {
    throw std::runtime_error("--size must be above 2048, because the index holds smaller objects");
  }
  TestGroup group({.anti_entropy_delay = std::chrono::seconds(1), .check_access = AllowAllAccess});
  group.StartAllNodes();
  std::promise<absl::Status> put_status;
  group.GetClient().Start([=](ObjectStore& store) { return PutResults(store, options); },
                          [&](const absl::Status& status) { put_status.set_value(status); });
  ThrowIfError(put_status.get_future().get());
  // A restart ends once the store has every object.
  for (size_t slot = 0; slot < kReplicaCount; ++slot) group.StopNode(slot);
  group.StartAllNodes();
  WaitUntilComplete(group, kSlot);
  if (is_refill) group.StopNode(kSlot);
  const std::filesystem::path directory = group.GetDataDirectory(kSlot);
  // A running store creates new files during a removal.
  const std::filesystem::path removed_path = directory.parent_path() / "removed";
  std::filesystem::rename(is_refill ? directory : directory / "segments", removed_path);

  std::future<nlohmann::ordered_json> jobs;
  if (options.operations_per_second > 0) {
    LoadOptions job_options = options;
    job_options.object_size = 16 << 10;
    jobs = std::async(MeasureJobs, std::ref(group.GetClient()), job_options);
  }
  const prometheus::Counter& requests = GetCounter("store_requests_total", "");
  const prometheus::Histogram& commits = GetDurationHistogram("store_commit_seconds", "");
  const double first_request_count = requests.Value();
  const uint64_t first_commit_count = commits.Collect().histogram.sample_count;
  const std::clock_t start_cpu_time = std::clock();
  const auto start_time = std::chrono::steady_clock::now();
  if (is_refill) ThrowIfError(group.StartNode(kSlot));
  // The status is complete until the store has noticed the loss.
  const prometheus::Counter& repairs = GetCounter("store_repairs_total", "");
  while (!is_refill && repairs.Value() < static_cast<double>(options.object_count)) {
    std::this_thread::sleep_for(kPollInterval);
  }
  WaitUntilComplete(group, kSlot);
  const double duration_s = ToSeconds(std::chrono::steady_clock::now() - start_time);
  nlohmann::ordered_json report = {
      {"duration_s", duration_s},
      {"megabytes_per_s",
       static_cast<double>(options.object_count * options.object_size) / 1e6 / duration_s},
      {"cpu_s", static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC},
      {"request_count", requests.Value() - first_request_count},
      {"commit_count", commits.Collect().histogram.sample_count - first_commit_count}};
  if (jobs.valid()) report["jobs"] = jobs.get();
  return report;
}

nlohmann::ordered_json MeasureGroup(const std::string& workload, const LoadOptions& options) {
  TestGroup group({.check_access = AllowAllAccess});
  group.StartAllNodes();
  return workload == "jobs" ? MeasureJobs(group.GetClient(), options)
                            : MeasureKeyReads(group, workload == "verified-keys", options);
}

}  // namespace keylease::store
