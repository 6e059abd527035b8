// Reads a whole CSV text as the commands do.
#pragma once

#include <string>
#include <vector>

#include "apps/common/csv/table_reader.h"
#include "base/file_io.h"
#include "base/status.h"

namespace keylease::cli {

struct Table {
  std::vector<double> values;
  std::vector<std::string> ids;
  std::vector<uint64_t> skipped_rows;
};

inline absl::StatusOr<std::unique_ptr<TableReader>> OpenTable(std::string_view content,
                                                              const TableSchema& schema,
                                                              const CsvDialect& dialect) {
  KL_ASSIGN_OR_RETURN(const FileDescriptor file, CreateTemporaryFile());
  KL_RETURN_IF_ERROR(WriteBytes(file.Get(), content, "table"));
  lseek(file.Get(), 0, SEEK_SET);
  return TableReader::Open("/dev/fd/" + std::to_string(file.Get()), schema, dialect);
}

inline absl::StatusOr<Table> ReadTable(std::string_view content, const TableSchema& schema,
                                       const CsvDialect& dialect = {}) {
  KL_ASSIGN_OR_RETURN(const auto reader, OpenTable(content, schema, dialect));
  Table table;
  while (true) {
    KL_ASSIGN_OR_RETURN(const bool has_record, reader->ReadRecord());
    if (!has_record) break;
    if (reader->HasIdColumn()) table.ids.push_back(reader->GetId());
    for (size_t column = 0; column < schema.column_count; ++column) {
      KL_ASSIGN_OR_RETURN(table.values.emplace_back(), reader->GetNumber(column));
    }
  }
  for (const auto& row : reader->GetSkippedRows().first_rows)
    table.skipped_rows.push_back(row.number);
  return table;
}

}  // namespace keylease::cli
