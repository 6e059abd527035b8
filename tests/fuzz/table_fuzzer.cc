// Any CSV file is read or refused with an input error, whichever checks of its rows apply.
#include "tests/cli/read_table.h"
#include "tests/fuzz/fuzz_input.h"

namespace keylease::fuzz {
namespace {

absl::Status ReadRecords(std::string_view content, uint8_t flags) {
  cli::TableSchema schema{.column_count = (flags & 1) != 0 ? 1U : 2U,
                          .column_names = {"sex", "age"},
                          .id_column = (flags & 2) != 0 ? "id" : "",
                          .imputes_missing_values = (flags & 4) != 0,
                          .is_per_batch = (flags & 8) != 0};
  schema.column_names.resize((flags & 16) != 0 ? 0 : schema.column_count);
  if ((flags & 32) == 0) {
    schema.text_columns[0] = [](std::string_view cell) { return cell == "F" || cell == "M"; };
  }
  KL_ASSIGN_OR_RETURN(const auto reader, cli::OpenTable(content, schema, {}));
  for (size_t record_count = 0;; ++record_count) {
    Require(record_count <= content.size(), "each record has a byte");
    KL_ASSIGN_OR_RETURN(const bool has_record, reader->ReadRecord());
    if (!has_record) return absl::OkStatus();
    for (size_t column = 0; column < schema.column_count; ++column) {
      reader->GetNumber(column).IgnoreError();
    }
  }
}

}  // namespace
}  // namespace keylease::fuzz

// The first byte selects the schema.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const absl::Status status =
      keylease::fuzz::ReadRecords({reinterpret_cast<const char*>(data) + 1, size - 1}, data[0]);
  keylease::fuzz::Require(
      status.ok() || keylease::HasErrorCode(status, keylease::ErrorCode::kInvalidInput),
      status.ToString());
  return 0;
}
