// Turns a ready stage group into a task message.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "scheduler/job.h"

namespace keylease::scheduler {

// Whether every value that the group consumes exists, or is produced by one of `planned_groups`.
bool AreInputsReady(const Job& job, const Part& part, uint32_t group_index,
                    const GroupIndexes& planned_groups = {});

// Whether the first group of `part` may run in a batch, together with all later ones.
bool CanJoinBatch(const Job& job, const Part& part);

// The time in which a task of `groups` reads its intermediate values.
double GetValueReadSeconds(const Job& job, const Part& part, const GroupIndexes& groups);

ReadyTask MakeReadyTask(const Job& job, uint32_t part_index, uint32_t group_index);

// Returns the ready group, followed by the later groups that it makes ready and whose keys `worker`
// holds too, as far as its workspace allows. Running those in one task saves a round trip and a
// ciphertext transfer each.
GroupIndexes ExtendGroups(const Job& job, const ReadyTask& ready, const Worker& worker);

// Returns the worker that keeps the values of a task.
using TaskLocator = std::function<const v1::Peer&(uint64_t task_id)>;

// Fills in what follows from the job and from `task.task_id()`. `groups` is from ExtendGroups.
void DescribeTask(const Job& job, uint32_t part_index, const GroupIndexes& groups, uint64_t epoch,
                  const TaskLocator& locate_task, v1::Task& task);

}  // namespace keylease::scheduler
