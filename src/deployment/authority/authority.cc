#include "deployment/authority/authority.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "absl/strings/numbers.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "base/digest.h"
#include "base/file_io.h"
#include "base/protected_file.h"
#include "base/status.h"
#include "deployment/directory_lock.h"
#include "net/credential_monitor.h"
#include "net/serial_bound.h"

namespace keylease::deployment {
namespace {

namespace fs = std::filesystem;

constexpr char kIdentityFile[] = "identity.pem";
constexpr char kNextIdentityFile[] = "next-identity.pem";
constexpr char kStageFile[] = "rotation-stage";
constexpr char kTrustedFile[] = "certificate.pem";
constexpr char kRetiredFile[] = "retired.pem";
constexpr char kIssuedDirectory[] = "issued";
constexpr char kReportedSerialFile[] = "reported-serial";
constexpr char kPresentedExtension[] = ".presented";
constexpr char kUnknownSerialFile[] = "unknown-serial";
constexpr char kRevocationLockFile[] = "revoked.lock";

// Issued certificates depend on this derivation, so it must not change.
std::vector<std::string> DeriveSerialBlock(const CertificateInfo& authority,
                                           const std::string& node_name, size_t block_index) {
  const std::string digest =
      ComputeDigest(fmt::format("{}/{}/{}", authority.serial, node_name, block_index));
  std::vector<std::string> serials;
  for (const char digit : std::string_view("0123456789abcdef")) {
    serials.push_back(fmt::format("2{}{}", EncodeHex(digest.substr(0, 7)), digit));
  }
  return serials;
}

// The random serial numbers of earlier releases start with 1.
bool IsDerivedSerial(const std::string& serial) { return serial.starts_with('2'); }

std::set<std::string> ListPresentedSerials(const fs::path& node_directory) {
  std::set<std::string> serials;
  std::error_code ignored;
  for (const auto& file : fs::directory_iterator(node_directory, ignored)) {
    if (file.path().extension() == kPresentedExtension) serials.insert(file.path().stem());
  }
  return serials;
}

bool ContainsAny(const std::set<uint64_t>& serials, const std::vector<std::string>& block) {
  return std::ranges::any_of(
      block, [&](const std::string& serial) { return serials.contains(ParseSerial(serial)); });
}

// Returns the successor of the last serial number of `block` that is in `used_serials` or is
// `reported_serial`, because every copy of the directory uses them in order. In an exhausted block,
// it returns the next after `current_serial` that is not `reported_serial`.
std::string ChooseSerial(const std::vector<std::string>& block,
                         const std::vector<std::string>& used_serials,
                         const std::string& current_serial, const std::string& reported_serial) {
  size_t next_index = 0;
  for (size_t index = 0; index < block.size(); ++index) {
    if (block[index] == reported_serial || std::ranges::count(used_serials, block[index]) > 0) {
      next_index = index + 1;
    }
  }
  if (next_index < block.size()) return block[next_index];
  next_index = std::ranges::find(block, current_serial) - block.begin() + 1;
  if (block[next_index % block.size()] == reported_serial) ++next_index;
  return block[next_index % block.size()];
}

// Returns each revocation list in the PEM texts `concatenations` by itself.
std::vector<std::string> SplitRevocationLists(const std::set<std::string>& concatenations) {
  const std::string header = "-----BEGIN X509 CRL-----";
  std::vector<std::string> lists;
  for (const std::string& text : concatenations) {
    for (const absl::string_view body : absl::StrSplit(text, header, absl::SkipEmpty())) {
      lists.push_back(header + std::string(body));
    }
  }
  return lists;
}

bool FileExists(const fs::path& path) {
  std::error_code ignored;
  return fs::exists(path, ignored);
}

absl::Status CopyIfChanged(const fs::path& source, const fs::path& destination) {
  KL_ASSIGN_OR_RETURN(const std::string content, ReadFile(source));
  return ReadFile(destination) == absl::StatusOr<std::string>(content)
             ? absl::OkStatus()
             : WriteFileAtomically(destination, content);
}

absl::Status WriteKeyFile(const fs::path& path, const Credential& authority) {
  KL_ASSIGN_OR_RETURN(const std::string content,
                      ProtectContent(path.parent_path(), authority.GetIdentityPem()));
  return WriteFileAtomically(path, content, kPrivateFileMode);
}

}  // namespace

absl::Status Authority::Create() const {
  KL_RETURN_IF_ERROR(CreateDirectories(directory_, S_IRWXU));
  if (FileExists(directory_ / kIdentityFile)) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(const Credential authority, CreateAuthority());
  KL_RETURN_IF_ERROR(WriteFileAtomically(directory_ / kTrustedFile, authority.certificate));
  return WriteKeyFile(directory_ / kIdentityFile, authority);
}

v1::TlsFiles Authority::GetOperatorTlsFiles() const {
  v1::TlsFiles files;
  files.set_authority_certificate(directory_ / kTrustedFile);
  files.set_identity(directory_ / "operator.pem");
  return files;
}

absl::StatusOr<std::string> Authority::LoadSigner(Role role) const {
  const RotationStage first_stage =
      role == Role::kTenant ? RotationStage::kRenewingTenants : RotationStage::kRenewingNodes;
  const bool uses_next =
      GetRotationStage() >= first_stage && FileExists(directory_ / kNextIdentityFile);
  return ReadProtectedFile(directory_ / (uses_next ? kNextIdentityFile : kIdentityFile));
}

absl::StatusOr<Credential> Authority::IssueIdentity(const CertificateRequest& request,
                                                    const v1::TlsFiles& files) const {
  KL_ASSIGN_OR_RETURN(const std::string signer, LoadSigner(request.role));
  KL_ASSIGN_OR_RETURN(Credential credential, IssueCertificate(signer, request));
  KL_RETURN_IF_ERROR(WriteTrust(files));
  KL_RETURN_IF_ERROR(
      WriteFileAtomically(files.identity(), credential.GetIdentityPem(), kPrivateFileMode));
  return credential;
}

absl::Status Authority::IssueNodeIdentity(CertificateRequest request, const v1::TlsFiles& files,
                                          const std::vector<std::string>& excluded_serials) const {
  KL_ASSIGN_OR_RETURN(const std::string signer, LoadSigner(request.role));
  KL_ASSIGN_OR_RETURN(std::set<uint64_t> revoked, ReadRevokedSerials());
  for (const std::string& serial : excluded_serials) revoked.insert(ParseSerial(serial));
  for (const CertificateInfo& authority : ListCertificates(signer)) {
    size_t block_index = 0;
    while (ContainsAny(revoked, DeriveSerialBlock(authority, request.name, block_index))) {
      ++block_index;
    }
    request.serial = ChooseSerial(
        DeriveSerialBlock(authority, request.name, block_index), ListNodeSerials(request.name),
        ReadCredentialStatus(files).serial(),
        ReadFile(directory_ / kIssuedDirectory / request.name / kReportedSerialFile).value_or(""));
  }
  KL_ASSIGN_OR_RETURN(const Credential credential, IssueCertificate(signer, request));
  KL_RETURN_IF_ERROR(WriteTrust(files));
  return WriteFileAtomically(files.identity(), credential.GetIdentityPem(), kPrivateFileMode);
}

absl::StatusOr<FileDescriptor> Authority::IssueTransientIdentity(
    const CertificateRequest& request) const {
  KL_ASSIGN_OR_RETURN(const std::string signer, LoadSigner(request.role));
  KL_ASSIGN_OR_RETURN(const Credential credential, IssueCertificate(signer, request));
  constexpr char kFileName[] = "transient-identity";
  FileDescriptor file(memfd_create(kFileName, MFD_CLOEXEC));
  if (!file.IsOpen()) return MakeFileError("create", kFileName, errno);
  KL_RETURN_IF_ERROR(WriteBytes(file.Get(), credential.GetIdentityPem(), kFileName));
  return file;
}

absl::Status Authority::WriteTrust(const v1::TlsFiles& files) const {
  KL_RETURN_IF_ERROR(CopyIfChanged(directory_ / kTrustedFile, files.authority_certificate()));
  return WriteRevocationList(files);
}

absl::StatusOr<FileDescriptor> Authority::LockRevocationLists() const {
  const fs::path path = directory_ / kRevocationLockFile;
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, kSharedFileMode));
  if (!file.IsOpen()) return MakeFileError("lock", path, errno);
  KL_RETURN_IF_ERROR(WaitForLock(file, path, LockMode::kExclusive, std::nullopt));
  return file;
}

