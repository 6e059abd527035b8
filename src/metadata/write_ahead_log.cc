#include "metadata/write_ahead_log.h"

#include <endian.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <map>
#include <set>
#include <vector>

#include "base/crc32c.h"
#include "base/directory_listing.h"
#include "base/file_io.h"
#include "base/status.h"
#include "etcd/wal.pb.h"

namespace keylease::metadata {
namespace {

// A frame is a little-endian header, a Record, and padding to a multiple of the header's size. The
// header's low 56 bits are the record's size, and its top byte is 0x80 | padding size, or zero.
constexpr size_t kHeaderBytes = 8;
constexpr int kSizeBits = 56;
// Every file has its Metadata record within this many bytes.
constexpr size_t kFileHeadBytes = 4096;

size_t GetPaddingBytes(size_t record_bytes) { return -record_bytes % kHeaderBytes; }

struct LogContent {
  uint64_t member_id = 0;
  uint64_t cluster_id = 0;
  uint64_t last_term = 0;
  uint64_t last_index = 0;
  etcdwal::HardState hard_state;
  // Both are by entry index.
  std::map<uint64_t, etcdwal::MembershipChange> membership_changes;
  std::map<uint64_t, uint64_t> snapshot_terms;
  // The newest snapshot that etcd would load. Zero if there is none.
  uint64_t snapshot_index = 0;
  // The index at which each term begins, among the consecutive entries that end at `last_index`.
  std::map<uint64_t, uint64_t> terms_by_first_index;
  // The serialized entries that `request` selects, by index.
  v1::ReadLogEntriesRequest request;
  std::map<uint64_t, std::string> entries;

