#include "store/disk/rocksdb_database.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <map>
#include <set>
#include <utility>

#include "absl/cleanup/cleanup.h"
#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/logging.h"
#include "store/disk/purge_reserve.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

namespace fs = std::filesystem;

// A peer that is further behind than this compares every name instead.
constexpr uint64_t kMaxLogBytes = uint64_t{512} << 20;
// The log's size limit is a multiple of this, the size of a write buffer.
constexpr uint64_t kLogLimitStepBytes = uint64_t{16} << 20;

// RocksDatabase flushes when a write buffer has this size. RocksDB's own limit is far above it,
// because RocksDB would also flush on a full disk, and then refuse every write.
constexpr uint64_t kFlushSizeBytes = uint64_t{16} << 20;
constexpr uint64_t kWriteBufferSizeBytes = uint64_t{256} << 20;
constexpr uint64_t kFlushCheckIntervalBytes = uint64_t{64} << 10;
// With less free space, a flush would almost certainly fail.
constexpr uint64_t kMinFlushSpaceBytes = uint64_t{1} << 20;
// About what one compaction writes before it removes its input.
constexpr uint64_t kMaxCompactionSpaceBytes = uint64_t{512} << 20;
// For the manifest and the tables' own blocks. The purge reserve is a multiple of it.
constexpr uint64_t kPurgeOverheadBytes = uint64_t{256} << 10;

// Replaces RocksDB's log file, whose writer aborts the process on a full disk (RocksDB 7.8 with
// assertions, as Debian builds it).
class EventLogger final : public rocksdb::Logger {
 public:
  EventLogger() : Logger(rocksdb::WARN_LEVEL) {}
  using Logger::Logv;
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> message{};
    std::vsnprintf(message.data(), message.size(), format, arguments);
    LogEvent(LogLevel::kWarning, "rocksdb_message", {{"message", message.data()}});
  }
};

// The store reopens a failed index itself, as a new incarnation.
class RecoveryDisabler final : public rocksdb::EventListener {
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*error*/,
                            bool* auto_recovery) override {
    *auto_recovery = false;
  }
};

rocksdb::DBOptions MakeDatabaseOptions() {
  rocksdb::DBOptions options;
  options.create_if_missing = true;
  options.create_missing_column_families = true;
  // If write-ahead logs are lost, all tables return to one state, so no cursor is ahead of the
  // data.
  options.atomic_flush = true;
  options.track_and_verify_wals_in_manifest = true;
  options.allow_fallocate = false;
  options.allow_concurrent_memtable_write = false;
  options.max_open_files = 256;
  // Before RocksDB 8.7, an atomic flush waits for ever if a concurrent, older one fails.
  options.max_background_flushes = 1;
  options.max_background_compactions = 3;
  options.max_total_wal_size = uint64_t{128} << 20;
  options.max_manifest_file_size = uint64_t{16} << 20;
  options.info_log = std::make_shared<EventLogger>();
  options.listeners.push_back(std::make_shared<RecoveryDisabler>());
  options.max_bgerror_resume_count = 0;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

// In the order of Table.
std::vector<rocksdb::ColumnFamilyDescriptor> DescribeTables() {
  rocksdb::BlockBasedTableOptions table_options;
  // RocksDB 7 verifies a block only when it reads it, and a compaction would give a bit that has
  // flipped in a cached one a new checksum.
  table_options.no_block_cache = true;
  rocksdb::ColumnFamilyOptions options;
  options.write_buffer_size = kWriteBufferSizeBytes;
  options.max_write_buffer_number = 4;
  // A row can stay in a write buffer for hours, and its flush would give a flipped bit a checksum.
  options.memtable_protection_bytes_per_key = 4;
  // Names repeat most of their bytes. LZ4 is cheap enough for the files that are soon replaced.
  options.compression = rocksdb::kLZ4Compression;
  options.bottommost_compression = rocksdb::kZSTD;
  options.level_compaction_dynamic_level_bytes = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));

  rocksdb::ColumnFamilyOptions log_options = options;
  log_options.compaction_style = rocksdb::kCompactionStyleFIFO;
  log_options.compaction_options_fifo.max_table_files_size = kMaxLogBytes;
  log_options.level_compaction_dynamic_level_bytes = false;
  log_options.bottommost_compression = rocksdb::kDisableCompressionOption;
  // RocksDB would use the default of the second as the first, and then refuse TrimLog's change.
  log_options.ttl = 0;
  log_options.periodic_compaction_seconds = 0;

  // Seeks must skip deletion markers, so files with long runs of them are compacted early.
  options.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(/*sliding_window_size=*/16384,
                                                    /*deletion_trigger=*/16000));
  rocksdb::ColumnFamilyOptions object_options = options;
  table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  object_options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  object_options.memtable_whole_key_filtering = true;
  object_options.memtable_prefix_bloom_size_ratio = 0.02 * kFlushSizeBytes / kWriteBufferSizeBytes;
  return {{rocksdb::kDefaultColumnFamilyName, object_options},
          {"tombstones", options},
          {"extents", options},
          {"log", log_options},
          {"cursors", options}};
}

