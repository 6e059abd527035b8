#include "coordinator/fingerprint_archive.h"

#include <gtest/gtest.h>

#include "base/file_io.h"
#include "tests/support/test_authority.h"

namespace keylease::coordinator {
namespace {

v1::GenerationIdentity MakeIdentity(uint64_t generation) {
  v1::GenerationIdentity identity;
  identity.set_generation(generation);
  identity.set_secret_key_id(std::to_string(generation));
  return identity;
}

TEST(FingerprintArchiveTest, KeepsTheNewestFingerprintsOfEachTenant) {
  const test::TemporaryDirectory directory;
  FingerprintArchive archive(directory.GetPath());
  ASSERT_EQ(archive.AddFingerprint("clinic", MakeIdentity(1), "first"), absl::OkStatus());
  ASSERT_EQ(archive.AddFingerprint("clinic", MakeIdentity(1), "second"), absl::OkStatus());
  for (size_t index = 0; index < FingerprintArchive::kMaxFingerprintCount + 2; ++index) {
    ASSERT_EQ(archive.AddFingerprint("hospital", MakeIdentity(index + 1), "ciphertext"),
              absl::OkStatus());
  }
  FingerprintArchive reopened(directory.GetPath());
  const std::vector<v1::SealFingerprint> fingerprints = reopened.ListFingerprints("hospital");
  ASSERT_EQ(fingerprints.size(), FingerprintArchive::kMaxFingerprintCount);
  EXPECT_EQ(fingerprints.front().identity().generation(), 3);
  EXPECT_EQ(reopened.ListFingerprints("clinic").at(0).ciphertext(), "first");
}

TEST(FingerprintArchiveTest, OmitsACorruptFingerprintUntilItIsAddedAgain) {
  const test::TemporaryDirectory directory;
  FingerprintArchive archive(directory.GetPath());
  ASSERT_EQ(archive.AddFingerprint("clinic", MakeIdentity(1), "first"), absl::OkStatus());
  const std::filesystem::path tenant_directory =
      std::filesystem::directory_iterator(directory.GetPath())->path();
  const std::filesystem::path path = std::filesystem::directory_iterator(tenant_directory)->path();
  ASSERT_TRUE(WriteFileAtomically(path, "corrupt").ok());
  EXPECT_TRUE(archive.ListFingerprints("clinic").empty());
  ASSERT_EQ(archive.AddFingerprint("clinic", MakeIdentity(1), "second"), absl::OkStatus());
  EXPECT_EQ(archive.ListFingerprints("clinic").at(0).ciphertext(), "second");
}

}  // namespace
}  // namespace keylease::coordinator
