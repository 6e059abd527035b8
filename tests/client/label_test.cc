// Row labels in merges, BATCH files and the label store, without a cluster.
#include <gtest/gtest.h>

#include <fstream>

#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "client/keys/home_seed.h"
#include "client/little_endian.h"
#include "client/records/batch.h"
#include "client/records/label_store.h"
#include "tests/client/test_support.h"
#include "tests/support/test_authority.h"

namespace keylease::client {
namespace {

SharedLabels MakeLabels(const std::vector<std::string>& texts) {
  auto labels = std::make_shared<RowLabels>();
  labels->columns.emplace_back("patient");
  for (const std::string& text : texts) labels->columns[0].Append(text);
  return labels;
}

class LabelTest : public testing::Test {
 protected:
  // Returns a batch of two records.
  MemoryBatch MakeBatch(const std::string& input_name, const SharedLabels& labels) const {
    v1::JobHeader header;
    header.set_job_id(GenerateJobId());
    header.set_record_count(2);
    header.mutable_identity()->set_generation(1);
    v1::JobPart part;
    part.set_format_version(kJobPartVersion);
    part.add_values()->set_name(input_name);
    MemoryBatch batch(header, {part.SerializeAsString()});
    if (labels) batch.SetLabels(ComputeLabelBinding(key_, *labels).value(), labels);
    return batch;
  }

  std::filesystem::path SaveLabels(const Batch& batch) const {
    EXPECT_THAT(store_.Save(batch.GetHeader(), batch.GetLabelBinding().hmac(), *batch.GetLabels()),
                IsOk());
    return directory_.GetPath() / "identifiers" / batch.GetHeader().job_id();
  }

  absl::StatusOr<SharedLabels> LoadLabels(const Batch& batch) const {
    return store_.Load(batch.GetHeader().job_id(), batch.GetHeader());
  }