absl::Status ConvertStatus(const rocksdb::Status& status) {
  if (status.ok()) return absl::OkStatus();
  // RocksDB reports missing files in several ways. InvalidArgument is not among them: it means
  // other column families or unsupported options, as after a change of release.
  const bool is_corrupt = status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound();
  const ErrorCode other_code = status.IsNoSpace() ? ErrorCode::kDiskFull : ErrorCode::kIoError;
  return MakeError(is_corrupt ? ErrorCode::kDataLoss : other_code,
                   "the object index failed: " + status.ToString());
}

class RocksIterator final : public TableIterator {
 public:
  RocksIterator(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* table, std::string end)
      : end_(std::move(end)) {
    rocksdb::ReadOptions options;
    if (!end_.empty()) options.iterate_upper_bound = &upper_bound_;
    iterator_.reset(database.NewIterator(options, table));
  }

  void Seek(std::string_view key) override { iterator_->Seek(key); }
  void SeekToLast() override { iterator_->SeekToLast(); }
  void Advance() override { iterator_->Next(); }
  bool IsValid() const override { return iterator_->Valid(); }
  std::string_view GetKey() const override { return iterator_->key().ToStringView(); }
  std::string_view GetValue() const override { return iterator_->value().ToStringView(); }
  absl::Status GetStatus() const override { return ConvertStatus(iterator_->status()); }

 private:
  const std::string end_;
  const rocksdb::Slice upper_bound_{end_};
  std::unique_ptr<rocksdb::Iterator> iterator_;
};

class RocksDatabase final : public Database {
 public:
  explicit RocksDatabase(fs::path directory) : directory_(std::move(directory)) {}
  ~RocksDatabase() override {
    for (rocksdb::ColumnFamilyHandle* table : tables_) delete table;
  }

  absl::Status Open(rocksdb::DBOptions options) {
    options.env = environment_.get();
    rocksdb::DB* database = nullptr;
    KL_RETURN_IF_ERROR(ConvertStatus(
        rocksdb::DB::Open(options, directory_, DescribeTables(), &tables_, &database)));
    database_.reset(database);
    return absl::OkStatus();
  }

  absl::StatusOr<std::optional<std::string>> Get(Table table, std::string_view key) override {
    std::string value;
    const rocksdb::Status status = database_->Get({}, GetHandle(table), key, &value);
    if (status.IsNotFound()) return std::nullopt;
    KL_RETURN_IF_ERROR(ConvertStatus(status));
    return value;
  }

  std::unique_ptr<TableIterator> CreateIterator(Table table, std::string end) override {
    return std::make_unique<RocksIterator>(*database_, GetHandle(table), std::move(end));
  }

  absl::Status Write(std::span<const Mutation> mutations, bool must_sync) override {
    rocksdb::WriteBatch batch(/*reserved_bytes=*/0, /*max_bytes=*/0, /*protection_bytes_per_key=*/8,
                              /*default_cf_ts_sz=*/0);
    for (const auto& [table, key, value] : mutations) {
      value ? batch.Put(GetHandle(table), key, *value) : batch.Delete(GetHandle(table), key);
    }
    KL_RETURN_IF_ERROR(FlushIfDue(batch.GetDataSize()));
    rocksdb::WriteOptions options;
    options.sync = must_sync;
    options.memtable_insert_hint_per_batch = true;
    return ConvertStatus(database_->Write(options, &batch));
  }

