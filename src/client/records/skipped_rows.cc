#include "client/records/skipped_rows.h"

#include <span>

#include "base/status.h"

namespace keylease::client {
namespace {

// Precedes each reason in the spool.
struct RowHeader {
  uint64_t row_index;
  uint64_t reason_size;
};

}  // namespace

SkippedRowList::Reader::Reader(const SkippedRowList& list) {
  if (list.spool_) spool_.emplace(*list.spool_);
}

absl::StatusOr<const SkippedRow*> SkippedRowList::Reader::ReadRow() {
  if (!spool_ || spool_->GetRemainingBytes() == 0) return nullptr;
  RowHeader header{};
  KL_RETURN_IF_ERROR(spool_->Read(std::as_writable_bytes(std::span(&header, 1))));
  row_.row_index = header.row_index;
  row_.reason.resize(header.reason_size);
  KL_RETURN_IF_ERROR(spool_->Read(std::as_writable_bytes(std::span(row_.reason))));
  return &row_;
}

absl::Status SkippedRowList::Append(uint64_t row_index, std::string_view reason) {
  if (!spool_) spool_ = std::make_shared<EncryptedSpool>();
  const RowHeader header{row_index, reason.size()};
  KL_RETURN_IF_ERROR(spool_->Append(std::as_bytes(std::span(&header, 1))));
  KL_RETURN_IF_ERROR(spool_->Append(std::as_bytes(std::span(reason))));
  ++row_count_;
  return absl::OkStatus();
}

absl::Status SkippedRowList::VisitRows(
    absl::FunctionRef<absl::Status(const SkippedRow&)> visitor) const {
  for (Reader reader(*this);;) {
    KL_ASSIGN_OR_RETURN(const SkippedRow* row, reader.ReadRow());
    if (row == nullptr) return absl::OkStatus();
    KL_RETURN_IF_ERROR(visitor(*row));
  }
}

}  // namespace keylease::client
