#include "deployment/authority/authority.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "absl/strings/numbers.h"
#include "base/file_io.h"
#include "base/protected_file.h"
#include "base/status.h"
#include "deployment/directory_lock.h"
#include "ledger/ledger.h"
#include "net/credential_monitor.h"

namespace keylease::deployment {
namespace {

namespace fs = std::filesystem;

constexpr char kIdentityFile[] = "identity.pem";
constexpr char kNextIdentityFile[] = "next-identity.pem";
constexpr char kStageFile[] = "rotation-stage";
constexpr char kTrustedFile[] = "certificate.pem";
constexpr char kRetiredFile[] = "retired.pem";
constexpr char kRevocationLockFile[] = "revoked.lock";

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

absl::StatusOr<Credential> Authority::SignCertificate(const CertificateRequest& request) const {
  KL_ASSIGN_OR_RETURN(const std::string signer, LoadSigner(request.role));
  return IssueCertificate(signer, request);
}

absl::StatusOr<Credential> Authority::IssueIdentity(const CertificateRequest& request,
                                                    const v1::TlsFiles& files) const {
  KL_ASSIGN_OR_RETURN(Credential credential, SignCertificate(request));
  KL_RETURN_IF_ERROR(WriteTrust(files));
  KL_RETURN_IF_ERROR(
      WriteFileAtomically(files.identity(), credential.GetIdentityPem(), kPrivateFileMode));
  return credential;
}

absl::StatusOr<FileDescriptor> Authority::IssueTransientIdentity(
    const CertificateRequest& request) const {
  KL_ASSIGN_OR_RETURN(const Credential credential, SignCertificate(request));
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

absl::Status Authority::WriteRevocationList(const v1::TlsFiles& files) const {
  const fs::path list_path = GetRevocationListPath(GetOperatorTlsFiles());
  if (!FileExists(list_path)) return absl::OkStatus();
  // The list in a read-only directory does not change, and the lock cannot be created there.
  FileDescriptor lock;
  if (access(directory_.c_str(), W_OK) == 0) {
    KL_ASSIGN_OR_RETURN(lock, LockFile(directory_ / kRevocationLockFile));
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

std::string Authority::GetFirstSerial() const {
  // RetirePredecessor writes the two files in the opposite order.
  const std::string trusted = ReadFile(directory_ / kTrustedFile).value_or("");
  const std::vector<CertificateInfo> authorities =
      ListCertificates(ReadFile(directory_ / kRetiredFile).value_or("") + trusted);
  return authorities.empty() ? "" : authorities.front().serial;
}

bool Authority::IsIssuedByNewest(const v1::ListedCertificate& certificate) const {
  const std::vector<CertificateInfo> trusted = ListTrusted();
  return !trusted.empty() && certificate.authority_id() == GetAuthorityId(trusted.back());
}

absl::StatusOr<v1::NodeCertificates> Authority::ReadRevocationList() const {
  return ReadNodeCertificates(GetOperatorTlsFiles());
}

absl::Status Authority::ExtendRevocationList(v1::NodeCertificates nodes) const {
  KL_ASSIGN_OR_RETURN(v1::NodeCertificates current, ReadRevocationList());
  if (std::ranges::includes(ListRevocationEntries(current), ListRevocationEntries(nodes))) {
    return absl::OkStatus();
  }
  // A prompt for the passphrase must not hold the lock.
  KL_ASSIGN_OR_RETURN(const std::string signer, LoadSigner(Role::kOperator));
  KL_ASSIGN_OR_RETURN(const FileDescriptor lock, LockFile(directory_ / kRevocationLockFile));
  KL_ASSIGN_OR_RETURN(current, ReadRevocationList());
  ledger::MergeNodeCertificates(current, nodes);
  KL_ASSIGN_OR_RETURN(const std::string list, IssueRevocationList(signer, nodes));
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