  absl::Status VerifyChecksums() override { return ConvertStatus(database_->VerifyChecksum()); }

  absl::Status PurgeDeletedObjects(const std::string& prefix) override {
    KL_ASSIGN_OR_RETURN(const auto marker, Get(Table::kCursors, prefix));
    if (marker) return absl::OkStatus();
    const absl::MutexLock lock(&purge_mutex_);
    const uint64_t needed_bytes = EstimatePurgeBytes();
    const uint64_t reserved_bytes = reserve_->GetSize();
    if (GetFreeBytes() + reserved_bytes < needed_bytes) {
      return MakeError(ErrorCode::kDiskFull, fmt::format("the compaction of {} needs {} free bytes",
                                                         directory_.string(), needed_bytes));
    }
    const absl::Cleanup refill_reserve = [&, was_available = reserve_->IsAvailable()] {
      reserve_->SetAvailable(was_available);
      reserve_->Resize(reserved_bytes, GetFreeBytes());
    };
    reserve_->SetAvailable(true);
    // This removes the write-ahead logs.
    KL_RETURN_IF_ERROR(ConvertStatus(database_->Flush({}, tables_)));
    rocksdb::CompactRangeOptions options;
    options.exclusive_manual_compaction = false;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
    const std::string end = GetPrefixEnd(prefix);
    const rocksdb::Slice begin_key(prefix);
    const rocksdb::Slice end_key(end);
    KL_RETURN_IF_ERROR(ConvertStatus(
        database_->CompactRange(options, GetHandle(Table::kObjects), &begin_key, &end_key)));
    may_have_purged_files_ = true;
    return ConvertStatus(database_->Put({}, GetHandle(Table::kCursors), prefix, ""));
  }

  void AllocateWriteSpace(uint64_t size) override {
    std::unique_ptr<rocksdb::LogFile> log;
    if (!database_->GetCurrentWalFile(&log).ok()) return;
    const std::string path = directory_.string() + log->PathName();
    const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
    while (size >= kBlockSize &&
           fallocate(file.Get(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(log->SizeFileBytes()),
                     static_cast<off_t>(size)) != 0 &&
           errno == ENOSPC) {
      size /= 2;
    }
  }

  // Until the first call, every write may use the reserve. So a full disk lets a set-aside index be
  // opened and record a tenant's deletion.
  void ReservePurgeSpace(uint64_t max_growth) override {
    if (!purge_mutex_.TryLock()) return;
    reserve_->SetAvailable(false);
    // The deletion that precedes a purge adds a marker for each row.
    const uint64_t byte_count = EstimatePurgeBytes() / 2 * 3;
    reserve_->Resize((byte_count / kPurgeOverheadBytes + 2) * kPurgeOverheadBytes, max_growth);
    purge_mutex_.Unlock();
  }

  absl::Status TrimLog(std::string_view first_needed_key) override {
    rocksdb::ColumnFamilyMetaData log;
    database_->GetColumnFamilyMetaData(GetHandle(Table::kLog), &log);
    uint64_t needed_bytes = 0;
    for (const rocksdb::SstFileMetaData& file : log.levels.front().files) {
      if (file.largestkey >= first_needed_key) needed_bytes += file.size;
    }
    // Two whole steps are spare, for the flushes before the next call.
    const uint64_t limit =
        std::min((needed_bytes / kLogLimitStepBytes + 3) * kLogLimitStepBytes, kMaxLogBytes);
    if (std::exchange(log_limit_bytes_, limit) == limit) return absl::OkStatus();
    return ConvertStatus(database_->SetOptions(
        GetHandle(Table::kLog),
        {{"compaction_options_fifo", fmt::format("{{max_table_files_size={}}}", limit)}}));
  }

  absl::Status CheckFiles() override {
    if (may_have_purged_files_.exchange(false)) KL_RETURN_IF_ERROR(RemoveObsoleteFiles());
    // RocksDB may have just removed a file itself, in which case it no longer lists it.
    const std::set<std::string> suspects = FindLostFiles();
    if (suspects.empty()) return absl::OkStatus();
    for (const std::string& name : FindLostFiles()) {
      if (!suspects.contains(name)) continue;
      // This saves the rows of a lost write-ahead log.
      database_->Flush({}, tables_).PermitUncheckedError();
      return MakeError(ErrorCode::kDataLoss, fmt::format("{}{} was removed or replaced while open",
                                                         directory_.string(), name));
    }
    return absl::OkStatus();
  }

 private:
  rocksdb::ColumnFamilyHandle* GetHandle(Table table) const {
    return tables_[static_cast<size_t>(table)];
  }

  // What a flush and a compaction write before they remove their inputs.
  uint64_t EstimatePurgeBytes() {
    uint64_t table_bytes = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &table_bytes);
    uint64_t byte_count = kPurgeOverheadBytes + std::min(table_bytes, kMaxCompactionSpaceBytes);
    std::error_code error;
    for (const fs::path& path :
         ListFiles(directory_, "", ".log").value_or(std::vector<fs::path>())) {
      const uint64_t size = fs::file_size(path, error);
      if (size > 0 && !error) byte_count += size;
    }
    return byte_count;
  }

