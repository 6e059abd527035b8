#include "base/file_io.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "base/status.h"
#include "tests/support/test_authority.h"

namespace keylease {
namespace {

class FileIoTest : public testing::Test {
 protected:
  const test::TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.GetPath() / "file";
};

TEST_F(FileIoTest, AnUncommittedFileLeavesNothing) {
  ASSERT_EQ(AtomicFile::Create(path_, kSharedFileMode).value()->Append("partial"),
            absl::OkStatus());
  EXPECT_TRUE(std::filesystem::is_empty(directory_.GetPath()));
}

TEST_F(FileIoTest, AFileHasNoNameBeforeItsCommit) {
  if (!FileDescriptor(open(directory_.GetPath().c_str(), O_WRONLY | O_TMPFILE, 0600)).IsOpen()) {
    GTEST_SKIP() << "the file system lacks O_TMPFILE";
  }
  const auto file = AtomicFile::Create(path_, kPrivateFileMode).value();
  ASSERT_EQ(file->Append("second"), absl::OkStatus());
  EXPECT_TRUE(std::filesystem::is_empty(directory_.GetPath()));
  ASSERT_EQ(WriteFileAtomically(path_, "first"), absl::OkStatus());
  ASSERT_EQ(file->Commit(), absl::OkStatus());
  EXPECT_EQ(ReadFile(path_).value(), "second");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory_.GetPath()), {}), 1);
}

TEST_F(FileIoTest, AHugeJsonFileIsRefusedBeforeItIsParsed) {
  ASSERT_EQ(WriteFileAtomically(path_, "{" + std::string(8 << 20, ' ') + "}"), absl::OkStatus());
  v1::Error message;
  EXPECT_TRUE(HasErrorCode(ReadProtoJson(path_, message), ErrorCode::kLimitExceeded));
}

TEST_F(FileIoTest, CommitNewKeepsAnExistingFile) {
  ASSERT_EQ(WriteFileAtomically(path_, "first"), absl::OkStatus());
  const auto file = AtomicFile::Create(path_, kPrivateFileMode).value();
  EXPECT_TRUE(HasErrorCode(file->CommitNew(), ErrorCode::kAlreadyExists));
  EXPECT_EQ(ReadFile(path_).value(), "first");
}

TEST_F(FileIoTest, ReadingNamesAMissingOrOversizedFile) {
  EXPECT_TRUE(HasErrorCode(ReadFile(path_).status(), ErrorCode::kNotFound));
  ASSERT_EQ(WriteFileAtomically(path_, "12345"), absl::OkStatus());
  EXPECT_EQ(ReadFile(path_, 5).value(), "12345");
  EXPECT_TRUE(HasErrorCode(ReadFile(path_, 4).status(), ErrorCode::kLimitExceeded));
}

}  // namespace
}  // namespace keylease
