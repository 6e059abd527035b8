// A holder's durable record of what it has approved. A backup of the keys omits it, because two
// copies could approve different sets.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "client/file_lock.h"
#include "tenancy/study_messages.h"

namespace keylease::studies {

class ApprovalLog {
 public:
  // Waits for the log's lock. A missing log is created with a new identifier, which no earlier
  // generation names. Fails with DATA_LOSS if the file is corrupt.
  static absl::StatusOr<ApprovalLog> Open(const std::filesystem::path& directory);

  const std::string& GetId() const { return id_; }
  const std::vector<Message>& GetMessages() const { return messages_; }
  // Adds those that it lacks, and synchronizes them before it returns.
  absl::Status AddMessages(std::span<const Message> messages);

 private:
  ApprovalLog(std::filesystem::path path, client::FileLock lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  std::filesystem::path path_;
  client::FileLock lock_;
  std::string id_;
  std::vector<Message> messages_;
};

}  // namespace keylease::studies
