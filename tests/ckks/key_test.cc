// The key format, its validator and resident keys.

#include <thread>

#include "base/digest.h"
#include "ckks/keys/segment_hasher.h"
#include "tests/ckks/test_scheme.h"

namespace keylease::ckks::test {
namespace {

class KeyTest : public testing::TestWithParam<KeyEncoding> {
 protected:
  static constexpr size_t kLimbCount = 4;

  absl::Status Validate(const v1::ManifestEntry& entry, std::string_view bytes,
                        size_t piece_size = 1000) const {
    KL_ASSIGN_OR_RETURN(KeyValidator validator, KeyValidator::Create(context_, identity_, entry));
    for (size_t offset = 0; offset < bytes.size(); offset += piece_size) {
      KL_RETURN_IF_ERROR(validator.Update(bytes.substr(offset, piece_size)));
    }
    return validator.Finish();
  }

  absl::StatusOr<std::shared_ptr<ResidentKey>> Load(const SerializedKey& key,
                                                    KeyStorage storage = kDefaultKeyStorage) const {
    return ResidentKey::Load(context_, identity_, key.entry, key.bytes, storage);
  }

  absl::Status Bind(const ResidentKey& key, const v1::KeySlice& slice) const {
    return key.Bind(identity_, key_.entry.key_digest(), slice).status();
  }

  std::string GetSegment(const SerializedKey& key, size_t limb_count) const {
    const size_t begin = GetWireKeyBytes(parameters_, limb_count - 1, GetParam());
    return key.bytes.substr(key.entry.header_size() + begin,
                            GetWireKeyBytes(parameters_, limb_count, GetParam()) - begin);
  }

  v1::KeyHeader GetHeader() const {
    return ParseKeyHeader(parameters_, identity_, key_.entry,
                          key_.bytes.substr(0, key_.entry.header_size()))
        .value();
  }

  // Replaces the header of `key` and makes its entry's digest and sizes consistent again.
  static void ReplaceHeader(const v1::KeyHeader& header, SerializedKey& key) {
    const std::string bytes = header.SerializeAsString();
    key.bytes.replace(0, key.entry.header_size(), bytes);
    key.entry.set_header_size(bytes.size());
    key.entry.set_key_digest(ComputeDigest(bytes));
    key.entry.mutable_object()->set_size(key.bytes.size());
  }

