// Detects a flipped bit in a message that stays in a coordinator's memory and changes in place.
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <string_view>

#include "absl/status/status.h"
#include "base/metrics.h"

namespace keylease::coordinator {

// The CRC-32C of the deterministic serialization.
uint32_t ComputeMessageChecksum(const google::protobuf::MessageLite& message);

// Logs and counts that `subject` has failed its checksum. Returns the error with which a leader
// closes its session, so that nothing more is committed and the next leader reads etcd.
absl::Status ReportMemoryFault(std::string_view subject);
prometheus::Counter& GetMemoryFaultCounter();

// Every change of the fields that `kComputeChecksum` covers needs a Change, or a later Reset. The
// owner calls IsIntact before the message becomes durable or decides a deletion. Not thread-safe.
template <typename Message, auto kComputeChecksum = ComputeMessageChecksum>
class MessageChecksum {
 public:
  // Verifies the checksum at its construction, and updates it at its destruction. It must not last
  // across a suspension. Changes may nest.
  class [[nodiscard]] Change {
   public:
    explicit Change(MessageChecksum& owner) : owner_(owner) {
      owner_.is_corrupt_ = !owner_.IsIntact();
      ++owner_.change_count_;
    }
    Change(const Change& other) : Change(other.owner_) {}
    Change& operator=(const Change&) = delete;
    ~Change() {
      if (--owner_.change_count_ == 0) owner_.checksum_ = kComputeChecksum(owner_.message_);
    }

    Message& operator*() const { return owner_.message_; }
    Message* operator->() const { return &owner_.message_; }

   private:
    MessageChecksum& owner_;
  };

  // `message` must outlive the checksum.
  explicit MessageChecksum(Message& message) : message_(message) {}
  MessageChecksum(const MessageChecksum&) = delete;

  Change BeginChange() { return Change(*this); }
  // A Change does not hide an earlier flip.
  bool IsIntact() const {
    return !is_corrupt_ && (change_count_ > 0 || kComputeChecksum(message_) == checksum_);
  }
  // Accepts the present content.
  void Reset() {
    is_corrupt_ = false;
    checksum_ = kComputeChecksum(message_);
  }

 private:
  Message& message_;
  uint32_t checksum_ = kComputeChecksum(message_);
  uint32_t change_count_ = 0;
  bool is_corrupt_ = false;
};

}  // namespace keylease::coordinator
