// One run of a merged task, apart from its shared stages: the merge before them, and the splits
// after.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "keylease/v1/job.pb.h"
#include "plan/check/checked_run.h"
#include "plan/check/recorder.h"
#include "plan/executor.h"
#include "plan/merge/record_range.h"

namespace keylease::plan {

struct MemberTable {
  struct Member {
    bool operator==(const Member& other) const;

    v1::JobHeader header;
    // Of the serialized JobPart.
    std::string input_digest;
    uint32_t position_index = 0;
    // Random for each attempt, and never stored.
    std::string padding_seed;
  };
  bool operator==(const MemberTable&) const = default;

  uint32_t merged_plan_index = 0;
  std::vector<Member> members;
};

// The pointers must outlive the run.
struct MergedRunOptions {
  const MemberTable* table = nullptr;
  // An equal table in other memory. If a position changed between the merge and the split, the mask
  // and the tag would agree on another job's records.
  const MemberTable* second_table = nullptr;
  // For masks and paddings.
  ckks::EncodingPath encoding_path = ckks::EncodingPath::kDirect;
  // At most one of these is set. A checked run takes each position, input, mask, padding and tag a
  // second time, from `second_table`.
  Recorder* recorder = nullptr;
  CheckedRun* checked_run = nullptr;
};

// Call the methods in the order of their declarations. An error that one returns ends the run. Not
// thread-safe. The references must outlive it.
class MergedRun {
 public:
  // `merged_plan` is the one of `plan` that the table names.
  MergedRun(const ckks::Evaluator& evaluator, const v1::Plan& plan, const v1::Plan& merged_plan,
            const MergedRunOptions& options);

  // Adds a member's serialized JobPart to the sums. If the part is invalid, or the member does not
  // fit with the earlier ones, the member only gets an error status. `input` must stay valid until
  // FinishMembers returns.
  absl::Status AddMember(size_t member_index, std::string_view input,
                         ExecutionResources& resources);
  const absl::Status& GetMemberStatus(size_t member_index) const { return statuses_[member_index]; }

  // Returns the inputs of the per-batch stages, or INVALID_INPUT if every member has an error.
  absl::StatusOr<ValueMap> FinishMembers(ExecutionResources& resources);

  // For a member without an error, from what the per-batch stages have yielded. A checked run
  // returns two copies, which the caller must serialize and compare.
  absl::StatusOr<std::vector<v1::JobPart>> SplitResult(size_t member_index, ValueMap& values);

  // Returns DATA_LOSS if the tables differ, or the sums did not get exactly the members' inputs.
  // Both copies of a range read the plans through the same references, so the caller passes those
  // again.
  absl::Status VerifyMembers(const v1::Plan& plan, const v1::Plan& merged_plan) const;

 private:
  struct ParsedInput {
    size_t member_index = 0;
    // By the input values of the member's position.
    ValueMap values;
    // By block. A checked run parses them again, from another copy of the part.
    std::vector<std::string> ciphertexts;
    std::vector<ckks::CiphertextShape> wire_shapes;
  };

  RecordRange GetResultRange(const MemberTable::Member& member) const;
  absl::Status CheckPlacement(const MemberTable::Member& member) const;
  // Returns one for each input block.
  absl::StatusOr<std::vector<std::string>> ReadCiphertexts(const v1::JobHeader& header,
                                                           std::string_view input) const;
  absl::StatusOr<ParsedInput> ParseInput(size_t member_index, std::string_view input,
                                         uint32_t position_index) const;
  // `second_position_index` selects the section of the check.
  absl::Status AddInput(ParsedInput input, uint32_t position_index, uint32_t second_position_index,
                        ExecutionResources& resources);
  // Keeps only the member's range.
  absl::StatusOr<ckks::Ciphertext> MultiplyByMask(size_t member_index,
                                                  const ckks::Ciphertext& value,
                                                  double mask_scale) const;
  absl::Status RecordVacantPosition(uint32_t position_index, ExecutionResources& resources);
  absl::Status RunPosition(uint32_t position_index, size_t chunk_index, ParsedInput input,
                           ExecutionResources& resources);
  ckks::Ciphertext MakeZeroValue(uint32_t value_index) const;
  ckks::EncodingPath GetSecondPath() const;
  v1::JobPart CreateResult(const MemberTable& table, size_t member_index) const;
  absl::StatusOr<ckks::Ciphertext> SplitBlock(size_t member_index, size_t chunk_index,
                                              const v1::PlanOutput& block,
                                              ckks::Ciphertext& source) const;

  const ckks::Evaluator& evaluator_;
  const ckks::Context& context_;
  const v1::Plan& plan_;
  const v1::Plan& merged_plan_;
  const MergedRunOptions options_;
  // The recorder, the checked run or null.
  RunTracer* const tracer_;
  // By member.
  std::vector<absl::Status> statuses_;
  // Of the members that have been added.
  std::vector<RecordRange> ranges_;
  std::vector<bool> is_position_used_;
  // By position, as the check has counted them. Only VerifyMembers reads it.
  std::vector<uint32_t> input_counts_;
  size_t first_member_index_ = 0;
  std::string_view first_input_;
  ValueMap sums_;
};

}  // namespace keylease::plan
