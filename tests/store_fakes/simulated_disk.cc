#include "tests/store_fakes/simulated_disk.h"

#include <array>
#include <cerrno>

#include "base/file_io.h"

namespace keylease::store {
namespace {

// A database is one file of this name in its directory.
constexpr char kDatabaseFile[] = "DATABASE";

using Rows = std::map<std::string, std::string, std::less<>>;

bool IsWithin(std::string_view path, std::string_view directory) {
  return path.starts_with(directory) &&
         (path.size() == directory.size() || path[directory.size()] == '/');
}

class RowIterator final : public TableIterator {
 public:
  RowIterator(const Rows& rows, std::string end, absl::Status status)
      : rows_(rows), end_(std::move(end)), status_(std::move(status)) {}

  void Seek(std::string_view key) override { row_ = rows_.lower_bound(key); }
  void SeekToLast() override { row_ = rows_.empty() ? rows_.end() : std::prev(rows_.end()); }
  void Advance() override { ++row_; }
  bool IsValid() const override {
    return status_.ok() && row_ != rows_.end() && (end_.empty() || row_->first < end_);
  }
  std::string_view GetKey() const override { return row_->first; }
  std::string_view GetValue() const override { return row_->second; }
  absl::Status GetStatus() const override { return status_; }

 private:
  const Rows& rows_;
  const std::string end_;
  const absl::Status status_;
  Rows::const_iterator row_ = rows_.end();
};

}  // namespace

struct SimulatedDisk::Inode {
  Rows& GetRows(Table table) { return tables[static_cast<size_t>(table)]; }

  // Returns the mutation that undoes it.
  Mutation Apply(const Mutation& mutation) {
    Mutation inverse{mutation.table, mutation.key};
    Rows& rows = GetRows(mutation.table);
    if (auto row = rows.extract(mutation.key)) inverse.value = std::move(row.mapped());
    if (mutation.value) rows.emplace(mutation.key, *mutation.value);
    return inverse;
  }

  // Of a file.
  std::string bytes;
  // Offsets and sizes. A power loss may turn them into zeros.
  std::vector<std::pair<uint64_t, size_t>> unsynchronized_ranges;

  // Of a database.
  std::array<Rows, kTableCount> tables;
  // For each unsynchronized write, the mutations that undo it, last first.
  std::vector<std::vector<Mutation>> undo_log;
  bool is_corrupt = false;
};

class SimulatedDisk::SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedDisk& disk, std::string path, std::shared_ptr<Inode> inode)
      : disk_(disk), path_(std::move(path)), inode_(std::move(inode)) {}

  absl::Status Read(uint64_t offset, std::span<char> buffer, size_t min_size) override {
    if (offset + min_size > inode_->bytes.size()) return MakeFileError("read", path_, ENODATA);
    inode_->bytes.copy(buffer.data(), buffer.size(), offset);
    return absl::OkStatus();
  }

  absl::Status Write(uint64_t offset, std::string_view bytes) override {
    KL_RETURN_IF_ERROR(disk_.StartWrite());
    inode_->bytes.resize(std::max<size_t>(inode_->bytes.size(), offset + bytes.size()));
    bytes.copy(inode_->bytes.data() + offset, bytes.size());
    inode_->unsynchronized_ranges.emplace_back(offset, bytes.size());
    return absl::OkStatus();
  }

  absl::Status Sync() override {
    KL_RETURN_IF_ERROR(disk_.StartWrite());
    inode_->unsynchronized_ranges.clear();
    return disk_.IsLinked(path_, *inode_) ? absl::OkStatus() : MakeFileError("find", path_, EIO);
  }

  void EnableDirectIo() override {}
  void EvictFromPageCache(uint64_t /*offset*/, uint64_t /*size*/) override {}
  void AllocateBlocks(uint64_t /*size*/) override {}
  absl::Status PunchHole(uint64_t offset, uint64_t size) override {
    std::string& bytes = inode_->bytes;
    if (offset < bytes.size())
      std::fill_n(&bytes[offset], std::min(size, bytes.size() - offset), 0);
    return absl::OkStatus();
  }

 private:
  SimulatedDisk& disk_;
  const std::string path_;
  const std::shared_ptr<Inode> inode_;
};

class SimulatedDisk::SimulatedDatabase final : public Database {
 public:
  SimulatedDatabase(SimulatedDisk& disk, std::string path, std::shared_ptr<Inode> inode)
      : disk_(disk), path_(std::move(path)), inode_(std::move(inode)) {}

