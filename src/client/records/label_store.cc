// A label file starts with a line that holds its format version.
//
// Version 2 continues with a v1::SavedLabels and the SHA-256 of all that. Version 1 continues with
// "SIZE:TEXT\n" for the column name and for each record; it has no checksum and no HMAC, and its
// job has no label commitment.
#include "client/records/label_store.h"

#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <array>
#include <charconv>
#include <fstream>
#include <optional>
#include <utility>

#include "base/digest.h"
#include "base/file_io.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "client/file_lock.h"
#include "migration/label_file.h"

namespace keylease::client {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kDirectoryMode = 0700;
constexpr std::string_view kAlternativeDirectory = "alternatives";
constexpr std::string_view kPartialDirectory = "partial";
constexpr size_t kMaxFileSize = 2 * kMaxLabelBytes - 1;
// Covers the version line and the scalar fields of SavedLabels, which precede the others.
constexpr size_t kFilePrefixSize = 64;

absl::Status MakeCorruptionError(const fs::path& path, std::string_view problem = "is corrupt") {
  return MakeError(ErrorCode::kDataLoss,
                   fmt::format("label file {} {}; restore it from a backup, or supply the labels",
                               QuoteText(path.string()), problem));
}

// Removes a decimal number and the `terminator` after it from the start of `bytes`.
std::optional<uint32_t> ConsumeNumber(std::string_view& bytes, char terminator) {
  uint32_t number = 0;
  const auto [next, error] = std::from_chars(bytes.begin(), bytes.end(), number);
  if (error != std::errc() || next == bytes.end() || *next != terminator) return std::nullopt;
  bytes = {next + 1, bytes.end()};
  return number;
}

bool ParseVersion1(std::string_view body, v1::SavedLabels& saved) {
  std::optional<LabelColumn> column;
  while (!body.empty()) {
    const std::optional<uint32_t> size = ConsumeNumber(body, ':');
    if (!size || *size >= body.size() || body[*size] != '\n') return false;
    if (column) {
      column->Append(body.substr(0, *size));
    } else {
      column.emplace(std::string(body.substr(0, *size)));
    }
    body.remove_prefix(*size + 1);
  }
  if (column) *saved.add_columns() = column->GetProto();
  return column.has_value();
}

bool ParseVersion2(std::string_view content, std::string_view body, v1::SavedLabels& saved) {
  if (body.size() < kDigestSize) return false;
  return body.ends_with(ComputeDigest(content.substr(0, content.size() - kDigestSize))) &&
         saved.ParseFromArray(body.data(), body.size() - kDigestSize);
}

absl::StatusOr<v1::SavedLabels> ReadLabelFile(const fs::path& path) {
  KL_ASSIGN_OR_RETURN(const std::string content, ReadFile(path, kMaxFileSize));
  std::string_view body = content;
  const std::optional<uint32_t> version = ConsumeNumber(body, '\n');
  if (!version) return MakeCorruptionError(path);
  KL_RETURN_IF_ERROR(
      CheckFormatVersion("label file " + QuoteText(path.string()), *version, kLabelFileVersion));
  v1::SavedLabels saved;
  if (*version == 1 ? ParseVersion1(body, saved) : ParseVersion2(content, body, saved))
    return saved;
  return MakeCorruptionError(path);
}

// What precedes the `size` bytes of a field in a serialized message.
std::string FormatFieldPrefix(int field_number, uint64_t size) {
  using WireFormat = google::protobuf::internal::WireFormatLite;
  std::array<uint8_t, 16> prefix{};
  uint8_t* end = WireFormat::WriteTagToArray(field_number, WireFormat::WIRETYPE_LENGTH_DELIMITED,
                                             prefix.data());
  return {prefix.data(), google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(size, end)};
}

// Serializes an element of SavedLabels.columns without holding its labels.
absl::Status WriteColumn(const LabelColumn& column, const LabelColumn::ByteVisitor& append) {
  v1::LabelColumn description;
  description.set_name(column.GetName());
  description.set_type(column.GetType());
  const uint64_t offset_bytes = column.GetRowCount() * sizeof(uint32_t);
  const std::string head =
      description.SerializeAsString() +
      FormatFieldPrefix(v1::LabelColumn::kTextFieldNumber, column.GetTextSize());
  const std::string offset_prefix =
      FormatFieldPrefix(v1::LabelColumn::kEndOffsetsFieldNumber, offset_bytes);
  const uint64_t size = head.size() + column.GetTextSize() + offset_prefix.size() + offset_bytes;
  KL_RETURN_IF_ERROR(append(FormatFieldPrefix(v1::SavedLabels::kColumnsFieldNumber, size) + head));
  KL_RETURN_IF_ERROR(column.VisitText(append));
  KL_RETURN_IF_ERROR(append(offset_prefix));
  return column.VisitEndOffsets(append);
}

// Serializes SavedLabels.skipped_rows block by block.
absl::Status WriteSkippedRows(const SkippedRowList& rows, const LabelColumn::ByteVisitor& append) {
  std::string block;
  v1::SkippedRow saved_row;
  KL_RETURN_IF_ERROR(rows.VisitRows([&](const SkippedRow& row) {
    saved_row.set_row_index(row.row_index);
    saved_row.set_reason(row.reason);
    block += FormatFieldPrefix(v1::SavedLabels::kSkippedRowsFieldNumber, saved_row.ByteSizeLong());
    saved_row.AppendToString(&block);
    return block.size() < EncryptedSpool::kBlockBytes ? absl::OkStatus()
                                                      : append(std::exchange(block, {}));
  }));
  return append(block);
}

// Returns the file without committing it.
absl::StatusOr<std::unique_ptr<AtomicFile>> WriteLabelFile(const fs::path& path,
                                                           const v1::JobHeader& header,
                                                           const std::string& hmac,
                                                           const RowLabels& labels,
                                                           bool is_partial) {
  v1::SavedLabels saved;
  saved.set_is_complete(!is_partial);
  saved.set_hmac(hmac);
  saved.set_generation(header.identity().generation());
  if (const auto& counts = labels.unknown_category_counts) {
    saved.mutable_unknown_categories()->mutable_counts_by_column()->insert(counts->begin(),
                                                                           counts->end());
  }
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path(), kDirectoryMode));
  KL_ASSIGN_OR_RETURN(auto file, AtomicFile::Create(path, kPrivateFileMode));
  Hasher hasher;
  const auto append = [&](std::string_view bytes) {
    hasher.Update(bytes);
    return file->Append(bytes);
  };
  KL_RETURN_IF_ERROR(append(fmt::format("{}\n", kLabelFileVersion) + saved.SerializeAsString()));
  KL_RETURN_IF_ERROR(WriteSkippedRows(labels.skipped_rows, append));
  for (const LabelColumn& column : labels.columns) KL_RETURN_IF_ERROR(WriteColumn(column, append));
  KL_RETURN_IF_ERROR(file->Append(hasher.Finish()));
  return file;
}

