#include "tests/worker/bit_flip_injector.h"

#include <bit>

#include "ckks/evaluator/ciphertext.h"
#include "ckks/evaluator/slot_transform.h"
#include "ckks/kernels/limb_kernels.h"
#include "ckks/ring/checksum.h"
#include "plan/plan.h"

namespace keylease::test {
namespace {

thread_local BitFlipInjector* injector = nullptr;
thread_local DefectSite defect_site = DefectSite::kNone;

bool IsFlipDue(InjectionPoint point) { return injector != nullptr && injector->CountEvent(point); }

std::span<uint64_t> GetWords(const ckks::Block& block) {
  return {block.GetData(), block.GetByteCount() / sizeof(uint64_t)};
}

// Changes a nonzero coefficient by up to 6%, whatever its sign.
std::vector<double> ApplyFftDefect(std::vector<double> coefficients) {
  if (IsFlipDue(InjectionPoint::kEncoderFft)) {
    coefficients[1] =
        std::bit_cast<double>(std::bit_cast<uint64_t>(coefficients[1]) ^ uint64_t{1} << 48);
  }
  if (defect_site != DefectSite::kEncoderFft) return coefficients;
  for (double& coefficient : std::span(coefficients).first(4)) {
    coefficient = std::bit_cast<double>(std::bit_cast<uint64_t>(coefficient) | uint64_t{1} << 48);
  }
  return coefficients;
}

}  // namespace

RepeatingDefect::RepeatingDefect(DefectSite site) { defect_site = site; }

RepeatingDefect::~RepeatingDefect() { defect_site = DefectSite::kNone; }

BitFlipInjector::BitFlipInjector(InjectionPoint point, size_t event_index)
    : point_(point), event_index_(event_index), generator_(event_index) {
  injector = this;
}

BitFlipInjector::~BitFlipInjector() { injector = nullptr; }

bool BitFlipInjector::CountEvent(InjectionPoint point) {
  return point == point_ && event_count_++ == event_index_;
}

void BitFlipInjector::FlipBit(std::span<uint64_t> words) {
  // A higher bit could overflow a signed residue, which a sanitizer reports.
  constexpr uint64_t kBitCount = 24;
  const size_t word_index = generator_() % words.size();
  words[word_index] ^= uint64_t{1} << generator_() % kBitCount;
}

void BitFlipInjector::AddBlock(std::span<uint64_t> words) {
  if (!words.empty()) blocks_.push_back(words);
  if (CountEvent(InjectionPoint::kBlockAllocation)) FlipBit(blocks_[generator_() % blocks_.size()]);
}

void BitFlipInjector::RemoveBlock(const uint64_t* data) {
  std::erase_if(blocks_, [data](std::span<uint64_t> words) { return words.data() == data; });
}

// Declares the original function `Real##name` and its replacement `Wrap##name`.
#define KL_DECLARE_WRAPPER(name, symbol, Result, ...)   \
  Result Real##name(__VA_ARGS__) asm("__real_" symbol); \
  Result Wrap##name(__VA_ARGS__) asm("__wrap_" symbol)

KL_DECLARE_WRAPPER(ConstructBlock, "_ZN8keylease4ckks5BlockC1EmNS0_8BlockUseE", void, ckks::Block*,
                   size_t, ckks::BlockUse);
KL_DECLARE_WRAPPER(DestroyBlock, "_ZN8keylease4ckks5BlockD1Ev", void, ckks::Block*);
KL_DECLARE_WRAPPER(UpdateChecksum, "_ZN8keylease4ckks8Checksum6UpdateERKNS0_5BlockE", void,
                   ckks::Checksum*, const ckks::Block&);
KL_DECLARE_WRAPPER(
    SerializeCiphertext,
    "_ZN8keylease4ckks19SerializeCiphertextB5cxx11ERKNS0_7ContextERKNS0_10CiphertextE", std::string,
    const ckks::Context&, const ckks::Ciphertext&);
KL_DECLARE_WRAPPER(ParseCiphertext,
                   "_ZN8keylease4ckks15ParseCiphertextERKNS0_7ContextESt17basic_"
                   "string_viewIcSt11char_traitsIcEE",
                   absl::StatusOr<ckks::Ciphertext>, const ckks::Context&, std::string_view);
KL_DECLARE_WRAPPER(ParsePlan,
                   "_ZN8keylease4plan9ParsePlanESt17basic_string_viewIcSt11char_traitsIcEE",
                   absl::StatusOr<v1::Plan>, std::string_view);
KL_DECLARE_WRAPPER(ForwardNtt, "_ZNK8keylease4ckks11LimbKernels10ForwardNttEPKlmmNS0_9ReductionEPm",
                   void, const ckks::LimbKernels*, const int64_t*, uint64_t, size_t,
                   ckks::Reduction, uint64_t*);
KL_DECLARE_WRAPPER(TransformRealSlots,
                   "_ZNK8keylease4ckks13SlotTransform19ComputeCoefficientsIdEESt6vectorIdS"
                   "aIdEESt4spanIKT_Lm18446744073709551615EEmd",
                   std::vector<double>, const ckks::SlotTransform*, std::span<const double>, size_t,
                   double);
KL_DECLARE_WRAPPER(TransformComplexSlots,
                   "_ZNK8keylease4ckks13SlotTransform19ComputeCoefficientsISt7complexIdEEE"
                   "St6vectorIdSaIdEESt4spanIKT_Lm18446744073709551615EEmd",
                   std::vector<double>, const ckks::SlotTransform*,
                   std::span<const std::complex<double>>, size_t, double);

void WrapForwardNtt(const ckks::LimbKernels* kernels, const int64_t* input, uint64_t magnitude,
                    size_t size, ckks::Reduction reduction, uint64_t* output) {
  RealForwardNtt(kernels, input, magnitude, size, reduction, output);
  if (defect_site != DefectSite::kEncoderNtt) return;
  for (uint64_t& residue : std::span(output, 16)) residue |= 1;
}

std::vector<double> WrapTransformRealSlots(const ckks::SlotTransform* transform,
                                           std::span<const double> values, size_t slot_count,
                                           double scale) {
  return ApplyFftDefect(RealTransformRealSlots(transform, values, slot_count, scale));
}

std::vector<double> WrapTransformComplexSlots(const ckks::SlotTransform* transform,
                                              std::span<const std::complex<double>> values,
                                              size_t slot_count, double scale) {
  return ApplyFftDefect(RealTransformComplexSlots(transform, values, slot_count, scale));
}

void WrapConstructBlock(ckks::Block* block, size_t byte_count, ckks::BlockUse use) {
  RealConstructBlock(block, byte_count, use);
  if (injector != nullptr) injector->AddBlock(GetWords(*block));
}

void WrapDestroyBlock(ckks::Block* block) {
  if (injector != nullptr && block->GetData() != nullptr) injector->RemoveBlock(block->GetData());
  RealDestroyBlock(block);
}

void WrapUpdateChecksum(ckks::Checksum* checksum, const ckks::Block& block) {
  if (block.GetData() != nullptr && IsFlipDue(InjectionPoint::kChecksum)) {
    injector->FlipBit(GetWords(block));
  }
  RealUpdateChecksum(checksum, block);
}

std::string WrapSerializeCiphertext(const ckks::Context& context, const ckks::Ciphertext& value) {
  std::string bytes = RealSerializeCiphertext(context, value);
  if (IsFlipDue(InjectionPoint::kSerialization)) bytes[bytes.size() / 2] ^= 1;
  return bytes;
}

absl::StatusOr<ckks::Ciphertext> WrapParseCiphertext(const ckks::Context& context,
                                                     std::string_view bytes) {
  if (IsFlipDue(InjectionPoint::kInputParsing)) const_cast<char&>(bytes.front()) ^= 1;
  return RealParseCiphertext(context, bytes);
}

absl::StatusOr<v1::Plan> WrapParsePlan(std::string_view bytes) {
  absl::StatusOr<v1::Plan> plan = RealParsePlan(bytes);
  if (IsFlipDue(InjectionPoint::kPlanParsing)) {
    // This changes the weight by about 3%.
    reinterpret_cast<uint8_t*>(plan->mutable_constants(0)->mutable_values()->mutable_data())[6] ^=
        1;
  }
  return plan;
}

}  // namespace keylease::test
