#include "store/disk/object_index.h"

#include <endian.h>
#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/snapshot.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>

#include <cstdio>
#include <cstring>
#include <utility>

#include "base/logging.h"
#include "store/client/protocol.h"
#include "store/disk/index_batch.h"

namespace keylease::store {
namespace {

constexpr size_t kMaxPageTombstoneCount = 4096;
// A page of the log ends with the entry that reaches this size.
constexpr size_t kLogPageBytes = size_t{512} << 10;
// A peer that is further behind than this compares every name instead.
constexpr uint64_t kMaxLogBytes = uint64_t{512} << 20;
// The log's size limit is a multiple of this, the size of a write buffer.
constexpr uint64_t kLogLimitStepBytes = uint64_t{16} << 20;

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
  options.max_background_jobs = 4;
  options.max_total_wal_size = uint64_t{128} << 20;
  options.max_manifest_file_size = uint64_t{16} << 20;
  options.info_log = std::make_shared<EventLogger>();
  options.listeners.push_back(std::make_shared<RecoveryDisabler>());
  options.max_bgerror_resume_count = 0;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

// In the order of ObjectIndex::Table.
std::vector<rocksdb::ColumnFamilyDescriptor> DescribeTables() {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.block_cache = rocksdb::NewLRUCache(size_t{32} << 20);
  rocksdb::ColumnFamilyOptions options;
  options.write_buffer_size = size_t{16} << 20;
  options.max_write_buffer_number = 4;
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
  object_options.memtable_prefix_bloom_size_ratio = 0.02;
  return {{rocksdb::kDefaultColumnFamilyName, object_options},
          {"tombstones", options},
          {"extents", options},
          {"log", log_options},
          {"cursors", options}};
}

}  // namespace

v1::StoredObject DescribeObject(std::string name, const v1::ObjectEntry& entry) {
  v1::StoredObject object;
  object.set_name(std::move(name));
  object.set_size(entry.size());
  object.set_digest(entry.digest());
  return object;
}

absl::StatusOr<std::unique_ptr<ObjectIndex>> ObjectIndex::Open(
    const std::filesystem::path& directory, uint64_t incarnation) {
  auto index = std::make_unique<ObjectIndex>();
  index->incarnation_ = incarnation;
  rocksdb::DB* database = nullptr;
  KL_RETURN_IF_ERROR(index->CheckStatus(rocksdb::DB::Open(
      MakeDatabaseOptions(), directory, DescribeTables(), &index->tables_, &database)));
  index->database_.reset(database);

  const std::unique_ptr<rocksdb::Iterator> log = index->CreateIterator(kLog);
  log->SeekToLast();
  KL_RETURN_IF_ERROR(index->CheckStatus(log->status()));
  if (log->Valid()) index->last_sequence_ = DecodeNumber(log->key());
  IndexBatch batch(*index);
  batch.ForceLogEntry();
  KL_RETURN_IF_ERROR(batch.Commit());
  return index;
}

ObjectIndex::~ObjectIndex() {
  for (rocksdb::ColumnFamilyHandle* table : tables_) delete table;
}

absl::StatusOr<NameState> ObjectIndex::FindName(std::string_view name) const {
  // The tombstone is read second, so that a concurrent deletion cannot hide both.
  NameState state;
  KL_ASSIGN_OR_RETURN(state.entry, FindEntry(name));
  if (state.entry) return state;
  KL_ASSIGN_OR_RETURN(state.is_deleted, IsRangeDeleted(MakeRange(name)));
  return state;
}

absl::StatusOr<std::optional<v1::ObjectEntry>> ObjectIndex::FindEntry(std::string_view name) const {
  rocksdb::PinnableSlice value;
  const rocksdb::Status status = database_->Get({}, tables_[kObjects], name, &value);
  if (status.IsNotFound()) return std::nullopt;
  KL_RETURN_IF_ERROR(CheckStatus(status));
  return ParseValue<v1::ObjectEntry>(value);
}

absl::StatusOr<bool> ObjectIndex::IsRangeDeleted(const v1::NameRange& range) const {
  return IsCovered(*CreateIterator(kTombstones), range);
}

absl::StatusOr<IndexPage> ObjectIndex::Scan(const v1::NameRange& range, size_t object_limit) const {
  rocksdb::ManagedSnapshot snapshot(database_.get());
  IndexPage page{.end = range.end()};
  const auto tombstones = CreateIterator(kTombstones, nullptr, snapshot.snapshot());
  for (tombstones->Seek(GetNameSuccessor(range.begin()));
       tombstones->Valid() && tombstones->value().compare(page.end) < 0; tombstones->Next()) {
    if (page.tombstones.size() == kMaxPageTombstoneCount) {
      page.end = tombstones->value().ToString();
      break;
    }
    page.tombstones.push_back(
        MakeRange(tombstones->value().ToString(), tombstones->key().ToString()));
  }
  KL_RETURN_IF_ERROR(CheckStatus(tombstones->status()));

  const std::string object_end = page.end;
  const rocksdb::Slice upper_bound(object_end);
  const auto objects = CreateIterator(kObjects, &upper_bound, snapshot.snapshot());
  for (objects->Seek(range.begin()); objects->Valid(); objects->Next()) {
    if (page.objects.size() == object_limit) {
      page.end = objects->key().ToString();
      break;
    }
    KL_ASSIGN_OR_RETURN(v1::ObjectEntry entry, ParseValue<v1::ObjectEntry>(objects->value()));
    page.objects.emplace_back(objects->key().ToString(), std::move(entry));
  }
  KL_RETURN_IF_ERROR(CheckStatus(objects->status()));
  std::erase_if(page.tombstones,
                [&](const v1::NameRange& tombstone) { return tombstone.begin() >= page.end; });
  return page;
}

v1::LogPosition ObjectIndex::GetLogHead() const {
  v1::LogPosition head;
  head.set_incarnation(incarnation_);
  const std::lock_guard lock(mutex_);
  head.set_sequence(last_sequence_);
  return head;
}

absl::StatusOr<v1::StorePage> ObjectIndex::ReadLog(const v1::ReadLogRequest& request) const {
  const uint64_t first_sequence = request.after().sequence();
  v1::StorePage page;
  size_t page_bytes = 0;
  const auto log = CreateIterator(kLog);
  log->Seek(EncodeNumber(first_sequence));
  for (uint64_t sequence = first_sequence; log->Valid() && DecodeNumber(log->key()) == sequence;
       ++sequence, log->Next()) {
    KL_ASSIGN_OR_RETURN(v1::LogEntry entry, ParseValue<v1::LogEntry>(log->value()));
    if (sequence == first_sequence) {
      if (entry.incarnation() != request.after().incarnation()) break;
      continue;
    }
    for (auto& object : *entry.mutable_objects()) page.add_objects()->Swap(&object);
    for (auto& tombstone : *entry.mutable_tombstones()) page.add_tombstones()->Swap(&tombstone);
    page.mutable_last_position()->set_sequence(sequence);
    page.mutable_last_position()->set_incarnation(entry.incarnation());
    page_bytes += log->value().size();
    if (sequence >= request.last_sequence() || page_bytes >= kLogPageBytes) return page;
  }
  KL_RETURN_IF_ERROR(CheckStatus(log->status()));
  return MakeError(ErrorCode::kFailedPrecondition,
                   "the log does not continue from sequence " + std::to_string(first_sequence));
}

absl::Status ObjectIndex::TrimLog(uint64_t first_needed_sequence) {
  rocksdb::ColumnFamilyMetaData log;
  database_->GetColumnFamilyMetaData(tables_[kLog], &log);
  uint64_t needed_bytes = 0;
  for (const rocksdb::SstFileMetaData& file : log.levels.front().files) {
    if (DecodeNumber(file.largestkey) >= first_needed_sequence) needed_bytes += file.size;
  }
  // Two whole steps are spare, for the flushes before the next call.
  const uint64_t limit =
      std::min((needed_bytes / kLogLimitStepBytes + 3) * kLogLimitStepBytes, kMaxLogBytes);
  if (std::exchange(log_limit_bytes_, limit) == limit) return absl::OkStatus();
  return CheckStatus(database_->SetOptions(
      tables_[kLog],
      {{"compaction_options_fifo", "{max_table_files_size=" + std::to_string(limit) + "}"}}));
}

absl::StatusOr<v1::LogPosition> ObjectIndex::GetPeerCursor(size_t slot) const {
  std::string value;
  const rocksdb::Status status = database_->Get({}, tables_[kCursors], EncodeNumber(slot), &value);
  if (!status.IsNotFound()) KL_RETURN_IF_ERROR(CheckStatus(status));
  return ParseValue<v1::LogPosition>(value);
}

absl::StatusOr<std::vector<Extent>> ObjectIndex::ListExtents(uint64_t segment, size_t limit) const {
  const std::string end = EncodeNumber(segment) + EncodeNumber(UINT64_MAX);
  const rocksdb::Slice upper_bound(end);
  const auto iterator = CreateIterator(kExtents, &upper_bound);
  std::vector<Extent> extents;
  for (iterator->Seek(EncodeNumber(segment)); iterator->Valid(); iterator->Next()) {
    extents.push_back({segment, DecodeNumber(iterator->key(), 1), DecodeNumber(iterator->value())});
    if (extents.size() == limit) break;
  }
  KL_RETURN_IF_ERROR(CheckStatus(iterator->status()));
  return extents;
}

absl::StatusOr<std::vector<uint64_t>> ObjectIndex::ListSegments() const {
  const auto iterator = CreateIterator(kExtents);
  std::vector<uint64_t> segments;
  for (iterator->SeekToFirst(); iterator->Valid();
       iterator->Seek(EncodeNumber(segments.back()) + EncodeNumber(UINT64_MAX))) {
    segments.push_back(DecodeNumber(iterator->key()));
  }
  KL_RETURN_IF_ERROR(CheckStatus(iterator->status()));
  return segments;
}

absl::Status ObjectIndex::GetFailure() const {
  const std::lock_guard lock(mutex_);
  return failure_;
}

std::string ObjectIndex::EncodeNumber(uint64_t number) {
  const uint64_t big_endian = htobe64(number);
  return {reinterpret_cast<const char*>(&big_endian), sizeof(big_endian)};
}

uint64_t ObjectIndex::DecodeNumber(const rocksdb::Slice& bytes, size_t index) {
  uint64_t big_endian = 0;
  std::memcpy(&big_endian, bytes.data() + index * sizeof(big_endian), sizeof(big_endian));
  return be64toh(big_endian);
}

absl::StatusOr<bool> ObjectIndex::IsCovered(rocksdb::Iterator& tombstones,
                                            const v1::NameRange& range) const {
  tombstones.Seek(range.end());
  KL_RETURN_IF_ERROR(CheckStatus(tombstones.status()));
  return tombstones.Valid() && tombstones.value().compare(range.begin()) <= 0;
}

absl::Status ObjectIndex::CheckStatus(const rocksdb::Status& status) const {
  if (status.ok()) return absl::OkStatus();
  // RocksDB reports a database with missing files in several ways. InvalidArgument is not among
  // them: it means other column families or unsupported options, as after a change of release, and
  // would erase all three replicas alike.
  const bool is_corrupt = status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound();
  const ErrorCode other_code = status.IsNoSpace() ? ErrorCode::kDiskFull : ErrorCode::kIoError;
  absl::Status failure = MakeError(is_corrupt ? ErrorCode::kDataLoss : other_code,
                                   "the object index failed: " + status.ToString());
  const std::lock_guard lock(mutex_);
  failure_.Update(failure);
  return failure;
}

std::unique_ptr<rocksdb::Iterator> ObjectIndex::CreateIterator(
    Table table, const rocksdb::Slice* upper_bound, const rocksdb::Snapshot* snapshot) const {
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = upper_bound;
  options.snapshot = snapshot;
  return std::unique_ptr<rocksdb::Iterator>(database_->NewIterator(options, tables_[table]));
}

}  // namespace keylease::store
