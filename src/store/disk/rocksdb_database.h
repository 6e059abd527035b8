// The Database in RocksDB. The functions behave as Disk::OpenDatabase and Disk::SalvageRows.
#pragma once

#include "store/disk/disk.h"

namespace keylease::store {

absl::StatusOr<std::unique_ptr<Database>> OpenRocksDatabase(const std::filesystem::path& directory);

absl::Status SalvageRocksDatabase(const std::filesystem::path& directory,
                                  const std::vector<Table>& tables, const Disk::RowVisitor& visit);

}  // namespace keylease::store
