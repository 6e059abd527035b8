// A bit that flips in a worker's cached plan, constants or keys gives no silent error (P1).
#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "absl/strings/escaping.h"
#include "ckks/evaluator/slot_transform.h"
#include "ckks/kernels/limb_kernels.h"
#include "ckks/keys/key_format.h"
#include "plan/executor.h"
#include "tests/worker/test_worker.h"
#include "worker/memory/check_cache.h"

namespace keylease::test {
namespace {

// Every chunk is full, so the client has no known answer.
constexpr size_t kFullRecordCount = 16;

template <typename Element>
std::string EncodeAsHex(std::span<const Element> elements) {
  return absl::BytesToHexString(
      {reinterpret_cast<const char*>(elements.data()), elements.size_bytes()});
}

// Flips a bit in the byte at `offset` of every copy of a pattern on this process's heap. The
// pattern is in hexadecimal, so that the caller holds no copy. Returns the number of copies.
size_t FlipBitInEveryCopy(const std::string& pattern_hex, size_t offset) {
  constexpr size_t kBlockBytes = 1 << 20;
  constexpr uint64_t kMaxRegionBytes = uint64_t{1} << 34;
  const std::string pattern = absl::HexStringToBytes(pattern_hex);
  std::string block(kBlockBytes + pattern.size() - 1, '\0');
  const auto is_inside = [](uint64_t address, const std::string& bytes) {
    return address - reinterpret_cast<uint64_t>(bytes.data()) < bytes.size();
  };
  std::vector<uint64_t> addresses;
  std::ifstream maps("/proc/self/maps");
  std::fstream memory("/proc/self/mem", std::ios::in | std::ios::out | std::ios::binary);
  for (std::string line; std::getline(maps, line);) {
    uint64_t begin = 0;
    uint64_t end = 0;
    char separator = 0;
    std::istringstream(line) >> std::hex >> begin >> separator >> end;
    if (line.find(" rw-p 00000000 00:00 0") == std::string::npos || line.ends_with("[stack]") ||
        end - begin > kMaxRegionBytes) {
      continue;
    }
    for (; begin < end; begin += kBlockBytes) {
      memory.clear();
      memory.seekg(begin).read(block.data(), std::min<uint64_t>(block.size(), end - begin));
      const std::string_view bytes(block.data(), memory.gcount());
      for (size_t index = bytes.find(pattern); index != std::string_view::npos;
           index = bytes.find(pattern, index + 1)) {
        const uint64_t address = begin + index;
        if (!is_inside(address, pattern) && !is_inside(address, block))
          addresses.push_back(address);
      }
    }
  }
  memory.clear();
  for (const uint64_t address : addresses) {
    memory.seekp(address + offset).put(static_cast<char>(pattern[offset] ^ 1)).flush();
  }
  return addresses.size();
}

class CorruptionTest : public WorkerTest {
 protected:
  // Flips a bit in the workers' copies, and keeps the stored `object` intact.
  void FlipCachedBit(const v1::ObjectReference& object, const std::string& pattern_hex,
                     size_t offset) {
    const std::string object_hex = absl::BytesToHexString(stores_.GetContent(object));
    EXPECT_GT(FlipBitInEveryCopy(pattern_hex, offset), 0);
    stores_.GetContent(object) = absl::HexStringToBytes(object_hex);
  }

  // Changes a weight by about 3%.
  void FlipWeightBit() {
    const auto& weights = tenant_.GetPlan().constants(0).values();
    FlipCachedBit(tenant_.CreatePrefetch().plan(), EncodeAsHex(std::span(weights.data(), 4)), 6);
  }

  void FlipKeyBit() {
    const v1::ManifestEntry& entry = tenant_.GetManifest().keys(0);
    FlipCachedBit(
        entry.object(),
        absl::BytesToHexString(stores_.GetContent(entry.object()).substr(entry.header_size(), 32)),
        0);
  }

  void ExpectOneFailureAndRepair(TestWorker& worker, const TestJob& job) {
    ExpectFailure(worker.RunTask(tenant_.CreateTask(job)), ErrorCode::kDataLoss);
    tenant_.ExpectCorrect(job, {worker.RunTask(tenant_.CreateTask(job))});
  }

