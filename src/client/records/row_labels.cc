#include "client/records/row_labels.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/crc32c.h"
#include "base/digest.h"
#include "base/status.h"
#include "client/hardware_fault.h"
#include "client/little_endian.h"

namespace keylease::client {
namespace {

// Separates this use of a seed from the derivation of secret keys and of noise.
constexpr std::string_view kHmacContext = "keylease row labels 1";
constexpr std::string_view kSkipContext = "keylease skipped rows 1";
constexpr std::string_view kMaskContext = "keylease row label mask 1";
constexpr size_t kSkipNonceSize = 16;

// The hashed bytes determine the labels and the skipped rows.
absl::StatusOr<std::string> ComputeLabelDigest(const RowLabels& labels) {
  Hasher hasher;
  std::string layout;
  AppendField<uint64_t>(layout, labels.skipped_rows.size());
  KL_RETURN_IF_ERROR(labels.skipped_rows.VisitRows([&](const SkippedRow& row) {
    AppendField(layout, row.row_index);
    hasher.Update(layout);
    layout.clear();
    return absl::OkStatus();
  }));
  AppendField<uint64_t>(layout, labels.columns.size());
  for (const LabelColumn& column : labels.columns) {
    AppendField<uint64_t>(layout, column.GetRowCount());
  }
  hasher.Update(layout);
  const auto update = [&hasher](std::string_view bytes) {
    hasher.Update(bytes);
    return absl::OkStatus();
  };
  for (const LabelColumn& column : labels.columns) {
    KL_RETURN_IF_ERROR(column.VisitEndOffsets(update));
    KL_RETURN_IF_ERROR(column.VisitText(update));
  }
  return hasher.Finish();
}

// XORs the first kDigestSize of `bytes` with a mask of `key`, `labels` and the nonce of `tag`.
absl::StatusOr<std::string> ApplyLabelMask(const SecretSeed& key, const RowLabels& labels,
                                           std::string_view tag, std::string_view bytes) {
  KL_ASSIGN_OR_RETURN(const std::string digest, ComputeLabelDigest(labels));
  std::string masked =
      key.ComputeHmac(std::string(kMaskContext).append(tag.substr(0, kSkipNonceSize)) + digest);
  for (size_t index = 0; index < std::min(masked.size(), bytes.size()); ++index) {
    masked[index] ^= bytes[index];
  }
  return masked;
}

absl::Status VisitSpool(const EncryptedSpool& spool, const LabelColumn::ByteVisitor& visitor) {
  std::string block;
  for (EncryptedSpool::Reader reader(spool); reader.GetRemainingBytes() > 0;) {
    block.resize(std::min<uint64_t>(reader.GetRemainingBytes(), EncryptedSpool::kBlockBytes));
    KL_RETURN_IF_ERROR(reader.Read(std::as_writable_bytes(std::span(block))));
    KL_RETURN_IF_ERROR(visitor(block));
  }
  return absl::OkStatus();
}

size_t CountLabelBytes(const RowLabels& labels) {
  size_t byte_count = 0;
  for (const LabelColumn& column : labels.columns) {
    byte_count += column.GetTextSize() + column.GetRowCount() * sizeof(uint32_t);
  }
  return byte_count + labels.skipped_rows.GetByteCount();
}

}  // namespace

LabelColumn::LabelColumn(std::string name, std::string type) {
  proto_.set_name(std::move(name));
  proto_.set_type(std::move(type));
}

LabelColumn::LabelColumn(v1::LabelColumn proto)
    : proto_(std::move(proto)),
      text_checksum_(ExtendCrc32c(0, proto_.text())),
      offset_checksum_(ExtendCrc32c(0, ViewEndOffsets())) {}

std::string_view LabelColumn::ViewEndOffsets(size_t first_row_index) const {
  const std::string_view bytes(reinterpret_cast<const char*>(proto_.end_offsets().data()),
                               proto_.end_offsets_size() * sizeof(uint32_t));
  return bytes.substr(first_row_index * sizeof(uint32_t));
}

void LabelColumn::Append(std::string_view label) {
  text_checksum_ = ExtendCrc32c(text_checksum_, label);
  proto_.mutable_text()->append(label);
  proto_.add_end_offsets(proto_.text().size());
  offset_checksum_ = ExtendCrc32c(offset_checksum_, ViewEndOffsets(proto_.end_offsets_size() - 1));
}

absl::Status LabelColumn::VerifyChecksums() const {
  if (ExtendCrc32c(0, proto_.text()) == text_checksum_ &&
      ExtendCrc32c(0, ViewEndOffsets()) == offset_checksum_) {
    return absl::OkStatus();
  }
  return MakeHardwareFaultError("the row labels have changed in memory");
}

absl::Status LabelColumn::AppendToSpool(std::string_view label) {
  if (!spools_) spools_ = std::make_shared<Spools>();
  KL_RETURN_IF_ERROR(spools_->text.Append(std::as_bytes(std::span(label))));
  const uint32_t end_offset = spools_->text.GetSize();
  return spools_->end_offsets.Append(std::as_bytes(std::span(&end_offset, 1)));
}

size_t LabelColumn::GetRowCount() const {
  return spools_ ? spools_->end_offsets.GetSize() / sizeof(uint32_t) : proto_.end_offsets_size();
}

absl::Status LabelColumn::VisitText(const ByteVisitor& visitor) const {
  if (spools_) return VisitSpool(spools_->text, visitor);
  KL_RETURN_IF_ERROR(visitor(proto_.text()));
  return VerifyChecksums();
}

absl::Status LabelColumn::VisitEndOffsets(const ByteVisitor& visitor) const {
  if (spools_) return VisitSpool(spools_->end_offsets, visitor);
  KL_RETURN_IF_ERROR(visitor(ViewEndOffsets()));
  return VerifyChecksums();
}

LabelColumn::Reader::Reader(const LabelColumn& column) : column_(&column) {
  if (!column.spools_) return;
  text_.emplace(column.spools_->text);
  end_offsets_.emplace(column.spools_->end_offsets);
}

absl::StatusOr<std::string_view> LabelColumn::Reader::ReadLabel() {
  if (!text_) {
    if (row_index_ == 0 || row_index_ + 1 == column_->GetRowCount()) {
      KL_RETURN_IF_ERROR(column_->VerifyChecksums());
    }
    return column_->GetLabel(row_index_++);
  }
  const uint32_t begin = offset_;
  KL_RETURN_IF_ERROR(end_offsets_->Read(std::as_writable_bytes(std::span(&offset_, 1))));
  label_.resize(offset_ - begin);
  KL_RETURN_IF_ERROR(text_->Read(std::as_writable_bytes(std::span(label_))));
  return label_;
}

std::string_view LabelColumn::GetLabel(size_t row_index) const {
  const size_t begin = row_index == 0 ? 0 : proto_.end_offsets(row_index - 1);
  return std::string_view(proto_.text()).substr(begin, proto_.end_offsets(row_index) - begin);
}

absl::Status ValidateLabels(const RowLabels& labels, uint64_t record_count) {
  if (const size_t byte_count = CountLabelBytes(labels); byte_count > kMaxLabelBytes) {
    return MakeError(ErrorCode::kLimitExceeded,
                     fmt::format("the row labels have {} bytes, above the limit of {}; split the "
                                 "batch",
                                 byte_count, kMaxLabelBytes));
  }
  const uint64_t row_count = record_count + labels.skipped_rows.size();
  for (const LabelColumn& column : labels.columns) {
    if (column.GetRowCount() != row_count) {
      return MakeError(ErrorCode::kInvalidInput, fmt::format("there are {} row labels for {} rows",
                                                             column.GetRowCount(), row_count));
    }
    const auto& offsets = column.GetProto().end_offsets();
    if (!std::is_sorted(offsets.begin(), offsets.end()) ||
        (offsets.empty() ? 0 : *offsets.rbegin()) != column.GetProto().text().size()) {
      return MakeError(ErrorCode::kInvalidInput, "the row labels have invalid end_offsets");
    }
  }
  uint64_t min_row_index = 0;
  return labels.skipped_rows.VisitRows([&](const SkippedRow& row) {
    if (row.row_index < min_row_index || row.row_index >= row_count) {
      return MakeError(ErrorCode::kInvalidInput,
                       fmt::format("the skipped row index {} is outside [{}, {})", row.row_index,
                                   min_row_index, row_count));
    }
    min_row_index = row.row_index + 1;
    return absl::OkStatus();
  });
}

RowLabels MakeRowNumbers(uint64_t row_count) {
  RowLabels labels;
  LabelColumn& column = labels.columns.emplace_back("", "int64");
  for (uint64_t row_index = 0; row_index < row_count; ++row_index) {
    const fmt::format_int text(row_index);
    column.Append({text.data(), text.size()});
  }
  return labels;
}

absl::StatusOr<std::optional<RowLabels>> MakeEquivalentLabels(const RowLabels& labels,
                                                              uint64_t record_count) {
  if (labels.skipped_rows.empty() || labels.columns.size() > 1) return std::nullopt;
  const uint64_t row_count = record_count + labels.skipped_rows.size();
  RowLabels equivalent{.skipped_rows = labels.skipped_rows};
  if (labels.columns.empty()) {
    LabelColumn& column = equivalent.columns.emplace_back("");
    for (uint64_t row_index = 0; row_index < row_count; ++row_index) {
      KL_RETURN_IF_ERROR(column.AppendToSpool(std::to_string(row_index)));
    }
    return equivalent;
  }
  LabelColumn::Reader reader(labels.columns.front());
  for (uint64_t row_index = 0; row_index < row_count; ++row_index) {
    KL_ASSIGN_OR_RETURN(const std::string_view label, reader.ReadLabel());
    if (label != std::to_string(row_index)) return std::nullopt;
  }
  return equivalent;
}

absl::StatusOr<v1::LabelBinding> ComputeLabelBinding(const SecretSeed& key,
                                                     const RowLabels& labels) {
  KL_ASSIGN_OR_RETURN(const std::string digest, ComputeLabelDigest(labels));
  v1::LabelBinding binding;
  binding.set_key_id(key.secret_key_id);
  binding.set_hmac(key.ComputeHmac(std::string(kHmacContext) + digest));
  return binding;
}

std::string ComputeSkipTag(const SecretSeed& key, std::string_view nonce_source,
                           bool has_skipped_rows) {
  const std::string nonce(nonce_source.substr(0, kSkipNonceSize));
  const std::string message = std::string(kSkipContext) + (has_skipped_rows ? '1' : '0') + nonce;
  return (nonce + key.ComputeHmac(message)).substr(0, kDigestSize);
}

std::optional<bool> ReadSkipTag(const SecretSeed& key, std::string_view tag) {
  for (const bool has_skipped_rows : {false, true}) {
    if (tag.starts_with(ComputeSkipTag(key, tag, has_skipped_rows))) return has_skipped_rows;
  }
  return std::nullopt;
}

absl::StatusOr<std::string> ComputeTargetLabelTag(const SecretSeed& key, const RowLabels& labels,
                                                  std::string_view skip_tag,
                                                  std::string_view hmac) {
  KL_ASSIGN_OR_RETURN(const std::string masked_hmac, ApplyLabelMask(key, labels, skip_tag, hmac));
  return ComputeSkipTag(key, skip_tag, !labels.skipped_rows.empty()) + masked_hmac;
}

absl::StatusOr<std::string> RecoverLabelHmac(const SecretSeed& key, const RowLabels& labels,
                                             std::string_view target_label_tag) {
  return ApplyLabelMask(key, labels, target_label_tag,
                        target_label_tag.substr(std::min(kDigestSize, target_label_tag.size())));
}

std::string ComputeLabelCommitment(std::string_view job_id, std::string_view hmac) {
  return hmac.empty() ? "" : ComputeDigest(std::string(job_id).append(hmac));
}

}  // namespace keylease::client