  const std::shared_ptr<const Context> context_ = Context::FromName("model-256").value();
  const Parameters& parameters_ = context_->GetParameters();
  TestScheme scheme_{context_};
  const v1::GenerationIdentity identity_ = scheme_.GetIdentity();
  const v1::KeySlice slice_ = scheme_.MakeRotationSlice(1, kLimbCount);
  const SerializedKey key_ = scheme_.GenerateKey(slice_, GetParam());
};

TEST_P(KeyTest, ValidatorAcceptsPiecesOfAnySize) {
  EXPECT_EQ(GetKeyEncoding(parameters_, key_.entry), GetParam());
  for (const size_t piece_size : {1, 7, 1440, 1600, 5000, 1 << 20}) {
    EXPECT_EQ(Validate(key_.entry, key_.bytes, piece_size), absl::OkStatus());
  }
}

TEST_P(KeyTest, AnyChangedOrMissingByteIsDetected) {
  for (size_t index = 0; index < key_.bytes.size(); index += index < 300 ? 1 : 211) {
    SerializedKey changed = key_;
    changed.bytes[index] ^= 1;
    EXPECT_FALSE(Validate(changed.entry, changed.bytes).ok()) << index;
    EXPECT_FALSE(Load(changed).ok()) << index;
    EXPECT_FALSE(Validate(key_.entry, key_.bytes.substr(0, index)).ok()) << index;
  }
  EXPECT_FALSE(Validate(key_.entry, key_.bytes + '\0').ok());
  EXPECT_FALSE(Load({key_.bytes + '\0', key_.entry}).ok());
}

TEST_P(KeyTest, InvalidContentIsRefusedDespiteConsistentDigests) {
  SerializedKey unreduced = key_;
  unreduced.bytes.replace(unreduced.bytes.size() - 8, 8, 8, '\xFF');
  std::vector<v1::KeyHeader> headers(7, GetHeader());
  headers[0].set_segment_digests(kLimbCount - 1,
                                 ComputeSegmentDigest(InstructionSet::kPortable, kKeyFormatVersion,
                                                      GetSegment(unreduced, kLimbCount)));
  headers[1].set_format_version(kKeyFormatVersion + 1);
  headers[2].mutable_segment_digests()->RemoveLast();
  headers[3].set_seed("short");
  headers[4].mutable_slice()->set_galois_element(9);
  headers[5].mutable_identity()->set_generation(2);
  headers[6].set_seed(GetParam() == KeyEncoding::kSeeded ? "" : std::string(kSeedSize, 's'));
  for (size_t index = 0; index < headers.size(); ++index) {
    SerializedKey key = index == 0 ? unreduced : key_;
    ReplaceHeader(headers[index], key);
    EXPECT_FALSE(Validate(key.entry, key.bytes).ok()) << index;
    EXPECT_FALSE(Load(key).ok()) << index;
  }
}

TEST_P(KeyTest, VersionOneStillOpensAndDigestsAreBoundToTheVersion) {
  v1::KeyHeader header = GetHeader();
  header.set_format_version(1);
  SerializedKey key = key_;
  ReplaceHeader(header, key);
  EXPECT_TRUE(FailsWith(Validate(key.entry, key.bytes), ErrorCode::kDataLoss));
  EXPECT_TRUE(FailsWith(Load(key).status(), ErrorCode::kDataLoss));
  for (size_t index = 0; index < kLimbCount; ++index) {
    header.set_segment_digests(index, ComputeDigest(GetSegment(key, index + 1)));
  }
  ReplaceHeader(header, key);
  EXPECT_EQ(Validate(key.entry, key.bytes), absl::OkStatus());
  EXPECT_EQ(Load(key).value()->SerializeSegment(kLimbCount).value(), GetSegment(key, kLimbCount));
}

TEST(SegmentHasherTest, MatchesTheDefinitionForEverySplitAndInstructionSet) {
  TestScheme scheme(Context::FromName("model-256").value());
  // The longest has more pieces than the library's queue has jobs.
  for (const size_t size : {1, 8192, 8193, 7 * 8192, 17 * 8192 + 5, 600 * 8192 - 1}) {
    const std::string segment = scheme.SampleBytes(size);
    std::string piece_digests;
    for (size_t begin = 0; begin < size; begin += 8192) {
      piece_digests += ComputeDigest(std::string_view(segment).substr(begin, 8192));
    }
    for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
      SegmentHasher hasher(instruction_set, 2);
      for (const size_t step : {size_t{1000}, size_t{8192}, size_t{100000}, size}) {
        for (size_t begin = 0; begin < size; begin += step) {
          hasher.Update(std::string_view(segment).substr(begin, step));
        }
        EXPECT_EQ(hasher.Finish(), ComputeDigest(piece_digests)) << size << ", " << step;
      }
    }
  }
}

TEST_P(KeyTest, DigitsReadBackAsWritten) {
  KeyWriter writer = KeyWriter::Create(context_, GetHeader()).value();
  const std::string segments = key_.bytes.substr(key_.entry.header_size());
  for (size_t index = 0; index < kLimbCount; ++index) {
    writer.SetDigit(index, ReadKeyDigit(*context_, GetHeader(), segments, index).value());
  }
  EXPECT_EQ(std::move(writer).Finish().bytes, key_.bytes);
}

TEST_P(KeyTest, SegmentsTakeTheStatedMemoryAndServeTheWireBytes) {
  for (const KeyStorage storage :
       {KeyStorage::kWords, KeyStorage::kPacked, KeyStorage::kSeeded, KeyStorage::kAuto}) {
    const size_t bytes_before = GetMemoryPoolUsage().allocated_bytes;
    const std::shared_ptr<ResidentKey> key = Load(key_, storage).value();
    for (size_t limb_count = kLimbCount; limb_count > 0; --limb_count) {
      EXPECT_EQ(key->GetResidentBytes(), GetMemoryPoolUsage().allocated_bytes - bytes_before);
      EXPECT_EQ(key->GetResidentBytes(),
                GetResidentKeyBytes(parameters_, limb_count, storage, GetParam()));
      EXPECT_EQ(key->SerializeSegment(limb_count).value(), GetSegment(key_, limb_count));
      key->Trim(limb_count - 1);
      EXPECT_TRUE(FailsWith(key->SerializeSegment(limb_count).status(), ErrorCode::kNotFound));
    }
  }
}

TEST_P(KeyTest, ConcurrentExpansionsAllocateOnceAndTrimmingFreesThem) {
  const size_t bytes_before = GetMemoryPoolUsage().allocated_bytes;
  const std::shared_ptr<ResidentKey> key = Load(key_, KeyStorage::kAuto).value();
  const size_t unexpanded_bytes = key->GetResidentBytes();
  const auto bind_expanded = [&] {
    return key->BindExpanded(identity_, key_.entry.key_digest(), slice_).value().GetStorage();
  };
  ResetPeakMemoryUsage();
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) thread = std::jthread(bind_expanded);
  threads.clear();
  for (size_t count = 1; count < kLimbCount; ++count) bind_expanded();
  EXPECT_EQ(bind_expanded(), KeyStorage::kPacked);
  EXPECT_EQ(key->GetResidentBytes(), GetResidentKeyBytes(parameters_, kLimbCount));
  EXPECT_EQ(GetMemoryPoolUsage().peak_allocated_bytes - bytes_before, key->GetResidentBytes());
  EXPECT_EQ(key->SerializeSegment(kLimbCount).value(), GetSegment(key_, kLimbCount));
  EXPECT_TRUE(FailsWith(key->BindExpanded(identity_, ComputeDigest("other"), slice_).status(),
                        ErrorCode::kKeyMismatch));

