// KeyValidator, which key_format.h declares.

#include <optional>

#include "ckks/errors.h"
#include "ckks/kernels/limb_kernels.h"
#include "ckks/keys/key_format.h"
#include "ckks/keys/segment_hasher.h"

namespace keylease::ckks {

// The object is a sequence of units: the header, then the limbs of each segment.
class KeyValidator::State {
 public:
  State(std::shared_ptr<const Context> context, v1::GenerationIdentity identity,
        v1::ManifestEntry entry)
      : context_(std::move(context)), identity_(std::move(identity)), entry_(std::move(entry)) {}

  absl::Status Update(std::string_view bytes) {
    received_bytes_ += bytes.size();
    if (received_bytes_ > entry_.object().size()) return MakeSizeError();
    while (!bytes.empty()) {
      const size_t unit_size = GetUnitSize();
      std::string_view unit = bytes.substr(0, unit_size - partial_unit_.size());
      bytes.remove_prefix(unit.size());
      if (unit.size() < unit_size) unit = partial_unit_.append(unit);
      if (unit.size() < unit_size) break;
      KL_RETURN_IF_ERROR(segment_number_ == 0 ? CheckHeader(unit) : CheckLimb(unit));
      partial_unit_.clear();
    }
    return absl::OkStatus();
  }

  absl::Status Finish() const {
    return segment_number_ > entry_.slice().limb_count() ? absl::OkStatus() : MakeSizeError();
  }

 private:
  const LimbKernels& GetUnitKernels() const {
    const size_t entry_index = unit_index_ / CountStoredHalves(GetKeyEncoding(header_));
    return context_->GetKernels(entries_[entry_index].prime_index);
  }

  size_t GetUnitSize() const {
    return segment_number_ == 0 ? entry_.header_size()
                                : GetUnitKernels().GetPackedBytes(context_->GetRingDegree());
  }

  absl::Status CheckHeader(std::string_view bytes) {
    KL_ASSIGN_OR_RETURN(header_,
                        ParseKeyHeader(context_->GetParameters(), identity_, entry_, bytes));
    hasher_.emplace(context_->GetInstructionSet(), header_.format_version());
    StartNextSegment();
    return absl::OkStatus();
  }

  absl::Status CheckLimb(std::string_view bytes) {
    if (!GetUnitKernels().Unpack(reinterpret_cast<const uint8_t*>(bytes.data()),
                                 context_->GetRingDegree(), nullptr)) {
      return MakeKeyResidueError(header_, segment_number_);
    }
    hasher_->Update(bytes);
    if (++unit_index_ == entries_.size() * CountStoredHalves(GetKeyEncoding(header_))) {
      KL_RETURN_IF_ERROR(CheckSegmentDigest(header_, segment_number_, hasher_->Finish()));
      StartNextSegment();
    }
    return absl::OkStatus();
  }

  void StartNextSegment() {
    unit_index_ = 0;
    if (++segment_number_ > entry_.slice().limb_count()) return;
    entries_ = KeyLayout(context_->GetParameters(), entry_.slice()).ListEntries(segment_number_);
  }

  absl::Status MakeSizeError() const {
    return MakeArgumentError("received {} bytes of the {}, whose object has {}", received_bytes_,
                             DescribeKeySlice(entry_.slice()), entry_.object().size());
  }

  const std::shared_ptr<const Context> context_;
  const v1::GenerationIdentity identity_;
  const v1::ManifestEntry entry_;
  v1::KeyHeader header_;
  size_t received_bytes_ = 0;
  // Zero until the header has been checked.
  size_t segment_number_ = 0;
  // Of the current segment.
  std::vector<KeyEntry> entries_;
  size_t unit_index_ = 0;
  std::string partial_unit_;
  std::optional<SegmentHasher> hasher_;
};

absl::StatusOr<KeyValidator> KeyValidator::Create(std::shared_ptr<const Context> context,
                                                  const v1::GenerationIdentity& identity,
                                                  const v1::ManifestEntry& entry) {
  const Parameters& parameters = context->GetParameters();
  KL_RETURN_IF_ERROR(ValidateKeySlice(parameters, entry.slice()));
  if (entry.header_size() == 0 || entry.header_size() > kMaxKeyHeaderBytes) {
    return MakeArgumentError("the key's header_size {} is outside 1 to {}", entry.header_size(),
                             kMaxKeyHeaderBytes);
  }
  const size_t expected_size =
      entry.header_size() +
      GetWireKeyBytes(parameters, entry.slice(), GetKeyEncoding(parameters, entry));
  if (entry.object().size() != expected_size) {
    return MakeArgumentError("the object of the {} has size {}, but must have {}",
                             DescribeKeySlice(entry.slice()), entry.object().size(), expected_size);
  }
  return KeyValidator(std::make_unique<State>(std::move(context), identity, entry));
}

KeyValidator::KeyValidator(std::unique_ptr<State> state) : state_(std::move(state)) {}
KeyValidator::KeyValidator(KeyValidator&&) noexcept = default;
KeyValidator& KeyValidator::operator=(KeyValidator&&) noexcept = default;
KeyValidator::~KeyValidator() = default;

absl::Status KeyValidator::Update(std::string_view bytes) { return state_->Update(bytes); }

absl::Status KeyValidator::Finish() const { return state_->Finish(); }

}  // namespace keylease::ckks
