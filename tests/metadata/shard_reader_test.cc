// A paged read of a shard that outlasts etcd's retention of its revision.
#include <gmock/gmock.h>

#include "base/status.h"
#include "metadata/stored_shard.h"

namespace keylease::metadata {
namespace {

etcd::RangeResponse MakePage(int64_t revision, const std::string& key, const std::string& value) {
  etcd::RangeResponse page;
  page.mutable_header()->set_revision(revision);
  page.set_more(key == kLeaderKey);
  etcd::KeyValue& entry = *page.add_kvs();
  entry.set_key(GetShardPrefix("main") + key);
  entry.set_value(value);
  return page;
}

// The first page has the leader record, whose checksum covers the value "old".
absl::Status ReadAcrossCompaction(const std::string& later_value) {
  v1::LeaderRecord leader;
  leader.set_epoch(1);
  leader.set_content_checksum(ComputeKeyChecksum("records/a", "old"));
  ShardReader reader("main");
  KL_RETURN_IF_ERROR(reader.AddPage(MakePage(7, kLeaderKey, EncodeLeaderRecord(leader))));
  while (reader.GetNextRequest().revision() == 7) {
    KL_RETURN_IF_ERROR(reader.AddPage(absl::OutOfRangeError("the revision has been compacted")));
  }
  return reader.AddPage(MakePage(9, "records/a", later_value));
}

TEST(ShardReaderTest, AnUnchangedShardIsReadOnAtALaterRevision) {
  EXPECT_EQ(ReadAcrossCompaction("old"), absl::OkStatus());
}

TEST(ShardReaderTest, AChangeBetweenTwoRevisionsIsNotReportedAsDamage) {
  EXPECT_TRUE(HasErrorCode(ReadAcrossCompaction("new"), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace keylease::metadata