  // RocksDB keeps a compacted file until its next flush, if a concurrent read was using it.
  absl::Status RemoveObsoleteFiles() {
    uint64_t version_count = 0;
    database_->GetIntProperty(GetHandle(Table::kObjects), rocksdb::DB::Properties::kNumLiveVersions,
                              &version_count);
    if (version_count > 1) may_have_purged_files_ = true;
    KL_RETURN_IF_ERROR(ConvertStatus(database_->DisableFileDeletions()));
    // This searches for obsolete files.
    return ConvertStatus(database_->EnableFileDeletions(/*force=*/false));
  }

  // A file system that cannot be queried appears to have no limit.
  uint64_t GetFreeBytes() const {
    std::error_code ignored;
    return fs::space(directory_, ignored).available;
  }

  // A flush needs space for tables and gives up the write-ahead log's, so it waits on a full disk.
  absl::Status FlushIfDue(uint64_t write_bytes) {
    unchecked_bytes_ += write_bytes;
    if (unchecked_bytes_ < kFlushCheckIntervalBytes) return absl::OkStatus();
    unchecked_bytes_ = 0;
    uint64_t max_bytes = 0;
    uint64_t total_bytes = 0;
    for (rocksdb::ColumnFamilyHandle* table : tables_) {
      uint64_t byte_count = 0;
      database_->GetIntProperty(table, rocksdb::DB::Properties::kCurSizeActiveMemTable,
                                &byte_count);
      max_bytes = std::max(max_bytes, byte_count);
      total_bytes += byte_count;
    }
    // Once a flush is overdue, it may have failed before, so it does not count on compression.
    const uint64_t needed_bytes = is_flush_overdue_ ? total_bytes : kMinFlushSpaceBytes;
    const bool is_due = max_bytes >= kFlushSizeBytes;
    is_flush_overdue_ = is_due && GetFreeBytes() < needed_bytes;
    if (!is_due || is_flush_overdue_) return absl::OkStatus();
    rocksdb::FlushOptions options;
    options.wait = false;
    options.allow_write_stall = true;
    return ConvertStatus(database_->Flush(options, tables_));
  }

  // Returns the files in use that are missing, and those being appended to that have a new inode.
  std::set<std::string> FindLostFiles() {
    std::set<std::string> lost_names;
    std::vector<std::string> names;
    uint64_t manifest_size = 0;
    database_->GetLiveFiles(names, &manifest_size, /*flush_memtable=*/false).PermitUncheckedError();
    std::unique_ptr<rocksdb::LogFile> log;
    const rocksdb::Status log_status = database_->GetCurrentWalFile(&log);
    if (log_status.ok()) {
      names.push_back(log->PathName());
    } else if (log_status.IsPathNotFound()) {
      lost_names.insert("/*.log");
    }
    std::map<std::string, ino_t> inodes;
    for (const std::string& name : names) {
      struct stat attributes{};
      if (name.starts_with("/OPTIONS")) continue;
      if (stat((directory_.string() + name).c_str(), &attributes) != 0) {
        if (errno == ENOENT) lost_names.insert(name);
      } else if (name.ends_with(".log") || name.starts_with("/MANIFEST")) {
        inodes[name] = inodes_by_name_.try_emplace(name, attributes.st_ino).first->second;
        if (inodes[name] != attributes.st_ino) lost_names.insert(name);
      }
    }
    inodes_by_name_ = std::move(inodes);
    return lost_names;
  }