  key->TrimExpansion(0);
  EXPECT_EQ(GetMemoryPoolUsage().allocated_bytes - bytes_before, unexpanded_bytes);
  bind_expanded();
  EXPECT_EQ(bind_expanded(),
            GetParam() == KeyEncoding::kSeeded ? KeyStorage::kSeeded : KeyStorage::kPacked);
  key->Trim(1);
  EXPECT_EQ(GetMemoryPoolUsage().allocated_bytes - bytes_before,
            GetResidentKeyBytes(parameters_, 1));
}

TEST_P(KeyTest, SegmentsOfAnotherKeyOrOutOfOrderAreRefused) {
  const std::shared_ptr<ResidentKey> key = Load(key_).value();
  key->Trim(1);
  EXPECT_TRUE(
      FailsWith(key->AppendSegment(2, GetSegment(scheme_.GenerateKey(slice_, GetParam()), 2)),
                ErrorCode::kDataLoss));
  EXPECT_TRUE(
      FailsWith(key->AppendSegment(3, GetSegment(key_, 3)), ErrorCode::kFailedPrecondition));
  EXPECT_EQ(key->GetLimbCount(), 1);
}

TEST_P(KeyTest, BindingChecksEveryPartOfTheIdentity) {
  const std::shared_ptr<ResidentKey> key = Load(key_).value();
  EXPECT_EQ(Bind(*key, slice_), absl::OkStatus());
  std::vector<v1::GenerationIdentity> identities(4, identity_);
  identities[0].set_tenant("clinic");
  identities[1].set_generation(2);
  identities[2].set_secret_key_id(scheme_.SampleBytes(16));
  identities[3].set_parameters_digest(scheme_.SampleBytes(kDigestSize));
  for (const v1::GenerationIdentity& identity : identities) {
    EXPECT_TRUE(FailsWith(key->Bind(identity, key_.entry.key_digest(), slice_).status(),
                          ErrorCode::kKeyMismatch));
  }
  EXPECT_TRUE(
      FailsWith(Bind(*Load(scheme_.GenerateKey(slice_)).value(), slice_), ErrorCode::kKeyMismatch));
  EXPECT_TRUE(
      FailsWith(Bind(*key, scheme_.MakeRotationSlice(2, kLimbCount)), ErrorCode::kKeyMismatch));
  EXPECT_TRUE(
      FailsWith(Bind(*key, MakeSlice(v1::KEY_ROLE_RELINEARIZATION, 1)), ErrorCode::kKeyMismatch));
  key->Trim(kLimbCount - 1);
  EXPECT_TRUE(FailsWith(Bind(*key, slice_), ErrorCode::kMissingKey));
}