absl::Status RemoveFile(const fs::path& path) {
  std::error_code error;
  // On a read-only file system, removing a file that does not exist fails too.
  if (fs::exists(path, error)) fs::remove(path, error);
  return error ? MakeFileError("remove", path, error.value()) : absl::OkStatus();
}

std::vector<std::string> ListFileNames(const fs::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  return names;
}

// Returns kFilePrefixSize bytes, with zeros after the end of the file.
absl::StatusOr<std::string> ReadFilePrefix(const fs::path& path) {
  std::string prefix(kFilePrefixSize, '\0');
  std::ifstream file(path, std::ios::binary);
  if (!file.is_open()) return MakeFileError("open", path, errno);
  if (file.read(prefix.data(), kFilePrefixSize).bad()) return MakeFileError("read", path, errno);
  return prefix;
}

bool HasRetiredGeneration(const fs::path& path, const v1::GetTenantResponse& tenant) {
  const absl::StatusOr<v1::SavedLabels> saved = ReadLabelFile(path);
  // A file of version 1 does not state its generation. A job from before a restore may be in a
  // newer backup, which can still be restored.
  return saved.ok() && saved->generation() >= tenant.min_generation() &&
         saved->generation() > tenant.restored_generation() &&
         saved->generation() < tenant.manifest().identity().generation();
}

}  // namespace

bool MayBeMergedFrom(const std::string& job_id, const std::string& source_id) {
  return GetJobCreationTime(job_id) <= GetJobCreationTime(source_id);
}