  uint32_t checksum = 0;
  std::filesystem::path last_path;
  // The intact frames of the last file.
  std::string last_file_frames;
};

// Returns 0 if the log has no entry at `index`.
uint64_t FindEntryTerm(const LogContent& log, uint64_t index) {
  const auto next = log.terms_by_first_index.upper_bound(index);
  if (index > log.last_index || next == log.terms_by_first_index.begin()) return 0;
  return std::prev(next)->second;
}

// The same, but it also knows the last entry of the snapshot.
uint64_t FindTerm(const LogContent& log, uint64_t index) {
  return index != 0 && index == log.snapshot_index ? log.snapshot_terms.at(index)
                                                   : FindEntryTerm(log, index);
}

void ForgetEntries(uint64_t first_index, LogContent& log) {
  log.entries.erase(log.entries.lower_bound(first_index), log.entries.end());
  log.terms_by_first_index.erase(log.terms_by_first_index.lower_bound(first_index),
                                 log.terms_by_first_index.end());
}

bool ApplyEntry(const std::string& bytes, LogContent& log) {
  etcdwal::Entry entry;
  if (!entry.ParseFromString(bytes)) return false;
  ForgetEntries(entry.index() > log.last_index + 1 ? 0 : entry.index(), log);
  if (FindEntryTerm(log, entry.index() - 1) != entry.term()) {
    log.terms_by_first_index[entry.index()] = entry.term();
  }
  if (entry.index() > log.request.after_index() && entry.index() <= log.request.last_index()) {
    log.entries[entry.index()] = bytes;
  }
  log.last_term = entry.term();
  log.last_index = entry.index();
  // An entry replaces those at and after its index.
  log.membership_changes.erase(log.membership_changes.lower_bound(entry.index()),
                               log.membership_changes.end());
  return entry.type() != etcdwal::Entry::MEMBERSHIP_CHANGE ||
         log.membership_changes[entry.index()].ParseFromString(entry.data());
}

// Returns false if the record is damaged.
bool ApplyRecord(const etcdwal::Record& record, LogContent& log) {
  const bool is_first_checksum = record.type() == etcdwal::Record::CHECKSUM && log.checksum == 0;
  if (!is_first_checksum && ExtendCrc32c(log.checksum, record.data()) != record.checksum()) {
    return false;
  }
  log.checksum = record.checksum();
  switch (record.type()) {
    case etcdwal::Record::METADATA: {
      etcdwal::Metadata metadata;
      if (!metadata.ParseFromString(record.data())) return false;
      log.member_id = metadata.member_id();
      log.cluster_id = metadata.cluster_id();
      return true;
    }
    case etcdwal::Record::SNAPSHOT: {
      etcdwal::SnapshotMarker marker;
      if (!marker.ParseFromString(record.data())) return false;
      log.snapshot_terms[marker.index()] = marker.term();
      // A snapshot from the leader supersedes the entries.
      if (FindEntryTerm(log, marker.index()) != marker.term()) ForgetEntries(0, log);
      return true;
    }
    case etcdwal::Record::ENTRY:
      return ApplyEntry(record.data(), log);
    case etcdwal::Record::HARD_STATE:
      return log.hard_state.ParseFromString(record.data());
    default:
      return record.type() == etcdwal::Record::CHECKSUM;
  }
}

// Returns the size of the intact frames at the start of `bytes`.
size_t ApplyFrames(std::string_view bytes, LogContent& log) {
  size_t offset = 0;
  etcdwal::Record record;
  while (bytes.size() - offset >= kHeaderBytes) {
    uint64_t header = 0;
    std::memcpy(&header, &bytes[offset], kHeaderBytes);
    const size_t size = le64toh(header) & ((uint64_t{1} << kSizeBits) - 1);
    const size_t end = offset + kHeaderBytes + size + GetPaddingBytes(size);
    if (size == 0 || end > bytes.size() ||
        !record.ParseFromArray(&bytes[offset + kHeaderBytes], static_cast<int>(size)) ||
        !ApplyRecord(record, log)) {
      break;
    }
    offset = end;
  }
  return offset;
}

absl::StatusOr<std::vector<std::filesystem::path>> ListLogFiles(
    const std::filesystem::path& directory) {
  return ListFiles(directory / "member/wal", "", ".wal");
}

absl::StatusOr<LogContent> ReadLog(const std::filesystem::path& directory,
                                   const v1::ReadLogEntriesRequest& request = {}) {
  KL_ASSIGN_OR_RETURN(const std::vector<std::filesystem::path> paths, ListLogFiles(directory));
  LogContent log;
  log.request = request;
  for (const std::filesystem::path& path : paths) {
    KL_ASSIGN_OR_RETURN(std::string bytes, ReadFile(path));
    const size_t intact_bytes = ApplyFrames(bytes, log);
    if (path != *paths.rbegin() && bytes.find_first_not_of('\0', intact_bytes) != bytes.npos) {
      return MakeError(ErrorCode::kDataLoss,
                       fmt::format("{} is damaged at offset {}", path.string(), intact_bytes));
    }
    bytes.resize(intact_bytes);
    log.last_path = path;
    log.last_file_frames = std::move(bytes);
  }
  // etcd ignores a snapshot beyond the commit index. One from the leader supersedes the entries.
  for (const auto& [index, term] : log.snapshot_terms) {
    if (index > log.hard_state.commit_index()) break;
    log.snapshot_index = index;
    if (std::pair(term, index) > std::pair(log.last_term, log.last_index)) {
      log.last_term = term;
      log.last_index = index;
    }
  }
  if (log.last_index == 0) {
    return MakeError(ErrorCode::kNotFound, fmt::format("{} has no log", directory.string()));
  }
  return log;
}

absl::StatusOr<std::set<uint64_t>> ReadSnapshotVoters(const std::filesystem::path& directory,
                                                      const LogContent& log) {
  if (log.snapshot_index == 0) return std::set<uint64_t>();
  const std::filesystem::path path =
      directory / fmt::format("member/snap/{:016x}-{:016x}.snap",
                              log.snapshot_terms.at(log.snapshot_index), log.snapshot_index);
  const absl::StatusOr<std::string> bytes = ReadFile(path);
  if (HasErrorCode(bytes.status(), ErrorCode::kIoError)) return bytes.status();
  etcdwal::SnapshotFile file;
  etcdwal::Snapshot snapshot;
  if (!bytes.ok() || !file.ParseFromString(*bytes) ||
      ExtendCrc32c(0, file.snapshot()) != file.checksum() ||
      !snapshot.ParseFromString(file.snapshot())) {
    return MakeError(ErrorCode::kDataLoss, fmt::format("{} is missing or damaged", path.string()));
  }
  const auto& voter_ids = snapshot.description().membership().voter_ids();
  return std::set<uint64_t>(voter_ids.begin(), voter_ids.end());
}

// Applies the changes after the snapshot, up to the entry at `last_index`.
std::set<uint64_t> ApplyMembershipChanges(const LogContent& log, uint64_t last_index,
                                          std::set<uint64_t> voter_ids) {
  std::set<uint64_t> removed_ids;
  for (const auto& [index, change] : log.membership_changes) {
    if (index <= log.snapshot_index || index > last_index) continue;
    if (change.type() == etcdwal::MembershipChange::REMOVE) {
      voter_ids.erase(change.member_id());
      removed_ids.insert(change.member_id());
    } else if (change.type() == etcdwal::MembershipChange::ADD_VOTER &&
               !removed_ids.contains(change.member_id())) {
      voter_ids.insert(change.member_id());
    }
  }
  return voter_ids;
}

std::string EncodeFrame(const etcdwal::Record& record) {
  const std::string bytes = record.SerializeAsString();
  const uint64_t padding_bytes = GetPaddingBytes(bytes.size());
  const uint64_t header =
      htole64(bytes.size() | (padding_bytes == 0 ? 0 : (0x80 | padding_bytes) << kSizeBits));
  return std::string(reinterpret_cast<const char*>(&header), kHeaderBytes) + bytes +
         std::string(padding_bytes, '\0');
}

void AppendRecord(etcdwal::Record::Type type, const std::string& bytes, LogContent& log) {
  etcdwal::Record record;
  record.set_type(type);
  record.set_data(bytes);
  log.checksum = ExtendCrc32c(log.checksum, bytes);
  record.set_checksum(log.checksum);
  log.last_file_frames += EncodeFrame(record);
}

absl::Status SaveLog(const etcdwal::HardState& hard_state, LogContent& log) {
  AppendRecord(etcdwal::Record::HARD_STATE, hard_state.SerializeAsString(), log);
  return WriteFileAtomically(log.last_path, log.last_file_frames, kPrivateFileMode);
}

}  // namespace

absl::StatusOr<v1::LogSummary> ReadLogSummary(const std::filesystem::path& directory) {
  KL_ASSIGN_OR_RETURN(const LogContent log, ReadLog(directory));
  KL_ASSIGN_OR_RETURN(const std::set<uint64_t> base_ids, ReadSnapshotVoters(directory, log));
  v1::LogSummary summary;
  summary.set_member_id(log.member_id);
  summary.set_last_term(log.last_term);
  summary.set_last_index(log.last_index);
  summary.set_commit_index(log.hard_state.commit_index());
  summary.set_current_term(std::max(log.hard_state.term(), log.last_term));
  for (const uint64_t id : ApplyMembershipChanges(log, log.last_index, base_ids)) {
    summary.add_voter_ids(id);
  }
  for (const uint64_t id : ApplyMembershipChanges(log, log.hard_state.commit_index(), base_ids)) {
    summary.add_committed_voter_ids(id);
  }
  for (const auto& [index, change] : log.membership_changes) {
    if (change.type() == etcdwal::MembershipChange::REMOVE && change.member_id() == log.member_id) {
      summary.set_is_evicted(
          ApplyMembershipChanges(log, index - 1, base_ids).contains(log.member_id));
      break;
    }
  }
  return summary;
}

uint64_t ReadLogClusterId(const std::filesystem::path& directory) {
  const auto paths = ListLogFiles(directory);
  if (!paths.ok() || paths->empty()) return 0;
  std::string bytes(kFileHeadBytes, '\0');
  std::ifstream(*paths->begin(), std::ios::binary).read(bytes.data(), kFileHeadBytes);
  LogContent log;
  ApplyFrames(bytes, log);
  return log.cluster_id;
}

absl::Status CommitWholeLog(const std::filesystem::path& directory) {
  KL_ASSIGN_OR_RETURN(LogContent log, ReadLog(directory));
  etcdwal::HardState hard_state;
  hard_state.set_term(std::max(log.hard_state.term(), log.last_term) + kSoleVoterTermIncrement);
  hard_state.set_commit_index(log.last_index);
  return SaveLog(hard_state, log);
}

absl::Status RaiseLogTerm(const std::filesystem::path& directory, uint64_t term) {
  KL_ASSIGN_OR_RETURN(LogContent log, ReadLog(directory));
  if (log.hard_state.term() >= term) return absl::OkStatus();
  etcdwal::HardState hard_state;
  hard_state.set_term(term);
  hard_state.set_commit_index(log.hard_state.commit_index());
  return SaveLog(hard_state, log);
}

absl::StatusOr<v1::LogEntries> ReadLogEntries(const std::filesystem::path& directory,
                                              const v1::ReadLogEntriesRequest& request) {
  KL_ASSIGN_OR_RETURN(LogContent log, ReadLog(directory, request));
  v1::LogEntries result;
  result.set_etcd_cluster_id(log.cluster_id);
  result.set_commit_index(log.hard_state.commit_index());
  if (log.entries.empty()) return result;
  result.set_previous_index(log.entries.begin()->first - 1);
  result.set_previous_term(FindTerm(log, result.previous_index()));
  for (auto& [index, bytes] : log.entries) result.add_entries(std::move(bytes));
  return result;
}

absl::StatusOr<bool> AppendLogEntries(const std::filesystem::path& directory,
                                      const v1::LogEntries& source) {
  KL_ASSIGN_OR_RETURN(LogContent log, ReadLog(directory));
  etcdwal::Entry last;
  if (source.entries().empty() || !last.ParseFromString(*source.entries().rbegin()) ||
      std::pair(last.term(), last.index()) <= std::pair(log.last_term, log.last_index)) {
    return false;
  }
  if (source.etcd_cluster_id() != log.cluster_id || source.previous_term() == 0 ||
      source.previous_index() < log.hard_state.commit_index() ||
      source.previous_term() != FindTerm(log, source.previous_index())) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     fmt::format("the log in {} does not continue with the entries after index {}",
                                 directory.string(), source.previous_index()));
  }
  for (const std::string& entry : source.entries()) {
    AppendRecord(etcdwal::Record::ENTRY, entry, log);
  }
  etcdwal::HardState hard_state = log.hard_state;
  hard_state.set_commit_index(
      std::max(hard_state.commit_index(), std::min(source.commit_index(), last.index())));
  if (last.term() > hard_state.term()) {
    hard_state.set_term(last.term());
    hard_state.clear_vote();
  }
  KL_RETURN_IF_ERROR(SaveLog(hard_state, log));
  return true;
}

}  // namespace keylease::metadata
