#include "base/file_io.h"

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