absl::Status LabelStore::Save(const v1::JobHeader& header, const std::string& hmac,
                              const RowLabels& labels, bool is_partial) const {
  if (is_partial) KL_RETURN_IF_ERROR(MarkPartial(header.job_id(), hmac));
  KL_ASSIGN_OR_RETURN(const fs::path path, GetPath(header.job_id()));
  KL_ASSIGN_OR_RETURN(auto file, WriteLabelFile(path, header, hmac, labels, is_partial));
  if (!IsKeyedJobId(header.job_id())) return file->Commit();
  if (absl::Status status = file->CommitNew(); !HasErrorCode(status, ErrorCode::kAlreadyExists)) {
    return status;
  }
  if (const absl::StatusOr<v1::SavedLabels> saved = ReadLabelFile(path);
      saved.ok() && saved->hmac() == hmac &&
      saved->generation() == header.identity().generation()) {
    // Its writer may have stopped between the link and the synchronization.
    return SyncDirectory(directory_);
  }
  KL_ASSIGN_OR_RETURN(file,
                      WriteLabelFile(GetAlternativePath(header), header, hmac, labels, is_partial));
  return file->Commit();
}

absl::StatusOr<SharedLabels> LabelStore::Load(const std::string& job_id,
                                              const v1::JobHeader& header) const {
  KL_ASSIGN_OR_RETURN(fs::path path, GetPath(job_id));
  const bool is_keyed = IsKeyedJobId(job_id) && job_id == header.job_id();
  if (std::error_code ignored; is_keyed && fs::exists(GetAlternativePath(header), ignored)) {
    path = GetAlternativePath(header);
  }
  KL_ASSIGN_OR_RETURN(v1::SavedLabels saved, ReadLabelFile(path));
  if (is_keyed && ComputeLabelCommitment(job_id, saved.hmac()) != header.label_commitment()) {
    return MakeError(ErrorCode::kNotFound,
                     fmt::format("{} holds the labels of another batch with the idempotency key "
                                 "of job {}",
                                 QuoteText(path.string()), job_id));
  }
  auto labels = std::make_shared<RowLabels>();
  for (v1::LabelColumn& column : *saved.mutable_columns()) {
    labels->columns.emplace_back(std::move(column));
  }
  for (const v1::SkippedRow& row : saved.skipped_rows()) {
    KL_RETURN_IF_ERROR(labels->skipped_rows.Append(row.row_index(), row.reason()));
  }
  if (saved.has_unknown_categories()) {
    const auto& counts = saved.unknown_categories().counts_by_column();
    labels->unknown_category_counts.emplace(counts.begin(), counts.end());
  }
  if (ComputeLabelCommitment(header.job_id(), saved.hmac()) != header.label_commitment() ||
      !ValidateLabels(*labels, header.record_count()).ok()) {
    return MakeCorruptionError(path, "does not hold the labels of job " + header.job_id());
  }
  return labels;
}

absl::Status LabelStore::Remove(const std::string& job_id) const {
  KL_ASSIGN_OR_RETURN(const std::vector<fs::path> paths, ListPaths(job_id));
  for (const fs::path& path : paths) KL_RETURN_IF_ERROR(RemoveFile(path));
  return absl::OkStatus();
}

absl::Status LabelStore::RemoveUnlessLegacy(const std::string& job_id) const {
  KL_ASSIGN_OR_RETURN(const bool is_legacy, IsLegacy(job_id));
  return is_legacy ? absl::OkStatus() : Remove(job_id);
}

absl::Status LabelStore::RemoveIfExpired(const std::string& job_id,
                                         const v1::GetTenantResponse& tenant) const {
  if (IsLegacy(job_id).value_or(true)) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const std::vector<fs::path> paths, ListPaths(job_id));
  for (const fs::path& path : paths) {
    if (!HasRetiredGeneration(path, tenant)) continue;
    // Another process may have removed the file, and a newer batch may have taken its name.
    KL_ASSIGN_OR_RETURN(const FileLock lock, LockDirectory(directory_));
    if (HasRetiredGeneration(path, tenant)) KL_RETURN_IF_ERROR(RemoveFile(path));
  }
  return absl::OkStatus();
}

std::set<std::string> LabelStore::ListJobIds() const {
  std::set<std::string> job_ids;
  for (const fs::path& directory : {directory_, directory_ / kAlternativeDirectory}) {
    for (const std::string& name : ListFileNames(directory)) {
      std::string job_id = directory == directory_ ? name : name.substr(0, kJobIdSize);
      if (ValidateJobId(job_id).ok()) job_ids.insert(std::move(job_id));
    }
  }
  return job_ids;
}

