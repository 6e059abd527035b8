// The input rows that are not records of a batch.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/encrypted_spool.h"

namespace keylease::client {

struct SkippedRow {
  uint64_t row_index = 0;
  // Not compared when labels are matched.
  std::string reason;
};

// Holds any number of rows in bounded memory. Copies share the rows, so append before copying.
class SkippedRowList {
 public:
  // Reads the rows in order. The list must outlive it.
  class Reader {
   public:
    explicit Reader(const SkippedRowList& list);

    // Returns null at the end. The row is valid until the next call.
    absl::StatusOr<const SkippedRow*> ReadRow();

   private:
    std::optional<EncryptedSpool::Reader> spool_;
    SkippedRow row_;
  };

  absl::Status Append(uint64_t row_index, std::string_view reason);
  absl::Status VisitRows(absl::FunctionRef<absl::Status(const SkippedRow&)> visitor) const;

  size_t size() const { return row_count_; }
  bool empty() const { return row_count_ == 0; }
  // Of the reasons, and a header for each row.
  uint64_t GetByteCount() const { return spool_ ? spool_->GetSize() : 0; }

 private:
  std::shared_ptr<EncryptedSpool> spool_;
  size_t row_count_ = 0;
};

}  // namespace keylease::client