absl::Status Authority::WriteRevocationList(const v1::TlsFiles& files) const {
  const fs::path list_path = GetRevocationListPath(GetOperatorTlsFiles());
  if (!FileExists(list_path)) return absl::OkStatus();
  // The list in a read-only directory does not change, and the lock cannot be created there.
  FileDescriptor lock;
  if (access(directory_.c_str(), W_OK) == 0) {
    KL_ASSIGN_OR_RETURN(lock, LockRevocationLists());
  }
  KL_ASSIGN_OR_RETURN(const std::string list, ReadFile(list_path));
  return InstallRevocationList(GetRevocationListPath(files), list);
}

std::vector<CertificateInfo> Authority::ListTrusted() const {
  return ListCertificates(ReadFile(directory_ / kTrustedFile).value_or(""));
}

bool Authority::IsOwnAuthority(const std::string& pem) const {
  const std::string own = ReadFile(directory_ / kTrustedFile).value_or("") +
                          ReadFile(directory_ / kRetiredFile).value_or("");
  return std::ranges::any_of(ListCertificates(pem), [&](const CertificateInfo& authority) {
    return own.find(authority.pem) != std::string::npos;
  });
}

bool Authority::IsIssuedByNewest(const CertificateInfo& certificate) const {
  const std::vector<CertificateInfo> trusted = ListTrusted();
  return !trusted.empty() && certificate.issuer == trusted.back().issuer;
}