absl::Status LabelStore::MarkPartial(const std::string& job_id, const std::string& hmac) const {
  KL_RETURN_IF_ERROR(ValidateJobId(job_id));
  KL_RETURN_IF_ERROR(CreateDirectories(directory_ / kPartialDirectory, kDirectoryMode));
  KL_ASSIGN_OR_RETURN(const auto file, AtomicFile::Create(directory_ / kPartialDirectory / job_id,
                                                          kPrivateFileMode));
  KL_RETURN_IF_ERROR(file->Append(hmac));
  return file->Commit();
}

std::map<std::string, std::string> LabelStore::ListPartialBatches() const {
  std::map<std::string, std::string> hmacs;
  for (const std::string& name : ListFileNames(directory_ / kPartialDirectory)) {
    if (!ValidateJobId(name).ok()) continue;
    if (auto hmac = ReadFile(directory_ / kPartialDirectory / name); hmac.ok()) {
      hmacs.emplace(name, *std::move(hmac));
    }
  }
  return hmacs;
}

std::optional<std::string> LabelStore::ReadLegacyHmac(const std::string& job_id) const {
  const absl::StatusOr<fs::path> path = GetPath(job_id);
  if (!path.ok() || IsKeyedJobId(job_id)) return std::nullopt;
  return migration::ParseLegacyHmac(ReadFilePrefix(*path).value_or(""));
}

absl::StatusOr<bool> LabelStore::IsLegacy(const std::string& job_id) const {
  if (IsKeyedJobId(job_id)) return false;
  KL_ASSIGN_OR_RETURN(const fs::path path, GetPath(job_id));
  KL_ASSIGN_OR_RETURN(const std::string prefix, ReadFilePrefix(path));
  return migration::ParseLegacyHmac(prefix).has_value();
}

bool LabelStore::IsRetired(const std::string& job_id, const v1::GetTenantResponse& tenant) const {
  const absl::StatusOr<fs::path> path = GetPath(job_id);
  return path.ok() && HasRetiredGeneration(*path, tenant);
}

absl::Status LabelStore::MovePartialLabels(const std::string& job_id, const std::string& hmac,
                                           const std::vector<v1::JobRecord>& jobs) const {
  for (const v1::JobRecord& job : jobs) {
    const v1::JobHeader& header = job.header();
    if (header.label_commitment().empty() || !MayBeMergedFrom(header.job_id(), job_id) ||
        ComputeLabelCommitment(header.job_id(), hmac) != header.label_commitment() ||
        Load(header.job_id(), header).ok()) {
      continue;
    }
    const absl::StatusOr<SharedLabels> labels = Load(job_id, header);
    // An interrupted or concurrent call has moved them.
    if (HasErrorCode(labels.status(), ErrorCode::kNotFound)) break;
    KL_RETURN_IF_ERROR(labels.status());
    KL_RETURN_IF_ERROR(Save(header, hmac, **labels));
  }
  KL_ASSIGN_OR_RETURN(const fs::path path, GetPath(job_id));
  KL_RETURN_IF_ERROR(RemoveFile(path));
  return RemoveFile(directory_ / kPartialDirectory / job_id);
}

fs::path LabelStore::GetAlternativePath(const v1::JobHeader& header) const {
  return directory_ / kAlternativeDirectory /
         fmt::format("{}-{}-{}", header.job_id(), header.identity().generation(),
                     EncodeHex(header.label_commitment().substr(0, kDigestSize)));
}

absl::StatusOr<std::vector<fs::path>> LabelStore::ListPaths(const std::string& job_id) const {
  std::vector<fs::path> paths;
  KL_ASSIGN_OR_RETURN(paths.emplace_back(), GetPath(job_id));
  if (std::error_code error; fs::exists(directory_ / kPartialDirectory / job_id, error) || error) {
    paths.clear();
  }
  if (!IsKeyedJobId(job_id)) return paths;
  for (const std::string& name : ListFileNames(directory_ / kAlternativeDirectory)) {
    if (name.starts_with(job_id)) paths.push_back(directory_ / kAlternativeDirectory / name);
  }
  return paths;
}

absl::StatusOr<fs::path> LabelStore::GetPath(const std::string& job_id) const {
  KL_RETURN_IF_ERROR(ValidateJobId(job_id));
  return directory_ / job_id;
}

}  // namespace keylease::client