  const fs::path directory_;
  const std::shared_ptr<PurgeReserve> reserve_ = std::make_shared<PurgeReserve>(directory_);
  const std::unique_ptr<rocksdb::Env> environment_ =
      rocksdb::NewCompositeEnv(CreateReserveFileSystem(reserve_));
  // Held while a purge uses the reserve.
  absl::Mutex purge_mutex_;
  std::unique_ptr<rocksdb::DB> database_;
  std::vector<rocksdb::ColumnFamilyHandle*> tables_;
  // The limit that TrimLog has set, or 0.
  uint64_t log_limit_bytes_ = 0;
  std::map<std::string, ino_t> inodes_by_name_;
  // Only for FlushIfDue. The first write examines the rows that Open has recovered.
  uint64_t unchecked_bytes_ = kFlushCheckIntervalBytes;
  bool is_flush_overdue_ = true;
  // Whether files that PurgeDeletedObjects has compacted may remain.
  std::atomic<bool> may_have_purged_files_ = false;
};

// A manifest is a sequence of records in blocks of 32 KiB. A record's header has its payload's
// size.
constexpr size_t kRecordHeaderSize = 7;

size_t GetPayloadSize(std::string_view record) {
  return static_cast<uint8_t>(record[4]) | static_cast<uint8_t>(record[5]) << 8;
}

// Returns what remains of `records` after those that are complete.
std::string_view SkipCompleteRecords(std::string_view records) {
  while (records.size() >= kRecordHeaderSize &&
         kRecordHeaderSize + GetPayloadSize(records) <= records.size()) {
    records.remove_prefix(kRecordHeaderSize + GetPayloadSize(records));
  }
  return records;
}

// RocksDB takes a record that extends past the end of the manifest for a torn write, and silently
// forgets the tables of all later ones. It is corrupt instead if its size is wrong in one bit.
absl::Status CheckManifestEnd(const fs::path& directory) {
  constexpr size_t kManifestBlockSize = size_t{32} << 10;
  const std::string current = ReadFile(directory / "CURRENT").value_or("");
  const fs::path path = directory / current.substr(0, current.find('\n'));
  const std::string manifest = ReadFile(path).value_or("");
  const std::string_view rest = SkipCompleteRecords(
      std::string_view(manifest).substr(manifest.size() - manifest.size() % kManifestBlockSize));
  for (size_t bit = 0; bit < 16 && rest.size() >= kRecordHeaderSize; ++bit) {
    const size_t size = kRecordHeaderSize + (GetPayloadSize(rest) ^ (size_t{1} << bit));
    if (size <= rest.size() && SkipCompleteRecords(rest.substr(size)).empty()) {
      return MakeError(ErrorCode::kDataLoss, path.string() + " has a record with a corrupt size");
    }
  }
  return absl::OkStatus();
}

// Frees what AllocateWriteSpace left after the end of each write-ahead log.
void ReleaseWriteSpace(const fs::path& directory) {
  std::error_code ignored;
  for (const fs::path& path : ListFiles(directory, "", ".log").value_or(std::vector<fs::path>())) {
    std::error_code error;
    const uint64_t size = fs::file_size(path, error);
    if (!error) fs::resize_file(path, size, ignored);
  }
}

// Reads from both ends of the file, so that one corrupt block loses only its own rows.
absl::Status SalvageTableFile(const fs::path& path, const std::vector<Table>& tables,
                              const Disk::RowVisitor& visit) {
  rocksdb::SstFileReader reader({});
  if (!reader.Open(path).ok()) return absl::OkStatus();
  const auto table = static_cast<Table>(reader.GetTableProperties()->column_family_id);
  if (std::ranges::count(tables, table) == 0) return absl::OkStatus();
  std::unique_ptr<rocksdb::Iterator> rows(reader.NewIterator({}));
  for (rows->SeekToFirst(); rows->Valid(); rows->Next()) {
    KL_RETURN_IF_ERROR(visit(table, rows->key().ToStringView(), rows->value().ToStringView()));
  }
  if (rows->status().ok()) return absl::OkStatus();
  rows.reset(reader.NewIterator({}));
  for (rows->SeekToLast(); rows->Valid(); rows->Prev()) {
    KL_RETURN_IF_ERROR(visit(table, rows->key().ToStringView(), rows->value().ToStringView()));
  }
  return absl::OkStatus();
}

