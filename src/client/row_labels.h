// Row labels: the identifier column of a file, or the index of a data frame. They never leave the
// tenant's machines. A batch holds their HMAC, and the service gets a hash of that.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "client/secret_seed.h"
#include "keylease/v1/labels.pb.h"

namespace keylease::client {

// One label per input row.
class LabelColumn {
 public:
  // `type` is as in v1::LabelColumn. Neither it nor `name` is compared when labels are matched.
  explicit LabelColumn(std::string name, std::string type = {});
  explicit LabelColumn(v1::LabelColumn proto) : proto_(std::move(proto)) {}

  void Append(std::string_view label);

  const std::string& GetName() const { return proto_.name(); }
  const std::string& GetType() const { return proto_.type(); }
  size_t GetRowCount() const { return proto_.end_offsets_size(); }
  // Requires row_index < GetRowCount().
  std::string_view GetLabel(size_t row_index) const;
  const v1::LabelColumn& GetProto() const { return proto_; }

 private:
  v1::LabelColumn proto_;
};

// An input row that is not a record of the batch.
struct SkippedRow {
  uint64_t row_index = 0;
  // Not compared when labels are matched.
  std::string reason;
};

// Maps the records of a batch to the rows of its input.
struct RowLabels {
  // Each has a label for every row, skipped ones included. May be empty.
  std::vector<LabelColumn> columns;
  // In ascending order.
  std::vector<SkippedRow> skipped_rows;
};

using SharedLabels = std::shared_ptr<const RowLabels>;

// The limit on the text and offsets of all columns, and the reasons, together.
inline constexpr size_t kMaxLabelBytes = size_t{1} << 30;

// Checks that `labels` are well-formed, and describe a batch of `record_count` records.
absl::Status ValidateLabels(const RowLabels& labels, uint64_t record_count);

// Returns the labels "0", "1" and so on, which a data frame has by default.
RowLabels MakeRowNumbers(uint64_t row_count);

v1::LabelBinding ComputeLabelBinding(const SecretSeed& key, const RowLabels& labels);

// Returns JobHeader.label_commitment, which is empty if `hmac` is.
std::string ComputeLabelCommitment(std::string_view job_id, std::string_view hmac);

}  // namespace keylease::client