bool Authority::IsNewestNodeSerial(const std::string& node_name, const std::string& serial) const {
  const std::vector<CertificateInfo> trusted = ListTrusted();
  const absl::StatusOr<std::set<uint64_t>> revoked = ReadRevokedSerials();
  if (trusted.empty() || !revoked.ok()) return false;
  for (size_t block_index = 0;; ++block_index) {
    const auto block = DeriveSerialBlock(trusted.back(), node_name, block_index);
    if (!ContainsAny(*revoked, block)) return std::ranges::count(block, serial) > 0;
  }
}

absl::Status Authority::RecordNodeCertificate(const std::string& node_name,
                                              const v1::TlsFiles& files) const {
  for (const CertificateInfo& own : ListCertificates(ReadFile(files.identity()).value_or(""))) {
    const fs::path path = directory_ / kIssuedDirectory / node_name / (own.serial + ".pem");
    if (FileExists(path)) continue;
    KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
    KL_RETURN_IF_ERROR(WriteFileAtomically(path, own.pem));
  }
  return absl::OkStatus();
}

absl::Status Authority::RecordReportedSerial(const std::string& node_name,
                                             const v1::TlsFiles& files,
                                             const std::string& serial) const {
  if (ParseSerial(serial) == 0 || serial == ReadCredentialStatus(files).serial() ||
      std::ranges::count(ListNodeSerials(node_name), serial) > 0) {
    return absl::OkStatus();
  }
  const fs::path path = directory_ / kIssuedDirectory / node_name / kReportedSerialFile;
  if (ReadFile(path).value_or("") == serial) return absl::OkStatus();
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
  return WriteFileAtomically(path, serial);
}

absl::Status Authority::RecordPresentedSerial(const std::string& node_name,
                                              const std::string& serial) const {
  if (ParseSerial(serial) == 0) return absl::OkStatus();
  const fs::path path = directory_ / kIssuedDirectory / node_name / (serial + kPresentedExtension);
  KL_RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
  return WriteFileAtomically(path, "");
}

bool Authority::IsCertificateMissing(const std::string& node_name,
                                     const v1::TlsFiles& files) const {
  // Every successor of a recorded certificate with a derived serial number has a derived one too.
  return ReadCredentialStatus(files).serial().empty() &&
         ListPresentedSerials(directory_ / kIssuedDirectory / node_name).empty() &&
         std::ranges::none_of(ListNodeSerials(node_name), IsDerivedSerial);
}

