// Small writes and deletions that share one request to a store group.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "keylease/v1/store.pb.h"
#include "runtime/buffer.h"
#include "runtime/future.h"

namespace keylease::store {

class WriteBatch {
 public:
  // A larger object costs little more in a request of its own, where it needs no copy.
  static constexpr size_t kMaxObjectSize = size_t{64} << 10;

  bool IsFull() const;
  // `content` is empty for a deletion.
  void AddChange(v1::StoreChange change, Buffer content, Promise<absl::Status> outcome);

  // Each may be called once, after the last change.
  v1::StoreRequest TakeHeader() { return std::move(header_); }
  Buffer BuildPayload();
  // `statuses` has the stores' outcome of each change. The stores trust an object's digest, so a
  // bit that has flipped in the payload is in every replica. That write fails with UNAVAILABLE.
  void ReportOutcomes(std::span<const absl::Status> statuses) const;

 private:
  struct Change {
    Buffer content;
    Promise<absl::Status> outcome;
  };

  v1::StoreRequest header_;
  std::vector<Change> changes_;
  size_t payload_size_ = 0;
  Buffer payload_;
};

}  // namespace keylease::store
