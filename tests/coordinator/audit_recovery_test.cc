// The audit log across a recovery from an old copy of the metadata.
#include <fmt/format.h>

#include "base/format_version.h"
#include "metadata/compression.h"
#include "tenancy/object_names.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

using std::chrono::seconds;
using Sequences = std::vector<uint64_t>;

class AuditRecoveryTest : public testing::Test {
 protected:
  void Restore(const simulation::EtcdModel::Keys& keys, std::chrono::hours clock_offset = {}) {
    for (const std::string& name : kCoordinators) shard_.simulator.CrashNode(name);
    shard_.simulator.RunFor(seconds(1));
    shard_.etcd.Restore(keys);
    shard_.etcd.ReplaceRecoveryMarker();
    for (const std::string& name : kCoordinators) {
      shard_.simulator.SetClockOffset(name, clock_offset);
      shard_.StartNode(name);
    }
  }

  // Each job adds at least one event.
  void RunJobs(int job_count) {
    for (int index = 0; index < job_count; ++index) {
      ASSERT_EQ(shard_.RunJob(shard_.MakeHeader()), absl::OkStatus());
      shard_.simulator.RunFor(std::chrono::milliseconds(20));
    }
  }

  Sequences ListSequences() {
    Sequences sequences;
    for (bool has_more = true; has_more;) {
      v1::TenantRequest request;
      request.set_list_audit_events(sequences.empty() ? 0 : sequences.back());
      const v1::ListAuditEventsResponse page = shard_.Call(kTenant, request).value().audit_page();
      for (const v1::AuditEvent& event : page.events()) sequences.push_back(event.sequence());
      has_more = page.has_more();
    }
    return sequences;
  }

  // Returns a copy that has an unarchived event whose block was later replaced several times.
  simulation::EtcdModel::Keys CopyMetadataAndRunJobs() {
    RunJobs(1);
    shard_.simulator.RunFor(seconds(3));
    RunJobs(1);
    simulation::EtcdModel::Keys keys = shard_.etcd.GetKeys();
    RunJobs(1200);
    shard_.simulator.RunFor(seconds(10));
    return keys;
  }

  void StoreBlock(const Sequences& sequences) {
    v1::AuditBlock block;
    block.set_format_version(kAuditBlockVersion);
    for (const uint64_t sequence : sequences) block.add_events()->set_sequence(sequence);
    const std::string name = fmt::format("{}{:016x}-{:016x}-{:016x}", GetAuditPrefix(kTenant),
                                         sequences.back(), sequences.front(), 0);
    Buffer frame(metadata::CompressBytes("audit block", block.SerializeAsString()).value());
    ASSERT_TRUE(shard_.simulator.RunTask(stores_.Put(0, name, std::move(frame))).ok());
  }

  SimulatedShard shard_;
  store::InMemoryObjectStore stores_{shard_.simulator.AddNode("writer", Role::kCoordinator),
                                     shard_.store_state};
};

TEST_F(AuditRecoveryTest, ArchivalResumesAndALaterTermListsEveryEvent) {
  const auto old_metadata = CopyMetadataAndRunJobs();
  const Sequences archived = ListSequences();
  Restore(old_metadata);
  RunJobs(3);
  shard_.simulator.RunFor(seconds(10));
  const Sequences expected = ListSequences();
  EXPECT_GE(expected.size(), archived.size() + 3);
  EXPECT_TRUE(std::ranges::includes(expected, archived));
  EXPECT_EQ(shard_.ReadTenant().archived_audit_sequence(), expected.back());
  const auto& objects = shard_.store_state->groups[0].objects;
  EXPECT_NE(objects.lower_bound(fmt::format("{}{:016x}", GetAuditPrefix(kTenant), expected.back())),
            objects.lower_bound(GetPrefixEnd(GetAuditPrefix(kTenant))));
  shard_.RestartCoordinators();
  shard_.simulator.RunFor(seconds(10));
  EXPECT_TRUE(ListSequences() == expected);
}

TEST_F(AuditRecoveryTest, AClockThatIsBehindPutsNewEventsAfterTheStoredOnes) {
  const auto old_metadata = CopyMetadataAndRunJobs();
  // The tenant's record in the stores has not seen this block.
  const uint64_t last_sequence = ListSequences().back() + 1000;
  StoreBlock({last_sequence});
  Restore(old_metadata, -std::chrono::hours(1));
  v1::TenantSettings settings;
  settings.set_retention_s(1000);
  shard_.UpdateSettings(settings);
  shard_.simulator.RunFor(seconds(10));
  EXPECT_GT(ListSequences().back(), last_sequence);
}

TEST_F(AuditRecoveryTest, AListingMergesABlockThatSpansOthers) {
  shard_.simulator.RunFor(seconds(10));
  const Sequences recent = ListSequences();
  for (const uint64_t block_count : {3, 40}) {
    const uint64_t first_sequence = 100 * block_count;
    for (uint64_t index = 0; index < block_count; ++index) StoreBlock({first_sequence + index});
    StoreBlock({first_sequence, first_sequence + block_count});
  }
  Sequences expected;
  for (uint64_t sequence = 300; sequence <= 303; ++sequence) expected.push_back(sequence);
  for (uint64_t sequence = 4000; sequence <= 4040; ++sequence) expected.push_back(sequence);
  expected.insert(expected.end(), recent.begin(), recent.end());
  EXPECT_EQ(ListSequences(), expected);
}

}  // namespace
}  // namespace keylease::coordinator