absl::Status Authority::RecordMissingCertificate(const std::string& node_name,
                                                 const v1::TlsFiles& files) const {
  const fs::path path = directory_ / kIssuedDirectory / node_name / kUnknownSerialFile;
  if (FileExists(path) || !IsCertificateMissing(node_name, files)) return absl::OkStatus();
  absl::Status status = CreateDirectories(path.parent_path());
  if (status.ok()) {
    status = WriteFileAtomically(path, absl::StrJoin(ListNodeSerials(node_name), "\n"));
  }
  // The directory may be read-only, and a derived serial number can be revoked without the file.
  return TrustsRandomSerials() ? status : absl::OkStatus();
}

bool Authority::HasUnknownSerial(const std::string& node_name) const {
  const fs::path path = directory_ / kIssuedDirectory / node_name / kUnknownSerialFile;
  if (!FileExists(path)) return false;
  const absl::StatusOr<std::string> text = ReadFile(path);
  if (!text.ok()) return true;
  const std::set<std::string> earlier_serials = absl::StrSplit(*text, '\n');
  // A derived serial number may be that of the replacement, on another host.
  return std::ranges::all_of(ListNodeSerials(node_name), [&](const std::string& serial) {
    return IsDerivedSerial(serial) || earlier_serials.contains(serial);
  });
}

bool Authority::TrustsRandomSerials() const {
  // The serial number of such an authority has no time.
  return std::ranges::any_of(ListTrusted(), [](const CertificateInfo& authority) {
    return GetIssueUnixMilliseconds(authority.serial) == 0;
  });
}

std::vector<std::string> Authority::ListNodeSerials(const std::string& node_name) const {
  const fs::path node_directory = directory_ / kIssuedDirectory / node_name;
  std::set<std::string> serials = ListPresentedSerials(node_directory);
  for (const CertificateInfo& certificate : ReadCertificateDirectory(node_directory)) {
    serials.insert(certificate.serial);
  }
  return {serials.begin(), serials.end()};
}

absl::StatusOr<std::vector<std::string>> Authority::ListPossibleNodeSerials(
    const std::string& node_name, const std::vector<std::string>& known_serials) const {
  KL_ASSIGN_OR_RETURN(const std::set<uint64_t> revoked, ReadRevokedSerials());
  std::set<uint64_t> known;
  for (const std::string& serial : known_serials) known.insert(ParseSerial(serial));
  std::vector<std::string> serials = known_serials;
  for (const CertificateInfo& authority : ListTrusted()) {
    bool is_predecessor_revoked = true;
    for (size_t block_index = 0;; ++block_index) {
      const std::vector<std::string> block = DeriveSerialBlock(authority, node_name, block_index);
      // An interrupted revocation has used the block that follows the first unrevoked one.
      if (!is_predecessor_revoked && !ContainsAny(known, block)) break;
      serials.insert(serials.end(), block.begin(), block.end());
      is_predecessor_revoked = ContainsAny(revoked, block);
    }
  }
  return serials;
}

absl::StatusOr<std::set<uint64_t>> Authority::ReadRevokedSerials() const {
  const fs::path path = GetRevocationListPath(GetOperatorTlsFiles());
  if (!FileExists(path)) return std::set<uint64_t>();
  KL_ASSIGN_OR_RETURN(const std::string pem, ReadFile(path));
  KL_ASSIGN_OR_RETURN(const std::vector<uint64_t> serials, ParseRevocationList(pem));
  return std::set<uint64_t>(serials.begin(), serials.end());
}

