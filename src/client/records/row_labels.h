// Row labels: the identifier column of a file, or the index of a data frame. They never leave the
// tenant's machines. A batch holds their HMAC, and the service gets a hash of that.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/encrypted_spool.h"
#include "client/keys/secret_seed.h"
#include "client/records/skipped_rows.h"
#include "client/records/unknown_categories.h"
#include "keylease/v1/labels.pb.h"

namespace keylease::client {

// One label per input row, in memory or in a spool.
class LabelColumn {
  struct Spools {
    EncryptedSpool text;
    EncryptedSpool end_offsets;
  };

 public:
  using ByteVisitor = std::function<absl::Status(std::string_view bytes)>;

  // Reads the labels in order. The column must outlive it.
  class Reader {
   public:
    explicit Reader(const LabelColumn& column);

    // The view is valid until the next call. Requires that a label remains.
    absl::StatusOr<std::string_view> ReadLabel();

   private:
    const LabelColumn* column_;
    size_t row_index_ = 0;
    std::optional<EncryptedSpool::Reader> text_;
    std::optional<EncryptedSpool::Reader> end_offsets_;
    uint32_t offset_ = 0;
    std::string label_;
  };

  // `type` is as in v1::LabelColumn. Neither it nor `name` is compared when labels are matched.
  explicit LabelColumn(std::string name, std::string type = {});
  explicit LabelColumn(v1::LabelColumn proto);

  // A column is filled by only one of these. The second keeps it in bounded memory, and its copies
  // share the labels.
  void Append(std::string_view label);
  absl::Status AppendToSpool(std::string_view label);

  const std::string& GetName() const { return proto_.name(); }
  const std::string& GetType() const { return proto_.type(); }
  size_t GetRowCount() const;
  uint64_t GetTextSize() const { return spools_ ? spools_->text.GetSize() : proto_.text().size(); }
  // Requires a column in memory, and row_index < GetRowCount().
  std::string_view GetLabel(size_t row_index) const;
  // Has no labels if they are in a spool.
  const v1::LabelColumn& GetProto() const { return proto_; }

  // Fails if a bit of a column in memory has flipped. Call it after the use of GetLabel.
  absl::Status VerifyChecksums() const;

  // These pass the bytes of v1::LabelColumn's fields, piece by piece, and verify them.
  absl::Status VisitText(const ByteVisitor& visitor) const;
  absl::Status VisitEndOffsets(const ByteVisitor& visitor) const;

 private:
  std::string_view ViewEndOffsets(size_t first_row_index = 0) const;

  v1::LabelColumn proto_;
  // The CRC-32C of two fields of `proto_`.
  uint32_t text_checksum_ = 0;
  uint32_t offset_checksum_ = 0;
  std::shared_ptr<Spools> spools_;
};

// Maps the records of a batch to the rows of its input.
struct RowLabels {
  // Each has a label for every row, skipped ones included. May be empty.
  std::vector<LabelColumn> columns;
  // In ascending order.
  SkippedRowList skipped_rows;
  // Whether the caller chose to skip invalid rows, even if there were none. Not saved or compared.
  bool may_skip_rows = false;
  // Of the records. Saved, but not compared. No value if they were not counted.
  std::optional<UnknownCategoryCounts> unknown_category_counts;
};

using SharedLabels = std::shared_ptr<const RowLabels>;

// The limit on the text and offsets of all columns, and the reasons, together.
inline constexpr size_t kMaxLabelBytes = size_t{1} << 30;

// Checks that `labels` are well-formed, and describe a batch of `record_count` records.
absl::Status ValidateLabels(const RowLabels& labels, uint64_t record_count);

// Returns the labels "0", "1" and so on, which a data frame has by default.
RowLabels MakeRowNumbers(uint64_t row_count);

// For an input without identifiers, the command line binds no column, and a data frame binds its
// row numbers. Returns the other of these two forms, if `labels` has one of them.
absl::StatusOr<std::optional<RowLabels>> MakeEquivalentLabels(const RowLabels& labels,
                                                              uint64_t record_count);

absl::StatusOr<v1::LabelBinding> ComputeLabelBinding(const SecretSeed& key,
                                                     const RowLabels& labels);

// Starts the nonce of a skip tag if RowLabels::may_skip_rows, which says nothing about the records.
inline constexpr std::string_view kMaySkipPrefix = "MAYSKIP";

// Returns JobHeader.skip_tag with the nonce that `nonce_source` starts with. Only a holder of `key`
// can tell the two values of `has_skipped_rows` apart.
std::string ComputeSkipTag(const SecretSeed& key, std::string_view nonce_source,
                           bool has_skipped_rows);

// Returns whether rows were skipped if `tag`, which may also be one of JobHeader.target_label_tags,
// was computed under `key`. Otherwise returns nothing.
std::optional<bool> ReadSkipTag(const SecretSeed& key, std::string_view tag);

// Returns an entry of JobHeader.target_label_tags, from which a holder of `key` and of `labels` can
// recover `hmac`. Its nonce is that of `skip_tag`.
absl::StatusOr<std::string> ComputeTargetLabelTag(const SecretSeed& key, const RowLabels& labels,
                                                  std::string_view skip_tag, std::string_view hmac);

// The inverse. With another key or other labels, the result is pseudorandom.
absl::StatusOr<std::string> RecoverLabelHmac(const SecretSeed& key, const RowLabels& labels,
                                             std::string_view target_label_tag);

// Returns JobHeader.label_commitment, which is empty if `hmac` is.
std::string ComputeLabelCommitment(std::string_view job_id, std::string_view hmac);

}  // namespace keylease::client
