#include "base/standard_streams.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdlib>

#include "base/encrypted_spool.h"
#include "base/status.h"
#include "tests/support/test_authority.h"

namespace keylease {
namespace {

TEST(StandardStreamsTest, DescriptorIsAppendedToOnlyAtCommit) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "history";
  ASSERT_EQ(WriteFileAtomically(path, "earlier,"), absl::OkStatus());
  const FileDescriptor history(open(path.c_str(), O_WRONLY | O_APPEND));
  const auto file = OpenOutputFile("/dev/fd/" + std::to_string(history.Get()), 0600).value();
  const std::string content(2 * EncryptedSpool::kBlockBytes + 1, 'x');
  ASSERT_EQ(file->Append(content), absl::OkStatus());
  EXPECT_EQ(ReadFile(path).value(), "earlier,");
  ASSERT_EQ(file->Commit(), absl::OkStatus());
  EXPECT_TRUE(ReadFile(path).value() == "earlier," + content);
}

TEST(StandardStreamsTest, ACopyOfAnInputIsInTmpdirAndHasNoName) {
  const test::TemporaryDirectory directory;
  const auto check_copy = [&] {
    setenv("TMPDIR", directory.GetPath().c_str(), 1);
    const FileDescriptor copy = CopyToTemporaryFile("/dev/null").value();
    const std::filesystem::path path =
        std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(copy.Get()));
    return equivalent(path.parent_path(), directory.GetPath()) && is_empty(directory.GetPath());
  };
  // A child process keeps the variable from other tests.
  EXPECT_EXIT(_exit(check_copy() ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST(EncryptedSpoolTest, FileHasNoCleartextAndIsAuthenticated) {
  // The spool's file gets the lowest free descriptor.
  const int descriptor = CreateTemporaryFile().value().Get();
  std::string content;
  while (content.size() < 3 * EncryptedSpool::kBlockBytes) content += "patient 17;";
  EncryptedSpool spool;
  ASSERT_EQ(spool.Append(std::as_bytes(std::span(content))), absl::OkStatus());
  std::string stored = ReadFile("/proc/self/fd/" + std::to_string(descriptor)).value();
  EXPECT_GT(stored.size(), 3 * EncryptedSpool::kBlockBytes);
  EXPECT_EQ(stored.find("patient"), std::string::npos);

  std::string copy(content.size(), '\0');
  const auto read_copy = [&] {
    return EncryptedSpool::Reader(spool).Read(std::as_writable_bytes(std::span(copy)));
  };
  ASSERT_EQ(read_copy(), absl::OkStatus());
  EXPECT_TRUE(copy == content);
  stored[0] ^= 1;
  ASSERT_EQ(pwrite(descriptor, stored.data(), 1, 0), 1);
  EXPECT_TRUE(HasErrorCode(read_copy(), ErrorCode::kDataLoss));
}

}  // namespace
}  // namespace keylease