absl::Status Authority::MergeRevocationLists(const std::set<std::string>& lists) const {
  KL_ASSIGN_OR_RETURN(const std::string trusted, ReadFile(directory_ / kTrustedFile));
  const std::vector<uint64_t> own_serials =
      ParseRevocationList(ReadFile(GetRevocationListPath(GetOperatorTlsFiles())).value_or(""))
          .value_or(std::vector<uint64_t>());
  std::set<uint64_t> known_serials(own_serials.begin(), own_serials.end());
  std::vector<std::string> new_serials;
  for (const std::string& list : SplitRevocationLists(lists)) {
    if (!IsRevocationListAuthentic(list, trusted)) continue;
    KL_ASSIGN_OR_RETURN(const std::vector<uint64_t> serials, ParseRevocationList(list));
    for (const uint64_t serial : serials) {
      if (known_serials.insert(serial).second) new_serials.push_back(fmt::format("{:x}", serial));
    }
  }
  return new_serials.empty() ? absl::OkStatus() : RevokeSerials(new_serials);
}

absl::Status Authority::RevokeSerials(const std::vector<std::string>& serials) const {
  // A prompt for the passphrase must not hold the lock.
  KL_ASSIGN_OR_RETURN(const std::string signer, LoadSigner(Role::kOperator));
  KL_ASSIGN_OR_RETURN(const FileDescriptor lock, LockRevocationLists());
  KL_ASSIGN_OR_RETURN(std::set<uint64_t> revoked, ReadRevokedSerials());
  for (const std::string& serial : serials) revoked.insert(ParseSerial(serial));
  KL_ASSIGN_OR_RETURN(const std::string list,
                      IssueRevocationList(signer, std::vector(revoked.begin(), revoked.end())));
  return WriteFileAtomically(GetRevocationListPath(GetOperatorTlsFiles()), list);
}

RotationStage Authority::GetRotationStage() const {
  uint32_t number = 0;
  const bool is_valid = absl::SimpleAtoi(ReadFile(directory_ / kStageFile).value_or(""), &number) &&
                        number <= static_cast<uint32_t>(RotationStage::kRetiring);
  return is_valid ? static_cast<RotationStage>(number) : RotationStage::kNone;
}

absl::Status Authority::AdvanceRotation() const {
  const RotationStage stage = GetRotationStage();
  if (stage == RotationStage::kRetiring) {
    std::error_code error;
    fs::remove(directory_ / kStageFile, error);
    return error ? MakeFileError("remove", directory_ / kStageFile, error.value())
                 : SyncDirectory(directory_);
  }
  if (stage == RotationStage::kNone) KL_RETURN_IF_ERROR(AddSuccessor());
  if (stage == RotationStage::kRenewingNodes) KL_RETURN_IF_ERROR(RetirePredecessor());
  return WriteFileAtomically(directory_ / kStageFile,
                             fmt::format("{}\n", static_cast<int>(stage) + 1));
}

absl::Status Authority::AddSuccessor() const {
  KL_ASSIGN_OR_RETURN(const std::string current, ReadProtectedFile(directory_ / kIdentityFile));
  KL_ASSIGN_OR_RETURN(const Credential next, CreateAuthority());
  KL_RETURN_IF_ERROR(WriteKeyFile(directory_ / kNextIdentityFile, next));
  std::string trusted;
  for (const CertificateInfo& authority : ListCertificates(current)) trusted += authority.pem;
  return WriteFileAtomically(directory_ / kTrustedFile, trusted + next.certificate);
}

absl::Status Authority::RetirePredecessor() const {
  std::error_code error;
  if (FileExists(directory_ / kNextIdentityFile)) {
    fs::rename(directory_ / kNextIdentityFile, directory_ / kIdentityFile, error);
  }
  if (error) return MakeFileError("replace", directory_ / kIdentityFile, error.value());
  const std::vector<CertificateInfo> trusted = ListTrusted();
  if (trusted.size() < 2) return absl::OkStatus();
  KL_RETURN_IF_ERROR(
      WriteFileAtomically(directory_ / kRetiredFile,
                          ReadFile(directory_ / kRetiredFile).value_or("") + trusted.front().pem));
  return WriteFileAtomically(directory_ / kTrustedFile, trusted.back().pem);
}

absl::Status Authority::SetPassphrase(const std::optional<std::string>& passphrase) const {
  std::vector<fs::path> paths = {directory_ / kIdentityFile};
  if (FileExists(directory_ / kNextIdentityFile)) paths.push_back(directory_ / kNextIdentityFile);
  return SetDirectoryProtection(directory_, paths, passphrase);
}

}  // namespace keylease::deployment