  absl::StatusOr<std::optional<std::string>> Get(Table table, std::string_view key) override {
    KL_RETURN_IF_ERROR(VerifyChecksums());
    const auto row = inode_->GetRows(table).find(key);
    return row == inode_->GetRows(table).end() ? std::nullopt : std::optional(row->second);
  }

  std::unique_ptr<TableIterator> CreateIterator(Table table, std::string end) override {
    return std::make_unique<RowIterator>(inode_->GetRows(table), std::move(end), VerifyChecksums());
  }

  absl::Status Write(std::span<const Mutation> mutations, bool must_sync) override {
    KL_RETURN_IF_ERROR(disk_.StartWrite());
    std::vector<Mutation>& inverses = inode_->undo_log.emplace_back();
    for (const Mutation& mutation : mutations) inverses.push_back(inode_->Apply(mutation));
    std::ranges::reverse(inverses);
    if (!must_sync) return absl::OkStatus();
    if (const absl::Status status = disk_.StartWrite(); !status.ok()) {
      // As in RocksDB, a write whose synchronization fails is not visible.
      for (const Mutation& inverse : inverses) inode_->Apply(inverse);
      inode_->undo_log.pop_back();
      return status;
    }
    inode_->undo_log.clear();
    return absl::OkStatus();
  }

  absl::Status VerifyChecksums() override {
    return inode_->is_corrupt ? MakeError(ErrorCode::kDataLoss, path_ + " is corrupt")
                              : absl::OkStatus();
  }

  absl::Status TrimLog(std::string_view first_needed_key) override {
    Rows& log = inode_->GetRows(Table::kLog);
    while (log.size() > kMinLogSize && log.begin()->first < first_needed_key)
      log.erase(log.begin());
    return absl::OkStatus();
  }

  absl::Status CheckFiles() override {
    return disk_.IsLinked(path_, *inode_) ? absl::OkStatus()
                                          : MakeError(ErrorCode::kDataLoss, path_ + " is missing");
  }

 private:
  static constexpr size_t kMinLogSize = 8;

  SimulatedDisk& disk_;
  const std::string path_;
  const std::shared_ptr<Inode> inode_;
};

void SimulatedDisk::LoseUnsynchronizedData() {
  for (const auto& [path, inode] : entries_) {
    if (random_() % 2 == 0) durable_entries_[path] = inode;
  }
  std::erase_if(durable_entries_, [&](const auto& entry) {
    // Only a removed file returns. Directories and databases are removed for good.
    return !entries_.contains(entry.first) &&
           (!entry.first.ends_with(".segment") || random_() % 2 == 0);
  });
  entries_ = durable_entries_;
  for (const auto& [path, inode] : entries_) {
    for (const auto& [offset, size] : std::exchange(inode->unsynchronized_ranges, {})) {
      const size_t kept_size = std::min<size_t>(size, random_() % (2 * size + 1));
      std::fill_n(&inode->bytes[offset + kept_size], size - kept_size, '\0');
    }
    for (const size_t kept_count = random_() % (inode->undo_log.size() + 1);
         inode->undo_log.size() > kept_count; inode->undo_log.pop_back()) {
      for (const Mutation& inverse : inode->undo_log.back()) inode->Apply(inverse);
    }
    inode->undo_log.clear();
  }
}

std::shared_ptr<SimulatedDisk> SimulatedDisk::Clone() {
  auto clone = std::make_shared<SimulatedDisk>(random_());
  for (const auto& [path, inode] : entries_)
    clone->entries_[path] = std::make_shared<Inode>(*inode);
  clone->durable_entries_ = clone->entries_;
  return clone;
}

void SimulatedDisk::FlipRandomBit(std::string_view suffix) {
  const auto entry = ChooseEntry(suffix);
  if (entry == entries_.end() || entry->second->bytes.empty()) return;
  std::string& bytes = entry->second->bytes;
  char& byte = bytes[random_() % bytes.size()];
  byte = static_cast<char>(byte ^ (1 << random_() % 8));
}

void SimulatedDisk::RemoveRandomFile(std::string_view suffix) {
  const auto entry = ChooseEntry(suffix);
  if (entry == entries_.end()) return;
  durable_entries_.erase(entry->first);
  entries_.erase(entry);
}

void SimulatedDisk::CorruptDatabases() {
  for (const auto& [path, inode] : entries_) {
    if (!path.ends_with(kDatabaseFile)) continue;
    inode->is_corrupt = true;
    for (Rows& rows : inode->tables) std::erase_if(rows, [&](auto&) { return random_() % 4 == 0; });
  }
}