  const SecretSeed key_ = SecretSeed::Generate();
  const SharedLabels labels_ = MakeLabels({"p1", "p2"});
  const test::TemporaryDirectory directory_;
  const LabelStore store_{directory_.GetPath()};
};

TEST_F(LabelTest, EqualHmacsMeanEqualLabelsAndSkippedRows) {
  std::mt19937 generator(1);
  std::map<std::string, std::string> descriptions_by_hmac;
  std::set<std::string> descriptions;
  for (int iteration = 0; iteration < 5000; ++iteration) {
    RowLabels labels;
    std::string description;
    const size_t row_count = 1 + generator() % 3;
    for (size_t remaining = generator() % 3; remaining > 0; --remaining) {
      LabelColumn& column = labels.columns.emplace_back(std::to_string(iteration));
      for (size_t row_index = 0; row_index < row_count; ++row_index) {
        column.Append(std::string(generator() % 3, '\0'));
        description += fmt::format("{},", column.GetLabel(row_index).size());
      }
      description += ";";
    }
    if (const uint64_t row_index = generator() % 4; row_index < row_count) {
      ASSERT_TRUE(labels.skipped_rows.Append(row_index, std::to_string(iteration)).ok());
      description += fmt::format("skipped {}", row_index);
    }
    descriptions.insert(description);
    const std::string hmac = ComputeLabelBinding(key_, labels).value().hmac();
    ASSERT_EQ(descriptions_by_hmac.emplace(hmac, description).first->second, description);
  }
  EXPECT_EQ(descriptions_by_hmac.size(), descriptions.size());
}

TEST_F(LabelTest, MergeComparesLabelsAfterARoundTripThroughAFile) {
  const MemoryBatch x = ParseBatch(SerializeBatch(MakeBatch("x", labels_)).value()).value();
  EXPECT_EQ(x.GetLabels(), nullptr);
  EXPECT_EQ(MemoryBatch::Merge({x, MakeBatch("y", labels_)})->GetLabels(), labels_);
  EXPECT_THAT(
      MemoryBatch::Merge({x, MakeBatch("z", nullptr), MakeBatch("y", MakeLabels({"p2", "p1"}))}),
      FailsWith(ErrorCode::kInvalidInput, "different row labels"));
  EXPECT_EQ(MemoryBatch::Merge({MakeBatch("y", nullptr), x})->GetLabelBinding().hmac(),
            x.GetLabelBinding().hmac());
}

TEST_F(LabelTest, MergeKeepsTheSkipTagOfAnyBatch) {
  MemoryBatch tagged = MakeBatch("x", labels_);
  const std::string tag = ComputeSkipTag(key_, tagged.GetHeader().job_id(), true);
  tagged.SetSkipTag(tag);
  for (const MemoryBatch& untagged : {MakeBatch("y", labels_), MakeBatch("y", nullptr)}) {
    EXPECT_EQ(MemoryBatch::Merge({untagged, tagged})->GetHeader().skip_tag(), tag);
    EXPECT_EQ(MemoryBatch::Merge({tagged, untagged})->GetHeader().skip_tag(), tag);
  }
}

TEST_F(LabelTest, AnOlderBatchThatMayHaveSkippedRowsMergesOnlyWithLabelledOnes) {
  MemoryBatch older = MakeBatch("x", labels_);
  older.SetSkipTag(ComputeSkipTag(key_, kMaySkipPrefix, true));
  EXPECT_THAT(MemoryBatch::Merge({older, MakeBatch("y", labels_)}), IsOk());
  EXPECT_THAT(MemoryBatch::Merge({older, MakeBatch("y", nullptr)}),
              FailsWith(ErrorCode::kInvalidInput, "does not state how many rows it skipped"));
}

TEST_F(LabelTest, MergeNamesTenantsAsTheCauseOfDifferentKeys) {
  const MemoryBatch x = MakeBatch("x", nullptr);
  v1::JobHeader header = x.GetHeader();
  header.mutable_identity()->set_tenant("other");
  EXPECT_THAT(MemoryBatch::Merge({x, MemoryBatch(header, x.GetParts())}),
              FailsWith(ErrorCode::kMixedGenerations, "different tenants"));
}

TEST_F(LabelTest, MergedJobIdentifierCoversEveryBatch) {
  const MemoryBatch x = MakeBatch("x", nullptr);
  const MemoryBatch y = MakeBatch("y", nullptr);
  const std::string job_id = MemoryBatch::Merge({x, y})->GetHeader().job_id();
  EXPECT_THAT(ValidateJobId(job_id), IsOk());
  EXPECT_EQ(GetJobCreationTime(job_id), GetJobCreationTime(x.GetHeader().job_id()));
  EXPECT_EQ(GetJobCreationTime(MemoryBatch::Merge({y, x})->GetHeader().job_id()),
            GetJobCreationTime(job_id));
  EXPECT_EQ(MemoryBatch::Merge({x, y})->GetHeader().job_id(), job_id);
  EXPECT_NE(MemoryBatch::Merge({x, y.CopyWithNewJobId()})->GetHeader().job_id(), job_id);
  EXPECT_NE(MemoryBatch::Merge({x.CopyWithNewJobId(), y})->GetHeader().job_id(), job_id);
}

TEST_F(LabelTest, HeaderNeitherLinksJobsNorHoldsTheHmac) {
  const MemoryBatch batch = MakeBatch("x", labels_);
  EXPECT_NE(batch.GetHeader().label_commitment(),
            batch.CopyWithNewJobId().GetHeader().label_commitment());
  EXPECT_THAT(batch.GetHeader().SerializeAsString(),
              testing::Not(testing::HasSubstr(batch.GetLabelBinding().hmac())));
}

TEST_F(LabelTest, FileWithAnyFlippedBitOrOfAnotherJobIsRefused) {
  const MemoryBatch batch = MakeBatch("x", labels_);
  const std::filesystem::path path = SaveLabels(batch);
  EXPECT_EQ(LoadLabels(batch).value()->columns.at(0).GetLabel(1), "p2");
  const std::string original = ReadFile(path).value();
  for (size_t bit_index = 0; bit_index < 8 * original.size(); ++bit_index) {
    std::string changed = original;
    changed[bit_index / 8] ^= 1 << (bit_index % 8);
    std::ofstream(path, std::ios::binary) << changed;
    ASSERT_FALSE(LoadLabels(batch).ok()) << bit_index;
  }
  std::filesystem::rename(SaveLabels(MakeBatch("x", MakeLabels({"p2", "p1"}))), path);
  EXPECT_THAT(LoadLabels(batch), FailsWith(ErrorCode::kDataLoss, "does not hold the labels"));
}

TEST_F(LabelTest, SpooledLabelsAreBoundAndSavedAsThoseInMemory) {
  constexpr size_t kRowCount = EncryptedSpool::kBlockBytes / 3;
  RowLabels in_memory{{LabelColumn("id")}};
  RowLabels spooled{{LabelColumn("id")}};
  const auto make_label = [](size_t row) { return row % 7 == 0 ? "" : fmt::format("p{}", row); };
  for (size_t row = 0; row < kRowCount; ++row) {
    in_memory.columns[0].Append(make_label(row));
    ASSERT_THAT(spooled.columns[0].AppendToSpool(make_label(row)), IsOk());
  }
  const std::string hmac = ComputeLabelBinding(key_, spooled).value().hmac();
  EXPECT_EQ(hmac, ComputeLabelBinding(key_, in_memory).value().hmac());
  v1::JobHeader header;
  header.set_job_id(GenerateJobId());
  header.set_record_count(kRowCount);
  header.set_label_commitment(ComputeLabelCommitment(header.job_id(), hmac));
  ASSERT_THAT(store_.Save(header, hmac, spooled), IsOk());
  const SharedLabels loaded = store_.Load(header.job_id(), header).value();
  LabelColumn::Reader reader(spooled.columns[0]);
  for (size_t row = 0; row < kRowCount; ++row) {
    ASSERT_EQ(reader.ReadLabel().value(), make_label(row));
    ASSERT_EQ(loaded->columns.at(0).GetLabel(row), make_label(row));
  }
}

TEST_F(LabelTest, Version1FileOpensOnlyForAJobWithoutACommitment) {
  const MemoryBatch batch = MakeBatch("x", nullptr);
  const std::filesystem::path path = SaveLabels(MakeBatch("x", labels_));
  ASSERT_THAT(WriteFileAtomically(path, "1\n2:id\n3:a\nb\n0:\n"), IsOk());
  const SharedLabels labels = store_.Load(path.filename(), batch.GetHeader()).value();
  EXPECT_EQ(labels->columns.at(0).GetName(), "id");
  EXPECT_EQ(labels->columns.at(0).GetLabel(0), "a\nb");
  EXPECT_THAT(store_.Load(path.filename(), MakeBatch("x", labels_).GetHeader()),
              FailsWith(ErrorCode::kDataLoss, ""));
  ASSERT_THAT(WriteFileAtomically(path, "1\n2:id\n1:a\n"), IsOk());
  EXPECT_THAT(store_.Load(path.filename(), batch.GetHeader()), FailsWith(ErrorCode::kDataLoss, ""));
}

TEST_F(LabelTest, LabelsExpireWithTheGenerationAndNotWithAge) {
  const MemoryBatch recent_batch = MakeBatch("x", labels_);
  const std::string recent_id = SaveLabels(recent_batch).filename();
  v1::JobHeader old_header = recent_batch.GetHeader();
  old_header.set_job_id(FormatJobIdPrefix(1) + std::string(20, '0'));
  ASSERT_THAT(store_.Save(old_header, "hmac", *labels_), IsOk());
  v1::GetTenantResponse tenant;
  const auto remove_expired = [&] {
    for (const std::string& job_id : store_.ListJobIds()) {
      EXPECT_THAT(store_.RemoveIfExpired(job_id, tenant), IsOk());
    }
    return store_.ListJobIds();
  };
  tenant.mutable_manifest()->mutable_identity()->set_generation(1);
  EXPECT_EQ(remove_expired().size(), 2);
  tenant.set_submission_window_s(3600);
  EXPECT_THAT(remove_expired(), testing::ElementsAre(old_header.job_id(), recent_id));
  tenant.mutable_manifest()->mutable_identity()->set_generation(2);
  tenant.set_min_generation(2);
  EXPECT_EQ(remove_expired().size(), 2);
  tenant.clear_min_generation();
  EXPECT_THAT(remove_expired(), testing::IsEmpty());
}

TEST_F(LabelTest, AnUnreadableFileMayBeOfAnEarlierRelease) {
  const MemoryBatch batch = MakeBatch("x", labels_);
  const std::filesystem::path path = SaveLabels(batch);
  // Reading it fails with EISDIR, even for root.
  std::filesystem::remove(path);
  std::filesystem::create_directory_symlink(path.parent_path(), path);
  EXPECT_FALSE(store_.RemoveUnlessLegacy(batch.GetHeader().job_id()).ok());
  EXPECT_TRUE(std::filesystem::is_symlink(path));
}

TEST_F(LabelTest, LabelsOfAnEarlierReleaseDoNotExpireWithTheGeneration) {
  const MemoryBatch batch = MakeBatch("x", labels_);
  const std::string& job_id = batch.GetHeader().job_id();
  const std::filesystem::path path = SaveLabels(batch);
  EXPECT_EQ(store_.ReadLegacyHmac(job_id), std::nullopt);
  v1::SavedLabels saved;
  saved.set_hmac(batch.GetLabelBinding().hmac());
  saved.set_generation(1);
  *saved.add_columns() = labels_->columns.at(0).GetProto();
  const std::string content = "2\n" + saved.SerializeAsString();
  ASSERT_THAT(WriteFileAtomically(path, content + ComputeDigest(content)), IsOk());
  EXPECT_EQ(store_.ReadLegacyHmac(job_id), saved.hmac());
  v1::GetTenantResponse tenant;
  tenant.mutable_manifest()->mutable_identity()->set_generation(2);
  EXPECT_THAT(store_.RemoveIfExpired(job_id, tenant), IsOk());
  EXPECT_THAT(LoadLabels(batch), IsOk());
  EXPECT_THAT(store_.Remove(job_id), IsOk());
  EXPECT_THAT(store_.ListJobIds(), testing::IsEmpty());
}

TEST_F(LabelTest, BatchFileOfVersion1Opens) {
  const MemoryBatch batch = MakeBatch("x", nullptr);
  std::string content = "KLBATCH\n";
  AppendField<uint32_t>(content, 1);
  AppendField<uint32_t>(content, 1);
  for (const std::string& block : {batch.GetHeader().SerializeAsString(), batch.GetParts()[0]}) {
    AppendField<uint32_t>(content, block.size());
    content += block + ComputeDigest(block);
  }
  const MemoryBatch loaded = ParseBatch(content).value();
  EXPECT_EQ(loaded.GetHeader().SerializeAsString(), batch.GetHeader().SerializeAsString());
  EXPECT_EQ(loaded.GetParts(), batch.GetParts());
}

TEST_F(LabelTest, BatchFileWithThePartOfAnotherIsRefused) {
  const MemoryBatch batch = MakeBatch("x", labels_);
  std::string content = SerializeBatch(batch).value();
  const std::string other = SerializeBatch(MakeBatch("y", labels_)).value();
  const size_t part_offset = content.size() - kDigestSize - batch.GetParts()[0].size();
  content.replace(part_offset, std::string::npos, other.substr(part_offset));
  EXPECT_THAT(ParseBatch(content), FailsWith(ErrorCode::kInvalidInput, "corrupt"));
}

TEST_F(LabelTest, HomeSeedIsCreatedOnceAndChecked) {
  EXPECT_EQ(LoadHomeSeed(directory_.GetPath()).value().bytes,
            LoadHomeSeed(directory_.GetPath()).value().bytes);
  const std::filesystem::path path = directory_.GetPath() / "home.seed";
  std::string content = ReadFile(path).value();
  content[30] ^= 1;
  ASSERT_THAT(WriteFileAtomically(path, content), IsOk());
  EXPECT_THAT(LoadHomeSeed(directory_.GetPath()), FailsWith(ErrorCode::kDataLoss, "corrupt"));
}

}  // namespace
}  // namespace keylease::client
