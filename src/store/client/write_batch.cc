#include "store/client/write_batch.h"

#include "base/status.h"
#include "store/client/protocol.h"

namespace keylease::store {
namespace {

constexpr size_t kFullPayloadSize = size_t{1} << 20;

}  // namespace

bool WriteBatch::IsFull() const {
  return changes_.size() == kMaxChangeCount || payload_size_ >= kFullPayloadSize;
}

void WriteBatch::AddChange(v1::StoreChange change, Buffer content, Promise<absl::Status> outcome) {
  *header_.mutable_write()->add_changes() = std::move(change);
  payload_size_ += content.GetSize();
  changes_.push_back({std::move(content), std::move(outcome)});
}

Buffer WriteBatch::BuildPayload() {
  std::string bytes;
  bytes.reserve(payload_size_);
  for (const Change& change : changes_) bytes.append(change.content.GetView());
  payload_ = Buffer(std::move(bytes));
  return payload_;
}

void WriteBatch::ReportOutcomes(std::span<const absl::Status> statuses) const {
  std::string_view sent_bytes = payload_.GetView();
  for (size_t index = 0; index < changes_.size(); ++index) {
    const auto& [content, outcome] = changes_[index];
    outcome.SetValue(sent_bytes.starts_with(content.GetView())
                         ? statuses[index]
                         : MakeError(ErrorCode::kUnavailable,
                                     "an object has changed in memory while it was stored"));
    sent_bytes.remove_prefix(content.GetSize());
  }
}

}  // namespace keylease::store
