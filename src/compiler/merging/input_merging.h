// Merges jobs before a plan's first stage, by adding their inputs, after a mask, a rotation or
// neither. See journal/decisions/merging-by-addition-and-rotation.md and merging-by-selection.md.
//
// The passes compile a draft: one program whose bounds hold for the sum of the most members, and
// whose outputs have splits. The plan for a lone job and the merged plan both derive from it, and
// so share all their constants, and all keys but those of the positions.
#pragma once

#include <optional>

#include "absl/status/statusor.h"
#include "compiler/analysis/noise_model.h"
#include "compiler/compiler.h"
#include "compiler/passes/graph.h"
#include "compiler/passes/switch_method.h"
#include "compiler/program.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// Of a lone job under a plan with merged plans, to one under a plan without.
inline constexpr double kMaxLoneCostRatio = 1.2;
// Up to this capacity a job fills much of a ciphertext, so the ranges that clients select would
// mostly overlap.
inline constexpr size_t kMaxPlacementCapacity = 128;

// Whether the ciphertexts of `plan` have room for several jobs of `batch_class`.
bool HasRoomForMerging(const v1::Plan& plan, uint64_t batch_class);

// Returns `layout` with the fields that make its plan a draft. A capacity above
// kMaxPlacementCapacity takes client offsets.
Layout MakeMergingLayout(Layout layout, InputPlacement placement);

// The further prime of an input on `primes`, which is the scale of the masks that select its range.
std::optional<size_t> SelectMaskPrime(const ckks::Parameters& parameters, ckks::PrimeSet primes);

// The keys that rotate an input on `primes` to its position. No value if the parameters have none.
std::optional<SwitchMethod> SelectPositionMethod(const ckks::Parameters& parameters,
                                                 ckks::PrimeSet primes, bool uses_hybrid_keys);

// The noise of an input of `layout`, if one encryption has `noise`. It assumes that the keys of the
// positions add all that SelectPositionMethod allows. The verifier does not.
Noise EstimateMergedInputNoise(const NoiseModel& model, const Layout& layout, Noise noise);

// Marks `plan` as a draft.
void DescribeDraft(const ckks::Parameters& parameters, const Layout& layout, const Program& program,
                   v1::Plan& plan);

// Turns a draft with its final known answers into a plan with one merged plan. Returns
// INVALID_CIRCUIT if the known answers need more constants than one stage may have.
absl::StatusOr<v1::Plan> CompleteDraft(v1::Plan draft);

// The time that all servers spend on a job of one record in the largest merged task of `plan`.
double EstimateMergedJobMicroseconds(const v1::Plan& plan);

// Gives the outputs of the merged plans the links and clamps of those of `plan`.
void CopyFinalSteps(v1::Plan& plan);

}  // namespace keylease::compiler