// An unreadable block becomes zeros.
absl::Status CopyReadableBlocks(const fs::path& source, const fs::path& destination) {
  const FileDescriptor input(open(source.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes{};
  if (!input.IsOpen() || fstat(input.Get(), &attributes) != 0) {
    return MakeFileError("open", source, errno);
  }
  KL_ASSIGN_OR_RETURN(const auto output, AtomicFile::Create(destination, kPrivateFileMode));
  for (off_t offset = 0; offset < attributes.st_size; offset += kBlockSize) {
    std::string block(std::min<uint64_t>(kBlockSize, attributes.st_size - offset), '\0');
    if (pread(input.Get(), block.data(), block.size(), offset) < 0) std::ranges::fill(block, '\0');
    KL_RETURN_IF_ERROR(output->Append(block));
  }
  return output->Commit();
}

// RocksDB reads a write-ahead log only as part of a database, so a copy joins an empty one.
absl::Status SalvageWriteAheadLog(const fs::path& path, const fs::path& scratch_directory,
                                  const std::vector<Table>& tables, const Disk::RowVisitor& visit) {
  rocksdb::DBOptions options = MakeDatabaseOptions();
  options.track_and_verify_wals_in_manifest = false;
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kSkipAnyCorruptedRecords;
  std::error_code error;
  fs::remove_all(scratch_directory, error);
  KL_RETURN_IF_ERROR(RocksDatabase(scratch_directory).Open(options));
  KL_RETURN_IF_ERROR(CopyReadableBlocks(path, scratch_directory / "001000.log"));
  RocksDatabase database(scratch_directory);
  if (const absl::Status status = database.Open(options); !status.ok()) {
    return HasErrorCode(status, ErrorCode::kDataLoss) ? absl::OkStatus() : status;
  }
  for (const Table table : tables) {
    const std::unique_ptr<TableIterator> rows = database.CreateIterator(table, "");
    for (rows->Seek(""); rows->IsValid(); rows->Advance()) {
      KL_RETURN_IF_ERROR(visit(table, rows->GetKey(), rows->GetValue()));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::unique_ptr<Database>> OpenRocksDatabase(const fs::path& directory) {
  // RocksDB would start a new database and remove the files of the old one.
  std::error_code ignored;
  if (fs::exists(directory, ignored) && !fs::is_empty(directory, ignored) &&
      !fs::exists(directory / "CURRENT", ignored)) {
    return MakeError(ErrorCode::kDataLoss, (directory / "CURRENT").string() + " is missing");
  }
  KL_RETURN_IF_ERROR(CheckManifestEnd(directory));
  ReleaseWriteSpace(directory);
  auto database = std::make_unique<RocksDatabase>(directory);
  rocksdb::DBOptions options = MakeDatabaseOptions();
  // A store whose disk is nearly full must be able to start.
  options.avoid_flush_during_recovery =
      fs::space(directory.parent_path(), ignored).available < options.max_total_wal_size;
  KL_RETURN_IF_ERROR(database->Open(options));
  KL_RETURN_IF_ERROR(database->CheckFiles());
  return database;
}

absl::Status SalvageRocksDatabase(const fs::path& directory, const std::vector<Table>& tables,
                                  const Disk::RowVisitor& visit) {
  std::error_code error;
  // Later files mostly have later versions of a row.
  KL_ASSIGN_OR_RETURN(const std::vector<fs::path> paths, ListDirectory(directory));
  for (const fs::path& path : paths) {
    if (path.extension() == ".sst") KL_RETURN_IF_ERROR(SalvageTableFile(path, tables, visit));
  }
  for (const fs::path& path : paths) {
    if (path.extension() != ".log") continue;
    const absl::Status status = SalvageWriteAheadLog(path, directory / "scratch", tables, visit);
    fs::remove_all(directory / "scratch", error);
    KL_RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

}  // namespace keylease::store
