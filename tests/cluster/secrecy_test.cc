// P3: no server receives a secret key. tests/faults also searches the servers' memory.
#include <gtest/gtest.h>

#include "base/file_io.h"
#include "build_paths.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

TEST(SecrecyTest, TheServerProgramHasNoClientCode) {
  constexpr std::string_view kMangledClientNamespace = "8keylease6client";
  const std::filesystem::path directory = KEYLEASE_PROGRAM_DIRECTORY;
  EXPECT_NE(ReadFile(directory / "keylease").value().find(kMangledClientNamespace),
            std::string::npos);
  EXPECT_EQ(ReadFile(directory / "keyleased").value().find(kMangledClientNamespace),
            std::string::npos);
}

TEST(SecrecyTest, NoServerFileHoldsTheSecret) {
  const TestCluster cluster;
  TestTenant tenant(cluster, "north");
  const TestBatch batch = tenant.EncryptRecords(4);
  ASSERT_EQ(tenant.SubmitAndVerify(batch), absl::OkStatus());
  const v1::GenerationIdentity& identity = batch.ciphertexts.GetHeader().identity();
  const client::SecretSeed seed =
      client::Keyring(tenant.GetClient().GetHomeDirectory()).LoadGeneration(identity).value();
  const std::string seed_bytes(seed.bytes.begin(), seed.bytes.end());
  ASSERT_EQ(cluster.GetProcesses().StopAllNodes(), absl::OkStatus());

  bool has_found_identifier = false;
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(cluster.GetDirectory().GetPath())) {
    if (!entry.is_regular_file()) continue;
    const std::string content = ReadFile(entry.path()).value();
    EXPECT_EQ(content.find(seed_bytes), std::string::npos) << entry.path();
    EXPECT_EQ(content.find(EncodeHex(seed_bytes)), std::string::npos) << entry.path();
    has_found_identifier |= content.find(identity.secret_key_id()) != std::string::npos;
  }
  EXPECT_TRUE(has_found_identifier) << "the search did not see what the servers do store";
}

}  // namespace
}  // namespace keylease::test