absl::StatusOr<std::unique_ptr<File>> SimulatedDisk::OpenFile(const Path& path, OpenMode mode) {
  if (mode == OpenMode::kCreateNew) {
    KL_RETURN_IF_ERROR(StartWrite());
    if (!entries_.try_emplace(path, std::make_shared<Inode>()).second) {
      return MakeFileError("open", path, EEXIST);
    }
  }
  KL_RETURN_IF_ERROR(GetFileSize(path).status());
  return std::make_unique<SimulatedFile>(*this, path, entries_.at(path));
}

absl::StatusOr<uint64_t> SimulatedDisk::GetFileSize(const Path& path) {
  const auto entry = entries_.find(path);
  if (entry == entries_.end()) return MakeFileError("find", path, ENOENT);
  return entry->second->bytes.size();
}

absl::StatusOr<std::vector<std::string>> SimulatedDisk::ListDirectory(const Path& path) {
  const std::string prefix = path.string() + '/';
  std::vector<std::string> names;
  for (const auto& [entry, inode] : entries_) {
    if (entry.starts_with(prefix) && entry.rfind('/') < prefix.size()) {
      names.push_back(entry.substr(prefix.size()));
    }
  }
  return names;
}

absl::Status SimulatedDisk::Remove(const Path& path) {
  KL_RETURN_IF_ERROR(StartWrite());
  std::erase_if(entries_, [&](const auto& entry) { return IsWithin(entry.first, path.native()); });
  return absl::OkStatus();
}

absl::Status SimulatedDisk::CreateDirectories(const Path& path) {
  for (Path directory = path; directory.has_relative_path() && !entries_.contains(directory);
       directory = directory.parent_path()) {
    KL_RETURN_IF_ERROR(StartWrite());
    durable_entries_[directory] = entries_[directory] = std::make_shared<Inode>();
  }
  return absl::OkStatus();
}

absl::Status SimulatedDisk::Rename(const Path& source, const Path& destination) {
  KL_RETURN_IF_ERROR(StartWrite());
  KL_RETURN_IF_ERROR(GetFileSize(source).status());
  for (const auto& [path, inode] : Entries(entries_)) {
    if (!IsWithin(path, source.native())) continue;
    const std::string new_path = destination.native() + path.substr(source.native().size());
    durable_entries_[new_path] = entries_[new_path] = inode;
    entries_.erase(path);
    durable_entries_.erase(path);
  }
  return absl::OkStatus();
}

absl::Status SimulatedDisk::SyncDirectory(const Path& path) {
  KL_RETURN_IF_ERROR(StartWrite());
  const auto is_child = [&](const auto& entry) { return Path(entry.first).parent_path() == path; };
  std::erase_if(durable_entries_, is_child);
  std::ranges::copy_if(entries_, std::inserter(durable_entries_, durable_entries_.end()), is_child);
  return absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<Database>> SimulatedDisk::OpenDatabase(const Path& directory) {
  KL_RETURN_IF_ERROR(open_statuses_[directory]);
  KL_RETURN_IF_ERROR(CreateDirectories(directory));
  const std::string path = directory / kDatabaseFile;
  if (!entries_.contains(path)) durable_entries_[path] = entries_[path] = std::make_shared<Inode>();
  auto database = std::make_unique<SimulatedDatabase>(*this, path, entries_.at(path));
  KL_RETURN_IF_ERROR(database->VerifyChecksums());
  return database;
}

absl::Status SimulatedDisk::SalvageRows(const Path& directory, const std::vector<Table>& tables,
                                        const RowVisitor& visit) {
  const auto entry = entries_.find(directory / kDatabaseFile);
  if (entry == entries_.end()) return absl::OkStatus();
  for (const Table table : tables) {
    for (const auto& [key, value] : entry->second->GetRows(table)) {
      KL_RETURN_IF_ERROR(visit(table, key, value));
    }
  }
  return absl::OkStatus();
}

absl::Status SimulatedDisk::StartWrite() {
  if (!remaining_write_count_) return absl::OkStatus();
  if (*remaining_write_count_ == 0) return MakeFileError("write", "the simulated disk", EIO);
  --*remaining_write_count_;
  return absl::OkStatus();
}

bool SimulatedDisk::IsLinked(const std::string& path, const Inode& inode) const {
  const auto entry = entries_.find(path);
  return entry != entries_.end() && entry->second.get() == &inode;
}

SimulatedDisk::Entries::iterator SimulatedDisk::ChooseEntry(std::string_view suffix) {
  std::vector<Entries::iterator> matches;
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    if (entry->first.ends_with(suffix)) matches.push_back(entry);
  }
  return matches.empty() ? entries_.end() : matches[random_() % matches.size()];
}

}  // namespace keylease::store
