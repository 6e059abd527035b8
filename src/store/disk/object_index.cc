#include "store/disk/object_index.h"

#include <endian.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <utility>

#include "store/client/protocol.h"
#include "store/disk/index_batch.h"
#include "tenancy/object_names.h"

namespace keylease::store {
namespace {

constexpr size_t kMaxPageTombstoneCount = 4096;
// A page of the log ends with the entry that reaches this size.
constexpr size_t kLogPageBytes = size_t{512} << 10;

}  // namespace

v1::StoredObject DescribeObject(std::string name, const v1::ObjectEntry& entry) {
  v1::StoredObject object;
  object.set_name(std::move(name));
  object.set_size(entry.size());
  object.set_digest(entry.digest());
  return object;
}

bool IsUnacknowledged(std::string_view name, const v1::ObjectEntry& entry,
                      const RefusalBounds& bounds) {
  if (HasContent(entry)) return false;
  const v1::LogPosition& position = entry.name_position();
  // Any two stores acknowledge an input, without a permit.
  if (bounds.inherited_sequence && !name.starts_with(kInputRoot)) {
    return position.sequence() > *bounds.inherited_sequence;
  }
  return bounds.catch_up_position &&
         position.incarnation() == bounds.catch_up_position->incarnation() &&
         position.sequence() > bounds.catch_up_position->sequence();
}

absl::StatusOr<std::unique_ptr<ObjectIndex>> ObjectIndex::Open(Disk& disk,
                                                               const Disk::Path& directory,
                                                               uint64_t incarnation) {
  KL_ASSIGN_OR_RETURN(auto index, OpenWithoutLogEntry(disk, directory, incarnation));
  KL_RETURN_IF_ERROR(index->LogIncarnation());
  return index;
}

absl::StatusOr<std::unique_ptr<ObjectIndex>> ObjectIndex::OpenWithoutLogEntry(
    Disk& disk, const Disk::Path& directory, uint64_t incarnation) {
  auto index = std::make_unique<ObjectIndex>();
  index->incarnation_ = incarnation;
  KL_ASSIGN_OR_RETURN(index->database_, disk.OpenDatabase(directory));
  const auto log = index->CreateIterator(Table::kLog);
  log->SeekToLast();
  KL_RETURN_IF_ERROR(log->GetStatus());
  if (log->IsValid()) index->last_sequence_ = DecodeNumber(log->GetKey());
  return index;
}

absl::Status ObjectIndex::LogIncarnation() {
  IndexBatch batch(*this);
  batch.ForceLogEntry();
  return batch.Commit();
}

absl::StatusOr<std::vector<uint64_t>> ObjectIndex::SalvageIncarnations(Disk& disk,
                                                                       const Disk::Path& directory,
                                                                       size_t log_limit) {
  std::vector<uint64_t> incarnations;
  KL_ASSIGN_OR_RETURN(const auto files, disk.ListDirectory(directory));
  if (files.empty()) return incarnations;
  ObjectIndex index;
  auto database = disk.OpenDatabase(directory);
  if (!database.ok()) return ReadIncarnationsFromFiles(disk, directory, log_limit);
  index.database_ = *std::move(database);
  incarnations = index.ListPeerIncarnations().value_or(std::vector<uint64_t>());
  if (incarnations.empty() && index.IsEmpty().value_or(false)) return incarnations;
  if (const auto logged = index.ListLoggedIncarnations(log_limit); logged.ok()) {
    incarnations.insert(incarnations.end(), logged->begin(), logged->end());
  }
  return incarnations;
}

absl::StatusOr<std::vector<uint64_t>> ObjectIndex::ReadIncarnationsFromFiles(
    Disk& disk, const Disk::Path& directory, size_t log_limit) {
  std::map<std::string, uint64_t> peer_incarnations_by_key;
  std::map<uint64_t, uint64_t> last_sequences_by_incarnation;
  bool has_data = false;
  const auto add_row = [&](Table table, std::string_view key, std::string_view value) {
    const auto size = static_cast<int>(value.size());
    if (table == Table::kCursors) {
      v1::LogPosition cursor;
      if (cursor.ParseFromArray(value.data(), size) && cursor.incarnation() != 0) {
        peer_incarnations_by_key[std::string(key)] = cursor.incarnation();
      }
    } else if (table != Table::kLog) {
      has_data = true;
    } else if (v1::LogEntry entry; entry.ParseFromArray(value.data(), size)) {
      uint64_t& sequence = last_sequences_by_incarnation[entry.incarnation()];
      sequence = std::max(sequence, DecodeNumber(key));
    }
    return absl::OkStatus();
  };
  KL_RETURN_IF_ERROR(disk.SalvageRows(
      directory, {Table::kObjects, Table::kTombstones, Table::kLog, Table::kCursors}, add_row));
  std::vector<uint64_t> incarnations;
  if (peer_incarnations_by_key.empty() && !has_data) return incarnations;
  for (const auto& [incarnation, sequence] : last_sequences_by_incarnation) {
    incarnations.push_back(incarnation);
  }
  std::ranges::sort(incarnations, std::greater(), [&](uint64_t incarnation) {
    return last_sequences_by_incarnation.at(incarnation);
  });
  incarnations.resize(std::min(incarnations.size(), log_limit));
  for (const auto& [key, incarnation] : peer_incarnations_by_key) {
    incarnations.push_back(incarnation);
  }
  return incarnations;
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
  const absl::StatusOr<std::optional<std::string>> value = database_->Get(Table::kObjects, name);
  KL_RETURN_IF_ERROR(RecordFailure(value.status()));
  if (!*value) return std::nullopt;
  return ParseValue<v1::ObjectEntry>(**value);
}

absl::StatusOr<bool> ObjectIndex::IsRangeDeleted(const v1::NameRange& range) const {
  return IsCovered(*CreateIterator(Table::kTombstones), range);
}

absl::StatusOr<IndexPage> ObjectIndex::Scan(const v1::NameRange& range, size_t object_limit) const {
  IndexPage page{.end = range.end()};
  if (range.begin() >= range.end()) return page;
  const auto objects = CreateIterator(Table::kObjects, range.end());
  for (objects->Seek(range.begin()); objects->IsValid(); objects->Advance()) {
    if (page.objects.size() == object_limit) {
      page.end = objects->GetKey();
      break;
    }
    KL_ASSIGN_OR_RETURN(v1::ObjectEntry entry, ParseValue<v1::ObjectEntry>(objects->GetValue()));
    page.objects.emplace_back(objects->GetKey(), std::move(entry));
  }
  KL_RETURN_IF_ERROR(RecordFailure(objects->GetStatus()));

  // The tombstones are read second, as in FindName.
  const auto tombstones = CreateIterator(Table::kTombstones);
  for (tombstones->Seek(GetNameSuccessor(range.begin()));
       tombstones->IsValid() && tombstones->GetValue() < page.end; tombstones->Advance()) {
    if (page.tombstones.size() == kMaxPageTombstoneCount) {
      page.end = tombstones->GetValue();
      break;
    }
    page.tombstones.push_back(
        MakeRange(std::string(tombstones->GetValue()), std::string(tombstones->GetKey())));
  }
  KL_RETURN_IF_ERROR(RecordFailure(tombstones->GetStatus()));
  std::erase_if(page.objects, [&](const auto& object) { return object.first >= page.end; });
  return page;
}

absl::StatusOr<std::vector<std::string>> ObjectIndex::ListNamesWithoutContent(
    std::string_view begin, size_t limit) const {
  const auto rows = CreateIterator(Table::kExtents, EncodeNumber(1));
  std::vector<std::string> names;
  for (rows->Seek(EncodeNumber(0).append(begin)); rows->IsValid() && names.size() < limit;
       rows->Advance()) {
    names.emplace_back(rows->GetKey().substr(sizeof(uint64_t)));
  }
  KL_RETURN_IF_ERROR(RecordFailure(rows->GetStatus()));
  return names;
}

v1::LogPosition ObjectIndex::GetLogHead() const {
  v1::LogPosition head;
  head.set_incarnation(incarnation_);
  head.set_sequence(last_sequence_);
  return head;
}

absl::Status ObjectIndex::GetFailure() const {
  const absl::MutexLock lock(&mutex_);
  return failure_;
}

absl::StatusOr<v1::StorePage> ObjectIndex::ReadLog(const v1::ReadLogRequest& request) const {
  const uint64_t first_sequence = request.after().sequence();
  v1::StorePage page;
  size_t page_bytes = 0;
  const auto log = CreateIterator(Table::kLog);
  log->Seek(EncodeNumber(first_sequence));
  for (uint64_t sequence = first_sequence;
       log->IsValid() && DecodeNumber(log->GetKey()) == sequence; ++sequence, log->Advance()) {
    KL_ASSIGN_OR_RETURN(v1::LogEntry entry, ParseValue<v1::LogEntry>(log->GetValue()));
    if (sequence == first_sequence) {
      if (entry.incarnation() != request.after().incarnation()) break;
      continue;
    }
    for (auto& object : *entry.mutable_objects()) page.add_objects()->Swap(&object);
    for (auto& tombstone : *entry.mutable_tombstones()) {
      KL_RETURN_IF_ERROR(RecordFailure(VerifyTombstone(tombstone)));
      page.add_tombstones()->Swap(&tombstone);
    }
    page.mutable_last_position()->set_sequence(sequence);
    page.mutable_last_position()->set_incarnation(entry.incarnation());
    page_bytes += log->GetValue().size();
    if (sequence >= request.last_sequence() || page_bytes >= kLogPageBytes) return page;
  }
  KL_RETURN_IF_ERROR(RecordFailure(log->GetStatus()));
  return MakeError(ErrorCode::kFailedPrecondition,
                   "the log does not continue from sequence " + std::to_string(first_sequence));
}

absl::StatusOr<v1::LogPosition> ObjectIndex::GetPeerCursor(size_t slot) const {
  const auto value = database_->Get(Table::kCursors, EncodeNumber(slot));
  KL_RETURN_IF_ERROR(RecordFailure(value.status()));
  return ParseValue<v1::LogPosition>(value->value_or(""));
}

absl::StatusOr<std::vector<std::string>> ObjectIndex::ListDeletedDirectories(
    std::string_view parent) const {
  std::vector<std::string> directories;
  const auto tombstones = CreateIterator(Table::kTombstones, GetPrefixEnd(parent));
  for (tombstones->Seek(parent); tombstones->IsValid();) {
    const std::string_view begin = tombstones->GetValue();
    const std::string_view end = tombstones->GetKey();
    std::string next_end = GetNameSuccessor(end);
    if (const size_t slash_index = begin.find('/', parent.size());
        begin.starts_with(parent) && slash_index != std::string_view::npos) {
      const std::string_view directory = begin.substr(0, slash_index + 1);
      const std::string directory_end = GetPrefixEnd(directory);
      if (begin == directory && end >= directory_end) directories.emplace_back(directory);
      next_end = std::max(next_end, GetNameSuccessor(directory_end));
    }
    tombstones->Seek(next_end);
  }
  KL_RETURN_IF_ERROR(RecordFailure(tombstones->GetStatus()));
  return directories;
}

absl::StatusOr<bool> ObjectIndex::IsEmpty() const {
  for (const Table table : {Table::kObjects, Table::kTombstones}) {
    const auto rows = CreateIterator(table);
    rows->Seek("");
    KL_RETURN_IF_ERROR(RecordFailure(rows->GetStatus()));
    if (rows->IsValid()) return false;
  }
  return true;
}

absl::StatusOr<std::vector<uint64_t>> ObjectIndex::ListPeerIncarnations() const {
  std::vector<uint64_t> incarnations;
  for (size_t slot = 0; slot < kReplicaCount; ++slot) {
    KL_ASSIGN_OR_RETURN(const v1::LogPosition cursor, GetPeerCursor(slot));
    if (cursor.incarnation() != 0) incarnations.push_back(cursor.incarnation());
  }
  return incarnations;
}

absl::StatusOr<std::vector<uint64_t>> ObjectIndex::ListLoggedIncarnations(size_t limit) const {
  std::vector<uint64_t> incarnations;
  const auto log = CreateIterator(Table::kLog);
  for (log->Seek(""); log->IsValid(); log->Advance()) {
    KL_ASSIGN_OR_RETURN(const v1::LogEntry entry, ParseValue<v1::LogEntry>(log->GetValue()));
    if (!incarnations.empty() && incarnations.back() == entry.incarnation()) continue;
    if (incarnations.size() == limit) incarnations.erase(incarnations.begin());
    incarnations.push_back(entry.incarnation());
  }
  KL_RETURN_IF_ERROR(RecordFailure(log->GetStatus()));
  return incarnations;
}

absl::StatusOr<std::vector<Extent>> ObjectIndex::ListExtents(uint64_t segment, size_t limit) const {
  const auto rows =
      CreateIterator(Table::kExtents, EncodeNumber(segment) + EncodeNumber(UINT64_MAX));
  std::vector<Extent> extents;
  for (rows->Seek(EncodeNumber(segment)); rows->IsValid(); rows->Advance()) {
    extents.push_back({segment, DecodeNumber(rows->GetKey(), 1), DecodeNumber(rows->GetValue())});
    if (extents.size() == limit) break;
  }
  KL_RETURN_IF_ERROR(RecordFailure(rows->GetStatus()));
  return extents;
}

absl::StatusOr<std::vector<uint64_t>> ObjectIndex::ListSegments() const {
  const auto rows = CreateIterator(Table::kExtents);
  std::vector<uint64_t> segments;
  for (rows->Seek(EncodeNumber(1)); rows->IsValid();
       rows->Seek(EncodeNumber(segments.back()) + EncodeNumber(UINT64_MAX))) {
    segments.push_back(DecodeNumber(rows->GetKey()));
  }
  KL_RETURN_IF_ERROR(RecordFailure(rows->GetStatus()));
  return segments;
}

absl::Status ObjectIndex::TrimLog(uint64_t first_needed_sequence) {
  return RecordFailure(database_->TrimLog(EncodeNumber(first_needed_sequence)));
}

std::string ObjectIndex::EncodeNumber(uint64_t number) {
  const uint64_t big_endian = htobe64(number);
  return {reinterpret_cast<const char*>(&big_endian), sizeof(big_endian)};
}

uint64_t ObjectIndex::DecodeNumber(std::string_view bytes, size_t index) {
  uint64_t big_endian = 0;
  std::memcpy(&big_endian, bytes.data() + index * sizeof(big_endian), sizeof(big_endian));
  return be64toh(big_endian);
}

absl::StatusOr<bool> ObjectIndex::IsCovered(TableIterator& tombstones,
                                            const v1::NameRange& range) const {
  tombstones.Seek(range.end());
  KL_RETURN_IF_ERROR(RecordFailure(tombstones.GetStatus()));
  return tombstones.IsValid() && tombstones.GetValue() <= range.begin();
}

absl::Status ObjectIndex::RecordFailure(const absl::Status& status) const {
  if (status.ok()) return status;
  const absl::MutexLock lock(&mutex_);
  failure_.Update(status);
  return status;
}

}  // namespace keylease::store