TEST_P(KeyTest, BoundKeyIsUnaffectedByConcurrentTrimsAndAppends) {
  const std::shared_ptr<ResidentKey> key = Load(key_).value();
  const BoundKey bound = key->Bind(identity_, key_.entry.key_digest(), slice_).value();
  const Slots slots = scheme_.SampleSlots();
  const Ciphertext input = scheme_.Encrypt(slots, 0x1p45, kLimbCount);
  const std::jthread churn([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      key->Trim(1);
      EXPECT_EQ(key->AppendSegment(2, GetSegment(key_, 2)), absl::OkStatus());
    }
  });
  for (int round = 0; round < 100; ++round) {
    const Ciphertext rotated = Evaluator(context_).Rotate(input, bound).value();
    ASSERT_LT(GetMaxDistance(scheme_.Decrypt(rotated), RotateSlots(slots, 1)), 1e-8);
  }
}

INSTANTIATE_TEST_SUITE_P(Encodings, KeyTest,
                         testing::Values(KeyEncoding::kSeeded, KeyEncoding::kBothHalves),
                         [](const auto& info) {
                           return info.param == KeyEncoding::kSeeded ? "Seeded" : "BothHalves";
                         });

TEST(KeySliceTest, RefusesInconsistentFields) {
  const Parameters parameters = Parameters::FromName("model-256").value();
  v1::KeySlice with_target = MakeSlice(v1::KEY_ROLE_RELINEARIZATION, 1);
  with_target.set_target("archive");
  for (const v1::KeySlice& slice :
       {with_target, MakeSlice(v1::KEY_ROLE_UNSPECIFIED, 1), MakeSlice(v1::KEY_ROLE_SWITCH, 1, 3),
        MakeSlice(v1::KEY_ROLE_ROTATION, 1, 1), MakeSlice(v1::KEY_ROLE_ROTATION, 1, 511),
        MakeSlice(v1::KEY_ROLE_CONJUGATION, 1, 3), MakeSlice(v1::KEY_ROLE_ROTATION, 0, 3),
        MakeSlice(v1::KEY_ROLE_ROTATION, 17, 3)}) {
    EXPECT_FALSE(ValidateKeySlice(parameters, slice).ok()) << DescribeKeySlice(slice);
  }
}

TEST(KeySliceTest, FindKeyReturnsTheDeepestEntry) {
  v1::Manifest manifest;
  for (const size_t limb_count : {2, 5, 3}) {
    *manifest.add_keys()->mutable_slice() = MakeSlice(v1::KEY_ROLE_ROTATION, limb_count, 3);
  }
  EXPECT_EQ(FindKey(manifest, MakeSlice(v1::KEY_ROLE_ROTATION, 1, 3)).value(), &manifest.keys(1));
  for (const v1::KeySlice& slice :
       {MakeSlice(v1::KEY_ROLE_ROTATION, 6, 3), MakeSlice(v1::KEY_ROLE_ROTATION, 1, 9)}) {
    EXPECT_TRUE(FailsWith(FindKey(manifest, slice).status(), ErrorCode::kMissingKey));
  }
}

}  // namespace
}  // namespace keylease::ckks::test
