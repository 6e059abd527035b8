// A board that verifies nothing, and whose content a test may change as a dishonest operator could.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <mutex>

#include "base/status.h"
#include "client/studies/board.h"
#include "client/studies/masks.h"

namespace keylease::studies {

class MemoryBoard final : public Board {
 public:
  absl::Status PutMessage(const Message& message, std::string payload) override {
    const std::lock_guard lock(mutex_);
    KL_RETURN_IF_ERROR(CountStep());
    if (refuses_unknown_generations && message.body.has_history_entry() &&
        objects.at(GetHolderListPath(message.body.generation())).message.digest !=
            message.body.context_digest()) {
      return MakeError(ErrorCode::kVerificationFailed, "another holder list");
    }
    if (message.body.has_share()) {
      const std::string bytes = message.body.share().SerializeAsString() + payload;
      const auto& first =
          sent_shares.try_emplace(message.body.context_digest() + message.GetPath(), bytes);
      EXPECT_TRUE(first.first->second == bytes) << "two copies differ: " << message.GetPath();
    }
    const auto entry = objects.try_emplace(message.GetPath(), MessageWithPayload{message, payload});
    if (entry.first->second.message.digest != message.digest) {
      return MakeError(ErrorCode::kAlreadyExists, message.GetPath());
    }
    if (after_put) after_put(message);
    return CountStep();
  }

  absl::StatusOr<std::vector<Message>> ListMessages(const std::string& prefix) override {
    const std::lock_guard lock(mutex_);
    std::vector<Message> messages;
    for (const auto& [path, object] : objects) {
      if (!path.starts_with(prefix)) continue;
      KL_ASSIGN_OR_RETURN(messages.emplace_back(), Message::Parse(object.message.stored));
    }
    return messages;
  }

  absl::StatusOr<std::vector<std::string>> ReadPayloads(
      const std::string& /*study_name*/, uint32_t /*round*/,
      const std::vector<std::string>& paths) override {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> payloads;
    payloads.reserve(paths.size());
    for (const std::string& path : paths) payloads.push_back(objects.at(path).payload);
    return payloads;
  }

  absl::Status DeleteStudy(const std::string& /*study_name*/) override {
    return absl::UnimplementedError("MemoryBoard deletes no study");
  }

  void ReplaceMessage(const Message& message) { objects[message.GetPath()].message = message; }

  // Those whose path contains `part`.
  void EraseMessages(std::string_view part) {
    std::erase_if(objects,
                  [&](const auto& entry) { return entry.first.find(part) != std::string::npos; });
  }

  // By path.
  std::map<std::string, MessageWithPayload> objects;
  // By study digest and path, the first copy of each share, whatever `objects` has lost since.
  std::map<std::string, std::string> sent_shares;
  // A write has one step before its effect and one after. The step with this index fails.
  int failing_step = -1;
  int step_count = 0;
  // Runs under the board's lock.
  std::function<void(const Message&)> after_put;
  // As a gateway does for a history entry.
  bool refuses_unknown_generations = false;

 private:
  absl::Status CountStep() {
    return step_count++ == failing_step ? MakeError(ErrorCode::kUnavailable, "injected crash")
                                        : absl::OkStatus();
  }

  std::mutex mutex_;
};

}  // namespace keylease::studies
