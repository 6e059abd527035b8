// Process-wide settings of the libraries on the data path. journal/decisions/data-path.md has their
// gains.
#pragma once

namespace keylease {

// A program calls these at its start, before any other thread exists. A library must not.

// Debian builds Abseil with assertions, so each lock inside gRPC would update a global graph.
void DisableDeadlockDetection();

// Keeps freed payload buffers mapped, up to about 512 MiB, so that the next ones take no page
// faults.
void RetainFreedMemory();

}  // namespace keylease