  bool WaitForEviction(const TestWorker& worker) {
    return simulator_.RunUntil(
        [&] {
          return std::ranges::any_of(worker.GetReport().keys(),
                                     [](const auto& key) { return key.limb_count() == 0; });
        },
        std::chrono::seconds(60));
  }
};

TEST_F(CorruptionTest, AChangedPlanFailsOneTaskAndIsReadAgain) {
  TestWorker& worker = StartWorker();
  const TestJob job = tenant_.CreateJob(kFullRecordCount);
  RunJob(worker, tenant_);
  FlipWeightBit();
  ExpectOneFailureAndRepair(worker, job);
}

TEST_F(CorruptionTest, AChangedWeightIsNeverEncodedForAnotherTenant) {
  TestWorker& worker = StartWorker();
  v1::Prefetch prefetch = tenant_.CreatePrefetch();
  prefetch.clear_stages();
  worker.RunPrefetch(prefetch);
  FlipWeightBit();
  worker.RunPrefetch(tenant_.CreatePrefetch());
  // The same constants in another plan.
  std::string circuit = MakeNetworkCircuit();
  circuit.replace(circuit.find("\"test\""), 6, "\"copy\"");
  RunJob(worker, TestTenant(stores_, "south", circuit));
}

TEST_F(CorruptionTest, AChangedPlaintextFailsOneTaskAndIsEncodedAgain) {
  const auto context = ckks::Context::FromProto(tenant_.GetPlan().parameters()).value();
  const std::string pattern_hex = [&] {
    ckks::Plaintext plaintext =
        plan::EncodeConstant(*context, tenant_.GetPlan(), tenant_.GetPlan().constants(0)).value();
    return EncodeAsHex<uint64_t>(plaintext.polynomial.GetLimb(0).first(4));
  }();
  for (const size_t record_count : {kFullRecordCount, size_t{1}}) {
    TestWorker& worker = StartWorker();
    RunJob(worker, tenant_);
    EXPECT_GT(FlipBitInEveryCopy(pattern_hex, 0), 0);
    ExpectOneFailureAndRepair(worker, tenant_.CreateJob(record_count));
  }
}

TEST_F(CorruptionTest, AChangedScaleOrFormOfAPlaintextFailsOneTask) {
  const auto context = ckks::Context::FromProto(tenant_.GetPlan().parameters()).value();
  // From the scale to `is_symmetric`, which have the checksum between them.
  const std::string pattern_hex = [&] {
    ckks::Plaintext plaintext =
        plan::EncodeConstant(*context, tenant_.GetPlan(), tenant_.GetPlan().constants(0)).value();
    return EncodeAsHex<char>({reinterpret_cast<const char*>(&plaintext.scale),
                              reinterpret_cast<const char*>(&plaintext.is_symmetric + 1)});
  }();
  for (const size_t offset : {size_t{6}, pattern_hex.size() / 2 - 1}) {
    SCOPED_TRACE(offset);
    TestWorker& worker = StartWorker();
    RunJob(worker, tenant_);
    EXPECT_GT(FlipBitInEveryCopy(pattern_hex, offset), 0);
    ExpectOneFailureAndRepair(worker, tenant_.CreateJob(kFullRecordCount));
  }
}

TEST_F(CorruptionTest, AChangedTableFailsOneTaskAndLeavesNoWrongPlaintext) {
  TestWorker& worker = StartWorker();
  const auto context = ckks::Context::FromProto(tenant_.GetPlan().parameters()).value();
  // The constants are encoded in the first round, and cached in the second.
  for (const ckks::Block* table :
       {context->GetSlotTransform().ListBlocks()[0], context->GetKernels(0).ListBlocks()[0]}) {
    const TestJob job = tenant_.CreateJob(kFullRecordCount);
    // In the encoder's table, this changes a root by a few percent.
    table->GetData<uint8_t>()[5 * sizeof(double) + 6] ^= 1;
    ExpectOneFailureAndRepair(worker, job);
  }
}

TEST_F(CorruptionTest, AChangedKeyIsDroppedAfterItsNextUse) {
  for (const v1::LeaseMode mode : {v1::LEASE_MODE_SLICES, v1::LEASE_MODE_STREAMED}) {
    TestWorker& worker = StartWorker();
    RunJob(worker, tenant_);
    FlipKeyBit();
    v1::Task task = tenant_.CreateTask(tenant_.CreateJob(1));
    task.set_lease_mode(mode);
    ExpectFailure(worker.RunTask(task), ErrorCode::kDataLoss);
    // The scheduler repeats a failed task within milliseconds.
    EXPECT_GT(RunJob(worker, tenant_, mode).store_key_bytes(), 0);
  }
}

// A check that was built from a changed key would accept that key's results.
TEST_F(CorruptionTest, AChangedKeyFailsOneTaskBeforeOrAfterTheCheckIsBuilt) {
  for (const uint32_t job_count :
       {worker::CheckCache::kMinUseCount - 1, worker::CheckCache::kMinUseCount}) {
    TestWorker& worker = StartWorker();
    for (uint32_t count = 0; count < job_count; ++count) RunJob(worker, tenant_);
    FlipKeyBit();
    ExpectOneFailureAndRepair(worker, tenant_.CreateJob(kFullRecordCount));
    RunJob(worker, tenant_);
  }
}

TEST_F(CorruptionTest, AChangedPlanOrTableFailsOneCheckedTask) {
  const auto context = ckks::Context::FromProto(tenant_.GetPlan().parameters()).value();
  const auto flip_table_bit = [](const ckks::Block* table) {
    table->GetData<uint8_t>()[5 * sizeof(double) + 6] ^= 1;
  };
  const TestTenant mean_tenant(stores_, "south", MakeMeanCircuit());
  const std::pair<const TestTenant&, std::function<void()>> cases[] = {
      {tenant_, [&] { FlipWeightBit(); }},
      {tenant_, [&] { flip_table_bit(context->GetKernels(0).ListBlocks()[0]); }},
      {mean_tenant, [&] { flip_table_bit(context->GetSlotTransform().ListBlocks()[0]); }}};
  for (const auto& [tenant, flip_bit] : cases) {
    TestWorker& worker = StartWorker();
    for (uint32_t count = 0; count < worker::CheckCache::kMinUseCount; ++count)
      RunJob(worker, tenant);
    const TestJob job = tenant.CreateJob(kRecordCount);
    flip_bit();
    const v1::TaskResult result = worker.RunTask(tenant.CreateTask(job));
    EXPECT_TRUE(result.trace().ran_once());
    ExpectFailure(result, ErrorCode::kDataLoss);
    RunJob(worker, tenant);
  }
}

TEST_F(CorruptionTest, AResultThatChangesAfterItsDigestIsNotReported) {
  stores_.CorruptNextWrite();
  ExpectOneFailureAndRepair(StartWorker(), tenant_.CreateJob(kRecordCount));
}

TEST_F(CorruptionTest, AChangedKeySeedFailsOneTask) {
  TestWorker& worker = StartWorker();
  RunJob(worker, tenant_);
  const v1::ManifestEntry& entry = tenant_.GetManifest().keys(0);
  const std::string seed_hex = absl::BytesToHexString(
      ckks::ParseKeyHeader(ckks::Parameters::FromProto(tenant_.GetPlan().parameters()).value(),
                           tenant_.GetManifest().identity(), entry,
                           stores_.GetContent(entry.object()).substr(0, entry.header_size()))
          ->seed());
  FlipCachedBit(entry.object(), seed_hex, 0);
  ExpectOneFailureAndRepair(worker, tenant_.CreateJob(1));
}

TEST_F(CorruptionTest, AChangedKeyIsNotServedToAPeer) {
  TestWorker& peer = StartWorker();
  RunJob(peer, tenant_);
  FlipKeyBit();
  const TestJob job = tenant_.CreateJob(kRecordCount);
  v1::Task task = tenant_.CreateTask(job);
  *task.add_key_sources() = tenant_.MakeKeySource(peer.GetPeer());
  tenant_.ExpectCorrect(job, {StartWorker().RunTask(task)});
  ASSERT_TRUE(WaitForEviction(peer));
  RunJob(peer, tenant_);
}

}  // namespace
}  // namespace keylease::test
